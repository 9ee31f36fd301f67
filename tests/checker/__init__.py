"""Checks Sheaf's promises from outside. README.md says what it checks and how to run it."""
