"""Parquet folders as Spark, Databricks, pyarrow, pandas, Dask and Ray leave them, whole or damaged."""

import ast
import datetime
import hashlib
import json
import os
import re
import shutil
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sheaf
from tests.interfaces.support import DEADLINE_MS, Cluster

ROWS = 60
IDS = np.arange(500, 500 + ROWS)
VECTORS = np.arange(ROWS * 4, dtype=np.uint8).reshape(ROWS, 4)
JOB, OTHER_JOB = "3e9b7f52-0c41-4d6a-b1a7-52c8e0d4f913", "a04d11c7-62fe-4b09-8c35-9d7e1b20c6aa"
COUNTED = {"expected_rows": ROWS}
TRUSTED = COUNTED | {"trust_range_index": True}

# Writes an export into an empty folder.
Export: TypeAlias = Callable[[Path], object]


def frame(element_type: str = "float32", **columns: Any) -> Any:
    """All the rows. Each further column is a short list that is repeated, or an array."""
    repeated = {
        name: values * (ROWS // len(values)) if isinstance(values, list) else values
        for name, values in columns.items()
    }
    return pa.table({"id": IDS, "vector": list(VECTORS.astype(element_type)), **repeated})


def write(folder: Path, names: list[str], rows: Any = None, summary: bool = False, **options: Any) -> None:
    """Splits the rows evenly over the files."""
    rows = frame() if rows is None else rows
    footers: list[Any] = []
    each = len(rows) // len(names)
    for number, name in enumerate(names):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(rows.slice(number * each, each), folder / name, metadata_collector=footers, **options)
        footers[-1].set_file_path(name)
    if summary:
        pq.write_metadata(rows.schema, folder / "_common_metadata")
        pq.write_metadata(rows.schema, folder / "_metadata", footers)


def spark_name(task: int, job: str = JOB, file: int = 0) -> str:
    return f"part-{task:05}-{job}-c{file:03}.snappy.parquet"


def spark(folder: Path, names: list[str] | None = None, rows: Any = None) -> None:
    names = names or [spark_name(task) for task in range(3)]
    write(folder, names, rows)
    (folder / "_SUCCESS").touch()
    for file in (folder / name for name in [*names, "_SUCCESS"]):
        data = file.read_bytes()
        sums = [512, *(zlib.crc32(data[start : start + 512]) for start in range(0, len(data), 512))]
        file.with_name(f".{file.name}.crc").write_bytes(b"crc\0" + np.array(sums, ">u4").tobytes())


def with_columns(element_type: str = "float32", /, **columns: Any) -> Export:
    return lambda folder: spark(folder, rows=frame(element_type, **columns))


def parts(*names: str, summary: bool = False) -> Export:
    return lambda folder: write(folder, list(names), summary=summary)


def steps(*exports: Export) -> Export:
    return lambda folder: [export(folder) for export in exports]


def add(name: str, text: str = "") -> Export:
    def export(folder: Path) -> None:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)

    return export


def lose(*patterns: str) -> Export:
    def export(folder: Path) -> None:
        for file in [file for pattern in patterns for file in folder.glob(pattern)]:
            file.unlink()

    return export


def finished_at(seconds: int, marker: str = "_SUCCESS") -> Export:
    return lambda folder: os.utime(folder / marker, (seconds, seconds))


def stale(name: str) -> Export:
    """A part of some other export."""
    return lambda folder: write(folder, [name], pa.table({"id": [1], "vector": [np.ones(4, np.float32)]}))


def sums_of(*names: str) -> Export:
    def export(folder: Path) -> None:
        lines = (f"{hashlib.sha256((folder / name).read_bytes()).hexdigest()}  {name}\n" for name in names)
        (folder / "SHA256SUMS").write_text("".join(lines))

    return export


def next_day(name: str) -> Export:
    """The same IDs, with other values."""

    def export(folder: Path) -> None:
        rows = pq.read_table(folder / name)
        vectors = pa.array(list(np.stack(rows["vector"].to_numpy()) + 1))
        write(folder, [name], rows.set_column(1, "vector", vectors))

    return export


def databricks(job: int, committed: bool = True, replaces: int | None = None) -> Export:
    def names(of: int) -> list[str]:
        return [f"part-{task:05}-tid-{of}-{JOB}-{task}-1-c000.snappy.parquet" for task in range(2)]

    commit = json.dumps({"added": names(job), "removed": names(replaces) if replaces else []})
    ending = [add(f"_committed_{job}", commit), add("_SUCCESS")] if committed else []
    rows = frame() if replaces else frame().set_column(0, "id", pa.array(IDS - ROWS))
    return steps(add(f"_started_{job}"), lambda folder: write(folder, names(job), rows), *ending)


def arrow_dataset(folder: Path) -> None:
    """As write_to_dataset does with `partition_cols` and `max_rows_per_file`."""
    names = [f"day={day}/{JOB.replace('-', '')}-{file}.parquet" for day in (1, 2) for file in range(3)]
    write(folder, names, summary=True, row_group_size=5)


