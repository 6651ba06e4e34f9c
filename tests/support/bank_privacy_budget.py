"""A bank that trains an expert whenever its rows allow it, without a ring."""

from ringvet.bank.experts.privacy_budget import SubmissionId, store_entry
from ringvet.bank.experts.training_jobs import create_budget_entry
from tests.support.bank_rows import SETTINGS, StoredBank, generate_days

OLD_ROWS, NEW_ROWS, LATER_ROWS = (generate_days(15 * index, 15) for index in range(3))


def count_classes(frame):
    return frame["fraud"].sum(), frame.height - frame["fraud"].sum()


class Bank(StoredBank):
    """Stores and submits each entry, and records the rows that each expert was given."""

    def __init__(self, *arguments, **fields):
        super().__init__(*arguments, **fields)
        self.latest, self.class_counts, self.trained_rows = SubmissionId(), [], []

    def create_expert(self, name, settings, dataset, previous):
        self.class_counts.append((dataset.fraud_count, dataset.legitimate_count))
        rows, _ = dataset.get_first_rows(dataset.row_count, dataset.row_count)
        self.trained_rows += map(tuple, rows.tolist())
        return f"expert {len(self.class_counts)}".encode()

    def train_expert(self):
        """Store entries as the bank does, until it has trained or has nothing to store."""
        while entry := create_budget_entry(
            "bank", self.config, SETTINGS, self.latest, 0, None, self.create_expert
        ):
            store_entry(self.config.state_directory, entry)
            self.latest = entry.header.submission
            if entry.header.base:
                break

    def deliver_rows(self, frame, **options):
        """Replace data_path, confirm it, and train."""
        self.update_config(input=self.config.input.model_copy(update=options))
        frame.write_csv(self.config.data_path)
        self.import_configured_files(is_confirmed=True)
        self.train_expert()
