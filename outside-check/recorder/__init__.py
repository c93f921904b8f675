"""Plays the clients of a cluster, over HTTP alone, and writes down all that they send and hear."""