def range_index(start: int, stop: int, step: int, rows: Any, **options: Any) -> Export:
    index = {"kind": "range", "name": "id", "start": start, "stop": stop, "step": step}
    described = rows.drop(["id"]).replace_schema_metadata({"pandas": json.dumps({"index_columns": [index]})})
    return lambda folder: write(folder, ["frame.parquet"], described, **options)


def flip_a_value(folder: Path) -> None:
    """Changes one vector in a way that leaves the file readable."""
    file = folder / spark_name(0)
    data = bytearray(file.read_bytes())
    data[data.index(np.float32(77).tobytes()[2:])] ^= 1
    file.write_bytes(data)


def checksummed_pages(folder: Path) -> None:
    write(folder, [spark_name(0)], compression="none", write_page_checksum=True)


def punch_a_hole(folder: Path) -> None:
    """In the middle of a page, so that the file stays readable."""
    vectors = np.random.default_rng(0).random((ROWS, 1024), np.float32)
    write(folder, ["a.parquet"], pa.table({"id": IDS, "vector": list(vectors)}), use_dictionary=False)
    data = (folder / "a.parquet").read_bytes()
    with (folder / "a.parquet").open("wb") as file:
        file.write(data[: 16 << 10])
        file.seek(48 << 10)
        file.write(data[48 << 10 :])


def empty_folder(name: str) -> Export:
    return lambda folder: (folder / name).mkdir()


LEFTOVER = f"part-00000-tid-11-{JOB}-7-1-c000.snappy.parquet"
COUNTED_RANKS = [f"rank{rank}-{file:05}-of-00002.parquet" for rank in range(3) for file in range(2)]
DASK = [f"part.{number}.parquet" for number in range(3)]
RAY = [f"7_{number:06}_000000.parquet" for number in range(3)]
HUB = [f"train-{number:05}-of-00003-9f2c41d07be3a655.parquet" for number in range(3)]
POLARS = [f"{number:08x}.parquet" for number in range(20)]
RANKS = [f"part-{rank}-{file}.parquet" for rank in range(2) for file in range(3)]
DONE = add("_SUCCESS")
S3_MARKER = add("_SUCCESS", json.dumps({"committer": "magic", "filenames": [f"/out/{name}" for name in RAY]}))

