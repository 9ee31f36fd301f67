"""Holds a folder's parts to what their writer recorded: lists of parts, and counts in names."""

import collections
import itertools
import json
import re
from collections.abc import Iterable, Mapping
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from sheaf import _native
from sheaf._parquet_folder import ParquetFolder, without_random
from sheaf._parquet_footer import RowGroup, RowGroups, row_groups_of
from sheaf.errors import InvalidArgumentError

_COUNTED_NAME = re.compile(r"(?P<stem>.*?)(?<!\d)(?P<number>\d{1,9})[-_]?of[-_]?(?P<count>\d{1,9})(?!\d)")
# Names that count from 0 with no gap.
_DASK_NAME = re.compile(r"(?P<stem>part)\.(?P<number>\d+)\.parquet")
_SPARK_NAME = re.compile(r"(?P<stem>part-\d+-[0-9a-f-]{36}(_\d+)?)[-.]c(?P<number>\d+)\..*")
_GAPLESS_NAMES = (
    re.compile(r"(?P<stem>[0-9a-f]{32})-(?P<number>\d+)\.parquet"),  # pyarrow's write_to_dataset
    _SPARK_NAME,  # one task's files
)
_NUMBERED_FOLDER = re.compile(r"(part|rank|shard)[-_.]?\d+")
_RANK_PARTITION = re.compile(r"rank=(\d+)")
# These may also be a column's values or dates, so they count only beside a 0.
_STEM_OF_A_SERIES = re.compile(
    r"(part|partition|rank|shard|worker)=|([^=]*[a-zA-Z])?[a-zA-Z][-_.]?|[^=]*[a-zA-Z]\d{1,2}_|"
)
# After another word, a larger number may be a size, as in `als_rank64`.
_ONE_WRITER = re.compile(
    r"(?P<word>^(part|rank|shard|worker)|(?<=[-_.])rank(?=[-_.]?0*[01](?!\d)))"
    r"[-_.=]?(?P<number>\d{1,5})(?![\da-z]|[-_]of[-_]?\d|(?<=20\d\d)([-_]\d\d){2})"
)
_PART_WORD = re.compile(r"((part|rank|shard)[-_.]?)?")
_UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_PART = ("part",)
_PADDED = re.compile(r"00\d+")
_HEXADECIMAL_NAME = re.compile(r"0000[0-9a-f]{4}\.parquet")  # Polars
_VOUCH = "pass ParquetTable(path, expected_rows=...)"
_CRC_NAME = re.compile(r"\.(?P<part>[^._].*)\.crc")


def _agree(recorded: Iterable[RowGroup], found: Iterable[RowGroup]) -> bool:
    """Each day's embeddings have the same sizes, but other values."""
    return all(
        one is not None
        and other is not None
        and one[:3] == other[:3]
        and all(a == b for a, b in zip(one.ranges, other.ranges, strict=True) if a and b)
        for one, other in itertools.zip_longest(sorted(recorded), sorted(found))
    )


def check_lists(folder: ParquetFolder, row_groups: Mapping[Path, RowGroups]) -> list[Path]:
    """Refuses a folder whose parts differ from its writer's lists. Gives each `_metadata` that has them all.

    Only a `_metadata` needs `row_groups`.
    """
    summaries: list[Path] = []
    for record in sorted(folder.records) if folder.path.is_dir() else ():
        if record.name == "_metadata":
            if _check_summary(record, folder.path, row_groups):
                summaries.append(record)
        elif record.name == "_SUCCESS":
            _check_manifest(record)
        elif (crc := _CRC_NAME.fullmatch(record.name)) and not record.with_name(crc["part"]).exists():
            raise InvalidArgumentError(f"{record.parent} lacks {crc['part']}, whose .crc file is there")
    return summaries


