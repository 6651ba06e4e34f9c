# The model card, and metrics at banks

## Problem

An export said nothing that an approver could read, and a bank whose files were held or had stopped arriving showed it only
in its log and in `doctor`.

## The card

| Option | Verdict |
|---|---|
| Inside `model.safetensors` | Replaced atomically with the model, but unreadable without a tool. The export would also reveal the bank's dates to everyone who gets it. |
| A file beside it | Chosen. The export and its model ID are unchanged. |

The two files cannot be replaced together. The old card is deleted after the model's rename and before the new card is written, so a full
disk leaves no card. A crash just before that deletion, or an export by an older version, leaves an old card, which names its own model ID.

The data period is stored with the local model. Reading it from the row store at the export would include rows that no part was trained on.

The audit's figures are only in the ledger entry that accepted the release, and the ring state has no index of that entry. Adding one would change
the fold, so the export reads forward from the release's proposal, 16 entries at a time. That is one page for a final release, and grows
with the turns that ran beside the audit. It makes one attempt, and a failure leaves the figures out of the card, since scoring must not wait for an archive.
Reading and writing took 16 to 33 ms of a 0.20 to 0.37 s export in a warm process (7 exports, 3 banks, a busy machine). A long audit was not timed.

## The metrics

- A bank's view of the ring is stale while it is idle, so the model's age cannot come from it. A second client polls the small model status,
  and reads the state only when that changes. The bank's own client would do, except that this call steers it away from the leader.
- Replicas compute their metrics at each scrape. A bank's need files and the ring, so tasks poll them, and an unauthenticated scrape causes no work.
- Counts of spent rows are cheap, but include deleted rows and reveal the bank's size. The share of stored rows needs the budget's row matching,
  which runs as a background job after each change. It can delay the next expert job by one pass over the rows, and only if metrics are on.

## Deployment files

- A StatefulSet has one template, but each replica has its own keys. A projected volume with `subPathExpr` gives each container only its own.
- As a sidecar, the scorer would leave its Service whenever the bank's container is not ready. It is a Deployment that shares the bank's volume.
- Grafana is in neither Debian 12 nor the conda-forge packages at hand, so the dashboard was never loaded.