WHOLE: dict[str, tuple[Export, dict[str, Any]]] = {
    "spark": (spark, {}),
    "spark_empty_partition": (lambda folder: spark(folder, [spark_name(1), spark_name(4)]), COUNTED),
    "spark_appended": (lambda folder: spark(folder, [spark_name(0), spark_name(0, OTHER_JOB)]), {}),
    "spark_files_of_one_task": (lambda folder: spark(folder, [spark_name(0), spark_name(0, file=1)]), {}),
    "spark_partitions": (
        lambda folder: spark(folder, [f"{day}/{spark_name(0)}" for day in ("_day=1", "_day=2")]),
        {},
    ),
    "spark_failed_attempt": (steps(stale("_temporary/0/part-0.parquet"), spark, finished_at(2**32)), {}),
    "hive_without_extensions": (steps(parts("000000_0", "000001_0"), DONE), {}),
    "s3_committer": (steps(parts(*RAY), S3_MARKER, add("day=1_$folder$")), {}),
    "databricks_overwritten": (steps(databricks(11), databricks(12, replaces=11)), {}),
    "databricks_vacuumed": (steps(databricks(11), databricks(12, replaces=11), lose("*tid-11-*")), {}),
    "documents_and_settings": (steps(spark, add("README.md"), add("config.json", '{"dim": 4}')), {}),
    "dask_with_summary": (parts(*DASK, summary=True), {}),
    "dask_counted": (parts(*DASK), COUNTED),
    "dask_partitions": (parts("day=1/part.0.parquet", "day=2/part.1.parquet", summary=True), {}),
    "polars": (steps(parts(*POLARS), DONE), {}),
    "ranks_with_unequal_files": (steps(parts(RANKS[0], *RANKS[3:]), DONE), {}),
    "skipped_time_of_a_summary": (
        steps(parts(*DASK, summary=True), finished_at(0, "_metadata")),
        {"skip": ["_metadata:time"]},
    ),
    "list_of_all_parts": (steps(parts(*DASK), sums_of(*DASK), DONE), {}),
    "folders_of_dates": (steps(parts("2027-01-05/a.parquet", "2027-01-07/a.parquet"), DONE), {}),
    "folders_of_times": (steps(parts("2027-01-05-00/a.parquet", "2027-01-05-06/a.parquet"), DONE), {}),
    "folders_of_hours": (steps(parts("hour=00/a.parquet", "hour=06/a.parquet"), DONE), {}),
    "folders_of_offsets_counted": (parts("from0/a.parquet", "from30/a.parquet"), COUNTED),
    "skipped_log": (steps(spark, add("_delta_log/0.json")), {"skip": ["_delta_log", "log:_delta_log"]}),
    "a_uuid_for_each_rank": (
        steps(parts(f"part-0-{JOB}-0.parquet", *(f"part-1-{OTHER_JOB}-{n}.parquet" for n in range(3))), DONE),
        {},
    ),
    "counted_folders_beside_another": (
        parts("part-0-of-2/a.parquet", "part-1-of-2/a.parquet", "cold/a.parquet"),
        COUNTED,
    ),
    "folder_of_one_fold": (parts("fold_1_of_5/a.parquet"), COUNTED),
    "skipped_time_of_a_part": (steps(parts(*HUB), finished_at(0, HUB[2])), {"skip": ["*:time"]}),
    "empty_partition_counted": (steps(parts("day=1/a.parquet"), empty_folder("day=2")), COUNTED),
    "partition_that_is_skipped_whole": (
        steps(parts("day=1/a.parquet"), stale("day=2/old.parquet"), DONE),
        {"skip": ["old.parquet"]},
    ),
    "databricks_beside_a_columns_pattern": (
        steps(databricks(11), databricks(12, replaces=11)),
        {"skip": ["_*"]},
    ),
    "ranks_that_count_their_files": (steps(parts(*COUNTED_RANKS), DONE), {}),
    "files_of_a_counted_part": (
        parts(*(f"part-{rank}-of-2-{file}.parquet" for rank in range(2) for file in range(2))),
        COUNTED,
    ),
    "size_that_is_called_a_rank": (parts(*(f"als_rank64-{n}-of-2.parquet" for n in range(2))), {}),
    "ranks_named_in_their_folders": (
        steps(parts(*(f"rank={n}/rank{n}.parquet" for n in range(2))), DONE),
        {},
    ),
    "global_ranks": (steps(parts(*(f"shard={n // 2}/rank={n}/a.parquet" for n in range(4))), DONE), {}),
    "partition_for_a_size": (steps(parts("rank=64/a.parquet"), DONE), {}),
    "two_totals": (parts(*(f"rank-{n}-of-2-shard-{n}-of-2.parquet" for n in range(2))), {}),
    "total_of_epochs": (parts(*(f"part-{n}-of-2-epoch-3-of-9.parquet" for n in range(2))), {}),
    "shards_from_one": (steps(parts("shard=1/a.parquet", "shard=2/a.parquet"), DONE), {}),
    "ray_counted": (parts(*RAY), COUNTED),
    "pyarrow_dataset": (arrow_dataset, {}),
    "summary_of_schema_alone": (
        steps(spark, lambda to: pq.write_metadata(frame().schema, to / "_metadata")),
        {},
    ),
    "names_with_a_count": (parts(*HUB), {}),
    "names_counted_from_one": (parts("emb-1-of-2.parquet", "emb-2-of-2.parquet"), {}),
    "page_checksums": (checksummed_pages, COUNTED),
    "pandas_range_index": (range_index(500, 560, 1, frame()), TRUSTED),
    "pandas_falling_index": (range_index(559, 499, -1, frame().sort_by([("id", "descending")])), TRUSTED),
    "word_in_a_uuid": (lambda folder: spark(folder, [spark_name(0, JOB.replace("0c41", "dead"))]), {}),
    "word_in_a_hash": (steps(parts("part-0-7dead41c.parquet", "part-1-20571938.parquet"), DONE), {}),
    "uuid_for_each_part": (lambda folder: spark(folder, [spark_name(0), spark_name(1, OTHER_JOB)]), {}),
    "unlike_names_counted": (parts("eu.parquet", "us.parquet"), COUNTED),
    "skipped_partition": (steps(parts("c=eu/a.parquet", "c=us/a.parquet"), DONE), {"skip": ["c"]}),
    "skipped_flag": (with_columns(adult=[True, False]), {"skip": ["adult"]}),
    "skipped_digest": (steps(parts("a.parquet"), DONE, add("a.parquet.md5", "0" * 32)), {"skip": ["*.md5"]}),
    "skipped_by_the_caller": (
        steps(with_columns(op=["d"]), add("vocab.txt"), stale("_old/a.parquet")),
        {"skip": ["op", "*.txt", "_old"]},
    ),
}

