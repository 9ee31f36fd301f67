"""Bugs that are still open. docs/reference/known-issues.md describes them."""

from tests.scenarios.conftest import cluster, model, unstarted

__all__ = ["cluster", "model", "unstarted"]
