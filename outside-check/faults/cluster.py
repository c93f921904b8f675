"""Founds a cluster with `pennyrail up`, and then runs its nodes itself so as to be able to break them."""

import asyncio
import json
import shutil
import subprocess
import tempfile
import time
from contextlib import asynccontextmanager
from pathlib import Path

from faults.node import Node

NODES = 5
BALLAST = 200_000  # idle accounts, so that a handoff lasts long enough to be hit


@asynccontextmanager
async def local_cluster(binary, folder, writer):
    """Yields cluster.json and the nodes. It leaves their logs and data, and nothing running."""
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="outside-check-") as witnesses:
        Path(witnesses).chmod(0o755)
        cluster, nodes = found(binary, folder, Path(witnesses), writer)
        try:
            await asyncio.gather(*(node.start() for node in nodes))
            yield cluster, nodes
        finally:
            await asyncio.gather(*(node.gone() for node in nodes))


def found(binary, folder, witnesses, writer):
    shape = ["--nodes", str(NODES), "--shards", "4", "--base-port", "10000", "--no-autoscale"]
    up = subprocess.Popen([binary, "up", "--data", folder, *shape], stdout=subprocess.DEVNULL)
    try:
        while not (folder / "cluster.json").exists():
            if up.poll() is not None:
                raise RuntimeError("`pennyrail up` failed")
            time.sleep(0.1)
        cluster = json.loads((folder / "cluster.json").read_text())
        held = [witness_of(entry["pid"]) for entry in cluster["nodes"]]
        for command in (["currency", "IDLE", str(10**12)], ["load", str(BALLAST), "IDLE", "--balance", "7"]):
            address = ["--node", cluster["nodes"][0]["addr"], "--timeout", "30s"]
            subprocess.run([binary, *command, *address], check=True, stdout=subprocess.DEVNULL)
    finally:
        up.terminate()
        up.wait()
    for path in (folder / "archive", *(folder / "archive").rglob("*")):
        path.chmod(0o777)  # the nodes' users share it
    nodes = [Node(entry, 61000 + n, witnesses, writer) for n, entry in enumerate(cluster["nodes"])]
    for node, witness in zip(nodes, held):
        shutil.move(witness, node.witnesses)
    return cluster, nodes


def witness_of(pid):
    return next(file for fd in Path(f"/proc/{pid}/fd").iterdir() if (file := fd.resolve()).suffix == ".witness")
