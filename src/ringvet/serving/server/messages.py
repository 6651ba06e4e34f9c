"""The JSON of the scoring API, and its OpenAPI document."""

from http import HTTPStatus
from importlib.metadata import version
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from ringvet.data.errors import quote_text
from ringvet.data.schema import Schema
from ringvet.errors import RingvetError
from ringvet.serving.following.switch import Selection
from ringvet.serving.scorer import Reason
from ringvet.storage.files import Buffer

MAX_BODY_BYTES, MAX_ROW_COUNT, MAX_REASON_COUNT = 4 << 20, 10_000, 100
OVERLOAD_MESSAGE = "the server is overloaded"

Value = str | int | float | bool | None


class ScoreRequest(Struct, forbid_unknown_fields=True):
    rows: Annotated[list[dict[str, Value]], Meta(max_length=MAX_ROW_COUNT)]
    reason_count: Annotated[int, Meta(ge=0, le=MAX_REASON_COUNT)] = 0


class RowResult(Struct, gc=False):
    fraud_score: float
    is_alert: bool
    reasons: tuple[Reason, ...]


class Health(Struct, gc=False):
    model_id: str
    has_backbone: bool
    knowledge_age_seconds: Annotated[
        float | None,
        Meta(description="For how long a flag could have gone unnoticed. Null without a ring."),
    ]


class ScoreResponse(Health, gc=False):
    results: list[RowResult]


class ErrorResponse(Struct, omit_defaults=True):
    error: str
    column: str | None = None


class RequestError(RingvetError):
    """The message may quote a row's value, so it is returned and never logged."""

    def __init__(self, status: HTTPStatus, message: str, column: str | None = None) -> None:
        super().__init__(message)
        self.status, self.response = status, ErrorResponse(message, column)


class _UnparsedRequest(Struct):
    rows: list[dict[str, msgspec.Raw]]


_DECODER = msgspec.json.Decoder(ScoreRequest)
_VALUE_DECODER = msgspec.json.Decoder(Value)


def decode_request(body: Buffer) -> ScoreRequest:
    """The types admit no nesting, so the decoder stops at the first bracket that is too deep."""
    try:
        return _DECODER.decode(body)
    except msgspec.ValidationError as error:
        if "$.rows[" in str(error):
            _refuse_invalid_value(body)
        raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, str(error)[:500]) from None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        message = f"{error}. A missing value is null, and JSON has no NaN or Infinity."
        raise RequestError(HTTPStatus.BAD_REQUEST, message) from None


def describe_model(selection: Selection) -> tuple[str, bool, float | None]:
    """Return the fields of Health. Raises NoModelError."""
    model_id, age_seconds = selection.get_scorer().model_id, selection.get_age_seconds()
    has_backbone = selection.model is not None and selection.model.has_backbone
    return model_id, has_backbone, age_seconds and round(age_seconds, 3)


def _refuse_invalid_value(body: Buffer) -> None:
    """Name the row and the column, since msgspec's error leaves out the keys of a dictionary."""
    try:
        rows = msgspec.json.decode(body, type=_UnparsedRequest).rows
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return
    for number, row in enumerate(rows, 1):
        for column, value in row.items():
            try:
                _VALUE_DECODER.decode(value)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                message = f"column {quote_text(column)}, row {number:,}: {error}"
                raise RequestError(HTTPStatus.UNPROCESSABLE_ENTITY, message, column) from None


def create_openapi_document(schema: Schema | None, has_token: bool) -> dict[str, Any]:
    types = (ScoreRequest, ScoreResponse, Health, ErrorResponse)
    (request, response, health, error), schemas = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )
    if schema is not None:
        row = schemas["ScoreRequest"]["properties"]["rows"]["items"]
        kinds = {"numeric": "A number", "categorical": "A code", "time": "A time in ISO 8601"}
        row["required"] = list(schema.required_source_names)
        row["properties"] = {
            column.source: {"description": f"{kinds[column.kind]}, or null."}
            | row["additionalProperties"]
            for column in schema.columns
        }

    def describe_content(description: str, body: dict[str, Any]) -> dict[str, Any]:
        return {"description": description, "content": {"application/json": {"schema": body}}}

    failures = {
        "400": "The request is not HTTP/1.1, or its body is not JSON.",
        "401": "The bearer token is absent or wrong.",
        "403": "A browser sent the request, and the server has no token.",
        "413": f"The body has over {MAX_BODY_BYTES} bytes.",
        "422": "A column is absent, or a value cannot be read.",
        "503": "The worker is overloaded, or no model may score.",
    }
    errors = {status: describe_content(text, error) for status, text in failures.items()}
    score = {
        "operationId": "score",
        "requestBody": describe_content("The transactions.", request) | {"required": True},
        "responses": {"200": describe_content("A result for each row.", response), **errors},
    }
    health_responses = {"200": describe_content("A model scores.", health), "503": errors["503"]}
    metrics = {"description": "Prometheus metrics.", "content": {"text/plain": {}}}
    metrics_responses = {"200": metrics, "401": errors["401"]}
    return {
        "openapi": "3.1.0",
        "info": {"title": "ringvet scoring", "version": version("ringvet")},
        "security": [{"token": []}] if has_token else [],
        "paths": {
            "/v1/score": {"post": score},
            "/healthz": {"get": {"security": [], "responses": health_responses}},
            "/metrics": {"get": {"responses": metrics_responses}},
        },
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
