"""The short form of the mirror's outside record, and that its rules notice what they should."""

import json
from pathlib import Path

import pytest

from tests.checker.mirrors import Content, Read, check
from tests.interfaces.cuts import output_in_own_network

A: Content = (b"a", None)
B: Content = (b"b", b"b")
C: Content = (b"c", b"c")


def test_the_copy_serves_the_sources_contents_in_order_through_each_kind_of_fault(tmp_path: Path) -> None:
    report = json.loads(output_in_own_network("tests.checker.mirrors", tmp_path))
    assert report["broken"] == []
    assert report["seen"] > 1


@pytest.mark.parametrize(
    ("reads", "cause"),
    [
        ([(1, A, 0), (2, B, 2), (3, A, 3), (4, C, 0)], None),
        ([(1, (b"a", b"b"), 0)], "never had"),
        ([(1, C, 0), (2, B, 0)], "out of order"),
        ([(1, B, 3)], "below a floor"),
        ([(1, A, 0), (1, B, 0)], "two contents"),
        ([(2, B, 0), (1, A, 0)], "went back"),
    ],
)
def test_the_rules(reads: list[tuple[int, Content, int]], cause: str | None) -> None:
    broken = check({1: A, 2: B, 3: A, 4: C}, [Read("ranker", *read) for read in reads])
    assert len(broken) == (cause is not None)
    assert (cause or "") in "".join(broken)
