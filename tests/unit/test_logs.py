import subprocess
import sys
from pathlib import Path

SCRIPT = """
import os, structlog
from ringvet.logs import configure_logging
configure_logging("bank")
structlog.get_logger().info("first")
structlog.get_logger().error("second")
os._exit(0)
"""


def test_full_log_disk_does_not_stop_the_process():
    with Path("/dev/full").open("w") as full_device:
        assert subprocess.run([sys.executable, "-c", SCRIPT], stderr=full_device).returncode == 0
