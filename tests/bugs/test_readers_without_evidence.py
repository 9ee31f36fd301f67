"""What a reader gets wrong when the only servers that it reaches cannot know better."""

import asyncio
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.support import running_cluster


# Not strict: it depends on how many lookups begin before the silence is known.
@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="silence takes 250 ms to tell, at each tier")
def test_the_first_moments_of_a_shards_silence_are_not_taken_for_overload(tmp_path: Path) -> None:
    async def codes_of_a_second(client: sheaf.Client) -> set[str]:
        lookups = []
        for _ in range(100):
            asked = client.lookup_async({"t": np.arange(4000)}, deadline_ms=500, allow_partial=True)
            lookups.append(asyncio.ensure_future(asked))
            await asyncio.sleep(0.01)
        return {getattr(end, "code", "ok") for end in await asyncio.gather(*lookups, return_exceptions=True)}

    with running_cluster(tmp_path / "cluster", "--shards", 3, "--routers", 2) as cluster:
        sheaf.publish(cluster, {"t": np.ones((4000, 256), np.uint8)})
        with sheaf.Client(cluster, cache_bytes=0) as client:
            asyncio.run(codes_of_a_second(client))  # By now it calls the shards itself.
            with cluster.shard_paused(0):
                codes = asyncio.run(codes_of_a_second(client))
    must_hold("overloaded" not in codes, codes)
