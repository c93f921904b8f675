"""Starts a cluster on this machine and breaks it, within the faults that docs/concepts/guarantees.md allows."""
