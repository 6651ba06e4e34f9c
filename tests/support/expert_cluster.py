"""A paused ring of real replicas, whose banks publish and check experts in the test's process."""

import asyncio
from contextlib import AsyncExitStack
from dataclasses import replace

from ringvet.bank.experts.exchange import (
    publish_expert,
)
from ringvet.bench.expert_banks import connect_expert_bank
from ringvet.bench.faults.workload import create_workload_spec
from ringvet.consortium.status import wait_for_status
from ringvet.data.dataset import open_dataset
from ringvet.protocol.commands import PauseRing
from ringvet.protocol.experts.documents import ExpertSubmission, ExpertVerdict, compute_batch_digest
from ringvet.protocol.timeouts import Timeouts
from ringvet.simulation.cluster import LocalCluster, find_free_address
from ringvet.simulation.sample_experts import create_sample_expert
from tests.support.expert_driver import FORMAT_FAILURE
from tests.support.scripted_bank import TIMEOUT_SECONDS

LIAR, SILENT_BANK = "bank-009", "bank-010"


class ExpertRing:
    """The banks of a cluster, connected from the test's process."""

    def __init__(self, cluster, stack, operator):
        self.cluster, self.stack, self.operator = cluster, stack, operator
        self.clients, self.views = {}, {}

    async def connect_bank(self, name, is_checking=True):
        spec, cache = self.cluster.spec, self.cluster.directory / "cache" / name
        dataset = open_dataset(spec.bank_files[name], spec.settings.data_schema, cache)
        connection = connect_expert_bank(self.cluster, name, dataset if is_checking else None)
        self.clients[name], self.views[name] = await self.stack.enter_async_context(connection)

    def create_expert(self, kind, seed):
        return create_sample_expert(kind, self.cluster.spec.settings.data_schema.level_counts, seed)

    async def publish_sample(self, bank, kind="valid"):
        client = self.clients[bank]
        generation = (await client.get_state(TIMEOUT_SECONDS)).get_expert_generation(bank) + 1
        data = self.create_expert(kind, 1000 * int(bank[-3:]) + generation)
        return await publish_expert(client, client.credentials, generation, data)

    async def announce_expert(self, bank, digest, byte_count):
        """Record a submission without uploading it."""
        client, state = self.clients[bank], await self.operator.get_state(TIMEOUT_SECONDS)
        submission = ExpertSubmission.create(
            client.credentials,
            state.run_id,
            generation=state.get_expert_generation(bank) + 1,
            digest=digest,
            byte_count=byte_count,
        )
        while not (await client.submit_expert(submission)).is_upload_required:
            pass
        return submission

    async def fail_every_expert(self, bank):
        client, view = self.clients[bank], self.views[bank]
        while True:
            await view.changes.wait_until(lambda: view.expert_reviews)
            _, review = view.expert_reviews.popitem()
            verdict = ExpertVerdict.create(
                client.credentials,
                review.run_id,
                review_id=review.id,
                batch_digest=compute_batch_digest(review.experts),
                failures={expert.bank: FORMAT_FAILURE for expert in review.experts},
            )
            await client.submit_expert_verdict(verdict)


def create_cluster(
    directory,
    bank_count,
    replica_count,
    policy="ringvet",
    panel_size=15,
    initializer=None,
    **timeouts,
):
    spec = create_workload_spec(directory, bank_count, replica_count, attack_name="no_attack")
    spec = replace(
        spec,
        settings=spec.settings.model_copy(update={"policy": policy}),
        rules=spec.rules.model_copy(update={"minimum_panel_size": panel_size}),
        timeouts=Timeouts(**timeouts),
        process_initializer=initializer or spec.process_initializer,
        metrics_addresses={"replica-0": find_free_address()},
    )
    cluster = LocalCluster(directory, spec)
    for bank in spec.bank_files:
        del cluster.children[bank]
    return cluster


def run_scenario(cluster, scenario, silent_banks=(LIAR, SILENT_BANK)):
    async def connect_and_run():
        async with asyncio.timeout(TIMEOUT_SECONDS), AsyncExitStack() as stack:
            operator = await stack.enter_async_context(cluster.create_operator_client())
            ring = ExpertRing(cluster, stack, operator)
            for name in cluster.bank_configs:
                await ring.connect_bank(name, name not in silent_banks)
                if len(ring.clients) == len(cluster.bank_configs) // 2 + 1:  # The ledger opens.
                    await operator.submit_command(PauseRing(), TIMEOUT_SECONDS)
            if LIAR in ring.clients:
                stack.callback(asyncio.create_task(ring.fail_every_expert(LIAR)).cancel)
            await wait_for_status(operator, "connected", TIMEOUT_SECONDS)
            return await scenario(ring)

    return asyncio.run(connect_and_run())


async def wait_for_copies(cluster, digest, copy_count):
    names = cluster.spec.replica_names
    paths = [cluster.get_state_directory(name) / "objects" / digest for name in names]
    while True:
        if sum(path.exists() for path in paths) == copy_count:
            return
        await asyncio.sleep(0.05)
