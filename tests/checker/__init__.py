"""Checks Sheaf's promises from outside. docs/start/guarantees.md says what it checks and how to run it."""
