"""Builds the state directories of a consortium with a long, valid ledger and all its objects.

Usage: python benchmarks/long_ledger.py TEMPLATE DIRECTORY ENTRY_COUNT [BANK_COUNT]
TEMPLATE is the ledger.jsonl of a real ring, whose contexts, plans and evidence are repeated. Every
signature and delta is real. The backbone is minimal, so that a delta takes one block of the disk.
"""

import itertools
import multiprocessing
import shutil
import sys
import time
from contextlib import closing
from pathlib import Path

import torch

from ringvet.consortium.kits import load_charter
from ringvet.ledger.entry_log import connect_database, insert_entries
from ringvet.model.codec.delta import encode_delta
from ringvet.model.weights import create_initial_weights, serialize_weights
from ringvet.protocol import decisions, records
from ringvet.protocol.document import compute_digest, encode_json
from ringvet.protocol.ledger import LedgerEntry, create_initial_state
from ringvet.protocol.order import select_verifiers
from ringvet.protocol.records import AttemptKind
from ringvet.protocol.rules import RingRules
from ringvet.protocol.statements import Completion, Receipt, Verdict
from ringvet.protocol.transitions import apply_record
from ringvet.replica.object_index import KEYFRAME_INTERVAL
from ringvet.replica.recovery.layout import StateLayout
from ringvet.settings import LearningSettings
from ringvet.simulation.cluster import ClusterSpec, LocalCluster
from ringvet.transport.checkpoints import build_candidate
from ringvet.transport.credentials import Credentials

BATCH_ENTRY_COUNT = 1000
WORKER_COUNT = 5


class LedgerBuilder:
    """Accepts every turn, and a release every release_interval_turns.

    Every worker computes the same records, and signs and stores only those of its own batches.
    """

    def __init__(self, cluster, template, objects_directory, worker_index):
        kits = cluster.kits.replicas | cluster.kits.banks
        self.signers = {name: Credentials.load(kit) for name, kit in kits.items()}
        self.replicas, self.objects_directory = cluster.spec.replica_names, objects_directory
        self.charter = load_charter(kits[self.replicas[0]])
        self.weights = create_initial_weights(cluster.spec.settings.model, self.charter.seed)
        self.turns = itertools.cycle(
            (template[record.attempt_id], record)
            for record in template
            if isinstance(record, records.CheckpointAccepted) and template[record.attempt_id].bank
        )
        self.state, self.worker_index = None, worker_index
        torch.manual_seed(0)
        self.delta = encode_delta(torch.randn(len(self.weights)), 0.001)

    def is_own_batch(self):
        batch_index = self.state.length // BATCH_ENTRY_COUNT if self.state else 0
        return batch_index % WORKER_COUNT == self.worker_index

    def sign_statement(self, statement_type, signer, **fields):
        if not self.is_own_batch():
            return statement_type.model_construct(signer=signer, **fields)
        return statement_type.create(self.signers[signer], self.charter.run_id, **fields)

    def store_object(self, data):
        digest = compute_digest(data)
        if self.is_own_batch():
            (self.objects_directory / digest).write_bytes(data)
        return digest

    def append_record(self, record):
        """Return the JSON value of record, or None if it belongs to another worker."""
        value = record.model_dump(mode="json") if self.is_own_batch() else None
        self.state = self.state or create_initial_state(record, records.LEDGER_VERSION)
        apply_record(self.state, record)
        self.state.length += 1
        return value

    def derive_seed(self):
        return compute_digest(b"%d" % self.state.length)

    def iterate_records(self):
        digest = self.store_object(serialize_weights(self.weights))
        yield self.append_record(records.RunStarted(charter=self.charter, initial_digest=digest))
        state = self.state
        while True:
            if not state.slots or state.planned_lap <= state.slots[0].lap:
                lap = records.LapPlanned(lap=state.planned_lap + 1, seed=self.derive_seed())
                yield self.append_record(lap)
            else:
                yield from self.iterate_attempt_records(decisions.is_release_due(state))

    def iterate_attempt_records(self, is_release):
        state, slot, (opening, acceptance) = self.state, self.state.slots[0], next(self.turns)
        fields = {"parent_id": state.tip.id, "bank": slot.bank, "lap": slot.lap}
        if is_release:
            fields |= {"kind": AttemptKind.RELEASE, "bank": None, "lap": None, "plan": None}
        yield self.append_record(opening.model_copy(update=fields))
        attempt = state.attempt or state.audit
        yield self.append_record(self.seal_candidate(attempt))
        seed = self.derive_seed() if is_release else None
        verifiers = select_verifiers(state, attempt.opening.bank, (), seed, is_release)
        yield self.append_record(
            records.VerifiersSelected(attempt_id=attempt.id, verifiers=verifiers, panel_seed=seed)
        )
        yield self.append_record(self.accept_candidate(attempt, acceptance))

    def seal_candidate(self, attempt):
        codes = self.delta.get_tensors()[0].view(-1)
        codes.copy_(codes[torch.randperm(len(codes))])
        weights, digest = build_candidate(self.weights, self.delta)
        completion = None
        if bank := attempt.opening.bank:
            start_id = next(iter(self.state.list_lineage_turns(bank)), None)
            completion = self.sign_statement(
                Completion, bank, attempt_id=attempt.id, end_layer_attempt_id=start_id
            )
            self.weights = weights
            if (self.state.tip.height + 1) % KEYFRAME_INTERVAL == 0:
                self.store_object(serialize_weights(weights))
        return records.CandidateSealed.model_construct(
            attempt_id=attempt.id,
            digest=digest,
            artifacts={records.DELTA: self.store_object(self.delta.payload)},
            row_count=2_000_000 if bank else 0,
            completion=completion,
        )

    def accept_candidate(self, attempt, template):
        def sign_attestations(statement_type, signers, originals):
            return tuple(
                self.sign_statement(
                    statement_type,
                    signer,
                    attempt_id=attempt.id,
                    parent_digest=self.state.tip.digest,
                    digest=attempt.candidate.digest,
                    assessment=original.assessment,
                )
                for signer, original in zip(
                    signers, itertools.cycle(item for item in originals if item.assessment.passed)
                )
            )

        verdicts = sign_attestations(Verdict, attempt.verifiers, template.verdicts)
        receipts = sign_attestations(Receipt, self.replicas, template.receipts)
        anomaly = decisions.compute_anomaly(attempt, verdicts, receipts)
        base_id, pruned_id = decisions.rank_window(self.state, attempt, anomaly)
        return records.CheckpointAccepted.model_construct(
            attempt_id=attempt.id,
            anomaly=anomaly,
            verdicts=verdicts,
            receipts=receipts,
            base_id=base_id,
            pruned_id=pruned_id,
        )


