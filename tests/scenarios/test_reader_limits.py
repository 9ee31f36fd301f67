"""The budgets of src/net/README.md, on each role."""

import functools
from collections.abc import Iterator

import pytest

from tests.checker.service import eventually
from tests.scenarios.frames import (
    LOOKUP_REPORT,
    METRICS,
    ROWS,
    Dial,
    dialling,
    exchange,
    frame,
    greeted,
    hello,
    record,
)
from tests.scenarios.support import Cluster, new_rows

KIB, MIB = 1 << 10, 1 << 20


@pytest.fixture(params=["router-0", "shard-0-0", "controller-0"])
def dial(unstarted: Cluster, request: pytest.FixtureRequest) -> Iterator[Dial]:
    unstarted.up("--shards", 1, "--routers", 1, "--router-threads", 1)
    unstarted.publish({"t": new_rows(range(100))})
    with dialling(unstarted, request.param) as dial:
        yield dial


def test_each_size_is_allowed_and_no_byte_more(dial: Dial) -> None:
    assert exchange(dial(), hello(4 * KIB)) is not None
    assert exchange(dial(), hello(4 * KIB + 1)) is None
    link = greeted(dial)
    assert exchange(link, frame(LOOKUP_REPORT, record(bytes(256 * KIB - 4)))) == record()
    assert b"at most" in (exchange(link, frame(LOOKUP_REPORT, record(bytes(256 * KIB - 3)))) or b"")
    assert exchange(link, frame(ROWS, bytes(16 * MIB))) is not None
    assert exchange(link, frame(ROWS, bytes(16 * MIB + 1))) is None


def test_readers_that_stall_in_a_frame_give_the_budget_back(dial: Dial) -> None:
    begun = frame(ROWS, bytes(16 * MIB))[:KIB]
    for _ in range(20):
        # The probe's reply shows that the server has got as far as the frame behind it.
        exchange(greeted(dial), frame(METRICS, b"") + begun)
    large_call = functools.partial(exchange, request=frame(ROWS, bytes(MIB)))
    assert eventually(lambda: large_call(greeted(dial)) is not None, 30)