REFUSED: dict[str, tuple[Export, dict[str, Any], str]] = {
    "spark_running": (steps(spark, lose("_SUCCESS")), {}, "no _SUCCESS"),
    "spark_running_again": (steps(spark, finished_at(0), add("_temporary/0/x")), {}, "unfinished"),
    "spark_running_though_counted": (steps(parts(*RAY), add("_temporary/0/x")), COUNTED, "unfinished"),
    "spark_staging": (steps(spark, stale(f".spark-staging-{JOB}/a.parquet")), {}, "spark-staging"),
    "spark_lost_last_part": (steps(spark, lose("part-00002*")), {}, "lacks part-00002"),
    "spark_lost_first_file": (steps(parts(spark_name(0, file=1)), DONE), {}, "part before"),
    "spark_flipped_bit": (steps(spark, flip_a_value), {}, "does not match its checksums"),
    "page_flipped_bit": (steps(checksummed_pages, flip_a_value), COUNTED, "checksum"),
    "copy_under_way": (steps(spark, add(f"{spark_name(3)}._COPYING_")), {}, "unfinished"),
    "hidden_part": (steps(spark, stale(".part-3.parquet.Xq7Lp2")), {}, "hidden"),
    "other_data": (steps(spark, add("ids.csv", "1\n2\n" * 9)), {}, "ids.csv"),
    "folder_of_deletes": (steps(spark, stale("deletes/a.parquet")), {}, "deleted rows"),
    "s3_committer_lost_part": (steps(parts(*RAY), S3_MARKER, lose(RAY[1])), {}, "_SUCCESS lists"),
    "databricks_lost_part": (steps(databricks(11), lose("part-00001*")), {}, "_committed_11 lists"),
    "databricks_running": (steps(databricks(11), databricks(12, committed=False)), {}, "not committed"),
    "delta_lake": (steps(spark, add("_delta_log/0.json", "{}")), {}, "Delta Lake"),
    "hudi": (steps(spark, add(".hoodie/hoodie.properties")), {}, "Hudi"),
    "iceberg": (steps(parts("data/a.parquet"), add("metadata/v1.metadata.json")), COUNTED, "Iceberg"),
    "spark_stream": (steps(spark, add("_spark_metadata/0", "v1")), {}, "Spark stream"),
    "dask_unvouched": (parts(*DASK), {}, "expected_rows"),
    "dask_gap": (steps(parts(*DASK), DONE, lose(DASK[1])), {}, "part before part.2"),
    "dask_lost_last_part": (
        steps(parts(*DASK, summary=True), lose(DASK[2])),
        {},
        "part.2.parquet is missing",
    ),
    "dask_leftover": (steps(stale("part.3.parquet"), parts(*DASK, summary=True)), {}, "not listed"),
    "dask_half_overwritten": (steps(parts(*DASK, summary=True), stale(DASK[0])), {}, "differs from"),
    "dask_half_overwritten_with_equal_sizes": (
        steps(parts(*DASK, summary=True), next_day(DASK[0])),
        {},
        "differs from",
    ),
    "marker_of_an_earlier_run": (steps(parts(*DASK), DONE, finished_at(0)), {}, "was written after"),
    "pandas_index_of_reordered_groups": (
        range_index(500, 560, 1, frame(), row_group_size=30),
        TRUSTED,
        "index=True",
    ),
    "pandas_index_of_sorted_rows": (
        range_index(500, 560, 1, frame(rank=IDS), sorting_columns=[pq.SortingColumn(1)]),
        TRUSTED | {"skip": ["rank"]},
        "index=True",
    ),
    "spark_empty_partition_or_lost_part": (WHOLE["spark_empty_partition"][0], {}, "expected_rows"),
    "spark_gap_that_another_job_fills": (
        steps(parts(spark_name(1), spark_name(2), spark_name(0, OTHER_JOB)), DONE),
        {},
        "part before part-00001",
    ),
    "spark_job_of_which_one_task_is_left": (
        steps(parts(spark_name(1), spark_name(1, file=1), spark_name(0, OTHER_JOB)), DONE),
        {},
        "part before part-00001",
    ),
    "half_overwritten_with_a_count": (steps(parts(*HUB), finished_at(0, HUB[2])), {}, "long before"),
    "half_overwritten_and_counted": (steps(parts(*DASK), finished_at(0, DASK[2])), COUNTED, "long before"),
    "hole": (punch_a_hole, COUNTED, "never written"),
    "empty_partition": (
        steps(parts("day=1/a.parquet"), empty_folder("day=2"), DONE),
        {},
        "day=2 has no part",
    ),
    "empty_counted_folder": (
        steps(parts("part-0-of-2/a.parquet"), empty_folder("part-1-of-2"), DONE),
        {},
        "part-1-of-2 has no part",
    ),
    "databricks_failed_attempt": (steps(stale(LEFTOVER), databricks(11)), {}, "_committed_11 does not list"),
    "marker_that_a_columns_pattern_fits": (
        steps(parts(*DASK), DONE, finished_at(0)),
        {"skip": ["_*"]},
        "was written after",
    ),
    "summary_that_a_columns_pattern_fits": (
        steps(parts(*DASK, summary=True), DONE, lose(DASK[2])),
        {"skip": ["_*"]},
        "is missing",
    ),
    "ranks_that_count_their_files_unfinished": (parts(*COUNTED_RANKS), {}, "no _SUCCESS"),
    "first_rank_alone_unfinished": (parts(*COUNTED_RANKS[:2]), {}, "no _SUCCESS"),
    **{
        f"only_{name}": (steps(parts(name.format(0), name.format(1)), DONE), {}, "part before")
        for name in (
            "rank1-{}-of-2.parquet",
            "emb_rank1-{}.parquet",
            "shard3-{}.parquet",
            "rank1/part-{}.parquet",
        )
    },
    "lost_first_of_two_partitions": (steps(parts("rank=1/a.parquet"), DONE), {}, "part before rank=1"),
    "lost_first_of_one_day": (
        steps(parts(*(f"day={n // 3}/rank={n % 3}/a.parquet" for n in range(1, 6))), DONE),
        {},
        "part before rank=1",
    ),
    "second_total_unmet": (
        parts(*(f"rank-{n}-of-2-part-0-of-2.parquet" for n in range(2))),
        {},
        "lacks part 1",
    ),
    "lost_rank_that_counts_its_files": (
        steps(parts(*COUNTED_RANKS), DONE, lose("rank1*")),
        {},
        "before rank2",
    ),
    **{
        f"lost_folder_{stem}1": (
            steps(parts(f"{stem}0/a.parquet", f"{stem}2/a.parquet"), DONE),
            {},
            f"part before {stem}2",
        )
        for stem in ("", "worker_", "rank=", "rank=0", "0000", "gpu", "emb_rank", "node1_gpu")
    },
    **{
        f"lost_folder_{name.format(1)}": (
            steps(parts(f"{name.format(0)}/a.parquet", f"{name.format(2)}/a.parquet"), DONE),
            {},
            f"part before {name.format(2)}",
        )
        for name in ("rank{}.parquet", "rank_{}_emb", "emb_v2_{}", "partition={}")
    },
    "lost_counted_folder": (
        steps(parts("part-0-of-3/a.parquet", "part-2-of-3/a.parquet"), DONE),
        {},
        "lacks part 1",
    ),
    "lost_folder_of_a_rank": (
        steps(parts("rank0/a.parquet", "rank2/a.parquet"), DONE),
        {},
        "part before rank2",
    ),
    "log_that_a_columns_pattern_fits": (
        steps(spark, add("_delta_log/0.json")),
        {"skip": ["_*"]},
        "Delta Lake",
    ),
    "list_of_some_parts": (steps(parts(*DASK), DONE, sums_of(*DASK[:2])), {}, "SHA256SUMS:rest"),
    "damaged_summary": (steps(spark, add("_metadata", "PAR1")), {}, "_metadata"),
    "pyarrow_lost_partition": (steps(arrow_dataset, lose("day=2/*")), {}, "is missing"),
    "pyarrow_gap": (steps(arrow_dataset, DONE, lose("_metadata", "day=2/*-1.parquet")), {}, "part before"),
    "ray_short": (steps(parts(*RAY), lose(RAY[2])), COUNTED, "40 rows, not the 60"),
    "count_not_reached": (steps(parts(*HUB), DONE, lose(HUB[2])), {}, "lacks part 2 of 3"),
    "counts_disagree": (steps(parts(*HUB), stale("train-00003-of-00004.parquet")), {}, "disagree"),
    "one_number_twice": (steps(parts(*HUB), stale("train-00001-of-00003-0.parquet")), {}, "two files"),
    "part_beyond_the_count": (steps(parts(*HUB), stale("train.parquet")), {}, "none of the parts"),
    "pandas_index_of_other_rows": (range_index(0, 100, 1, frame()), TRUSTED, "range of 100 IDs"),
    "spark_lost_middle_part": (steps(spark, lose("*part-00001*")), {}, "part before part-00002"),
    "spark_lost_first_part": (steps(parts(spark_name(1)), DONE), {}, "part before part-00001"),
    "spark_lost_part_of_one_job": (
        steps(parts(*map(spark_name, range(3)), spark_name(0, OTHER_JOB), spark_name(2, OTHER_JOB)), DONE),
        {},
        "part before",
    ),
    "dataset_gap": (steps(parts("part-0.parquet", "part-2.parquet"), DONE), {}, "part before part-2"),
    "gap_in_hexadecimal": (steps(parts(*POLARS[:15]), DONE, lose(POLARS[11])), {}, "part before 0000000c"),
    "gap_in_the_only_rank": (steps(parts(RANKS[0], RANKS[2]), DONE), {}, "part before part-0-2"),
    "gap_in_a_second_number": (steps(parts(*RANKS), DONE, lose(RANKS[4])), {}, "part before part-1-2"),
    "deletes_named_like_the_rows": (
        steps(parts("rows_new/part-0.parquet", "rows_del/part-0.parquet"), DONE),
        {},
        "deleted rows",
    ),
    "summary_of_an_earlier_run": (
        steps(parts(*DASK, summary=True), finished_at(0, "_metadata")),
        {},
        "was written after",
    ),
    "gap_in_any_names": (steps(parts(RAY[0], RAY[2]), DONE), {}, "part before 7_000002"),
    "rows_of_another_name": (steps(spark, stale("purged.parquet")), {}, "purged.parquet are not named"),
    "rows_in_another_folder": (steps(spark, stale(f"purged/{spark_name(0)}")), {}, "purged/.* are not named"),
    "flag_in_folders": (steps(parts("x=0/a.parquet", "x=1/a.parquet"), DONE), {}, "not be read: 'x'"),
    "states_in_folders": (steps(parts("state=inactive/a.parquet"), DONE), {}, "not be read: 'state'"),
    "settings_beside_codes": (
        steps(with_columns("uint8"), add("config.json", "{}")),
        {},
        "may hold the scales",
    ),
    "wrong_digest": (steps(parts("a.parquet"), DONE, add("MD5SUMS", f"{0:032}  a.parquet")), {}, "MD5SUMS"),
    "feed_in_folders": (steps(parts("op=u/a.parquet", "op=d/a.parquet"), DONE), {}, "not be read: 'op'"),
    "scales": (with_columns("float16", row_scale=[0.5]), {}, "row_scale"),
    "scales_under_any_name": (with_columns("uint8", alpha=[0.5]), {}, "alpha"),
    "zero_points": (with_columns("uint8", offset=[128]), {}, "offset"),
    "scale_in_the_footer": (
        lambda folder: spark(folder, rows=frame("uint8").replace_schema_metadata({"scale": "0.1"})),
        {},
        "metadata 'scale'",
    ),
}


