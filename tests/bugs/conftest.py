"""Bugs that are still open. The README's known issues describe them."""

from tests.scenarios.conftest import cluster, model, unstarted

__all__ = ["cluster", "model", "unstarted"]
