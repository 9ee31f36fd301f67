"""int8_rowwise and int4_rowwise, from arrays and checkpoints to every reader, against PyTorch's operators."""

import dataclasses
import json
import sys
import types
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors.torch import save_file
from torch.ao import quantization
from torch.ao.nn import quantized

import sheaf
from sheaf.testing import InMemoryClient
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.support import DEADLINE_MS, SHEAF, Cluster, run

ROWS = 3000  # several chunks of a file
EVERY_ID = np.arange(ROWS)
BAGS = [0, 1, 3, 200, 0, 17]
IDS = torch.randint(ROWS, [sum(BAGS)], generator=torch.Generator().manual_seed(1))
OFFSETS = torch.tensor([0, *BAGS[:-1]]).cumsum(0)


def floats(*shape: int, seed: int = 0) -> torch.Tensor:
    return torch.randn(shape, generator=torch.Generator().manual_seed(seed))


@dataclasses.dataclass(frozen=True)
class Kind:
    """A row-wise type, with PyTorch's operators for it."""

    name: sheaf.ElementType
    operators: str
    tail: int  # bytes of scale and bias
    qconfig: Any

    def call(self, operator: str, *arguments: Any, **options: Any) -> Any:
        return getattr(torch.ops.quantized, f"embedding_bag_{self.operators}_{operator}")(
            *arguments, **options
        )

    def packed(self, dim: int = 128, rows: int = ROWS, seed: int = 0) -> Any:
        return self.call("prepack", floats(rows, dim, seed=seed))

    def sums(self, packed: torch.Tensor, weights: torch.Tensor | None = None) -> Any:
        return self.call("rowwise_offsets", packed, IDS, OFFSETS, per_sample_weights=weights)


INT8 = Kind("int8_rowwise", "byte", 8, quantization.qconfig.float_qparams_weight_only_qconfig)
INT4 = Kind("int4_rowwise", "4bit", 4, quantization.qconfig.float_qparams_weight_only_qconfig_4bit)
each_kind = pytest.mark.parametrize("kind", [INT8, INT4], ids=lambda kind: kind.name)


def bits(values: Any) -> tuple[tuple[int, ...], bytes]:
    array = values.numpy() if isinstance(values, torch.Tensor) else values
    return array.shape, array.tobytes()


def read(client: sheaf.Client, table: str) -> sheaf.LookupResult:
    return client.lookup({table: EVERY_ID}, deadline_ms=DEADLINE_MS)


def pooled(client: sheaf.Client, table: str, mode: Any = "sum", weights: Any = None) -> Any:
    return client.lookup(sheaf.Pooled([table], IDS, BAGS, mode, weights), deadline_ms=DEADLINE_MS)[table]


def assert_serves(cluster: Cluster, table: str, kind: Kind, packed: Any, model: str = "default") -> None:
    with sheaf.Client(cluster, model=model) as client:
        result = read(client, table)
    assert (result.dtype(table), bits(result[table])) == (kind.name, bits(packed))


@each_kind
@pytest.mark.parametrize("path", ["routers", "direct", "memory"])
def test_rows_values_and_pools_have_pytorchs_bits(
    cluster: Cluster, table: str, kind: Kind, path: Any
) -> None:
    tables = {f"{table}{dim}": kind.packed(dim) for dim in (2, 16, 32, 100, 128, 510)}
    types = dict.fromkeys(tables, kind.name)
    sheaf.publish(cluster, tables, dtype=types)
    weights = floats(len(IDS))
    with (
        InMemoryClient(tables, dtype=types)
        if path == "memory"
        else sheaf.Client(cluster, path=path) as client
    ):
        for name, packed in tables.items():
            result, values = read(client, name), kind.call("unpack", packed)
            assert bits(result[name]) == bits(result.tensor(name)) == bits(packed)
            assert bits(result.dequantized(name)) == bits(values)
            described = client.describe().tables[name]
            assert (described.dim, described.dtype) == (values.shape[1], kind.name)
            assert bits(pooled(client, name)) == bits(kind.sums(packed))
            assert bits(pooled(client, name, weights=weights)) == bits(kind.sums(packed, weights))
            means = kind.sums(packed) / torch.tensor(BAGS).clamp(min=1)[:, None]
            assert bits(pooled(client, name, "mean")) == bits(means)


