import asyncio
import contextlib
import gc
import itertools
import os
import sys
import threading
import time
import traceback
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import torch

import sheaf
from sheaf import RowStatus
from sheaf._inbox import Inbox, current_inbox
from sheaf.testing import InMemoryClient
from tests.interfaces.support import DEADLINE_MS, Cluster, paused, running_cluster

ROWS = 1000
DTYPES = {"f32": np.float32, "f16": np.float16, "bf16": ml_dtypes.bfloat16, "i8": np.int8, "u8": np.uint8}
Tables = dict[str, Any]


@pytest.fixture(scope="module")
def tables(cluster: Cluster) -> Tables:
    """One table of each element type. The rows are random bits, NaNs included, of an odd dimension."""
    random = np.random.default_rng(1)
    made: Tables = {
        name: random.integers(0, 256, (ROWS, 3 * np.dtype(dtype).itemsize), np.uint8).view(dtype)
        for name, dtype in DTYPES.items()
    }
    sheaf.publish(cluster, made)
    return made


@pytest.mark.parametrize("path", ["auto", "routers", "direct"])
def test_rows_come_back_bit_for_bit_in_request_order(cluster: Cluster, tables: Tables, path: Any) -> None:
    ids = np.array([90, 7, 90, ROWS, 12])
    with sheaf.Client(cluster, path=path) as client:
        result = client.lookup(dict.fromkeys(reversed(tables), ids), deadline_ms=DEADLINE_MS)
        assert result.version == client.floor > 0
    assert result.complete
    assert list(result) == list(reversed(tables))
    for name, vectors in tables.items():
        assert result[name].dtype == vectors.dtype
        assert result[name].flags.aligned
        assert (
            result[name].tobytes()
            == vectors[[90, 7, 90]].tobytes() + bytes(vectors[0].nbytes) + vectors[12].tobytes()
        )
        assert result.status(name).tolist() == [0, 0, 0, RowStatus.MISSING, 0]
        assert result.found(name).tolist() == [True, True, True, False, True]


@pytest.mark.parametrize(
    "ids",
    [
        [5, 3],
        range(5, 2, -2),
        [5, np.int64(3)],
        np.array([5, 3], np.int8),
        np.array([5, 3], np.uint32),
        np.array([5, 3], ">u8"),
        np.array([5, 4, 3])[::2],
        np.frombuffer(b"\0" + np.array([5, 3]).tobytes(), np.int64, offset=1),
        torch.tensor([5, 3], dtype=torch.int32),
        torch.tensor([5, 4, 3])[::2],
    ],
)
def test_ids_may_be_any_integers(client: sheaf.Client, tables: Tables, ids: Any) -> None:
    assert client.lookup({"u8": ids}, deadline_ms=DEADLINE_MS)["u8"].tolist() == tables["u8"][[5, 3]].tolist()


def test_signed_and_unsigned_spell_the_same_id(cluster: Cluster, client: sheaf.Client, table: str) -> None:
    sheaf.publish(cluster, {table: ([-1, 2**63 + 1], np.array([[1], [2]], np.uint8))})
    result = client.lookup({table: [2**64 - 1, -1, 2**63 + 1, 2**63]}, deadline_ms=DEADLINE_MS)
    assert result[table].tolist() == [[1], [1], [2], [0]]
    assert client.lookup({table: np.array([-1], np.int32)}, deadline_ms=DEADLINE_MS)[table].tolist() == [[1]]


@pytest.mark.parametrize(
    "ids", [[1.0], ["1"], np.array([1.0]), np.array([True]), np.ones((1, 1), int), [2**64], 1, None]
)
def test_what_is_not_a_vector_of_integers_is_refused(client: sheaf.Client, tables: Tables, ids: Any) -> None:
    with pytest.raises(sheaf.InvalidArgumentError, match="ID"):
        client.lookup({"u8": ids})


