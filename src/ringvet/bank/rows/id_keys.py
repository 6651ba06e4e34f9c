"""Gives each id of a file its key, which is the stored one if the id had another spelling."""

from collections.abc import Iterator, Sequence
from itertools import product

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows.hashing import hash_ids
from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION
from ringvet.data.errors import quote_text
from ringvet.data.id_spellings import Spelling, classify_ids, list_spellings
from ringvet.data.parsing.ids import canonicalize_ids, strip_ids

# Hashes for each call and kind of id. A spelling that matches any sampled id is tried on all.
_MAX_COMMON_PROBE_COUNT, _MAX_RARE_PROBE_COUNT = 200_000, 30_000
_DELETION_PROBE_FACTOR = 50
_MAX_COMBINATION_COUNT = 64
"""With more combinations of common spellings, a rare one is tried only beside the first."""

_IdSpelling = tuple[Spelling, ...]
"""One for each id column."""


class IdResolver:
    """Resolves the ids of one file. known_keys are all keys of the store, in any order.

    Before CANONICAL_SCHEMA_VERSION, a new id is hashed as it is written. A file then keeps the
    keys that any backup or budget record has for it, even if the store has lost them.
    """

    def __init__(self, id_key: bytes, schema_version: int, known_keys: pl.Series) -> None:
        self._id_key = id_key
        self._has_canonical_keys = schema_version >= CANONICAL_SCHEMA_VERSION
        self._known_keys = known_keys.cast(pl.UInt64)
        self._matched_spellings: set[_IdSpelling] = set()
        self._ambiguous_count = 0
        self._ambiguous_example = ""

    def resolve_keys(self, ids: pl.DataFrame) -> NDArray[np.uint64]:
        """Return the key of each row of ids, which parse_ids returned."""
        canonical = canonicalize_ids(ids)
        keys = self._hash_new_ids(ids, canonical)
        is_found = self._mask_known_keys(keys)
        matches = self._find_matches(ids, canonical, np.flatnonzero(~is_found), 1)
        for indexes, stored_keys in self._select_equal_ids(ids, matches, is_found):
            is_first = ~is_found[indexes]
            keys[indexes[is_first]], is_found[indexes] = stored_keys[is_first], True
        if self._has_canonical_keys or is_found.all() or canonical.equals(ids):
            return keys
        # The file itself may spell a new id in two ways.
        frame = pl.DataFrame({"key": keys, "is_found": is_found, "id": canonical.to_struct()})
        first_keys = frame.select(pl.col("key").get(pl.col("is_found").arg_max()).over("id"))
        return np.where(is_found, keys, first_keys["key"].to_numpy())

    def find_all_keys(self, ids: pl.DataFrame) -> NDArray[np.uint64]:
        """Return the keys to delete. Earlier releases stored each spelling of an id as a row."""
        canonical = canonicalize_ids(ids)
        keys = self._hash_new_ids(ids, canonical)
        is_found, results = self._mask_known_keys(keys), []
        matches = self._find_matches(ids, canonical, np.arange(len(keys)), _DELETION_PROBE_FACTOR)
        has_other_key = np.zeros_like(is_found)
        for indexes, stored_keys in self._select_equal_ids(ids, matches, is_found):
            results.append(stored_keys)
            has_other_key[indexes] |= ~is_found[indexes]
            is_found[indexes] = True
        return np.unique(np.concatenate([keys[~has_other_key], *results]))

    def list_hold_reasons(self) -> list[str]:
        """Return why the ids so far need a confirmation that they are not the stored ones."""
        if not self._ambiguous_count:
            return []
        return [
            f"{self._ambiguous_count:,} unknown ids may be stored ids in another spelling, such as "
            f"{self._ambiguous_example} (if they are the same transactions, write them as stored)"
        ]

    def _hash_new_ids(self, ids: pl.DataFrame, canonical: pl.DataFrame) -> NDArray[np.uint64]:
        return hash_ids(self._spell_new_ids(ids, canonical), self._id_key).copy()

    def _spell_new_ids(self, ids: pl.DataFrame, canonical: pl.DataFrame) -> pl.DataFrame:
        return canonical if self._has_canonical_keys else ids.select(strip_ids(pl.all()))

    def _mask_known_keys(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        if not len(keys):
            return np.zeros(0, np.bool_)
        # A hash table of the store's keys would take longer than the import of a day.
        candidates = pl.Series(keys)
        known = self._known_keys.filter(self._known_keys.is_in(candidates.implode()))
        return candidates.is_in(known.implode()).to_numpy(writable=True)

    def _select_equal_ids(
        self, ids: pl.DataFrame, matches: Sequence[pl.DataFrame], is_found: NDArray[np.bool_]
    ) -> Iterator[tuple[NDArray[np.intp], NDArray[np.uint64]]]:
        """Yield the unambiguous matches. Then count the others, where is_found is still false."""
        for match in (item for item in matches if not item["is_ambiguous"][0]):
            yield match["index"].to_numpy(), match["key"].to_numpy()
        if not (ambiguous := [item for item in matches if item["is_ambiguous"][0]]):
            return
        frame = pl.concat(ambiguous).unique("index", keep="first", maintain_order=True)
        frame = frame.filter(~is_found[frame["index"].to_numpy()])
        self._ambiguous_count += frame.height
        if frame.height and not self._ambiguous_example:
            texts = ids.row(frame["index"][0]), frame["id"][0].values()
            written, stored = (", ".join(map(quote_text, item)) for item in texts)
            self._ambiguous_example = f"{written} for {stored}"

    def _find_matches(
        self,
        ids: pl.DataFrame,
        canonical: pl.DataFrame,
        indexes: NDArray[np.intp],
        probe_factor: int,
    ) -> list[pl.DataFrame]:
        """Return the result of _match_spellings for each spelling that the store has."""
        if not (len(indexes) and len(self._known_keys)):
            return []
        kinds = canonical[indexes].select(
            classify_ids(pl.col(name)).alias(name) for name in ids.columns
        )
        rows = pl.DataFrame({"index": indexes, "kinds": kinds.to_struct()})
        matches: list[pl.DataFrame] = []
        for _, group in rows.group_by("kinds", maintain_order=True):
            group_indexes = group["index"].to_numpy()
            tiers = _combine_spellings(
                [
                    _drop_repeated_spellings(
                        list_spellings(kind, self._has_canonical_keys),
                        _create_source(ids[name], canonical[name], group_indexes),
                    )
                    for name, kind in group["kinds"][0].items()
                ]
            )
            limits = _MAX_COMMON_PROBE_COUNT, _MAX_RARE_PROBE_COUNT
            for spellings, limit in zip(tiers, limits, strict=True):
                step = 1 + len(group_indexes) * len(spellings) // (limit * probe_factor)
                sample = self._match_spellings(ids, canonical, group_indexes[::step], spellings)
                self._matched_spellings.update(sample)
                if step > 1:
                    matched = [item for item in spellings if item in self._matched_spellings]
                    sample = self._match_spellings(ids, canonical, group_indexes, matched)
                matches += sample.values()
        return matches

    def _match_spellings(
        self,
        ids: pl.DataFrame,
        canonical: pl.DataFrame,
        indexes: NDArray[np.intp],
        spellings: Sequence[_IdSpelling],
    ) -> dict[_IdSpelling, pl.DataFrame]:
        """Return the index, stored key and stored id of the rows that match, for each spelling."""
        if not spellings:
            return {}
        own_ids, texts = self._spell_new_ids(ids[indexes], canonical[indexes]), []
        for column_index, (written, text) in enumerate(zip(ids, canonical, strict=True)):
            distinct = list(dict.fromkeys(item[column_index] for item in spellings))
            source = _create_source(written, text, indexes)
            frame = source.select(item.expression.alias(str(i)) for i, item in enumerate(distinct))
            columns = dict(zip(distinct, frame, strict=True))
            texts.append(pl.concat(columns[item[column_index]] for item in spellings))
        candidates = pl.DataFrame(dict(zip(ids.columns, texts, strict=True)))
        is_other = candidates != pl.concat([own_ids] * len(spellings))
        is_other = is_other.select(
            pl.any_horizontal(pl.all()) & pl.all_horizontal(pl.all().is_not_null())
        )
        offsets = is_other.to_series().arg_true().to_numpy()
        keys = hash_ids(candidates[offsets], self._id_key)
        is_known = self._mask_known_keys(keys)
        spelling_indexes, row_indexes = np.divmod(offsets[is_known], len(indexes))
        frame = pl.DataFrame(
            {
                "spelling": spelling_indexes,
                "index": indexes[row_indexes],
                "key": keys[is_known],
                "id": candidates[offsets[is_known]].to_struct(),
            }
        )
        return {
            spellings[index]: group.with_columns(
                is_ambiguous=any(item.is_ambiguous for item in spellings[index])
            )
            for (index,), group in frame.group_by("spelling", maintain_order=True)
        }


def _create_source(
    written: pl.Series, canonical: pl.Series, indexes: NDArray[np.intp]
) -> pl.DataFrame:
    return pl.DataFrame({"written": written[indexes], "canonical": canonical[indexes]})


def _drop_repeated_spellings(spellings: Sequence[Spelling], source: pl.DataFrame) -> list[Spelling]:
    """Drop each common spelling that adds no text, since each multiplies the combinations."""
    common = [item for item in spellings if item.is_common]
    texts = source.select(
        item.expression.alias(str(i)) for i, item in enumerate(common)
    ).get_columns()
    distinct = [
        item
        for index, item in enumerate(common)
        if texts[index].count() and not any(map(texts[index].equals, texts[:index]))
    ]
    return distinct + [item for item in spellings if not item.is_common]


def _combine_spellings(
    columns: Sequence[Sequence[Spelling]],
) -> tuple[list[_IdSpelling], list[_IdSpelling]]:
    """Return the other combinations of common spellings, and those with one rare spelling."""
    common = [[item for item in spellings if item.is_common] for spellings in columns]
    combinations = list(product(*common))
    if len(combinations) > _MAX_COMBINATION_COUNT:
        common = [spellings[:1] for spellings in common]
    rare = [
        combination
        for index, spellings in enumerate(columns)
        for combination in product(
            *common[:index],
            (item for item in spellings if not item.is_common),
            *common[index + 1 :],
        )
    ]
    return combinations[1:], rare