@pytest.mark.parametrize("name", WHOLE)
def test_a_whole_export_is_published(
    cluster: Cluster, client: sheaf.Client, table: str, tmp_path: Path, name: str
) -> None:
    export, options = WHOLE[name]
    export(tmp_path)
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, **options)})
    assert client.lookup({table: IDS}, deadline_ms=DEADLINE_MS)[table].tolist() == VECTORS.tolist()
    assert client.describe().tables[table].rows == ROWS


@pytest.mark.parametrize("name", REFUSED)
def test_a_doubtful_export_is_refused(
    cluster: Cluster, table: str, tmp_path_factory: pytest.TempPathFactory, name: str
) -> None:
    export, options, cause = REFUSED[name]
    export(folder := tmp_path_factory.mktemp("export"))
    version = cluster.status()["version"]
    with pytest.raises(sheaf.InvalidArgumentError, match=cause):
        sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(folder, **options)})
    assert cluster.status()["version"] == version


def test_a_deltas_old_part_needs_more_than_a_marker(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def patch(**options: Any) -> None:
        sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, **options)}, delta=True)

    steps(parts(*DASK, summary=True), finished_at(0, DASK[2]), DONE)(tmp_path)
    sheaf.publish_parquet(cluster, {table: tmp_path})
    patch()
    lose("_*metadata")(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match=f"long before.*{DASK[2]}:time"):
        patch()
    patch(skip=[f"{DASK[2]}:time"])
    patch(expected_rows=ROWS)


