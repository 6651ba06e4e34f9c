"""A bank claims a turn if its newest batch number differs from that of its last turn."""

import shutil

from ringvet.bank.backup import create_bank_backup, restore_end_layers
from ringvet.replica.row_claims import RowClaim
from tests.known_issues.marks import BROKEN_PROMISE
from tests.support.bank_rows import StoredBank, generate_days


def get_claimed_revision(bank):
    rows = bank.load_rows()
    return RowClaim(rows.index.height, rows.manifest.get_newest_batch_sizes()).revision


@BROKEN_PROMISE
def test_import_after_the_restore_of_an_old_backup_claims_a_turn(tmp_path):
    bank = StoredBank(tmp_path)
    bank.import_rows(generate_days(0))
    create_bank_backup(bank.config, tmp_path / "backup")
    for day in (1, 2):
        bank.import_rows(generate_days(day))
    trained_revision = get_claimed_revision(bank)
    shutil.rmtree(bank.config.state_directory)
    restore_end_layers(bank.config, tmp_path / "backup")

    bank.import_rows(generate_days(3))

    assert get_claimed_revision(bank) != trained_revision, "promise: new rows claim a turn"
