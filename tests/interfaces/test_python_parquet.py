import os
import sys
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sheaf
from tests.interfaces.support import DEADLINE_MS, Cluster, run

FLOATS = pa.list_(pa.float32())
BAD_PART = "part-00001.snappy.parquet"


def write_part(path: Path, ids: Any, vectors: Any, **options: Any) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    column = pa.array(vectors, FLOATS) if isinstance(vectors, list) else vectors
    pq.write_table(pa.table({"id": ids, "vector": column}), path, **options)


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    """A finished Spark output with one good part."""
    write_part(tmp_path / "part-00000.snappy.parquet", [1, -1], [[1, 2], [3, 4]])
    (tmp_path / "_SUCCESS").touch()
    os.utime(tmp_path / "_SUCCESS", (2**32, 2**32))  # After whatever a test adds.
    return tmp_path


def test_a_spark_folder_with_all_its_quirks(
    cluster: Cluster, client: sheaf.Client, table: str, folder: Path
) -> None:
    decimals = pa.array([Decimal(2**64 - 2)], pa.decimal128(20, 0))
    write_part(
        folder / "day=1" / "part-00000.parquet", decimals, pa.array([[5, 6]], pa.list_(pa.float32(), 2))
    )
    write_part(
        folder / "_hour=2" / "part-00000.parquet",
        pa.array([2, 3], pa.int32()),
        [[7, 8], [9, 10]],
        row_group_size=1,
        use_compliant_nested_type=False,
    )
    write_part(folder / "part-00001.parquet", pa.array([], pa.int64()), [])
    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(np.array([[11, 12]], np.float32))
    write_part(folder / "part-00002.parquet", [4], tensors)
    write_part(folder / "_temporary" / "part-00000.parquet", [1], [[0, 0]])
    (folder / "_SUCCESS").touch()
    (folder / ".part-00000.snappy.parquet.crc").write_bytes(b"crc")

    progress: list[tuple[int, int]] = []
    sheaf.publish_parquet(
        cluster,
        {table: sheaf.ParquetTable(folder, expected_rows=6)},
        on_progress=lambda *step: progress.append(step),
    )
    result = client.lookup({table: [1, -1, -2, 2, 3, 4]}, deadline_ms=DEADLINE_MS)
    assert result[table].ravel().tolist() == list(range(1, 13))
    assert progress[-1] == (6, 6)
    assert sheaf.verify(cluster, {table: sheaf.ParquetTable(folder)}) == result.version


def test_float16_keeps_its_bits_and_a_file_can_be_a_delta(
    cluster: Cluster, client: sheaf.Client, table: str, tmp_path: Path
) -> None:
    sheaf.publish(cluster, {table: np.ones((2, 2), np.float16)})
    values = np.array([0x7E01, 0x8000], np.uint16).view(np.float16)  # a NaN with a payload, and -0
    write_part(tmp_path / "delta.parquet", [1], pa.FixedSizeListArray.from_arrays(pa.array(values), 2))
    sheaf.publish_parquet(cluster, {table: tmp_path / "delta.parquet"}, delta=True)
    rows = client.lookup({table: [0, 1]}, deadline_ms=DEADLINE_MS)[table]
    assert rows.tobytes() == np.ones(2, np.float16).tobytes() + values.tobytes()


def test_float64_is_narrowed_only_when_asked(
    cluster: Cluster, client: sheaf.Client, table: str, tmp_path: Path
) -> None:
    path = tmp_path / "doubles.parquet"
    write_part(path, [1], pa.array([[0.1]]))
    with pytest.raises(sheaf.InvalidArgumentError, match="narrow_float64"):
        sheaf.publish_parquet(cluster, {table: path})
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(path, narrow_float64=True)})
    assert client.lookup({table: [1]}, deadline_ms=DEADLINE_MS)[table][0, 0] == np.float32(0.1)


