"""The disk cache of compiled kernels never changes a result, and never fails a process."""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

import ringvet

KERNEL_SOURCE = """
from ringvet.model.compilation import compile_kernel
from ringvet.test_constant import FACTOR

@compile_kernel()
def scale_value(value):
    return value * FACTOR
"""
CALLER_SOURCE = """
import json
from ringvet.test_kernel import scale_value
print(json.dumps([scale_value(3), scale_value(0.5), sum(scale_value.stats.cache_hits.values())]))
"""


class Installation:
    def __init__(self, directory):
        self.package, self.cache = directory / "site/ringvet", directory / "cache"
        ignore = shutil.ignore_patterns("__pycache__")
        shutil.copytree(Path(ringvet.__file__).parent, self.package, ignore=ignore)
        self.write_module("test_kernel", KERNEL_SOURCE)
        self.write_module("test_constant", "FACTOR = 2")

    def write_module(self, name, text):
        (self.package / f"{name}.py").write_text(text)
        time.sleep(1.5)  # Linux reports a process's start up to a second early.

    def run_kernel(self, preamble=""):
        """Return two results of the kernel, and the number of signatures that were cached."""
        variables = {"PYTHONPATH": str(self.package.parent), "NUMBA_CACHE_DIR": str(self.cache)}
        command = [sys.executable, "-B", "-c", preamble + CALLER_SOURCE]
        return json.loads(subprocess.check_output(command, env=os.environ | variables))


@pytest.fixture
def installation(tmp_path):
    installation = Installation(tmp_path)
    assert installation.run_kernel() == [6, 1.0, 0]
    return installation


def test_kept_cache_does_not_run_a_constant_of_the_previous_release(installation):
    assert installation.run_kernel() == [6, 1.0, 2]
    paths = set(installation.cache.rglob("*"))
    installation.write_module("test_constant", "FACTOR = 4")

    assert installation.run_kernel() == [12, 2.0, 0]
    assert installation.run_kernel() == [12, 2.0, 2]
    assert set(installation.cache.rglob("*")) == paths


@pytest.mark.parametrize("damage", ["empty", "flipped", "swapped"])
def test_damaged_cache_is_compiled_again_and_repaired(installation, damage):
    paths = sorted(installation.cache.rglob("*.nbc"))
    contents = [bytearray(path.read_bytes()) for path in paths]
    for path, content in zip(paths, contents[:: -1 if damage == "swapped" else 1], strict=True):
        content[len(content) // 4] ^= damage == "flipped"
        path.write_bytes(b"" if damage == "empty" else content)

    assert installation.run_kernel() == [6, 1.0, 0]
    assert installation.run_kernel() == [6, 1.0, 2]


def test_failed_write_after_an_upgrade_neither_fails_nor_revives_old_code(installation):
    installation.write_module("test_constant", "FACTOR = 4")
    size_limit = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (2048, 2048))"

    assert installation.run_kernel(size_limit) == [12, 2.0, 0]
    assert installation.run_kernel() == [12, 2.0, 0]


def test_process_that_outlives_an_upgrade_caches_nothing_for_the_new_release(installation):
    upgrade = "import ringvet.test_constant as old; open(old.__file__, 'w').write('FACTOR = 4')"

    assert installation.run_kernel(upgrade) == [6, 1.0, 0]
    assert installation.run_kernel() == [12, 2.0, 0]
