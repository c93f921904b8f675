"""Cuts links by routing rules, in a network namespace of our own. Each node runs as its own user."""

import os
import subprocess
import sys

INSIDE = "OUTSIDE_CHECK_NAMESPACE"


def is_inside():
    return INSIDE in os.environ


def enter_namespace():
    """Starts this program again where its ports, its rules and its mounts can touch nobody else."""
    if not is_inside():
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, INSIDE: "1"})
    # The rule that delivers loopback traffic comes first by default. Ours must precede it.
    ip(["link set lo up", "rule add pref 100 lookup local", "rule del pref 0"])


def ip(commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def rules(verb, links):
    return [f"rule {verb} pref 10 uidrange {a.uid}-{a.uid} ipproto tcp dport {b.port} blackhole" for a, b in links]


def cut(links):
    """For each (a, b), drops all that a sends on connections that it makes to b."""
    ip(rules("add", links))


def heal(links):
    ip(rules("del", links))


def between(side, others):
    return [link for a in side for b in others if a is not b for link in ((a, b), (b, a))]
