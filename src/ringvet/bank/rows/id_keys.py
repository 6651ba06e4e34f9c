"""Gives each id of a file its key, which is the stored one if the id had another spelling."""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from itertools import compress, product
from typing import TYPE_CHECKING

import numpy as np
import polars as pl
from numpy.typing import NDArray

from ringvet.bank.rows.hashing import hash_ids
from ringvet.data.canonical_text import CANONICAL_SCHEMA_VERSION
from ringvet.data.errors import quote_text
from ringvet.data.id_spellings import Spelling, classify_ids, list_equal_spellings, list_spellings
from ringvet.data.parsing.ids import canonicalize_ids, strip_ids

if TYPE_CHECKING:
    from ringvet.bank.rows.id_search import IdSearch

# Hashes of ambiguous spellings for each call and kind of id. One that matches any sampled id is
# tried on all, as each unambiguous one is.
_MAX_COMMON_PROBE_COUNT, _MAX_RARE_PROBE_COUNT = 200_000, 30_000
_DELETION_PROBE_FACTOR = 50
_CHUNK_PROBE_COUNT = 500_000
_MAX_DIRECT_PROBE_COUNT = 400_000
"""More hashes take longer than loading IdSearch."""
_SEARCH_ROW_COUNT = 20_000
_MAX_RARE_ALIAS_COUNT = 200_000
"""For each call and kind of id. The store keeps these keys for ever."""
_MAX_COMBINATION_COUNT = 64
"""With more combinations of common spellings, a rare one is tried only beside the first."""

_IdSpelling = tuple[Spelling, ...]
"""One for each id column."""


class IdResolver:
    """Resolves the ids of one file. known_keys are all keys of the store, in any order.

    Before CANONICAL_SCHEMA_VERSION, a new id is hashed as it is written. A file then keeps the
    keys that any backup or budget record has for it, even if the store has lost them.
    is_store_canonical says that all known_keys are of canonical texts, which saves most hashes.
    """

    def __init__(
        self,
        id_key: bytes,
        schema_version: int,
        known_keys: pl.Series,
        is_store_canonical: bool = False,
    ) -> None:
        self._id_key = id_key
        self._has_canonical_keys = schema_version >= CANONICAL_SCHEMA_VERSION
        self._get_spellings = partial(
            list_spellings,
            has_canonical_keys=self._has_canonical_keys,
            is_store_canonical=is_store_canonical,
        )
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

    def compute_canonical_keys(
        self, ids: pl.DataFrame, keys: NDArray[np.uint64]
    ) -> NDArray[np.uint64]:
        """Return keys that depend on no spelling and no store. keys are those of resolve_keys."""
        return keys if self._has_canonical_keys else hash_ids(canonicalize_ids(ids), self._id_key)

    def compute_alias_keys(self, ids: pl.DataFrame) -> NDArray[np.uint64]:
        """Return the keys that a backup may have for ids, if this store has lost their spelling.

        The rare spellings are left out for an id that the store has, and for a long list.
        """
        results = [np.empty(0, np.uint64)]
        if self._has_canonical_keys:
            return results[0]
        canonical = canonicalize_ids(ids)
        is_found = self._mask_known_keys(self._hash_new_ids(ids, canonical))
        groups = _group_spellings(ids, canonical, np.arange(ids.height), list_equal_spellings)
        for indexes, (common, rare) in groups:
            results.append(self._hash_spellings(ids, canonical, indexes, common)[0])
            unknown = indexes[~is_found[indexes]]
            if len(unknown) * len(rare) <= _MAX_RARE_ALIAS_COUNT:
                results.append(self._hash_spellings(ids, canonical, unknown, rare)[0])
        return np.concatenate(results)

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
        matches: list[pl.DataFrame] = []
        for group, tiers in _group_spellings(ids, canonical, indexes, self._get_spellings):
            limits = _MAX_COMMON_PROBE_COUNT, _MAX_RARE_PROBE_COUNT
            for spellings, limit in zip(tiers, limits, strict=True):
                ambiguous = list(filter(_is_ambiguous, spellings))
                step = 1 + len(group) * len(ambiguous) // (limit * probe_factor)
                if step > 1:
                    sample = self._match_spellings(ids, canonical, group[::step], ambiguous)
                    self._matched_spellings.update(sample)
                    skipped = set(ambiguous) - self._matched_spellings
                    spellings = [item for item in spellings if item not in skipped]
                if len(group) * len(spellings) > _MAX_DIRECT_PROBE_COUNT:
                    spellings = self._select_stored_spellings(ids, canonical, group, spellings)
                chunk_count = 1 + len(group) * len(spellings) // _CHUNK_PROBE_COUNT
                for chunk in np.array_split(group, chunk_count):
                    found = self._match_spellings(ids, canonical, chunk, spellings)
                    self._matched_spellings.update(found)
                    matches += found.values()
        return matches

    @cached_property
    def _search(self) -> "IdSearch":
        from ringvet.bank.rows.id_search import IdSearch

        return IdSearch(self._id_key, self._known_keys)

    def _select_stored_spellings(
        self,
        ids: pl.DataFrame,
        canonical: pl.DataFrame,
        indexes: NDArray[np.intp],
        spellings: Sequence[_IdSpelling],
    ) -> list[_IdSpelling]:
        """Leave out the spellings in which the store has none of the ids at indexes."""
        is_stored = np.zeros(len(spellings), np.bool_)
        for chunk in np.array_split(indexes, 1 + len(indexes) // _SEARCH_ROW_COUNT):
            texts = _spell_parts(ids, canonical, chunk, spellings)
            text_indexes = {key: index for index, key in enumerate(texts)}
            combinations = [[text_indexes[key] for key in enumerate(item)] for item in spellings]
            is_stored |= self._search.mask_combinations([*texts.values()], np.array(combinations))
        return list(compress(spellings, is_stored))

    def _match_spellings(
        self,
        ids: pl.DataFrame,
        canonical: pl.DataFrame,
        indexes: NDArray[np.intp],
        spellings: Sequence[_IdSpelling],
    ) -> dict[_IdSpelling, pl.DataFrame]:
        """Return the index, stored key and stored id of the rows that match, for each spelling."""
        keys, offsets, candidates = self._hash_spellings(ids, canonical, indexes, spellings)
        if not len(keys):
            return {}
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
            spellings[index]: group.with_columns(is_ambiguous=_is_ambiguous(spellings[index]))
            for (index,), group in frame.group_by("spelling", maintain_order=True)
        }

    def _hash_spellings(
        self,
        ids: pl.DataFrame,
        canonical: pl.DataFrame,
        indexes: NDArray[np.intp],
        spellings: Sequence[_IdSpelling],
    ) -> tuple[NDArray[np.uint64], NDArray[np.intp], pl.DataFrame]:
        """Return the keys and offsets of the texts that differ from a new id's, and all texts.

        The texts are those of indexes in the first spelling, then in the second, and so on.
        """
        if not (spellings and len(indexes)):
            return np.empty(0, np.uint64), np.empty(0, np.intp), ids.clear()
        own_ids = self._spell_new_ids(ids[indexes], canonical[indexes])
        texts = _spell_parts(ids, canonical, indexes, spellings)
        candidates = pl.DataFrame(
            {
                name: pl.concat(texts[index, item[index]] for item in spellings)
                for index, name in enumerate(ids.columns)
            }
        )
        is_other = candidates != pl.concat([own_ids] * len(spellings))
        is_other = is_other.select(
            pl.any_horizontal(pl.all()) & pl.all_horizontal(pl.all().is_not_null())
        )
        offsets = is_other.to_series().arg_true().to_numpy()
        return hash_ids(candidates[offsets], self._id_key), offsets, candidates


