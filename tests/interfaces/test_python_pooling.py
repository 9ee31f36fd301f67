"""The manual's ways of pooling, against PyTorch's own."""

import ast
import re
from typing import Any

import numpy as np
import pytest
import torch

import sheaf
from tests.interfaces.support import DEADLINE_MS, ROOT, Cluster


@pytest.fixture(scope="module")
def advice() -> dict[str, Any]:
    """The functions that the manual's section on pooling defines."""
    block = re.search(r"### Pooling.*?```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)
    assert block
    module = ast.parse(block[1])
    module.body = [each for each in module.body if isinstance(each, ast.FunctionDef)]
    names: dict[str, Any] = {"np": np, "torch": torch}
    exec(compile(module, "python.md", "exec"), names)
    return names


@pytest.mark.parametrize("counts", [[0, 2, 0, 0, 3, 1, 0], [4], [0, 0]])
def test_pooled_rows_equal_an_embedding_bags_even_for_empty_bags(
    cluster: Cluster, client: sheaf.Client, table: str, advice: dict[str, Any], counts: list[int]
) -> None:
    torch.manual_seed(0)
    weight, lengths, ids = torch.randn(5, 3), torch.tensor(counts), torch.randint(5, (sum(counts),))
    sheaf.publish(cluster, {table: weight})
    result = client.lookup(sheaf.Jagged([table], ids, lengths), deadline_ms=DEADLINE_MS)
    offsets = torch.tensor([sum(counts[:bag]) for bag in range(len(counts))])
    for mode in ("max", "mean", "sum"):
        wanted = torch.nn.EmbeddingBag.from_pretrained(weight, mode=mode)(ids, offsets)
        torch.testing.assert_close(advice["pool_torch"](result.tensor(0), lengths, mode), wanted)
    torch.testing.assert_close(torch.from_numpy(advice["sum_numpy"](result[0], counts)), wanted)
