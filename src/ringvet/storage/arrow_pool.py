"""Makes Arrow allocate from the heap that trim_heap returns to the operating system."""

import os


def route_arrow_to_heap() -> None:
    """Call before pyarrow is imported. Its own allocator keeps what an idle thread has freed."""
    os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
