"""A deployment on loopback whose members each run their own installation of ringvet."""

import compileall
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
import tomli_w

from ringvet.logs import read_log_events
from ringvet.storage.exec_child import build_launcher_arguments
from tests.support.commands import RINGVET, wait_until

REPOSITORY = Path(__file__).parents[2]
CURRENT_SOURCE = REPOSITORY / "src"
TIMEOUT_SECONDS = 300
PRINTED_LOG_LINE_COUNT = 40


def extract_source(commit, directory):
    """Return the src directory of commit. Skips the test in a copy without that history."""
    git = ["git", "-c", f"safe.directory={REPOSITORY}", "-C", REPOSITORY]
    is_present = shutil.which("git") and not subprocess.call([*git, "cat-file", "-e", commit])
    if not is_present:
        pytest.skip(f"needs git, and commit {commit} in the history of {REPOSITORY}")
    directory.mkdir()
    archive = subprocess.check_output([*git, "archive", commit, "src"])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    compileall.compile_dir(directory, quiet=1)
    return directory / "src"


class InstalledRing:
    """Each member has a directory, in which `installation` links to a src directory."""

    def __init__(self, directory):
        self.directory = directory
        self.processes = {}
        self.cached_members = set()
        """Those with a NUMBA_CACHE_DIR. Its keys are paths, which an installation keeps."""

    def install(self, member, source):
        link = self.directory / member / "installation"
        link.parent.mkdir(exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(source)
        command = [sys.executable, "-Pc", "import ringvet; print(ringvet.__file__, end='')"]
        path = subprocess.check_output(command, env=self._get_environment(member), text=True)
        assert Path(path).resolve() == (source / "ringvet/__init__.py").resolve()

    def _get_environment(self, member):
        directory = self.directory / member
        environment = os.environ | {"PYTHONPATH": str(directory / "installation")}
        if member in self.cached_members:
            environment["NUMBA_CACHE_DIR"] = str(directory / "kernel-cache")
        return environment

    def run(self, member, arguments, expected_exit_code=0):
        """Return the command's standard output, or its standard error if it fails."""
        result = subprocess.run(
            [RINGVET, *shlex.split(arguments)],
            cwd=self.directory / member,
            env=self._get_environment(member),
            capture_output=True,
            text=True,
        )
        print(f"{time.strftime('%T')} {member}$ ringvet {arguments}")
        print(result.stdout[:1000] + result.stderr)
        assert result.returncode == expected_exit_code, result.stdout + result.stderr
        assert "Traceback" not in result.stderr
        return result.stderr if result.returncode else result.stdout

    def run_each(self, commands):
        """Run the arguments that commands has for each member, in parallel."""
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.run, commands, commands.values()))

    def update_config(self, member, **values):
        (path,) = (self.directory / member).glob("*.toml")
        path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | values))

    def start(self, member, arguments=None):
        arguments = arguments or f"{member.partition('-')[0]} run"
        with self.get_log_path(member).open("a") as log:
            self.processes[member] = subprocess.Popen(
                [*build_launcher_arguments(), RINGVET, *shlex.split(arguments)],
                cwd=self.directory / member,
                env=self._get_environment(member),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def stop(self, member):
        self.processes[member].terminate()
        assert self.processes[member].wait(TIMEOUT_SECONDS) == 0, member
        del self.processes[member]

    def kill(self, member):
        process = self.processes.pop(member)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    @contextmanager
    def suspend_process(self, member):
        os.killpg(self.processes[member].pid, signal.SIGSTOP)
        yield
        os.killpg(self.processes[member].pid, signal.SIGCONT)

    def get_log_path(self, member):
        return self.directory / member / "log.jsonl"

    def count_events(self, member, event):
        return sum(item["event"] == event for item in read_log_events(self.get_log_path(member)))

    def wait_until(self, predicate):
        """Fails at once if a process exits by itself."""

        def is_true():
            assert [name for name, item in self.processes.items() if item.poll() is not None] == []
            return predicate()

        wait_until(is_true, TIMEOUT_SECONDS)

    def wait_for_status(self, condition):
        arguments = f"status --json --wait {condition} --timeout {TIMEOUT_SECONDS}"
        return json.loads(self.run("operator", arguments))

    def wait_for_turns(self, *banks):
        """Return once the ring has accepted another turn of each bank."""
        counts = {bank: self.count_events(bank, "end_layers_committed") for bank in banks}
        self.wait_until(
            lambda: all(self.count_events(x, "end_layers_committed") > counts[x] for x in banks)
        )

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        for member in list(self.processes):
            self.kill(member)
        for path in sorted(self.directory.glob("*/log.jsonl")) if error_type else ():
            lines = path.read_text(errors="replace").splitlines()[-PRINTED_LOG_LINE_COUNT:]
            print(f"\n--- {path}", *(line[:1000] for line in lines), sep="\n")