@pytest.mark.parametrize(
    ("request_", "options"),
    [
        (None, {}),
        ([1], {}),
        ({1: [1]}, {}),
        ({"u8": [1]}, {"deadline_ms": None}),
        ({"u8": [1]}, {"min_version": -1}),
        ({"u8": [1]}, {"allow_partial": "no"}),
    ],
)
def test_arguments_of_the_wrong_type_are_refused(client: sheaf.Client, request_: Any, options: Any) -> None:
    with pytest.raises(TypeError, match="a lookup takes"):
        client.lookup(request_, **options)


def test_each_request_is_read_with_its_own_tables(client: sheaf.Client, tables: Tables) -> None:
    """The client keeps the last request's names, and the IDs outgrow the room made for the first table's."""
    for names in (["u8", "i8"], ["u8", "i8"], ["i8", "u8"], ["i8"], ["i8", "f32", "u8"], [], ["u8"]):
        request = {name: np.arange(30**at) for at, name in enumerate(names)}
        jagged = sheaf.Jagged(
            names, [i for ids in request.values() for i in ids], list(map(len, request.values()))
        )
        for form in (request, types.MappingProxyType(request), jagged):
            result = client.lookup(form, deadline_ms=DEADLINE_MS)
            assert list(result) == names
            for name, ids in request.items():
                assert result[name].tobytes() == tables[name][ids].tobytes()


def test_an_asynchronous_lookup_takes_a_copy_of_its_ids(client: sheaf.Client, tables: Tables) -> None:
    async def change_them_meanwhile() -> sheaf.LookupResult:
        ids = np.arange(ROWS)
        asyncio.get_running_loop().call_soon(ids.fill, 0)
        return await client.lookup_async(sheaf.Jagged(["u8"], ids, [ROWS]), deadline_ms=DEADLINE_MS)

    assert np.array_equal(asyncio.run(change_them_meanwhile())["u8"], tables["u8"])


def test_jagged_requests_have_bags_and_shared_tables(client: sheaf.Client, tables: Tables) -> None:
    request = sheaf.Jagged(
        ["u8", "i8", "u8"], torch.tensor([1, 2, 3, 4]), torch.tensor([2, 1, 0, 0, 0, 1], dtype=torch.int32)
    )
    result = client.lookup(request, deadline_ms=DEADLINE_MS)
    assert result[0].tolist() == tables["u8"][[1, 2, 3]].tolist()
    assert result["i8"].shape == (0, 3)
    assert result[-1].tolist() == tables["u8"][[4]].tolist()
    with pytest.raises(KeyError, match="more than once"):
        result["u8"]


@pytest.mark.parametrize("lengths", [[1, 1], [3, 1], [4, -1], [1, 1, 1], [2**32 + 3, 0]])
def test_lengths_that_do_not_fit_the_values_are_refused(client: sheaf.Client, lengths: list[int]) -> None:
    with pytest.raises(sheaf.InvalidArgumentError, match="lengths"):
        client.lookup(sheaf.Jagged(["u8", "i8"], [1, 2, 3], lengths))


@pytest.mark.parametrize("mask", [[True, False], (7, True), [*torch.tensor([True, False])]], ids=str)
def test_a_mask_is_not_taken_for_ids(cluster: Cluster, client: sheaf.Client, table: str, mask: Any) -> None:
    sheaf.publish(cluster, {table: np.ones((2, 1), np.uint8)}, allow_similar_names=True)
    with pytest.raises(sheaf.InvalidArgumentError, match="not bool"):
        client.lookup({table: mask}, deadline_ms=DEADLINE_MS)
    with pytest.raises(sheaf.InvalidArgumentError, match="not bool"):
        sheaf.publish(cluster, deleted={table: mask}, delta=True, dry_run=True)


@pytest.mark.parametrize("masked", [np.ma.masked, np.ma.masked_array(1, True)], ids=["constant", "integer"])
def test_a_masked_scalar_is_no_id(
    cluster: Cluster, client: sheaf.Client, tables: Tables, masked: Any
) -> None:
    with pytest.raises(sheaf.InvalidArgumentError, match="masked values"):
        client.lookup({"u8": [7, masked]}, deadline_ms=DEADLINE_MS)
    with pytest.raises(sheaf.InvalidArgumentError, match="masked values"):
        sheaf.publish(cluster, deleted={"u8": [7, masked]}, delta=True, dry_run=True)


