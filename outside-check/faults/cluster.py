"""Founds a cluster with `pennyrail up`, and then runs its nodes itself so as to be able to break them."""

import asyncio
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from contextlib import asynccontextmanager
from pathlib import Path

from faults import s3
from faults.node import Node
from record import DEPTH

SMALL = {"nodes": 5, "shards": 4, "depths": (0, DEPTH)}  # the operator keeps a prefix's length within `depths`
WIDE = {"nodes": 18, "shards": 32, "depths": (4, 5)}
BALLAST = 200_000  # idle accounts, so that a handoff lasts long enough to be hit
IDLE_SUPPLY, IDLE_BALANCE = 10**12, 7


@asynccontextmanager
async def local_cluster(binary, folder, writer, tls, shims, shape, store: s3.Proxy | None):
    """Yields cluster.json and the nodes. With no store, the archive is a folder. It leaves their logs and data, and nothing running."""
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="outside-check-") as witnesses:
        Path(witnesses).chmod(0o777)
        cluster, nodes = found(binary, folder, Path(witnesses), writer, shape, store)
        cluster["depths"] = shape["depths"]
        if shims:
            sources = [Path(__file__).with_name(shim) for shim in shims]
            subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "shims.so", *sources], check=True)
            for node in nodes:
                node.preload(folder / "shims.so")
        secure(binary, folder, cluster, nodes, tls)
        try:
            await asyncio.gather(*(node.start() for node in nodes))
            yield cluster, nodes
        finally:
            await asyncio.gather(*(node.gone() for node in nodes))
        search_for_tokens(nodes, writer)


def found(binary, folder, witnesses, writer, shape, store: s3.Proxy | None):
    flags = ["--nodes", str(shape["nodes"]), "--shards", str(shape["shards"]), "--base-port", "10000", "--no-autoscale"]
    if store:
        os.environ.update(s3.CREDENTIALS)
        flags += ["--archive", s3.URL]
    up = subprocess.Popen([binary, "up", "--data", folder, *flags], stdout=subprocess.DEVNULL)
    try:
        while not (folder / "cluster.json").exists():
            if up.poll() is not None:
                raise RuntimeError("`pennyrail up` failed")
            time.sleep(0.1)
        cluster = json.loads((folder / "cluster.json").read_text())
        os.environ["PENNYRAIL_TOKEN"] = cluster["token"]
        held = [witness_of(entry["pid"]) for entry in cluster["nodes"]]
        load = ["load", str(BALLAST), "IDLE", "--balance", str(IDLE_BALANCE)]
        for command in (["currency", "IDLE", str(IDLE_SUPPLY)], load):
            address = ["--node", cluster["nodes"][0]["addr"], "--timeout", "30s"]
            subprocess.run([binary, *command, *address], check=True, stdout=subprocess.DEVNULL)
    finally:
        up.terminate()
        up.wait()
    for path in () if store else (folder / "archive", *(folder / "archive").rglob("*")):
        path.chmod(0o777)  # the nodes' users share it
    nodes = [Node(entry, 61000 + n, witnesses, writer) for n, entry in enumerate(cluster["nodes"])]
    for node, witness in zip(nodes, held):
        node.store = store
        shutil.move(witness, node.witnesses)
    return cluster, nodes


def secure(binary, folder, cluster, nodes, tls):
    """With `tls`, changes the nodes' credentials as docs/guides/secure.md says. It also makes another cluster's."""
    for name in ("keys", "foreign"):
        command = [binary, "credentials", folder / name, "--hosts", "127.0.0.1"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    cluster["foreign_tokens"] = [(folder / "foreign/admin.token").read_text().strip()]
    keys = folder / ("keys" if tls else "credentials")
    for path in (keys, keys / "node", *(keys / "node").iterdir()):
        path.chmod(0o755)  # the nodes' users share it
    if tls:
        cluster.update(token=(keys / "admin.token").read_text().strip(), ca=str(keys / "ca.pem"))
        os.environ.update(PENNYRAIL_TOKEN=cluster["token"], PENNYRAIL_CA=cluster["ca"])
        for entry, node in zip(cluster["nodes"], nodes):
            entry["http"] = entry["http"].replace("http:", "https:")
            node.command[node.command.index("--credentials") + 1] = str(keys / "node")


def search_for_tokens(nodes, writer):
    """No log or data folder may hold a token, as it is written."""
    token = re.compile(rb"pny_[0-9a-f]{64}")
    for node in nodes:
        files = [Path(node.log), *(path for path in node.data.rglob("*") if path.is_file())]
        leaks = [str(path) for path in files if token.search(path.read_bytes())]
        writer.write("claim", promise="secrets", text="no log or folder has a token", holds=not leaks, seen=leaks)


def witness_of(pid):
    return next(file for fd in Path(f"/proc/{pid}/fd").iterdir() if (file := fd.resolve()).suffix == ".witness")