@each_kind
def test_out_takes_the_bytes_and_a_missing_row_is_zeros(kind: Kind) -> None:
    packed, halves = kind.packed(8), floats(5, 3).half()
    client = InMemoryClient({"ad": packed, "user": halves}, dtype={"ad": kind.name})
    out: list[Any] = [np.ones((2, 40), np.uint8)[:, 1 : 1 + packed.shape[1]], np.ones((1, 3), np.float16)]
    result = client.lookup({"ad": [4, ROWS], "user": [2]}, out=out)
    assert bits(out[0][0]) == bits(packed[4])
    assert result.dequantized("ad").tolist() == [kind.call("unpack", packed)[4].tolist(), [0] * 8]
    assert bits(result.dequantized("user")) == bits(halves[2:3].float())
    assert client.lookup({"ad": []}).dequantized("ad").shape == (0, 8)
    with pytest.raises(sheaf.InvalidArgumentError, match=f"not 8 x {kind.name}"):
        client.lookup({"ad": [4]}, out=np.ones((1, 9), np.uint8))


@each_kind
def test_grpc_gives_the_bytes_or_the_pools(cluster: Cluster, table: str, kind: Kind, tmp_path: Path) -> None:
    sheaf.publish(cluster, {table: (packed := kind.packed())}, dtype=kind.name)
    messages = load_messages(tmp_path)
    caller = Caller(cluster, messages, cluster.certificate("reader"))
    request = caller.request((table, IDS.numpy()), min_version=0)
    with caller.channel:
        (rows,) = caller.send(request).tables
        assert messages.ElementType.Name(rows.element_type) == f"ELEMENT_TYPE_{kind.name.upper()}"
        assert (rows.dimension, rows.rows) == (128, bits(packed[IDS])[1])
        request.tables[0].pool = messages.POOL_MODE_SUM
        request.tables[0].bag_lengths.extend(BAGS)
        assert caller.send(request).tables[0].rows == bits(kind.sums(packed))[1]


@each_kind
def test_the_commands_keep_the_type_through_deltas_diffs_and_exports(
    cluster: Cluster, kind: Kind, tmp_path: Path
) -> None:
    def command(name: str, *arguments: object, model: str = kind.name) -> str:
        return run(SHEAF, name, "--cluster", cluster.folder, "--model", model, *arguments)

    packed, declared = kind.packed(4).numpy(), ("--dtype", kind.name, tmp_path / "in")
    (folder := tmp_path / "in" / "ad").mkdir(parents=True)
    np.save(folder / "vectors.npy", packed)
    command("publish", "--dim", 4, *declared)
    assert (
        json.loads(command("lookup", "--json", "ad=7"))["tables"]["ad"][0]["hex"] == packed[7].tobytes().hex()
    )
    shown = json.loads("[" + command("lookup", "ad=7").split("[")[1])
    assert bits(np.array(shown, np.float32)) == bits(kind.call("unpack", torch.from_numpy(packed))[7])

    packed[5] = packed[6]
    np.save(folder / "vectors.npy", packed)
    command("publish", "--diff", *declared)
    command("verify", *declared)
    packed[8] = packed[9]
    with pytest.raises(sheaf.SheafError, match=f"4 x {kind.name}"):
        sheaf.publish(cluster, {"ad": ([8], packed[8:9])}, model=kind.name, delta=True)
    sheaf.publish(cluster, {"ad": ([8], packed[8:9])}, model=kind.name, delta=True, dtype=kind.name)
    sheaf.verify(cluster, {"ad": packed}, model=kind.name, dtype=kind.name)

    sheaf.publish(cluster, {".hidden": packed}, model=kind.name, dtype=kind.name)  # can have no folder
    command("export", tmp_path / "out")
    command("publish", tmp_path / "out", model=f"copy-of-{kind.name}")
    for name in ("ad", ".hidden"):
        assert_serves(cluster, name, kind, packed, f"copy-of-{kind.name}")


@each_kind
def test_parquet_holds_packed_rows(cluster: Cluster, table: str, kind: Kind, tmp_path: Path) -> None:
    packed = kind.packed(8).numpy()
    pq.write_table(pa.table({"id": EVERY_ID, "vector": list(packed)}), tmp_path / "ad.parquet")
    sheaf.publish(cluster, {table: sheaf.ParquetTable(tmp_path / "ad.parquet")}, dtype=kind.name)
    assert_serves(cluster, table, kind, packed)


@each_kind
def test_what_cannot_be_packed_rows_is_refused(cluster: Cluster, kind: Kind, tmp_path: Path) -> None:
    rows: Any
    for rows, reason in [
        (np.zeros((3, kind.tail), np.uint8), f"{kind.tail} bytes of scale and bias"),
        (np.zeros((3, 16), np.float32), "never converts"),
        (np.zeros((3, 16), np.int8), "never converts"),
    ]:
        with pytest.raises(sheaf.InvalidArgumentError, match=reason):
            sheaf.publish(cluster, {"ad": rows}, dtype=kind.name)
        np.save(tmp_path / "ad.npy", rows)
        with pytest.raises(sheaf.InvalidArgumentError, match=reason):
            sheaf.publish_files(cluster, tmp_path / "ad.npy", tables=["ad"], dtype=kind.name)


