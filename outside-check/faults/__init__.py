"""Starts a cluster on this machine and breaks it, within the faults that docs/promises.md allows."""
