"""L1: a Raft candidate is frozen while its vote is in transit, and the voter loses its disk."""

import os
import signal
from unittest.mock import Mock

import psutil

from ringvet.ledger.etcd_wal import RecordType, iterate_records, parse_message
from tests.support.etcd_programs import list_archives
from tests.support.ledger_cluster import run_in_event_loop
from tests.support.raft_leader_mtu import RelayedCluster, run_relayed_cluster


class FrozenCandidateCluster(RelayedCluster):
    previous_term = None
    """Once set, the first candidate of a later term is frozen before a vote reaches it."""
    voter = candidate_process = None

    def read_vote(self, name):
        """Return the member's id, its Raft term, and the id that it has voted for."""
        records = iterate_records(self.configs[name].state_directory / "etcd")
        data = {record.record_type: record.data for record in records}
        state = parse_message(data[RecordType.STATE])[0]
        return parse_message(data[RecordType.METADATA])[0][1], state[1], state.get(2)

    async def _forward_records(self, reader, writer, sender, receiver):
        def write_record(record):
            if self.previous_term and not self.voter and sender != receiver:
                _, term, vote = self.read_vote(sender)
                if term > self.previous_term and vote == self.read_vote(receiver)[0]:
                    self.voter = sender
                    self.candidate_process = psutil.Process(self.get_etcd_pid(receiver))
                    self.candidate_process.send_signal(signal.SIGSTOP)
                    os.waitid(os.P_PID, self.candidate_process.pid, os.WSTOPPED)
            writer.write(record)

        filtered_writer = Mock(wraps=writer, write=write_record)
        await super()._forward_records(reader, filtered_writer, sender, receiver)


@run_in_event_loop
async def test_no_entry_commits_while_a_candidate_holds_a_forgotten_vote(tmp_path):
    async with run_relayed_cluster(FrozenCandidateCluster(tmp_path)) as cluster:
        raft_leader = await cluster.get_raft_leader_name()
        _, cluster.previous_term, _ = cluster.read_vote(raft_leader)
        await cluster.kill(raft_leader)
        await cluster.wait_until(lambda: cluster.voter)

        await cluster.kill(cluster.voter)
        cluster.replace_disk(cluster.voter, "empty")
        await cluster.start([cluster.voter, raft_leader])
        await cluster.append(cluster.voter, 3)

        assert not cluster.candidate_process.is_running(), "it would lead without the 3 entries"
        await cluster.check_entries(cluster.names)
        assert list_archives(cluster) == []