@each_kind
def test_a_quantised_modules_checkpoint_pools_as_the_module_does(
    cluster: Cluster, table: str, kind: Kind, tmp_path: Path
) -> None:
    bag: Any = torch.nn.EmbeddingBag(ROWS, 200, mode="sum", _weight=floats(ROWS, 200))
    bag.qconfig = kind.qconfig
    convert: Any = quantized.EmbeddingBag.from_float
    model = torch.nn.ModuleDict({"ad": convert(bag), "top": torch.nn.Linear(200, 200)})
    torch.save({"model": model.state_dict()}, tmp_path / "model.pt")
    sheaf.publish_files(cluster, tmp_path / "model.pt", tables=[f"{table}=ad"])
    with sheaf.Client(cluster) as client:
        assert read(client, table).dtype(table) == kind.name
        assert bits(pooled(client, table)) == bits(model["ad"](IDS, OFFSETS))
    other = INT4 if kind is INT8 else INT8
    with pytest.raises(sheaf.InvalidArgumentError, match=f"holds {kind.name}, not {other.name}"):
        sheaf.publish_files(cluster, tmp_path / "model.pt", tables=["ad"], dtype=other.name)


def by_channel(dim: int, axis: int, zero_points: torch.dtype, dtype: torch.dtype) -> torch.Tensor:
    return torch.quantize_per_channel(
        floats(4, dim), torch.ones(4), torch.ones(4, dtype=zero_points), axis, dtype
    )


@pytest.mark.parametrize(
    ("make", "reason"),
    [
        (lambda: torch.quantize_per_tensor(floats(4, 4), 1, 0, torch.quint8), "not as embeddings are"),
        (lambda: by_channel(4, 1, torch.float32, torch.quint8), "not as embeddings are"),
        (lambda: by_channel(4, 0, torch.int64, torch.quint8), "not as embeddings are"),
        (lambda: by_channel(4, 0, torch.float32, torch.qint8), "not as embeddings are"),
        (lambda: by_channel(4, 0, torch.float32, torch.quint2x4), "not as embeddings are"),
        (lambda: by_channel(5, 0, torch.float32, torch.quint4x2), "even dimension"),
    ],
)
def test_other_quantised_tensors_are_refused(
    cluster: Cluster, tmp_path: Path, make: Callable[[], torch.Tensor], reason: str
) -> None:
    torch.save({"ad.weight": make()}, tmp_path / "model.pt")
    for tables in ([], ["ad"]):
        with pytest.raises(sheaf.InvalidArgumentError, match=reason):
            sheaf.publish_files(cluster, tmp_path / "model.pt", tables=tables)


def as_torchrec_saves(table: str, kind: Kind) -> tuple[dict[str, torch.Tensor], torch.Tensor]:
    """Codes beside columns of float16 scales and biases, and the packed rows of the same values."""
    codes, scales, biases = (
        kind.packed()[:, : -kind.tail],
        floats(ROWS, 1, seed=1).abs().half(),
        floats(ROWS, 1, seed=2).half(),
    )
    tail = torch.cat([scales, biases], 1).to(torch.float32 if kind is INT8 else torch.float16)
    name = f"sparse.ebc.embedding_bags.{table}.weight"
    state = {name: codes.contiguous(), f"{name}_qscale": scales, f"{name}_qbias": biases}
    return state, torch.cat([codes, tail.view(torch.uint8)], 1)


def save_views(state: dict[str, torch.Tensor], folder: Path) -> None:
    """As slices of FBGEMM's padded rows."""
    codes, scales, biases = (each.view(torch.uint8) for each in state.values())
    fused = torch.cat([scales, biases, codes, codes[:, :12]], 1)
    torch.save(
        dict(zip(state, [fused[:, 4:-12], fused[:, :2], fused[:, 2:4]], strict=True)), folder / "model.pt"
    )


def save_apart(state: dict[str, torch.Tensor], folder: Path) -> None:
    for number, name in enumerate(state):
        save_file({name: state[name]}, folder / f"model-{number}-of-3.safetensors")


def save_by_rank(state: dict[str, torch.Tensor], folder: Path) -> None:
    for rank, rows in enumerate([slice(1000), slice(1000, None)]):
        save_file(
            {name: each[rows] for name, each in state.items()}, folder / f"model-{rank}-of-2.safetensors"
        )


