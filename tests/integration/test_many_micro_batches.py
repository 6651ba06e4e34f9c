"""A turn with more steps in flight than MAX_UNSENT_FRAME_COUNT."""

from dataclasses import replace

from ringvet.protocol.records import AttemptRefused, CheckpointAccepted
from ringvet.replica.leader.training import MAX_UNSENT_FRAME_COUNT
from ringvet.simulation.cluster import LocalCluster
from tests.support.commands import wait_until
from tests.support.live_cluster import create_cluster, list_records


def test_honest_turn_with_many_micro_batches_is_accepted(tmp_path):
    spec = create_cluster(tmp_path, 2, 1, policy="none", replica_count=1).spec
    count = 2 * MAX_UNSENT_FRAME_COUNT
    fields = {"micro_batch_count": count, "batch_row_count": 8 * count}
    training = spec.settings.training.model_copy(
        update=fields | {"min_step_count": 2, "max_step_count": 2}
    )
    spec = replace(spec, settings=spec.settings.model_copy(update={"training": training}))

    def list_decisions():
        records = list_records(cluster)
        return [item for item in records if isinstance(item, AttemptRefused | CheckpointAccepted)]

    with LocalCluster(tmp_path / "run", spec) as cluster:
        wait_until(list_decisions)
        assert isinstance(decision := list_decisions()[0], CheckpointAccepted), decision.detail
