"""The builder never changes a stored model."""

from types import SimpleNamespace

from ringvet.data.options import InputOptions
from ringvet.model.export import MODEL_FILE_NAME, export_model
from ringvet.serving.following import builder
from ringvet.serving.following.store import ModelStore
from tests.support.model_export import CONFIG, END_LAYERS, RELEASE, SCHEMA, WEIGHTS


def test_changed_input_option_gives_a_new_model_and_leaves_the_stored_one(tmp_path, monkeypatch):
    def build_model(**options):
        async def export_release(_config, directory):
            parts = CONFIG, SCHEMA, WEIGHTS, END_LAYERS, RELEASE
            export_model(directory, *parts, InputOptions(**options))
            return SimpleNamespace(id=7, ensemble=None, warnings=())

        monkeypatch.setattr(builder, "export_release", export_release)
        builder.build_model(SimpleNamespace(state_directory=tmp_path, retained_model_count=8), "")
        return store.list_records()[0].model_id

    store = ModelStore(tmp_path)
    first_id = build_model()
    data = (path := store.directory / first_id / MODEL_FILE_NAME).read_bytes()

    assert build_model(time_zone="America/Chicago") != first_id
    assert build_model(separator=";") == first_id
    assert path.read_bytes() == data
