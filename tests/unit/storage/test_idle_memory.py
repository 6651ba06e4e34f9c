"""An idle bank returns the memory that it has freed."""

import platform
import subprocess
import sys

import pytest

FREE_INTERLEAVED_BLOCKS = """
import psutil
from ringvet.storage.arrow_pool import route_arrow_to_heap
from ringvet.storage.buffers import release_free_buffers
route_arrow_to_heap()
import pyarrow as pa

blocks = [pa.repeat(pa.scalar(1), 8000) for _ in range(2000)]
del blocks[::2]  # The remaining blocks keep the heap from shrinking at its top.
resident_bytes = psutil.Process().memory_info().rss
release_free_buffers()
print(resident_bytes - psutil.Process().memory_info().rss)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc_trim")
def test_free_arrow_buffers_between_live_ones_leave_the_resident_set():
    released_bytes = int(subprocess.check_output([sys.executable, "-c", FREE_INTERLEAVED_BLOCKS]))

    assert released_bytes > 0.75 * 1000 * 8000 * 8
