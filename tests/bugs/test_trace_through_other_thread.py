"""A tracer takes an array for a constant, whoever filled it."""

from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import numpy as np
import pytest
import torch
from torch.utils.checkpoint import checkpoint

from sheaf.testing import InMemoryClient
from tests.bugs.support import StillBrokenError, must_hold


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="the traced thread never calls Sheaf")
def test_rows_that_another_thread_fetched_are_not_frozen_into_a_trace() -> None:
    client = InMemoryClient({"t": np.eye(2, dtype=np.float32)})

    def score(ids: torch.Tensor) -> torch.Tensor:
        plain = ids.tolist()
        with ThreadPoolExecutor(1) as pool:
            return torch.from_numpy(pool.submit(lambda: client.lookup({"t": plain})["t"].copy()).result())

    traced = torch.jit.trace(score, torch.tensor([0]))
    must_hold(traced(torch.tensor([1])).tolist() == [[0, 1]], "the row of the ID 0 for the ID 1")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="nothing says for whom a thread works")
def test_nor_does_a_backward_pass_get_later_rows_from_one() -> None:
    versions = iter(InMemoryClient({"t": np.full((1, 1), value, np.float32)}) for value in (1, 2))

    def score(weight: torch.Tensor) -> torch.Tensor:
        with ThreadPool(1) as pool:
            return weight * torch.from_numpy(
                pool.apply(lambda: next(versions).lookup({"t": [0]})["t"].copy())
            )

    weight = torch.ones(1, requires_grad=True)
    checkpoint(score, weight, use_reentrant=False).backward()
    must_hold(weight.grad.item() == 1, "the gradient of the later row")
