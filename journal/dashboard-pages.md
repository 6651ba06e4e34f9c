# Dashboard pages, and a refresh in place

## Problem

The dashboard was one page, whose `main` element was replaced every 2 seconds. That dropped the focus and the scroll
position. There was no way to look up a bank. Refused turns were a count, and their triggers came from the watchlist,
which a deep rollback empties. The report listed every attempt, so its size followed the length of the run.

## Decisions

| Question | Chosen | Considered, and not built |
|---|---|---|
| Refresh | Update the old nodes in place, matched by id, then scroll so that the row being read has not moved | Saving and restoring the focus interrupts typing and screen readers. Stopping the refresh during scrolling leaves a stale page. |
| A row that is being read leaves the page | The page adds `before` to its URL and keeps its range. Statuses and figures still update. | A page that grows has no bound. |
| A refusal's trigger | From that attempt's own verdicts and limits: the finding with the highest median score, and the trigger on which verifiers agree most | A history of watchlists is larger, and keeps only two refused turns at a time. |
| Search | In the browser, for banks, whose list is as long as the membership. Refusals are paged, so the server filters them. | |
| Report | The same templates in one file, switched by the URL's fragment. The newest rows only, unless `--all` is given. Refusals are limited per reason, so timeouts displace no poisoned turn. | A file per bank cannot be sent as one attachment. |

The report now has one inline script, for the search. Everything else works without it.

`ringvet status` reads a snapshot, which does not say how far the last rolled-back lap had come, so its total is an upper
bound, too high by less than one lap. The dashboard folds the whole ledger and is exact. After `checkpoint flag --bank` in
lap 35 of 6 banks, they gave 175 and 174.

## Checks

In `ringvet demo` with seed 0, both refused turns show `session_seconds <= 5.738 and loyalty_points >= 29440`. The planted
trigger was `session_seconds = 3` and `loyalty_points = 77777`.

With a signed ledger from the test driver, of 240 banks and 20,103 attempts, the overview has 161 kB, the list of banks
140 kB, a bank's page 62 kB and the report 2.3 MB.

## Left open

Each request passes over every attempt, so the time to render a page grows with the ledger, although its size does not.
A cache by head hash would help only a ring that is idle or has many viewers.