def check_complete(folder: ParquetFolder, *, counted: bool, listed: bool, sealed: bool, delta: bool) -> bool:
    """Refuses a folder whose names show a lost or foreign part, or that nothing shows to be finished.

    `counted` says that it has as many rows as the caller expected, and `listed` that its writer lists all
    its parts. Being `sealed` shows only that it is finished, since a seal lists whatever it finds. A `delta`
    may be one rank's own. Says whether a total or a commit shows that no part is missing.
    """
    name = _COUNTED_NAME.match(_native.normal_path(folder.path).name)
    # A folder may as well be one of several epochs or folds.
    is_part = (
        name and int(name["count"]) > 1 and (folder.path.is_file() or _PART_WORD.fullmatch(name["stem"]))
    )
    if is_part and not counted:
        raise InvalidArgumentError(
            f"{folder.path} is only one part of a table: give the folder of all the parts, or {_VOUCH}"
        )
    if not folder.path.is_dir():
        return False
    finished = counted or listed or sealed or (folder.path / "_SUCCESS").exists()
    for parent, parts in itertools.groupby(sorted(folder.parts, key=_parent), _parent):
        names = [part.name for part in parts]
        stems = _check_counts(parent, names, may_repeat=counted or listed, delta=delta)
        # Each of several ranks may count its own files.
        counts_all = len(stems) == 1 and (delta or not _ONE_WRITER.search(stems[0]))
        finished |= counts_all and len(names) == len(folder.parts) and parent == folder.path
        if not counted:
            # Dask numbers a partitioned dataset's files across all its folders.
            whole = parent == folder.path and "=" not in parent.name
            _check_gaps(parent, names, _GAPLESS_NAMES + (_DASK_NAME,) * whole)
            if len(stems) > 1 and not listed:
                _check_numbers(parent, stems)
            if not (listed or stems or all(parent / name in folder.committed for name in names)):
                _check_numbers(parent, names)
                _check_each_job(parent, names)
    if not (counted or listed):
        _check_inner_folders(folder)
        _check_rank_partitions(folder, delta)
        if not delta:
            _check_lone_writer(folder)
        _check_one_kind(folder)
    if not finished:
        raise InvalidArgumentError(
            f"{folder.path}: there is no _SUCCESS file, so the job that writes it may not have finished; if "
            f"its writer makes none, end that job with sheaf.seal(path), or {_VOUCH}"
        )
    return _has_one_total(folder) or all(
        part in folder.committed and part.parent == folder.path for part in folder.parts
    )


def _has_one_total(folder: ParquetFolder) -> bool:
    """Whether the parts, or a folder for each, are one series like `train-3-of-8` that is no rank's own."""
    names = {part.relative_to(folder.path).parts[0] for part in folder.parts}
    stems = [match["stem"] for name in names if "=" not in name and (match := _COUNTED_NAME.match(name))]
    return (
        len(stems) == len(folder.parts)
        and len({*stems}) == 1
        and not _native.could_number_part(without_random(stems[0]))
    )


def check_is_of_all_ranks(folder: ParquetFolder, skip: set[str]) -> None:
    try:
        _native.check_no_other_rank_has(folder.parts, folder.path, skip)
    except InvalidArgumentError as error:
        raise InvalidArgumentError(f"{error}, or {_VOUCH}") from None


def _parent(part: Path) -> Path:
    return part.parent


def _check_summary(summary: Path, top: Path, row_groups: Mapping[Path, RowGroups]) -> bool:
    """`_metadata` repeats the footers of all the parts below it. Says whether it covers all of `top`."""
    if summary.stat().st_size == 0:
        return False
    try:
        if pq.read_metadata(summary).num_rows == 0:
            return False  # It has only the schema.
        recorded = row_groups_of(summary)
    except (InvalidArgumentError, pa.ArrowException, OSError, UnicodeDecodeError) as error:
        raise InvalidArgumentError(f"{summary}: {error}") from None
    base, top = _native.normal_path(summary.parent), _native.normal_path(top)
    read = {_native.normal_path(part): groups for part, groups in row_groups.items()}
    found = {part: groups for part, groups in read.items() if groups and part.is_relative_to(base)}
    listed: dict[Path, RowGroups] = collections.defaultdict(list)
    for group in recorded:
        listed[base / group.path].append(group)

    if not all(part.is_relative_to(base) and part != base for part in listed):
        # Its writer gave no paths, or those of another place.
        if base.is_relative_to(top) and not _agree(recorded, itertools.chain(*found.values())):
            raise InvalidArgumentError(f"{summary} lists other row groups than the parts have")
        return base == top
    for part in sorted(found.keys() | {part for part in listed if part.is_relative_to(top)}):
        if part not in listed:
            raise InvalidArgumentError(f"{part} is not listed in {summary}; is it left from another export?")
        if not part.exists():
            raise InvalidArgumentError(f"{part} is missing, though {summary} lists it")
        if part in read and not _agree(listed[part], read[part]):
            raise InvalidArgumentError(
                f"{part} differs from what {summary} records; is it of another export?"
            )
    return top.is_relative_to(base)


def _check_manifest(marker: Path) -> None:
    """The committers for object stores list in `_SUCCESS` the files of the last job, or its first hundred."""
    try:
        names = {Path(name).name for name in json.loads(marker.read_bytes())["filenames"]}
    except (KeyError, TypeError, ValueError):
        return  # A plain marker.
    if lost := names - {file.name for file in marker.parent.rglob("*")}:
        raise InvalidArgumentError(f"{marker.parent} lacks {min(lost)}, which {marker.name} lists")