def test_narrowing_makes_no_infinity(cluster: Cluster, table: str, tmp_path: Path) -> None:
    source = {table: sheaf.ParquetTable(path := tmp_path / "doubles.parquet", narrow_float64=True)}
    fitting = [np.inf, np.nan, 1e-300, 3.4028235e38]
    write_part(path, [1, 2], pa.array([fitting, [0, 0, -1e300, 0]]))
    with pytest.raises(sheaf.InvalidArgumentError, match=r"doubles.parquet: -1e\+300 is too large"):
        sheaf.publish_parquet(cluster, source)
    write_part(path, [1], pa.array([fitting]))
    sheaf.publish_parquet(cluster, source)
    sheaf.verify(cluster, {table: ([1], np.array([fitting], np.float32))})


@pytest.mark.parametrize(
    ("ids", "vectors", "cause"),
    [
        (["a"], [[1, 2]], "IDs must be integers, not string"),
        ([1.5], [[1, 2]], "IDs must be integers, not double"),
        ([2, None], [[1, 2], [1, 2]], "row 1 has a null ID"),
        (pa.array([Decimal(2**64)], pa.decimal128(20, 0)), [[1, 2]], "does not fit"),
        ([2, 3], [[1, 2], None], "row 1 has a null vector"),
        ([2, 3], [[1, 2], [1, None]], "row 1 has a null value"),
        ([2, 3], [[1], [1, 2, 3]], "row 0 has 1 values"),
        ([2], pa.array([[1, 2]], pa.list_(pa.int8())), "are int8, but"),
        ([2], pa.array([[1, 2]]), "hold int64"),
        ([2], pa.array([{"values": [1.0, 2.0]}]), "vector_to_array"),
        ([1], [[9, 9]], r"part-00000\.snappy\.parquet and row 0"),
    ],
)
def test_a_bad_part_is_refused_by_name(
    cluster: Cluster, table: str, folder: Path, ids: Any, vectors: Any, cause: str
) -> None:
    version = sheaf.publish_parquet(cluster, {table: folder})
    write_part(folder / BAD_PART, ids, vectors)
    with pytest.raises(sheaf.InvalidArgumentError, match=cause) as refusal:
        sheaf.publish_parquet(cluster, {table: folder})
    assert BAD_PART in str(refusal.value)
    assert cluster.status()["version"] == version


@pytest.mark.parametrize("size", [0, 100])
def test_an_empty_or_truncated_file_is_refused(cluster: Cluster, table: str, folder: Path, size: int) -> None:
    (folder / BAD_PART).write_bytes((folder / "part-00000.snappy.parquet").read_bytes()[:size])
    with pytest.raises(sheaf.InvalidArgumentError, match=BAD_PART):
        sheaf.publish_parquet(cluster, {table: folder})


@pytest.mark.parametrize(
    ("damaged", "summarised"), [(BAD_PART, False), (BAD_PART, True), ("_metadata", True)]
)
def test_a_damaged_column_in_a_footer_does_not_end_the_process(
    cluster: Cluster, table: str, tmp_path: Path, damaged: str, summarised: bool
) -> None:
    program = """
import os, pathlib, sys, sheaf
file = pathlib.Path(sys.argv[3])
sound, written, refusals = file.read_bytes(), file.stat().st_mtime_ns, 0
tables = {sys.argv[2]: sheaf.ParquetTable(file.parent, expected_rows=2)}
name = sound.index(b"\\x18\\x02id")
for bit in range(8 * (name - 1), 8 * (name + 4)):
    data = bytearray(sound)
    data[bit // 8] ^= 1 << bit % 8
    file.write_bytes(data)
    os.utime(file, ns=(written, written))
    try:
        sheaf.verify(sys.argv[1], tables)
    except sheaf.InvalidArgumentError as error:
        assert file.name in str(error), error
        refusals += 1
print(refusals)
"""
    footers: list[Any] = []
    write_part(tmp_path / BAD_PART, [1, 2], [[1, 2], [3, 4]], metadata_collector=footers)
    if summarised:
        footers[0].set_file_path(BAD_PART)
        footers[0].write_metadata_file(tmp_path / "_metadata")
    sheaf.publish_parquet(cluster, {table: sheaf.ParquetTable(tmp_path, expected_rows=2)})
    assert int(run(sys.executable, "-c", program, cluster.folder, table, tmp_path / damaged)) > 0