def test_tensors_share_the_results_memory_and_outlive_it(client: sheaf.Client, tables: Tables) -> None:
    result = client.lookup({"f32": [1], "bf16": [2]}, deadline_ms=DEADLINE_MS)
    tensor = result.tensor("bf16")
    assert tensor.dtype == torch.bfloat16
    assert tensor.data_ptr() == result["bf16"].ctypes.data
    assert torch.from_dlpack(result["f32"]).data_ptr() == result["f32"].ctypes.data
    del result
    gc.collect()
    for _ in range(20):
        client.lookup({"f32": [3], "bf16": [4]}, deadline_ms=DEADLINE_MS)
    assert tensor.view(torch.uint8).numpy().tobytes() == tables["bf16"][2].tobytes()


@pytest.mark.parametrize("path", ["auto", "routers", "direct"])
def test_large_results_are_the_callers_to_keep_and_change(
    cluster: Cluster, tables: Tables, path: Any
) -> None:
    """Those from a router are views of the bytes as received."""
    requests: list[Tables] = [
        {"f32": np.arange(start, start + 10_000) % (ROWS + 1), "u8": [start]} for start in range(20)
    ]

    async def look_up_all(client: sheaf.Client) -> list[sheaf.LookupResult]:
        return await asyncio.gather(
            *(client.lookup_async(each, deadline_ms=DEADLINE_MS) for each in requests)
        )

    with sheaf.Client(cluster, path=path) as client:
        kept = asyncio.run(look_up_all(client))
        for changed in asyncio.run(look_up_all(client)):
            changed["f32"].fill(7)
            changed.status("u8").fill(7)
    with_zeros = np.vstack([tables["f32"], np.zeros((1, 3), np.float32)])
    for request, result in zip(requests, kept, strict=True):
        assert result["f32"].tobytes() == with_zeros[request["f32"]].tobytes()
        assert np.array_equal(result.found("f32"), np.not_equal(request["f32"], ROWS))
        assert np.array_equal(result["u8"], tables["u8"][request["u8"]])
        assert result.found("u8").all()


def test_failures_have_types_and_name_their_cause(client: sheaf.Client, tables: Tables) -> None:
    with pytest.raises(sheaf.UnknownTableError, match="no_such"):
        client.lookup({"no_such": [1]}, deadline_ms=DEADLINE_MS)
    with pytest.raises(sheaf.InvalidArgumentError) as too_large:
        client.lookup({"u8": np.zeros(500_001, np.int64)})
    assert too_large.value.code == "too_large"
    with pytest.raises(sheaf.InvalidArgumentError, match="time limit"):
        client.lookup({"u8": [1]}, deadline_ms=float("nan"))
    with pytest.raises(sheaf.SheafError, match="nowhere"):
        sheaf.Client("nowhere")
    client.close()
    with pytest.raises(sheaf.SheafError, match="closed"):
        client.lookup({"u8": [1]})


def test_the_largest_request_and_an_empty_one(client: sheaf.Client, tables: Tables) -> None:
    ids = np.arange(500_000) % ROWS
    assert np.array_equal(client.lookup({"u8": ids}, deadline_ms=DEADLINE_MS)["u8"], tables["u8"][ids])
    assert len(client.lookup({}, deadline_ms=DEADLINE_MS)) == 0


def test_a_snapshot_reads_an_older_version_and_leaves_the_floor(
    cluster: Cluster, client: sheaf.Client, table: str
) -> None:
    old = sheaf.publish(cluster, {table: np.array([[1]], np.uint8)})
    new = sheaf.publish(cluster, {table: np.array([[2, 2]], np.int8)}, allow_reshape=True)
    assert client.lookup({table: [0]}, deadline_ms=DEADLINE_MS)[table].tolist() == [[2, 2]]
    snapshot = client.snapshot(old)
    result = snapshot.lookup({table: [0]}, deadline_ms=DEADLINE_MS)
    assert (result.version, result[table].tolist(), client.floor) == (old, [[1]], new)
    assert asyncio.run(snapshot.lookup_async({table: [0]}, deadline_ms=DEADLINE_MS)).version == old
    assert snapshot.describe().tables[table] == sheaf.TableInfo(1, "uint8", 1)
    assert client.describe().tables[table] == sheaf.TableInfo(2, "int8", 1)
    with pytest.raises(sheaf.SheafError):
        client.lookup({table: [0]}, min_version=new + 1)
    with pytest.raises(sheaf.SheafError):
        client.snapshot(0).lookup({table: [0]})


