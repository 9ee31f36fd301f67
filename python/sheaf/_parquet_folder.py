"""Sorts what lies in a Parquet folder into parts, the writer's records, and what stops the publish."""

import contextlib
import glob
import json
import os
import re
from collections.abc import Callable, Iterable
from pathlib import Path
from urllib.parse import unquote

from sheaf import _native
from sheaf.errors import InvalidArgumentError

# With one of these, only the log knows which files, and which of their rows, are in the table.
_COMMIT_LOGS = {
    "_delta_log": "a Delta Lake table",
    ".hoodie": "a Hudi table",
    "_spark_metadata": "the output of a Spark stream",
}

_GONE = {"delete", "deleted", "isdeleted", "deletion", "remove", "removed", "tombstone", "tombstoned"}
_GONE |= {"evict", "evicted", "expired", "gone", "dead", "del"}
_RANDOM = re.compile(
    r"(?<![0-9a-z])([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{16,}|(?=\d*[a-f])[0-9a-f]{8,})(?![0-9a-z])",
    re.IGNORECASE,
)


def without_random(name: str) -> str:
    """With a mark for each UUID or hash, whose letters and digits mean nothing."""
    return _RANDOM.sub("#", name)


def skip_option(names: Iterable[str]) -> str:
    return f"ParquetTable(path, skip={[glob.escape(name) for name in names]})"


def _speaks_of_removal(name: str) -> bool:
    return bool(_native.words_of(without_random(name)) & _GONE)


def _is_parquet(entry: Path) -> bool:
    with contextlib.suppress(OSError):
        if entry.is_file():
            with entry.open("rb") as file:
                return file.read(4) == b"PAR1"
    return False


