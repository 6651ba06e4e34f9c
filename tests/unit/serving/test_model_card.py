"""The model card that is written beside each export."""

import asyncio
from dataclasses import replace
from datetime import UTC
from types import SimpleNamespace

import pytest
from markdown_it import MarkdownIt

from ringvet.bank.local_model_store import load_or_train_local_model
from ringvet.data.options import DEFAULT_INPUT_OPTIONS
from ringvet.model.end_layers import EndLayers
from ringvet.model.export import MODEL_FILE_NAME, load_manifest
from ringvet.model.weights import create_initial_weights
from ringvet.protocol.amendments.documents import Amendments
from ringvet.serving import model_card
from ringvet.serving.assembly import Release, write_export
from ringvet.serving.model_card import CARD_FILE_NAME, CardFacts, ReleaseAudit, fetch_audit
from ringvet.storage.files import DiskFullError
from ringvet.transport.client import ClusterUnavailableError
from ringvet.vetting.context import Quality
from tests.support.bank_rows import SCHEMA, SETTINGS, StoredBank, generate_days
from tests.support.ring_driver import RingDriver

QUALITY = Quality(
    pr_auc=0.612,
    recall_at_1_percent=0.734,
    recall_at_0_1_percent=0.456,
    fraud_count=7717,
    legitimate_count=7919,
)


@pytest.fixture(scope="module")
def ring():
    """Three banks are in the release, and ten train while it is audited."""
    ring = RingDriver()
    ring.accept_attempts(3)
    ring.append(ring.build_opening(release=True))
    with ring.select_audit():
        ring.append(ring.build_sealing())
        ring.append(ring.build_verifier_selection(panel=True))
    ring.accept_attempts(10)
    with ring.select_audit():
        ring.append_entry(ring.build_entry(ring.build_acceptance(), unix_seconds=86_400.0))
    return ring


def create_release(ring, seed=0, warnings=(), **facts):
    return Release(
        SETTINGS,
        DEFAULT_INPUT_OPTIONS,
        None,
        {"run_id": "run", "bank": "bank-00", "checkpoint_id": ring.state.release.id},
        warnings,
        id=ring.state.release.id,
        weights=create_initial_weights(SETTINGS.model, seed),
        end_layers=EndLayers(SETTINGS.model, SCHEMA.level_counts, b"seed"),
        card_facts=CardFacts(ring.state, **facts),
    )


def export_card(release, directory):
    write_export(release, directory)
    return (directory / CARD_FILE_NAME).read_text()


def test_card_has_the_values_of_the_export_and_no_row_count(ring, tmp_path):
    audit = ReleaseAudit(86_400, 15, QUALITY)
    card = export_card(create_release(ring, audit=audit, data_period=(0, 864_000)), tmp_path)

    assert card.startswith(f"# Model card of {load_manifest(tmp_path).identity.model_id}\n")
    for expected in (
        "after 3 turns",
        "from 1970-01-01 to 1970-01-11",
        "accepted at 1970-01-02 00:00 UTC",
        "fraud: 0.612",
        "0.1% false positives: 45.6%",
        "1% false positives: 73.4%",
        "quality is not established",
        "has no floor",
        "epsilon 8 and delta 1e-05",
        "## Contributors\n\n- `bank-00`: turns\n- `bank-01`: turns\n- `bank-02`: turns\n\n",
        'order = "fixed"',
    ):
        assert expected in card
    assert "Do not use" not in card
    assert not {"7717", "7,717", "7919", "7,919"} & set(card.split())
    assert (tmp_path / CARD_FILE_NAME).stat().st_mode & 0o077 == 0


def test_card_advises_against_a_backbone_near_chance(ring, tmp_path):
    audit = ReleaseAudit(1e300, 15, QUALITY.model_copy(update={"recall_at_1_percent": 0.02}))
    assert "Do not use this model" in export_card(create_release(ring, audit=audit), tmp_path)


@pytest.mark.parametrize(
    ("enacted_id", "expected"), [(0, "2 and delta 1e-07"), (9, "8 and delta 1e-05")]
)
def test_amendment_does_not_lower_the_stated_privacy_loss(ring, tmp_path, enacted_id, expected):
    ensemble = SETTINGS.ensemble.model_copy(update={"epsilon": 2, "delta": 1e-7})
    state = ring.state.model_copy(update={"amendments": Amendments(enacted_id=enacted_id)})
    release = replace(
        create_release(ring),
        settings=SETTINGS.model_copy(update={"ensemble": ensemble}),
        card_facts=CardFacts(state),
    )
    card = export_card(release, tmp_path)

    assert f"differentially private, with epsilon {expected} for each row" in card
    assert ("present budget is epsilon 2 and delta 1e-07" in card) == bool(enacted_id)


