"""The encoding of a fold snapshot's rows. A change needs a new version of FoldSnapshot."""

import zlib
from typing import Any

from pydantic import TypeAdapter

from ringvet.protocol.state import Checkpoint, MutableState
from ringvet.replica.fold_database import FoldDatabase, StoredRows
from ringvet.replica.history import Decision
from ringvet.vetting.evidence import VettedUpdate

RAW_DEFLATE_WINDOW_BITS = -12
CHECKPOINT_DICTIONARY = (
    rb'{"id":,"kind":"train","parent_id":,"digest":"","artifacts":{"delta":"","stream_summary":""},'
    rb'"bank":"","slot":{"lap":,"bank":""},"trained_attempt_id":,"plan":"{\"step_count\":,'
    rb"\"batch_row_count\":,\"max_batch_row_count\":,\"fraud_row_count\":,"
    rb"\"fraud_pool_row_count\":,\"backbone_learning_rate\":0.0,\"end_layer_learning_rate\":0.000,"
    rb"\"weight_decay\":0.00,\"noise_per_feature\":0.00,\"damping\":0.6,\"pipeline_depth\":1,"
    rb'\"micro_batch_count\":1,\"lookahead_step_count\":2,\"backward_row_count\":null}",'
    rb'"end_layer_checksum":"","end_layer_parent_id":,"anomaly":0.,"height":,"flagged":true,'
    rb'"previous_settlement":[]}'
)
"""The text that most checkpoints share, which is two thirds of their JSON."""

_CHECKPOINT_ADAPTER, _DECISION_ADAPTER = TypeAdapter(Checkpoint), TypeAdapter(Decision)


def _encode_checkpoint(checkpoint: Checkpoint) -> bytes:
    data = _CHECKPOINT_ADAPTER.dump_json(checkpoint, exclude_defaults=True)
    stream = zlib.compressobj(
        wbits=RAW_DEFLATE_WINDOW_BITS, memLevel=4, zdict=CHECKPOINT_DICTIONARY
    )
    return stream.compress(data) + stream.flush()


def _decode_checkpoint(data: bytes) -> Checkpoint:
    stream = zlib.decompressobj(RAW_DEFLATE_WINDOW_BITS, CHECKPOINT_DICTIONARY)
    return _CHECKPOINT_ADAPTER.validate_json(stream.decompress(data))


class _StoredUpdate(MutableState):
    update: VettedUpdate


def _encode_update(update: VettedUpdate) -> bytes:
    return _StoredUpdate.model_construct(update=update).model_dump_json().encode()


def _decode_update(data: bytes) -> VettedUpdate:
    return _StoredUpdate.model_validate_json(data).update


def create_row_sources(database: FoldDatabase) -> list[StoredRows[Any]]:
    """Return those of the checkpoints, their indexes, the decisions and their evidence."""
    return [
        StoredRows(database, _encode_checkpoint, _decode_checkpoint),
        StoredRows(database, str.encode, bytes.decode),
        StoredRows(database, _DECISION_ADAPTER.dump_json, _DECISION_ADAPTER.validate_json),
        StoredRows(database, _encode_update, _decode_update),
    ]
