"""A tracer takes an array for a constant, whoever filled it."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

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