def test_a_silent_shard_gives_an_error_or_a_marked_partial_result(cluster: Cluster, tables: Tables) -> None:
    ids = np.arange(ROWS)
    with sheaf.Client(cluster, direct=True) as client, cluster.shard_paused(0):
        with pytest.raises((sheaf.DeadlineExceededError, sheaf.UnavailableError)):
            client.lookup({"u8": ids}, deadline_ms=300)
        result = client.lookup({"u8": ids}, deadline_ms=2000, allow_partial=True)
    found = result.found("u8")
    assert not result.complete
    assert set(result.status("u8")) == {RowStatus.FOUND, RowStatus.UNAVAILABLE}
    assert np.array_equal(result["u8"], tables["u8"] * found[:, None])


def test_other_threads_run_during_a_lookup(cluster: Cluster, tables: Tables) -> None:
    # The lookup can succeed only if this thread gets to wake the shard meanwhile.
    started = threading.Event()

    def look_up(client: sheaf.Client) -> sheaf.LookupResult:
        started.set()
        return client.lookup({"u8": np.arange(ROWS)}, deadline_ms=DEADLINE_MS)

    with sheaf.Client(cluster, direct=True) as client, ThreadPoolExecutor() as pool:
        with cluster.shard_paused(0):
            waiting = pool.submit(look_up, client)
            started.wait()
            with pytest.raises(TimeoutError):
                waiting.result(0.1)
        assert np.array_equal(waiting.result()["u8"], tables["u8"])


def test_threads_share_a_client_across_publishes(cluster: Cluster, client: sheaf.Client, table: str) -> None:
    first = sheaf.publish(cluster, {table: np.zeros((100, 4), np.uint8)})

    def read_until(last: int) -> None:
        seen = 0
        while seen < last:
            result = client.lookup({table: np.arange(100)}, deadline_ms=DEADLINE_MS)
            assert result.version >= seen
            assert (result[table] == result.version - first).all()
            seen = result.version

    with ThreadPoolExecutor() as pool, client:
        readers = [pool.submit(read_until, first + 3) for _ in range(3)]
        for step in (1, 2, 3):
            sheaf.publish(cluster, {table: np.full((100, 4), step, np.uint8)})
        for reader in readers:
            reader.result()


def test_asyncio_lookups_overlap_fail_and_cancel_independently(client: sheaf.Client, tables: Tables) -> None:
    async def main() -> None:
        tasks = [
            asyncio.create_task(client.lookup_async({"u8": [i]}, deadline_ms=DEADLINE_MS)) for i in range(300)
        ]
        await asyncio.sleep(0)
        cancelled = tasks.pop(0)
        cancelled.cancel()
        with pytest.raises(sheaf.UnknownTableError):
            await client.lookup_async({"no_such": [1]}, deadline_ms=DEADLINE_MS)
        rows = [result["u8"][0] for result in await asyncio.gather(*tasks)]
        assert np.array_equal(rows, tables["u8"][1:300])
        assert cancelled.cancelled()

    asyncio.run(main())
    gc.collect()
    descriptors = len(os.listdir("/proc/self/fd"))
    for _ in range(20):
        asyncio.run(main())
    gc.collect()
    assert len(os.listdir("/proc/self/fd")) < descriptors + 10


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_after_fork_the_old_client_says_so_and_a_new_one_works(
    cluster: Cluster, client: sheaf.Client, tables: Tables
) -> None:
    child = os.fork()
    if child == 0:
        code = 1
        try:
            with pytest.raises(sheaf.InvalidArgumentError, match="fork"):
                client.lookup({"u8": [1]})
            client.close()
            with sheaf.Client(cluster) as own:
                code = int(not own.lookup({"u8": [1]}, deadline_ms=DEADLINE_MS).found("u8").all())
        finally:
            os._exit(code)
    assert os.waitpid(child, 0)[1] == 0
    assert client.lookup({"u8": [1]}, deadline_ms=DEADLINE_MS).found("u8").all()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_awaits_its_own_lookups_on_the_loop_that_it_inherited(
    cluster: Cluster, client: sheaf.Client, tables: Tables
) -> None:
    async def look_up(reader: sheaf.Client) -> int:
        assert (await reader.lookup_async({"u8": [1]}, deadline_ms=DEADLINE_MS)).found("u8").all()
        return current_inbox().mailbox.fileno()

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        parents = loop.run_until_complete(look_up(client))
        child = os.fork()
        if child == 0:
            code = 1
            try:
                with sheaf.Client(cluster) as own:
                    code = int(loop.run_until_complete(look_up(own)) == parents)
            finally:
                os._exit(code)
        assert os.waitpid(child, 0)[1] == 0