def test_so_does_its_old_partition(cluster: Cluster, table: str, tmp_path: Path) -> None:
    names = [f"rank={rank}/a.parquet" for rank in range(3)]
    steps(parts(*names), finished_at(0, names[2]), DONE)(tmp_path)
    sheaf.publish_parquet(cluster, {table: tmp_path})
    with pytest.raises(sheaf.InvalidArgumentError, match="long before other files of its delta"):
        sheaf.publish_parquet(cluster, {table: tmp_path}, delta=True)
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, skip=["*:time"])}, delta=True)


def test_other_partitions_do_not_hide_it(cluster: Cluster, table: str, tmp_path: Path) -> None:
    minutes = {"rank=0/part-0.parquet": 0, "rank=1/part-0.parquet": 25, "rank=0/part-1.parquet": 50}
    steps(parts(*minutes), *(finished_at(60 * at, name) for name, at in minutes.items()), DONE)(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="long before other files of its delta"):
        sheaf.publish_parquet(cluster, {table: tmp_path}, delta=True)


def test_a_deltas_old_table_is_refused(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def publish(delta: bool = True, **options: Any) -> None:
        old = sheaf.ParquetTable(tmp_path / "old", **options)
        sheaf.publish_parquet(cluster, {table: old, f"other_{table}": tmp_path / "new"}, delta=delta)

    for name, minutes in {"old": (20, 40, 60), "new": (91, 92, 93)}.items():
        times = (finished_at(60 * at, file) for at, file in zip(minutes, DASK, strict=True))
        steps(parts(*DASK), *times, DONE)(tmp_path / name)
    publish(delta=False)
    with pytest.raises(sheaf.InvalidArgumentError, match=r"old/.*long before another table"):
        publish()
    publish(skip=["*:time"])
    publish(expected_rows=ROWS)
    finished_at(60 * 89, DASK[0])(tmp_path / "new")
    publish()


def test_the_first_ranks_partition_is_missed(cluster: Cluster, table: str, tmp_path: Path) -> None:
    steps(parts("rank=1/a.parquet", "rank=2/a.parquet"), DONE)(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="lacks the part before rank=1"):
        sheaf.publish_parquet(cluster, {table: tmp_path})
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, expected_rows=ROWS)})


def test_folders_with_a_second_number_are_no_series(cluster: Cluster, table: str, tmp_path: Path) -> None:
    steps(parts(*(f"rank{rank}_gpu{rank % 2}/a.parquet" for rank in range(3))), DONE)(tmp_path)
    assert sheaf.publish_parquet(cluster, {table: tmp_path})