def test_a_size_of_another_type_in_the_summary_is_refused(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    footers: list[Any] = []
    write_part(tmp_path / BAD_PART, [1, 2], [[1, 2], [3, 4]], metadata_collector=footers, row_group_size=1)
    footers[0].set_file_path(BAD_PART)
    footers[0].write_metadata_file(summary := tmp_path / "_metadata")
    doubled = 2 * footers[0].row_group(0).column(0).total_compressed_size
    size = bytes([0x16, doubled & 0x7F | 0x80, doubled >> 7])
    again_as_text = b"\x08\x0e\x01x"  # which pyarrow passes over
    footer = summary.read_bytes()[4:-8].replace(size + b"\x26", size + again_as_text + b"\x26", 1)
    summary.write_bytes(b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    with pytest.raises(sheaf.InvalidArgumentError, match="_metadata: its footer is damaged"):
        sheaf.publish_parquet(cluster, {table: tmp_path})


def test_a_part_whose_count_is_damaged_is_not_taken_as_empty(
    cluster: Cluster, table: str, folder: Path
) -> None:
    write_part(part := folder / BAD_PART, [2, 3], [[5, 6], [7, 8]])
    part.write_bytes(part.read_bytes().replace(b"\x16\x04\x19\x1c", b"\x16\x00\x19\x1c"))
    assert pq.read_metadata(part).num_rows == 0
    with pytest.raises(sheaf.InvalidArgumentError, match=f"{BAD_PART}: it is damaged"):
        sheaf.publish_parquet(cluster, {table: folder})


def test_an_incomplete_folder_is_refused(cluster: Cluster, table: str, folder: Path) -> None:
    def refused(source: sheaf.ParquetTable | Path, cause: str) -> None:
        with pytest.raises(sheaf.InvalidArgumentError, match=cause):
            sheaf.publish_parquet(cluster, {table: source})

    refused(sheaf.ParquetTable(folder, id_column="key"), "no column 'key'")
    refused(sheaf.ParquetTable(folder, expected_rows=3), "2 rows, not the 3")
    (folder / "part-00000.snappy.parquet").unlink()
    refused(folder, "no rows")
    (folder / "_SUCCESS").unlink()
    refused(folder, "_SUCCESS")
    refused(folder / "absent", "no such")


def test_a_thread_publishes_after_the_main_one_has_returned(
    cluster: Cluster, table: str, folder: Path
) -> None:
    program = """
import sys, threading, sheaf
def publish():
    threading.main_thread().join()
    print(sheaf.publish_parquet(sys.argv[1], {sys.argv[2]: sys.argv[3]}))
threading.Thread(target=publish).start()
"""
    version = run(sys.executable, "-c", program, cluster.folder, table, folder)
    assert version == f"{sheaf.verify(cluster, {table: sheaf.ParquetTable(folder)})}\n"


def test_vectors_that_may_have_nulls_are_refused_in_memory_too(cluster: Cluster, table: str) -> None:
    class MixedFrame:
        """As pandas has one."""

        shape = (2, 2)
        dtypes = (np.dtype(np.int16), np.dtype(np.float32))

        def __getitem__(self, rows: slice) -> "MixedFrame":
            return self

        def __len__(self) -> int:
            return 2

        def __array__(self, **options: Any) -> Any:
            return np.ones(self.shape, np.float32)

    for vectors in (pa.table({"d0": pa.array([1, None], pa.float32())}), MixedFrame()):
        with pytest.raises(sheaf.InvalidArgumentError, match="nulls or values of several types"):
            sheaf.publish(cluster, {table: ([1, 2], vectors)})