def test_closing_ends_blocking_and_asynchronous_lookups(cluster: Cluster, tables: Tables) -> None:
    async def main(own: sheaf.Client) -> list[BaseException | sheaf.LookupResult]:
        calls = own.metrics().calls
        blocking = asyncio.create_task(asyncio.to_thread(own.lookup, {"u8": [1]}, deadline_ms=DEADLINE_MS))
        while own.metrics().calls == calls:
            await asyncio.sleep(0.01)
        awaited = asyncio.create_task(own.lookup_async({"u8": [1]}, deadline_ms=DEADLINE_MS))
        await asyncio.sleep(0)
        own.close()
        return list(await asyncio.gather(blocking, awaited, return_exceptions=True))

    own = sheaf.Client(cluster, path="direct", cache_bytes=0)
    own.lookup({"u8": [1]}, deadline_ms=DEADLINE_MS)
    with paused([node["pid"] for node in cluster.processes("shard")]):
        assert [getattr(end, "code", end) for end in asyncio.run(main(own))] == ["cancelled"] * 2


def test_closing_ends_a_describe_and_the_lookups_beside_it(cluster: Cluster, tables: Tables) -> None:
    async def main(own: sheaf.Client) -> None:
        calls, began = own.metrics().calls, time.monotonic()
        describing = asyncio.create_task(asyncio.to_thread(own.describe))
        while own.metrics().calls == calls and not describing.done():
            await asyncio.sleep(0.01)
        awaited = asyncio.create_task(own.lookup_async({"u8": [1]}, deadline_ms=DEADLINE_MS))
        await asyncio.sleep(0)
        own.close()
        # After a stall, describe() may have given up by itself.
        stalled = time.monotonic() - began > 1
        ends = await asyncio.gather(describing, awaited, return_exceptions=True)
        described, looked_up = (getattr(end, "code", end) for end in ends)
        assert described == "cancelled" or (stalled and described == "unavailable")
        assert looked_up == "cancelled"

    own = sheaf.Client(cluster, path="direct", cache_bytes=0)
    own.lookup({"u8": range(ROWS)}, deadline_ms=DEADLINE_MS)
    with paused([node["pid"] for node in cluster.processes("shard")]):
        asyncio.run(main(own))


def test_the_path_decides_whether_lookups_need_the_routers(cluster: Cluster, table: str) -> None:
    sheaf.publish(cluster, {table: np.ones((1, 1), np.uint8)})
    routers = [router["pid"] for router in cluster.processes("router")]
    with (
        sheaf.Client(cluster, path="direct", cache_bytes=0) as direct,
        sheaf.Client(cluster, path="routers", cache_bytes=0) as routed,
        paused(routers),
    ):
        assert direct.lookup({table: [0]}, deadline_ms=DEADLINE_MS)[table].tolist() == [[1]]
        with pytest.raises((sheaf.DeadlineExceededError, sheaf.UnavailableError)):
            routed.lookup({table: [0]}, deadline_ms=200)
    with pytest.raises(sheaf.InvalidArgumentError, match="path must be"):
        sheaf.Client(cluster, path="shards")  # type: ignore[arg-type]