def test_a_marker_beside_the_folder_shows_two_saves(cluster: Cluster, table: str, tmp_path: Path) -> None:
    steps(parts(*DASK), finished_at(10, DASK[0]), finished_at(10, DASK[1]), finished_at(90, DASK[2]))(
        tmp_path / "t"
    )
    steps(DONE, finished_at(11))(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="was written after"):
        sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path / "t", expected_rows=ROWS)})
    sheaf.publish_parquet(
        cluster, {table: sheaf.ParquetTable(tmp_path / "t", expected_rows=ROWS, skip=["_SUCCESS"])}
    )


@pytest.mark.parametrize(
    "path", ["rank-{}-of-2/t", f"rank-{{}}-of-2/t/{spark_name(0)}", "rank{}", "rank{}/t"]
)
def test_what_one_rank_wrote_is_no_table(cluster: Cluster, table: str, tmp_path: Path, path: str) -> None:
    for rank, job in enumerate((OTHER_JOB, JOB)):
        steps(parts(f"t/{spark_name(0, job)}"), add("t/_SUCCESS"), DONE)(
            tmp_path / path.format(rank).split("/")[0]
        )
    own = tmp_path / path.format(1)
    with pytest.raises(sheaf.InvalidArgumentError, match=r"only one part.*expected_rows"):
        sheaf.publish_parquet(cluster, {table: own})
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(own, expected_rows=ROWS)})
    sheaf.publish_parquet(cluster, {table: own}, delta=True)


@pytest.mark.parametrize(
    "export",
    [
        *(steps(parts(name), DONE) for name in ("rank1-0.parquet", "emb_rank1.parquet", "rank=1/a.parquet")),
        parts("rank1-0-of-1.parquet"),
        parts("part-0-of-1-rank-1-of-2.parquet"),
    ],
)
def test_a_delta_may_be_one_writers_own(cluster: Cluster, table: str, tmp_path: Path, export: Export) -> None:
    spark(tmp_path / "base")
    sheaf.publish_parquet(cluster, {table: tmp_path / "base"})
    export(tmp_path / "delta")
    assert sheaf.publish_parquet(cluster, {table: tmp_path / "delta"}, delta=True)


def test_a_commit_vouches_for_its_only_file(cluster: Cluster, table: str, tmp_path: Path) -> None:
    name = f"part-00003-tid-7-{JOB}-5-1.c000.snappy.parquet"
    steps(parts(name), DONE)(tmp_path)
    (tmp_path / "_committed_7").write_text(json.dumps({"added": [name]}))
    assert sheaf.publish_parquet(cluster, {table: tmp_path})


def test_each_writer_may_have_its_own_table(cluster: Cluster, table: str, tmp_path: Path) -> None:
    write(tmp_path, ["rank0/user.parquet", "rank1/item.parquet"])
    assert sheaf.publish_parquet(cluster, {table: tmp_path / "rank0/user.parquet"})
    other = tmp_path / "rank1/item.parquet"
    for name in ("user-b", JOB, "fadedcab"):
        other = other.rename(other.with_stem(name))
        with pytest.raises(sheaf.InvalidArgumentError, match="only one part"):
            sheaf.publish_parquet(cluster, {table: tmp_path / "rank0/user.parquet"})


def test_one_parts_folder_is_no_table(cluster: Cluster, table: str, tmp_path: Path) -> None:
    spark(folder := tmp_path / "part-0-of-2")
    with pytest.raises(sheaf.InvalidArgumentError, match="only one part"):
        sheaf.publish_parquet(cluster, {table: folder})
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(folder, expected_rows=ROWS)})


COLUMNS: dict[str, Any] = {
    "_change_type": ["insert", "update_preimage"],
    "__op": ["c", "d"],
    "__$operation": [2, 1],
    "what": ["I", "U", "D"],
    "event": [b"insert", b"delete"],
    "state": pa.array(["active", "inactive"] * 30).dictionary_encode(),
    "meta": [{"isDeleted": False}, {"isDeleted": True}],
    "valid_to": [None, datetime.date(2020, 1, 1)],
    "obsolete": [True],
    "is_current": [True, False],
    "label": [0] * (ROWS - 20) + [1] * 20,
    "status": [1, 2, 3],
    "tags[]": [["delete"]],
    "nothing": [None],
    "norm": pa.array(np.ones(ROWS, np.float16)),
    "image": pa.FixedShapeTensorArray.from_numpy_ndarray(VECTORS),
    "written": pa.array(IDS, pa.timestamp("ns")),
}


@pytest.mark.parametrize("name", COLUMNS)
def test_a_column_that_is_not_read_must_be_skipped(
    cluster: Cluster, table: str, tmp_path: Path, name: str
) -> None:
    with_columns(**{name: COLUMNS[name]})(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match=re.escape(f"not be read: {name!r}")) as refusal:
        sheaf.publish_parquet(cluster, {table: tmp_path})
    skip = ast.literal_eval(str(refusal.value).rpartition("skip=")[2].removesuffix(")"))
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, skip=skip)})
    sheaf.verify(cluster, {table: (IDS, VECTORS.astype(np.float32))})


