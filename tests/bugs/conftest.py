"""Bugs that are still open. The README's known issues describe them."""

from tests.scenarios.conftest import cluster, unstarted

__all__ = ["cluster", "unstarted"]