def save_distributed(state: dict[str, torch.Tensor], folder: Path) -> None:
    dcp.state_dict_saver.save(state, checkpoint_id=folder, no_dist=True)


@each_kind
@pytest.mark.parametrize("save", [save_views, save_apart, save_by_rank, save_distributed])
def test_torchrecs_scales_join_their_codes_once_the_width_is_declared(
    cluster: Cluster, table: str, kind: Kind, save: Any, tmp_path: Path
) -> None:
    state, packed = as_torchrec_saves(table, kind)
    save(state, tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="nothing says how many bits"):
        sheaf.publish_files(cluster, tmp_path)
    sheaf.publish_files(cluster, tmp_path, dtype=kind.name)
    assert_serves(cluster, table, kind, packed)


def test_torchrecs_wrapper_says_that_its_codes_have_four_bits(
    cluster: Cluster, table: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # TorchRec is not in conda-forge. This is pickled under the same names, with the same attributes.
    module: Any = types.ModuleType("torchrec.tensor_types")
    members = {"__module__": module.__name__, "__torch_dispatch__": classmethod(lambda *_: NotImplemented)}
    module.UInt4Tensor = type("UInt4Tensor", (torch.Tensor,), members)
    for package in ("torchrec", module.__name__):
        monkeypatch.setitem(sys.modules, package, module)
    state, packed = as_torchrec_saves(table, INT4)
    name = next(iter(state))
    wrapper = torch.Tensor._make_wrapper_subclass(module.UInt4Tensor, (ROWS, 128), dtype=torch.uint8)
    vars(wrapper).update(N=2, elem=state[name])

    torch.save(state | {name: wrapper}, tmp_path / "model.pt")
    sheaf.publish_files(cluster, tmp_path)
    assert_serves(cluster, table, INT4, packed)
    torch.save({name: wrapper}, tmp_path / "model.pt")
    with pytest.raises(sheaf.InvalidArgumentError, match="FBGEMM's layout"):
        sheaf.publish_files(cluster, tmp_path)


@pytest.mark.parametrize(
    ("scales", "biases", "reason"),
    [
        (None, None, "FBGEMM's layout"),
        (floats(5, 1).half(), None, "only one of"),
        (floats(4, 1).half(), floats(4, 1).half(), "for each of its 5 rows"),
        (floats(5, 2).half(), floats(5, 2).half(), "for each of its 5 rows"),
        (floats(5, 1), floats(5, 1), "has only float16"),
    ],
)
def test_other_layouts_of_torchrec_are_refused(
    cluster: Cluster, tmp_path: Path, scales: Any, biases: Any, reason: str
) -> None:
    state = {"": INT4.packed(rows=5), "_qscale": scales, "_qbias": biases}
    torch.save(
        {f"ebc.embedding_bags.ad.weight{end}": each for end, each in state.items()}, tmp_path / "model.pt"
    )
    with pytest.raises(sheaf.InvalidArgumentError, match=reason):
        sheaf.publish_files(cluster, tmp_path, tables=["ad"], dtype="int4_rowwise")


@pytest.mark.parametrize("tables", [[], ["ad"]])
@pytest.mark.parametrize("scales", ["scales", "ad.step", "ad.weight_qscaleshift"])
def test_a_declaration_does_not_make_packed_rows_of_codes_whose_scales_lie_beside_them(
    cluster: Cluster, tmp_path: Path, tables: list[str], scales: str
) -> None:
    torch.save(
        {"ad.weight": torch.ones(5, 16, dtype=torch.uint8), "ad.ids": torch.arange(5), scales: floats(5, 1)},
        tmp_path / "model.pt",
    )
    with pytest.raises(sheaf.InvalidArgumentError, match="may hold the scales of table 'ad'"):
        sheaf.publish_files(cluster, tmp_path, tables=tables, dtype="int8_rowwise", dry_run=True)


def test_a_quantised_tensor_may_be_saved_bare_but_not_in_pieces(cluster: Cluster, tmp_path: Path) -> None:
    tensor = by_channel(6, 0, torch.float32, torch.quint8)
    torch.save(tensor, tmp_path / "bare.pt")
    sheaf.publish_files(cluster, tmp_path)
    with sheaf.Client(cluster) as client:
        assert read(client, "bare").dequantized("bare")[:4].tolist() == tensor.dequantize().tolist()
    save_distributed({"ad.weight": tensor}, tmp_path / "pieces")
    with pytest.raises(sheaf.InvalidArgumentError, match="is a quantised tensor"):
        sheaf.publish_files(cluster, tmp_path / "pieces")