class ParquetFolder:
    """A folder with all below it, or one file. `opened` is told what to watch and what is passed over."""

    def __init__(
        self, path: Path, skips: Callable[[str], bool], patterns: list[str], opened: _native.Input
    ) -> None:
        self.path = path
        self.parts: list[Path] = []
        self.folders: list[Path] = []
        self.records: set[Path] = set()  # markers, checksums and lists of parts
        self._skips = skips
        self._patterns = patterns
        self._opened = opened
        self._skipped: list[Path] = []
        self._replaced: list[Path] = []
        self.not_data: list[Path] = []
        self.by_products: list[Path] = []  # settings, logs and the like, which are not skipped
        self.committed: set[Path] = set()  # the parts that Databricks' commits list
        if not path.exists():
            raise InvalidArgumentError(f"{path}: no such file or folder")
        for folder in path.resolve().parents:
            self._refuse_commit_log(folder)
        if path.is_dir():
            self._walk(path)
            self._add_summaries_above()
        else:
            self.parts.append(path)
            self._add_record(path.with_name(f".{path.name}.crc"))
        for part in self.parts:
            opened.watch(part)
        opened.pass_over(self._replaced, "removed by a later commit")
        opened.pass_over(self._skipped, "skip=")
        del self._opened  # It will own this object, in C++, where Python's collector would not see the cycle.

    def partition_of(self, part: Path) -> dict[str, str]:
        """The columns that the names of folders, such as `day=1`, give to all the rows of a part."""
        names = _native.normal_path(part).parent.parts
        below = len(part.relative_to(self.path).parent.parts)
        first = len(names) - below
        while first > 0 and "=" in names[first - 1]:
            first -= 1
        pairs = (name.split("=", 1) for name in names[first:] if "=" in name)
        return {unquote(column): unquote(value) for column, value in pairs}

    def neighbours(self) -> list[Path]:
        """What could be data beside a table that is one file, apart from other such tables."""
        if self.folders:
            return []
        others = (each for each in _native.files_beside(self.path) if not self._skips(each.name))
        return [each for each in others if _speaks_of_removal(each.name) or not _is_parquet(each)]

    def emptied_folders(self) -> list[Path]:
        """Those that are named like a part or a partition, and show no reason for having no parts."""
        commits = [each for each in self.records if each.name.startswith("_committed_")]
        entries = self.parts + self._skipped + self._replaced + commits
        filled = {self.path, *(folder for entry in entries for folder in entry.parents)}
        return [each for each in self.folders if each not in filled and re.search(r"[=\d]", each.name)]

    def _walk(self, folder: Path) -> None:
        self._refuse_commit_log(folder)
        files, folders, not_data, by_products = self._opened.list_folder(folder)
        self.folders.append(folder)
        for entry in not_data:
            is_part = not entry.name.startswith(("_", ".")) and _is_parquet(entry)
            (files if is_part else self.not_data).append(entry)
        for entry in by_products:
            if self._skips(entry.name):
                self._skipped.append(entry)
            else:
                (files if _is_parquet(entry) else self.by_products).append(entry)
        records = [
            entry for entry in not_data if entry.name.startswith(("_", ".")) and self._add_record(entry)
        ]
        replaced = self._follow_commits(folder, {record.name: record for record in records}, files)
        for entry in files + folders:
            if self._skips(entry.name):
                self._skipped.append(entry)
            elif entry.name in replaced:
                self._replaced.append(entry)
            # Spark hides these from its readers, so they are no parts. But `_day=1` is a partition.
            elif entry.name.startswith(".") or (entry.name.startswith("_") and "=" not in entry.name):
                raise InvalidArgumentError(
                    f"{entry} is hidden from Parquet's readers, but could hold rows, deletes or a job's "
                    f"unfinished work; if it does not, pass {skip_option([entry.name])}"
                )
            elif "=" not in entry.name and _speaks_of_removal(entry.name):
                raise InvalidArgumentError(
                    f"{entry} could hold deleted rows, which would be served; pass their IDs as deleted=, "
                    f"and {skip_option([entry.name])}"
                )
            elif entry.is_dir():
                self._walk(entry)
            else:
                self.parts.append(entry)

    def _add_record(self, file: Path) -> bool:
        if not file.is_file() or _native.names_record(self._patterns, file.name):
            return False
        self._opened.watch(file)
        self.records.add(file)
        return True

    def _add_summaries_above(self) -> None:
        """One partition's parts are listed at the top of its dataset."""
        folder = _native.normal_path(self.path)
        while "=" in folder.name:
            folder = folder.parent
            self._add_record(folder / "_metadata")

    def _refuse_commit_log(self, folder: Path) -> None:
        logs = {name: kind for name, kind in _COMMIT_LOGS.items() if os.path.isdir(folder / name)}
        if os.path.isdir(folder / "metadata") and any((folder / "metadata").glob("*.metadata.json*")):
            logs["metadata"] = "an Iceberg table"
        for name, kind in logs.items():
            # Not by its name alone, which a column may have too.
            if not _native.names_record(self._patterns, f"log:{name}"):
                raise InvalidArgumentError(
                    f"{folder} is {kind}: only {name} says which of its files and rows are current, and "
                    "Sheaf does not read that. Export the table to a folder of plain Parquet"
                )

    def _follow_commits(self, folder: Path, markers: dict[str, Path], files: list[Path]) -> set[str]:
        """Obeys Databricks' `_started_N` and `_committed_N`. Gives the names of the removed parts."""
        added: dict[str, Path] = {}
        removed: set[str] = set()
        for name, marker in sorted(markers.items()):
            if name.startswith("_committed_"):
                try:
                    commit = json.loads(marker.read_bytes() or "{}")
                    added |= dict.fromkeys(commit.get("added", []), marker)
                    removed.update(commit.get("removed", []))
                except (AttributeError, TypeError, ValueError):
                    raise InvalidArgumentError(f"{marker} is damaged") from None
            elif (job := name.removeprefix("_started_")) != name and f"_committed_{job}" not in markers:
                for file in files:
                    if f"-tid-{job}-" in file.name and not self._skips(file.name):
                        raise InvalidArgumentError(f"{file} is from a job that has not committed: see {name}")
        if lost := added.keys() - removed - {file.name for file in files}:
            raise InvalidArgumentError(f"{folder} lacks {min(lost)}, which {added[min(lost)].name} lists")
        # The file of a task's failed attempt stays beside that of its retry.
        for marker in sorted(set(added.values())):
            job = marker.name.removeprefix("_committed_")
            for file in files:
                is_known = file.name in added or file.name in removed or self._skips(file.name)
                if f"-tid-{job}-" in file.name and not is_known:
                    raise InvalidArgumentError(
                        f"{marker.name} does not list {file}, so it is left from a failed attempt; to "
                        f"publish without it, pass {skip_option([file.name])}"
                    )
        self.committed.update(folder / name for name in added)
        return removed
