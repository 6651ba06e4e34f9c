"""Fixtures and helpers that test_audit_beside_training.py shares with other tests."""


async def wait_for_audit(session, turn_count):
    """Return the open release once turn_count turns were accepted beside its seated panel."""
    observer = session.observer
    await observer.wait_until("panel", lambda: observer.state.audit and observer.state.audit.panel)
    audit = observer.state.audit
    height = observer.state.checkpoints[audit.opening.parent_id].height + turn_count
    await observer.wait_until("turns beside the audit", lambda: observer.state.tip.height >= height)
    return audit
