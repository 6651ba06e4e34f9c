"""An export that is replaced while it is being opened still loads."""

from pathlib import Path

from ringvet.model import export
from ringvet.model.export import export_model, load_model
from tests.support.model_export import CONFIG, END_LAYERS, RELEASE, SCHEMA, WEIGHTS


def test_every_open_of_one_load_reaches_the_same_file(tmp_path, monkeypatch):
    def replace_and_open(path, *arguments):
        """safe_open reads the header and the tensors through two opens of path."""
        header_inode = Path(path).stat().st_ino
        export_model(tmp_path, CONFIG, SCHEMA, WEIGHTS + 1, END_LAYERS, {"checkpoint_id": 8})
        assert Path(path).stat().st_ino == header_inode
        return safe_open(path, *arguments)

    export_model(tmp_path, CONFIG, SCHEMA, WEIGHTS, END_LAYERS, RELEASE)
    safe_open = export.safe_open
    monkeypatch.setattr(export, "safe_open", replace_and_open)

    assert load_model(tmp_path).release == RELEASE