def produce_batches(builder_arguments, queue):
    try:
        values = filter(None, LedgerBuilder(*builder_arguments).iterate_records())
        while True:
            queue.put(list(itertools.islice(values, BATCH_ENTRY_COUNT)))
    finally:
        queue.put(None)


def receive_batch(queue):
    if (batch := queue.get(timeout=600)) is None:
        raise SystemExit("a worker failed; its traceback is above")
    return batch


def iterate_entries(queues, kit):
    """Chain and sign the workers' records. LedgerEntry.create takes three times as long."""
    signer, run_id, previous_hash = Credentials.load(kit), load_charter(kit).run_id, ""
    values = (value for queue in itertools.cycle(queues) for value in receive_batch(queue))
    for index, value in enumerate(values):
        fields = {
            "version": records.LEDGER_VERSION,
            "run_id": run_id,
            "signer": signer.identity.name,
            "index": index,
            "epoch": 0,
            "previous_hash": previous_hash,
            "record": value,
            "unix_seconds": time.time(),
            "phase_seconds": {"vet": 0.5},
        }
        signature = signer.sign(b"ringvet.LedgerEntry\n" + encode_json(fields)).hex()
        yield (data := encode_json(fields | {"signature": signature}))
        previous_hash = compute_digest(data)


def main(template_path, directory, entry_count, bank_count=240):
    torch.set_num_threads(1)
    lines = template_path.read_bytes().splitlines()
    template = [LedgerEntry.from_bytes(line).record for line in lines]
    settings = LearningSettings.model_validate_json(template[0].charter.settings)
    model = settings.model.model_copy(update={"width": 8, "hidden_width": 8, "block_count": 1})
    bank_files = {f"bank-{index:03}": directory / "unused.csv" for index in range(bank_count)}
    spec = ClusterSpec(bank_files, settings.model_copy(update={"model": model}), RingRules())
    cluster = LocalCluster(directory, spec)
    first, *others = (StateLayout(cluster.get_state_directory(name)) for name in spec.replica_names)
    first.objects_directory.mkdir(parents=True)
    context = multiprocessing.get_context("fork")
    queues = [context.Queue(2) for _ in range(WORKER_COUNT)]
    for index, queue in enumerate(queues):
        arguments = (cluster, template, first.objects_directory, index), queue
        context.Process(target=produce_batches, args=arguments, daemon=True).start()
    entries = iterate_entries(queues, cluster.kits.replicas[spec.replica_names[0]])
    with closing(connect_database(first.ledger_path)) as connection:
        for start in range(0, entry_count, BATCH_ENTRY_COUNT):
            batch = itertools.islice(entries, min(BATCH_ENTRY_COUNT, entry_count - start))
            insert_entries(connection, start, batch)
            print(f"{connection.total_changes:,} entries", flush=True)
    for layout in others:
        layout.objects_directory.mkdir(parents=True)
        shutil.copy(first.ledger_path, layout.ledger_path)
        for path in first.objects_directory.iterdir():
            (layout.objects_directory / path.name).hardlink_to(path)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), *map(int, sys.argv[3:]))
