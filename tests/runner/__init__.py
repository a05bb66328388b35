"""Runs all tests side by side. `./test` starts it, and docs/testing.md describes it."""