def _check_counts(
    folder: Path, names: list[str], *, may_repeat: bool = False, delta: bool = False
) -> list[str]:
    """Checks names such as `train-00003-of-00008.parquet`, and gives what stands before their numbers."""
    series: dict[str, set[tuple[int, int]]] = collections.defaultdict(set)
    uncounted = []
    for name in names:
        if not (match := _COUNTED_NAME.match(name)) or int(match["count"]) == 0:
            uncounted.append(name)
        elif (number := (int(match["number"]), int(match["count"]))) in series[
            match["stem"]
        ] and not may_repeat:
            raise InvalidArgumentError(f"{folder} has two files for {match[0]}; is one of another export?")
        else:
            series[match["stem"]].add(number)
    # As in `rank-0-of-2-part-0-of-4`.
    inner: dict[int, set[tuple[int, int]]] = collections.defaultdict(set)
    endings = {name[match.end() :] for name in names if (match := _COUNTED_NAME.match(name))}
    for ending in endings:
        is_ranks_own = delta and len(endings) == 1 and ending[1:].startswith("rank")
        if not (may_repeat or is_ranks_own):
            for place, number in enumerate(_native.totals_in(ending)):
                inner[place].add(number)
    for numbers in (*series.values(), *inner.values()):
        _native.check_all_parts_present(folder, sorted(numbers))
    if series and uncounted:
        raise InvalidArgumentError(
            f"{folder / uncounted[0]} is none of the parts that the others count; is it of another export?"
        )
    return list(series)


def _check_gaps(folder: Path, names: list[str], patterns: tuple[re.Pattern[str], ...]) -> None:
    series: dict[str, dict[int, str]] = collections.defaultdict(dict)
    for pattern, name in itertools.product(patterns, names):
        if match := pattern.fullmatch(name):
            series[match["stem"]][int(match["number"])] = name
    for parts in series.values():
        for wanted, number in enumerate(sorted(parts)):
            if number != wanted:
                raise InvalidArgumentError(
                    f"{folder} lacks the part before {parts[number]}, and its writer leaves no gaps; if "
                    f"nothing is lost, {_VOUCH}"
                )


def _lacks_part_before(folder: Path, name: str) -> InvalidArgumentError:
    return InvalidArgumentError(f"{folder} lacks the part before {name}; if nothing is lost, {_VOUCH}")


def _check_inner_numbers(folder: Path, parts: Mapping[str, list[str]]) -> set[str]:
    """Checks `n` in names such as `part-{rank}-{n}`. Gives those that continue one of several counts."""
    continuing: set[str] = set()
    for field in range(1, min(map(len, parts.values()))):
        groups: dict[tuple[str, ...], dict[str, int]] = collections.defaultdict(dict)
        for name, numbers in parts.items():
            groups[tuple(numbers[:field])][name] = int(numbers[field])
        counted = [set(group.values()) for group in groups.values()]
        # Otherwise it is no count at all, but a time or a job's number.
        if any(0 in values and len(values) > 1 for values in counted):
            for group, values in zip(groups.values(), counted, strict=True):
                for name, number in group.items():
                    if number > 0 and number - 1 not in values:
                        raise _lacks_part_before(folder, name)
                if len(groups) > 1:
                    continuing.update(name for name, number in group.items() if number > 0)
    return continuing


def _check_numbers(folder: Path, names: list[str], *, of_one_rank: bool = False) -> None:
    """Any writer's numbers. Spark leaves no file for an empty partition, but a lost file looks the same.

    `of_one_rank` says that a number which all the names share may be that of one writer among several.
    """
    series: dict[tuple[str, ...], dict[str, list[str]]] = collections.defaultdict(dict)
    # Without a letter, the numbers may as well be decimal.
    hexadecimal = all(map(_HEXADECIMAL_NAME.fullmatch, names)) and not all(
        name[:8].isdigit() for name in names
    )
    for name in names:
        pieces = re.split(r"(\d+)", f"{int(name[:8], 16):08}" if hexadecimal else without_random(name))
        # Spark's codec, and all else after the number of a part, may differ between its jobs.
        series[_PART if pieces[0].rstrip("-_.") == "part" else tuple(pieces[::2])][name] = pieces[1::2]
    for pattern, every in series.items():
        continuing = _check_inner_numbers(folder, every)
        width = 1 if pattern == _PART else None
        parts = {name: digits[:width] for name, digits in every.items() if name not in continuing}
        fields = list(zip(*parts.values(), strict=False))
        varying = [field for field in fields if len({*field}) > 1]
        # A lone survivor's number does not vary, but it is padded.
        padded = [field for field in fields if pattern == _PART or _PADDED.fullmatch(field[0])]
        numbers = [int(digits) for digits in next(iter(varying if of_one_rank else varying + padded), ())]
        # Each job that has added to the folder counts from 0.
        counts = collections.Counter(numbers)
        for number, name in zip(numbers, parts, strict=False):
            if number > 0 and counts[number - 1] < counts[number]:
                raise _lacks_part_before(folder, name)