def _spell_parts(
    ids: pl.DataFrame,
    canonical: pl.DataFrame,
    indexes: NDArray[np.intp],
    spellings: Sequence[_IdSpelling],
) -> dict[tuple[int, Spelling], pl.Series]:
    """Return the texts of the rows at indexes, by the index of a column and its spelling."""
    texts: dict[tuple[int, Spelling], pl.Series] = {}
    for column_index, (written, text) in enumerate(zip(ids, canonical, strict=True)):
        keys = list(dict.fromkeys((column_index, item[column_index]) for item in spellings))
        source = _create_source(written, text, indexes)
        texts.update(zip(keys, _apply_spellings(source, [item for _, item in keys]), strict=True))
    return texts


def _is_ambiguous(spelling: _IdSpelling) -> bool:
    return any(item.is_ambiguous for item in spelling)


def _group_spellings(
    ids: pl.DataFrame,
    canonical: pl.DataFrame,
    indexes: NDArray[np.intp],
    get_spellings: Callable[[str], list[Spelling]],
) -> Iterator[tuple[NDArray[np.intp], tuple[list[_IdSpelling], list[_IdSpelling]]]]:
    """Yield the indexes of each kind of id, with the result of _combine_spellings."""
    kinds = canonical[indexes].select(
        classify_ids(pl.col(name)).alias(name) for name in ids.columns
    )
    rows = pl.DataFrame({"index": indexes, "kinds": kinds.to_struct()})
    for _, group in rows.group_by("kinds", maintain_order=True):
        group_indexes = group["index"].to_numpy()
        columns = [
            _drop_repeated_spellings(
                get_spellings(kind), _create_source(ids[name], canonical[name], group_indexes)
            )
            for name, kind in group["kinds"][0].items()
        ]
        yield group_indexes, _combine_spellings(columns)


def _create_source(
    written: pl.Series, canonical: pl.Series, indexes: NDArray[np.intp]
) -> pl.DataFrame:
    return pl.DataFrame({"written": written[indexes], "canonical": canonical[indexes]})


def _apply_spellings(source: pl.DataFrame, spellings: Sequence[Spelling]) -> list[pl.Series]:
    """Only a lazy query evaluates the regular expressions that spellings share once."""
    expressions = (item.expression.alias(str(index)) for index, item in enumerate(spellings))
    return source.lazy().select(expressions).collect().get_columns()


def _drop_repeated_spellings(spellings: Sequence[Spelling], source: pl.DataFrame) -> list[Spelling]:
    """Drop each common spelling that adds no text, since each multiplies the combinations."""
    common = [item for item in spellings if item.is_common]
    texts = _apply_spellings(source, common)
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