def test_a_deltas_footer_may_hold_deletes(cluster: Cluster, table: str, tmp_path: Path) -> None:
    spark(tmp_path, rows=frame().replace_schema_metadata({"gone": "7", "org.apache.spark.version": "4"}))
    sheaf.publish_parquet(cluster, {table: tmp_path})
    with pytest.raises(sheaf.InvalidArgumentError, match=r"could hold deletes.*skip=\['gone'\]"):
        sheaf.publish_parquet(cluster, {table: tmp_path}, delta=True)
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, skip=["gone"])}, delta=True)


def test_so_may_an_empty_part_or_a_single_files_neighbour(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    def refusal(path: Path, *skip: str) -> str:
        try:
            sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(path, skip=skip)}, delta=True)
        except sheaf.InvalidArgumentError as error:
            return str(error)
        return ""

    write(tmp_path, ["part-0.parquet"])
    write(tmp_path, ["part-1.parquet"], frame()[:0].replace_schema_metadata({"gone": "7"}))
    DONE(tmp_path)
    sheaf.publish_parquet(cluster, {table: tmp_path})
    assert "skip=['gone']" in refusal(tmp_path)
    assert not refusal(file := tmp_path / "part-0.parquet")
    np.save(tmp_path / "gone.npy", [7])
    assert "skip=['gone.npy']" in refusal(file)
    assert not refusal(file, "gone.npy")


def test_a_deltas_settings_may_hold_deletes(cluster: Cluster, table: str, tmp_path: Path) -> None:
    steps(spark, add("meta.json", '{"gone": [7]}'))(tmp_path)
    sheaf.publish_parquet(cluster, {table: tmp_path})
    with pytest.raises(sheaf.InvalidArgumentError, match=r"may hold deletes.*skip=\['meta.json'\]"):
        sheaf.publish_parquet(cluster, {table: tmp_path}, delta=True)
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, skip=["meta.json"])}, delta=True)


def test_a_range_index_of_sorted_rows_is_refused(cluster: Cluster, table: str, tmp_path: Path) -> None:
    range_index(500, 560, 1, frame().sort_by([("id", "descending")]))(tmp_path)
    sound = pa.table({"id": IDS, "vector": list(VECTORS[::-1].astype("float32"))})
    range_index(500, 560, 1, sound)(tmp_path / "sound")
    assert (tmp_path / "frame.parquet").read_bytes() == (tmp_path / "sound/frame.parquet").read_bytes()
    with pytest.raises(sheaf.InvalidArgumentError, match="trust_range_index"):
        sheaf.publish_parquet(cluster, {table: tmp_path / "frame.parquet"}, dry_run=True)


def test_one_part_of_several_is_not_the_table(cluster: Cluster, table: str, tmp_path: Path) -> None:
    parts(*HUB)(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="only one part"):
        sheaf.publish_parquet(cluster, {table: tmp_path / HUB[0]})
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path / HUB[0], expected_rows=ROWS // 3)})


def test_a_piece_of_a_dataset_is_held_to_the_records_above_it(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    arrow_dataset(tmp_path)
    sheaf.publish_parquet(cluster, {table: tmp_path / "day=1"})
    lose("day=1/*-2.parquet")(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="is missing"):
        sheaf.publish_parquet(cluster, {table: tmp_path / "day=1"})
    add("_delta_log/0.json")(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="Delta Lake"):
        sheaf.publish_parquet(cluster, {table: next(tmp_path.glob("day=2/*"))})


def test_what_is_passed_over_is_named(
    cluster: Cluster, table: str, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    spark(tmp_path, ["day=1/a.parquet"], frame(title=["x"]))
    steps(add("README.md"), add("vocab.txt"))(tmp_path)
    sheaf.publish_parquet(
        cluster, {table: sheaf.ParquetTable(tmp_path, skip=["vocab.*", "title"])}, dry_run=True
    )
    assert all(name in caplog.text for name in ("README.md", "vocab.txt", "day, title"))


@pytest.mark.parametrize(
    "change",
    [
        steps(shutil.rmtree, Path.mkdir, spark),
        stale(spark_name(0)),
        stale(spark_name(7)),
        lose("part-00000*"),
        steps(finished_at(0), add("_temporary/0/x")),
    ],
)
def test_a_folder_that_changes_during_its_publish_makes_no_version(
    cluster: Cluster, table: str, tmp_path: Path, change: Export
) -> None:
    spark(tmp_path)
    version = sheaf.publish_parquet(cluster, {table: tmp_path})

    def change_at_the_end(sent: int, total: int) -> None:
        if sent == total:
            change(tmp_path)

    with pytest.raises(sheaf.InvalidArgumentError, match=r"changed while|unfinished"):
        sheaf.publish_parquet(cluster, {table: tmp_path}, on_progress=change_at_the_end)
    assert cluster.status()["version"] == version