def _check_each_job(folder: Path, names: list[str]) -> None:
    """Parts that share a UUID are of one job, whose gaps another job's numbers must not fill."""
    jobs: dict[str, list[str]] = collections.defaultdict(list)
    for name in names:
        if job := _UUID.search(name):
            jobs[job[0]].append(name)
    for parts in jobs.values():
        if len(parts) > 1:
            # Other writers than Spark may draw a UUID for each rank.
            _check_numbers(folder, parts, of_one_rank=not any(map(_SPARK_NAME.fullmatch, parts)))


def _check_series_with_a_zero(parent: Path, folders: list[str]) -> None:
    numbered = {
        ((match.string[: match.start()], match.string[match.end() :]), int(match[0])): name
        for name in sorted(folders)
        if (match := re.search(r"\d+(?=\D*$)", without_random(name)))
        and _STEM_OF_A_SERIES.fullmatch(match.string, 0, match.start())
    }
    for (stem, number), name in numbered.items():
        if number > 0 and (stem, 0) in numbered and (stem, number - 1) not in numbered:
            raise _lacks_part_before(parent, name)


def _check_inner_folders(folder: ParquetFolder) -> None:
    for parent, inner in itertools.groupby(sorted(set(folder.folders) - {folder.path}, key=_parent), _parent):
        names = [each.name for each in inner]
        try:
            stems = _check_counts(parent, [name for name in names if "=" not in name])
        except InvalidArgumentError as error:
            raise InvalidArgumentError(f"{error} (if these folders are the whole table, {_VOUCH})") from None
        if not stems:
            _check_numbers(parent, [*filter(_NUMBERED_FOLDER.fullmatch, names)])
            _check_series_with_a_zero(parent, names)
    if emptied := folder.emptied_folders():
        raise InvalidArgumentError(
            f"{emptied[-1]} has no part, as if a copy had died; if nothing is lost, {_VOUCH}"
        )


def _check_rank_partitions(folder: ParquetFolder, delta: bool) -> None:
    """Ranks count from 0 in each folder, or across several. A lone `rank=64` may be a size."""
    ranks: dict[Path, dict[int, str]] = collections.defaultdict(dict)
    for each in sorted(set(folder.folders) - {folder.path}):
        if match := _RANK_PARTITION.fullmatch(each.name):
            ranks[each.parent][int(match[1])] = each.name
    counts = collections.Counter(itertools.chain(*ranks.values()))
    for parent, names in ranks.items():
        for number, name in names.items():
            is_series = len(names) > 1 or (number == 1 and not delta)
            if is_series and number > 0 and number - 1 not in names and counts[number - 1] < counts[number]:
                raise _lacks_part_before(parent, name)


def _check_lone_writer(folder: ParquetFolder) -> None:
    """One rank's number shows no gap if it is the only one. The path may ask for just that rank."""

    def writers(names: Iterable[str]) -> dict[tuple[str, int], str]:
        matches = ((_ONE_WRITER.search(without_random(name)), name) for name in names)
        return {(match["word"], int(match["number"])): name for match, name in matches if match}

    steps = (step for part in folder.parts for step in part.relative_to(folder.path).parts)
    found = writers(step for step in steps if "=" not in step)
    asked = writers(_native.normal_path(folder.path).parts[-2:])
    counts = collections.Counter(word for word, _ in found)
    committed = {part.name for part in folder.committed}
    for (word, number), name in found.items():
        is_meant = (word, number) in asked or name in committed
        # Workers are often counted from 1.
        if counts[word] == 1 and number > (word == "worker") and not is_meant:
            raise _lacks_part_before(folder.path, name)


def _check_one_kind(folder: ParquetFolder) -> None:
    """A file or folder that is named unlike the parts may have other rows, such as deleted ones."""
    kinds: dict[tuple[str, ...], Path] = {}
    for part in sorted(folder.parts):
        steps = (step for step in part.relative_to(folder.path).parts if step == part.name or "=" not in step)
        kinds.setdefault(tuple(re.split(r"[\W\d_]", without_random(step))[0] for step in steps), part)
    if len(kinds) > 1:
        first, second, *_ = kinds.values()
        raise InvalidArgumentError(
            f"{first} and {second} are not named as parts of one export are. Name in skip= whichever is "
            f"no part of the table, or, if both are, {_VOUCH}"
        )
