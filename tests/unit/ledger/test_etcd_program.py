"""Which etcd versions are accepted, which flags each gets, and what its exit messages mean."""

import json

import pytest

from ringvet.errors import RingvetError
from ringvet.ledger.etcd_binary import require_etcd
from ringvet.ledger.etcd_exit import parse_exit_cause
from ringvet.replica.recovery import create_etcd_settings
from tests.support.etcd_programs import select_etcd_release, select_etcd_script
from tests.support.ledger_cluster import LedgerCluster


@pytest.fixture
def build_flags(tmp_path, monkeypatch):
    def build(version, **timeouts):
        select_etcd_script(monkeypatch, tmp_path, f"echo 'etcd Version: {version}'")
        cluster = LedgerCluster(tmp_path, 3)
        config = cluster.configs["a"]
        config = config.model_copy(update={"timeouts": config.timeouts.model_copy(update=timeouts)})
        _, *flags = create_etcd_settings(config, cluster.credentials["a"]).build_arguments("", True)
        return dict(flag.removeprefix("--").split("=", 1) for flag in flags)

    return build


@pytest.mark.parametrize("version", ["3.3.25", "3.4.22", "3.5.0", "3.5.5", "3.6.0", "3.7.5"])
def test_unsupported_version_is_refused(tmp_path, monkeypatch, version):
    select_etcd_script(monkeypatch, tmp_path, f"echo 'etcd Version: {version}'")

    with pytest.raises(RingvetError, match=f"etcd-script is etcd {version}.*needs etcd 3.4 from"):
        require_etcd()


def test_real_etcd_3_3_is_refused(monkeypatch):
    select_etcd_release(monkeypatch, "3.3")

    with pytest.raises(RingvetError, match=r"is etcd 3\.3\.\d+, which is unsupported"):
        require_etcd()


def test_program_that_is_not_etcd_is_refused(tmp_path, monkeypatch):
    select_etcd_script(monkeypatch, tmp_path, "echo 'GLIBC_2.34 not found' >&2; exit 1")

    with pytest.raises(RingvetError, match=r"printed no etcd version: .GLIBC_2\.34 not found"):
        require_etcd()


@pytest.mark.parametrize("timeout_seconds", [0.001, 2.0, 180.0, float("inf")])
def test_election_timeout_is_in_the_range_that_etcd_accepts(build_flags, timeout_seconds):
    flags = build_flags("3.5.16", heartbeat_timeout_seconds=timeout_seconds)

    assert 0 < 5 * int(flags["heartbeat-interval"]) <= int(flags["election-timeout"]) <= 50_000


def format_event(level, message, error):
    return json.dumps({"level": level, "msg": message, "error": error})


def format_crash(first_line, function):
    return f"{first_line}\n\ngoroutine 1 [running]:\nruntime.throw(0x1)\n\ta.go:1\n{function}(0x1)"


@pytest.mark.parametrize(
    ("output", "expected_text", "is_corruption"),
    [
        (format_event("fatal", "discovery failed", "walpb: crc mismatch"), "crc", True),
        (format_event("panic", "failed to open database", "invalid database"), "invalid", True),
        (format_crash("unexpected fault address 0x7", "go.etcd.io/bbolt.(*Tx).page"), "0x7", True),
        (format_crash("fatal error: out of memory", "go.etcd.io/bbolt.(*Tx).page"), "mem", False),
        (format_crash("panic: not implemented", "go.etcd.io/etcd/etcdserver.apply"), "not", False),
        (format_event("panic", "failed to open database", "cannot allocate memory"), "all", False),
        (format_event("fatal", "failed to read WAL", "input/output error"), "input", False),
        (format_event("fatal", "failed", "open /s/member/wal: permission denied"), "wal", False),
        (format_event("fatal", "failed", "open /s/0-0.snap: too many open files"), "many", False),
        (
            format_event("fatal", "failed", "proto:\xa0cannot parse invalid wire-format"),
            "wire",
            True,
        ),
        (format_event("warn", "failed to verify flags", "timeout is too long"), "too long", False),
        (format_event("warn", "a peer failed", "snap: crc mismatch"), "a peer failed", False),
        ("flag provided but not defined: -x\nUsage:\n  etcd [flags]", "-x", False),
        ("7\n[1]\n", "[1]", False),
        ("", "no output", False),
    ],
)
def test_only_damage_that_etcd_reports_is_corruption(output, expected_text, is_corruption):
    cause = parse_exit_cause(output)

    assert expected_text in cause.message
    assert cause.is_corruption is is_corruption
