"""A program that assembles and calibrates a bank's current model, and stores it.

Its arguments are the path of bank.toml and the input key. It prints the cause of a failure.
The follower starts it while it holds the lock of the store.
"""

import asyncio
import shutil
import sys
import time
from dataclasses import replace
from pathlib import Path

from ringvet.consortium.config import BankConfig, load_bank_config
from ringvet.errors import RingvetError
from ringvet.logs import configure_logging
from ringvet.model.export import MODEL_FILE_NAME, load_manifest
from ringvet.serving.assembly import (
    configure_scoring_threads,
    export_release,
    remove_backbone,
    write_export,
)
from ringvet.serving.flags import get_shared_parts
from ringvet.serving.following.store import (
    FALLBACK_DIRECTORY,
    LOCAL_MODEL_DIRECTORY,
    ModelRecord,
    ModelStore,
    compute_file_digest,
    list_end_layer_files,
)
from ringvet.storage.files import sync_directory

STAGING_DIRECTORY = "staging"


def build_model(config: BankConfig, input_key: str) -> None:
    store = ModelStore(config.state_directory)
    staging = store.directory / STAGING_DIRECTORY
    shutil.rmtree(staging, ignore_errors=True)
    attempt_ids = list_end_layer_files(config.state_directory)
    release = asyncio.run(export_release(config, staging))
    manifest = load_manifest(staging)
    model_id, records = manifest.identity.model_id, store.list_records()
    directory = store.directory / model_id
    stored = next((item for item in records if item.model_id == model_id), None)
    parts = get_shared_parts(manifest.release, manifest.expert_digests)
    # Equal IDs score alike. Only the same weights as another release need another manifest.
    if stored and store.is_intact(stored) and stored.parts == parts:
        file_digests = stored.file_digests  # Unchanged files are not loaded again.
        shutil.rmtree(staging)
    else:
        if release.id is not None and release.ensemble:
            write_export(remove_backbone(config, release), staging / FALLBACK_DIRECTORY)
        if (ensemble := release.ensemble) and ensemble.local_model is not None:
            local = replace(release, ensemble=replace(ensemble, experts={}))
            write_export(remove_backbone(config, local), staging / LOCAL_MODEL_DIRECTORY)
        file_digests = {
            str(path.relative_to(staging)): compute_file_digest(path)
            for path in staging.rglob(MODEL_FILE_NAME)
        }
        shutil.rmtree(directory, ignore_errors=True)
        staging.rename(directory)
        sync_directory(store.directory)
    # The newest record is the current model, even if the clock was set back.
    newest_unix_seconds = records[0].assembly_unix_seconds if records else 0
    record = ModelRecord(
        model_id=model_id,
        input_key=input_key,
        assembly_unix_seconds=max(time.time(), newest_unix_seconds + 0.001),
        parts=parts,
        has_local_model=manifest.local_model_digest is not None,
        file_digests=file_digests,
        warnings=release.warnings,
        end_layer_files=tuple(k for k, v in attempt_ids.items() if v < (release.id or 0)),
    )
    store.write_record(record)
    store.delete_old_models(config.retained_model_count)


def main() -> None:
    configure_logging("model-builder", minimum_level="error")
    try:
        config = load_bank_config(Path(sys.argv[1]))
        configure_scoring_threads(config)
        build_model(config, sys.argv[2])
    except (RingvetError, OSError) as error:
        print(error)
        sys.exit(1)


if __name__ == "__main__":
    main()
