"""oneDNN's kernels for row counts that occur once do not accumulate."""

import subprocess
import sys

PROGRAM = """
import psutil, torch
from ringvet.model.linear import limit_kernel_caches, run_onednn

torch.set_num_threads(1)
limit_kernel_caches()
for row_count in range(300, 1000):
    run_onednn(torch.zeros(row_count, 64), torch.zeros(128, 64), None)
    if row_count in (400, 999):
        print(psutil.Process().memory_info().rss >> 20)
"""


def test_memory_stays_flat_once_the_caches_are_full():
    """With the default capacities, it grows by over 300 MiB."""
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True)

    first_mib, last_mib = map(int, output.split())

    assert last_mib - first_mib < 150