@pytest.mark.parametrize("names", [["u8", "i8"], ["u8", "bf16", "u8"]])
def test_tensors_gives_each_features_memory_in_order(
    client: sheaf.Client, tables: Tables, names: list[str]
) -> None:
    result = client.lookup(sheaf.Jagged(names, range(len(names)), [1] * len(names)), deadline_ms=DEADLINE_MS)
    each = map(result.tensor, range(len(names)))
    assert [(t.data_ptr(), t.dtype) for t in result.tensors()] == [(t.data_ptr(), t.dtype) for t in each]


def test_many_patient_lookups_of_a_silent_shard_leave_room_for_others(tmp_path: Path) -> None:
    async def read_behind_many(client: sheaf.Client, silent_id: int, live_id: int) -> bool:
        waiting = []
        for _ in range(3000):
            waiting.append(
                asyncio.create_task(client.lookup_async({"t": [silent_id]}, deadline_ms=3_600_000))
            )
            await asyncio.sleep(0.002)  # so that each is a call of its own
        try:
            return (await client.lookup_async({"t": [live_id]}, deadline_ms=6 * DEADLINE_MS)).complete
        finally:
            client.close()
            await asyncio.gather(*waiting, return_exceptions=True)

    with running_cluster(tmp_path / "cluster", "--shards", 2, "--routers", 1, "--no-cache") as own:
        sheaf.publish(own, {"t": np.ones((ROWS, 1), np.float32)})
        with (
            sheaf.Client(own, path="routers", cache_bytes=0) as client,
            sheaf.Client(own, path="direct", cache_bytes=0) as direct,
            own.shard_paused(0),
        ):
            found = direct.lookup({"t": range(100)}, deadline_ms=DEADLINE_MS, allow_partial=True).found("t")
            assert found.any() != found.all()
            assert asyncio.run(read_behind_many(client, int(found.argmin()), int(found.argmax())))


def test_get_does_not_take_a_table_that_is_named_twice_for_absent() -> None:
    result = InMemoryClient({"t": np.eye(2, dtype=np.float32)}).lookup(
        sheaf.Jagged(["t", "t"], [0, 1], [1, 1])
    )
    with pytest.raises(KeyError, match="more than once"):
        result.get("t", np.zeros((1, 2)))
    assert (result.get(1).tolist(), result.get("other", 7)) == ([[0, 1]], 7)


def test_a_pooled_vector_that_is_wider_than_any_row_can_be_dequantized() -> None:
    client = InMemoryClient({"t": np.ones((2, 20_000), np.uint8)})
    assert client.lookup(sheaf.Pooled(["t"], [0, 1], [2])).dequantized("t").tolist() == [[2] * 20_000]


def is_interrupted_in_delivery(step: int) -> bool:
    """Ctrl-C comes at that call or return in Sheaf's code under Inbox._deliver. Then the loop goes on."""
    client, steps = InMemoryClient({"t": np.eye(2, dtype=np.float32)}), itertools.count()

    def interrupt(frame: types.FrameType, *_: object) -> None:
        callers = (each.f_code for each, _ in traceback.walk_stack(frame))
        is_ours = frame.f_globals["__name__"].startswith("sheaf")
        if is_ours and Inbox._deliver.__code__ in callers and next(steps) == step:
            raise KeyboardInterrupt

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        tasks = [loop.create_task(client.lookup_async({name: [1]})) for name in ("t", "absent", "t")]
        everything = asyncio.gather(*tasks, return_exceptions=True)
        sys.setprofile(interrupt)
        try:
            loop.run_until_complete(everything)
        except KeyboardInterrupt:
            loop.run_until_complete(asyncio.wait(tasks, timeout=DEADLINE_MS / 1000))
        finally:
            sys.setprofile(None)
    assert [task.exception() is None for task in tasks] == [True, False, True]
    return next(steps) > step


def test_ctrl_c_loses_no_reply_of_a_loop_that_goes_on() -> None:
    assert len(list(itertools.takewhile(is_interrupted_in_delivery, itertools.count()))) > 10
