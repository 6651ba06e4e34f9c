"""Gives a joining replica a new etcd member id, so that no earlier member of it can vote again.

A replacement is two changes of the membership, and etcd cannot make a change conditional. Two that
overlap would shrink the quorum. So each is first stored in etcd, and whoever begins the next one
completes the stored one. A delayed request of an earlier replacement then changes nothing, because
its member id is removed and its peer URL is in use.
"""

from collections.abc import Mapping, Sequence

import structlog

from ringvet.ledger.etcd_client import EtcdClient, EtcdMember, MemberReplacement
from ringvet.ledger.ledger import LedgerUnavailableError

RETIRED_PEER_URL = "https://127.0.0.1:0"
"""Frees the peer URL of a member that is about to be removed. Nothing can listen on port 0."""

logger = structlog.get_logger()


def identify_members(
    members: Sequence[EtcdMember], peer_urls: Mapping[str, str]
) -> dict[str, EtcdMember]:
    """Return each replica's member: by peer URL, else by name, else among those that are left.

    Members without a name have never run in this cluster, so they are paired in a fixed order.
    """
    names = {url: name for name, url in peer_urls.items()}
    identified = {names.get(member.peer_urls[0], member.name): member for member in members}
    identified = {name: member for name, member in identified.items() if name in peer_urls}
    unknown_members = [member for member in members if member not in identified.values()]
    unknown_members.sort(key=lambda member: member.member_id)
    unknown_names = sorted(name for name in peer_urls if name not in identified)
    is_ambiguous = len(unknown_names) > 1 and any(member.name for member in unknown_members)
    if is_ambiguous or len(unknown_members) != len(unknown_names):
        raise LedgerUnavailableError(
            f"etcd's members {[member.peer_urls[0] for member in members]} do not match the "
            "etcd_peer_address values of [[replicas]]"
        )
    return identified | dict(zip(unknown_names, unknown_members, strict=True))


async def _complete_replacement(
    client: EtcdClient, replacement: MemberReplacement, replica_count: int
) -> bool:
    """Return whether this call added the new member.

    The two changes are ordered so that the membership between them has the same quorum size.
    """
    members, old_id = await client.list_members(), replacement.old_member_id
    has_old_member = any(member.member_id == old_id for member in members)
    lacks_new_member = len(members) - has_old_member < replica_count
    adds_first = has_old_member and lacks_new_member and replica_count % 2 == 0
    if adds_first:
        await client.update_peer_url(old_id, RETIRED_PEER_URL)
        await client.add_member(replacement.peer_url)
    if has_old_member:
        await client.remove_member(old_id)
    if lacks_new_member and not adds_first:
        await client.add_member(replacement.peer_url)
    return lacks_new_member


async def replace_member(
    client: EtcdClient, name: str, peer_urls: Mapping[str, str]
) -> dict[str, str]:
    """Replace the stopped member of the replica name, and return every member's peer URL.

    client belongs to a member with a quorum. After LedgerUnavailableError, call this again.
    """
    (replacement, revision), url = await client.read_replacement(), peer_urls[name]
    is_added = replacement and await _complete_replacement(client, replacement, len(peer_urls))
    members = identify_members(await client.list_members(), peer_urls)
    # etcd derives an id from the URL and the time in seconds, and refuses a removed one. So
    # replacing a member that was just added would fail, and so would each retry.
    if not (is_added and replacement and replacement.peer_url == url):
        replacement = MemberReplacement(old_member_id=members[name].member_id, peer_url=url)
        if not await client.store_replacement(revision, replacement):
            raise LedgerUnavailableError("etcd: another replica is joining")
        await _complete_replacement(client, replacement, len(peer_urls))
    logger.info("etcd_member_replaced", old_member_id=f"{replacement.old_member_id:x}")
    return {peer: member.peer_urls[0] for peer, member in members.items()} | {name: url}