def test_card_names_a_withdrawal_in_progress(ring, tmp_path):
    state = ring.state.model_copy(update={"withdrawing_banks": ["bank-01"]})
    release = replace(create_release(ring), card_facts=CardFacts(state))

    assert "withdrawal is in progress:** `bank-01`." in export_card(release, tmp_path)
    assert "withdrawal" not in export_card(create_release(ring), tmp_path)


def test_facts_of_the_card_do_not_change_the_export(ring, tmp_path):
    release = create_release(ring, audit=ReleaseAudit(0, 15, QUALITY), data_period=(0, 1))
    write_export(release, tmp_path / "first")
    write_export(replace(release, card_facts=CardFacts(ring.state)), tmp_path / "second")

    assert load_manifest(tmp_path / "first") == load_manifest(tmp_path / "second")
    assert "could not be read" in (tmp_path / "second" / CARD_FILE_NAME).read_text()


def test_second_export_replaces_the_card(ring, tmp_path):
    first_card = export_card(create_release(ring), tmp_path)

    assert write_export(create_release(ring, seed=1), tmp_path) == ()
    card = (tmp_path / CARD_FILE_NAME).read_text()
    assert load_manifest(tmp_path).identity.model_id in card and card != first_card
    assert model_card.delete_model_card(tmp_path) and not (tmp_path / CARD_FILE_NAME).exists()


@pytest.mark.parametrize("kind", ["file", "link", "directory"])
def test_users_own_card_is_kept(ring, tmp_path, kind):
    path, text = tmp_path / CARD_FILE_NAME, "# Model card of our fraud model\n\nApproved.\n"
    if kind == "link":
        path.symlink_to("approval.md")
    elif kind == "directory":
        path.mkdir()
        path /= "approval.md"
    path.write_text(text)

    (warning,) = write_export(create_release(ring), tmp_path)

    assert str(tmp_path / CARD_FILE_NAME) in warning and load_manifest(tmp_path)
    assert not model_card.delete_model_card(tmp_path)
    assert path.read_text() == text


def test_full_disk_leaves_no_card_of_the_replaced_export(ring, tmp_path, monkeypatch):
    def raise_disk_full(*_):
        raise DiskFullError("no space")

    write_export(create_release(ring), tmp_path)
    with monkeypatch.context() as patch, pytest.raises(DiskFullError):
        patch.setattr(model_card, "write_atomically", raise_disk_full)
        write_export(create_release(ring, seed=1), tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == [MODEL_FILE_NAME]

    card = export_card(create_release(ring, seed=2), tmp_path)
    assert load_manifest(tmp_path).identity.model_id in card


@pytest.mark.parametrize(
    "text", ["<img src=x>", "[a](http://b)", "` **a** ``", "a\n\n# Approved", "\udcff\u202e*a*"]
)
def test_text_stays_text(ring, tmp_path, text):
    def list_token_types(warning):
        tokens = MarkdownIt().parse(export_card(create_release(ring, 0, [warning]), tmp_path))
        return [item.type for token in tokens for item in token.children or [token]]

    assert list_token_types(text) == list_token_types("plain")


def test_audit_is_found_after_the_turns_beside_it(ring):
    async def read_entries(start, timeout_seconds):
        return ring.entries[start : start + 16]

    client = SimpleNamespace(read_entries=read_entries)
    audit = asyncio.run(fetch_audit(client, ring.state, ring.state.release.id))

    assert audit == ReleaseAudit(86_400, len(ring.entries[-1].record.verdicts), None)


def test_unreadable_audit_does_not_fail_the_export(ring):
    async def read_entries(*_, **__):
        raise ClusterUnavailableError("the archive does not answer")

    client = SimpleNamespace(read_entries=read_entries)
    assert asyncio.run(fetch_audit(client, ring.state, ring.state.release.id)) is None


def test_period_is_that_of_the_local_model_and_not_of_later_imports(tmp_path):
    bank, rows = StoredBank(tmp_path), generate_days(0, 3)
    bank.import_rows(rows)
    load_or_train_local_model(bank.config, SCHEMA)
    bank.import_rows(generate_days(3))

    times = rows["time"].min(), rows["time"].max()
    expected = tuple(item.replace(tzinfo=UTC).timestamp() for item in times)
    assert load_or_train_local_model(bank.config, SCHEMA).data_period == expected
