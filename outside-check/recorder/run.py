"""One recording, from the first account to the last read."""

import asyncio
import multiprocessing
import os
import random
import resource
from contextlib import closing, suppress

import record
from recorder import batches
from recorder.api import Api, open_loop
from recorder.cards import Cards
from recorder.clients import Clients
from recorder.closing import close_books
from recorder.gates import Gates
from recorder.guests import Guests
from recorder.opening import open_world
from recorder.probes import probe
from recorder.specialists import SPECIALISTS
from recorder.steward import Steward

PROCESSES = 4
CLOSING = 1800  # seconds. A broken ledger may never answer, and the judge then holds that against it


async def run(cluster, folder, seed, rate, extras, meanwhile):
    """Keeps `rate` actions a second going for as long as `meanwhile(steward)` takes. `extras` names further clients."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    context = multiprocessing.get_context("spawn")
    stop = context.Event()
    with closing(record.Writer(folder, "steward")) as writer:
        api = Api(cluster, writer, random.Random(f"{seed} steward"))
        for node in cluster["nodes"]:
            writer.write("node", name=node["name"], addr=node["addr"])
        writer.write("depth", bits=record.depths_of(cluster)[1])
        world = await open_world(api)
        names = [f"{job}-{n}" for job in ("probes", "clients") for n in range(PROCESSES)]
        names += extras
        shared = (cluster, folder, seed, rate / PROCESSES, world, stop)
        processes = [context.Process(target=play, args=(name, *shared), daemon=True) for name in names]
        for process in processes:
            process.start()
        steward = Steward(api, cluster, world)
        working = asyncio.create_task(steward.run(stop))
        try:
            await meanwhile(steward)
        finally:
            stop.set()
        await working
        for process in processes:
            process.join()
            if process.exitcode:
                raise RuntimeError("a client process failed, so the record is incomplete")
    with closing(record.Writer(folder, "closing")) as writer:
        api, lines = Api(cluster, writer, random.Random(f"{seed} closing")), record.read(folder)
        try:
            await asyncio.wait_for(close_books(api, lines), CLOSING)
        except TimeoutError:
            writer.write("folded", prefixes=None)


def play(name, cluster, folder, seed, rate, world, stop):
    """One process of clients. Its name says what it does, and names its file and its random draws."""
    with closing(record.Writer(folder, name)) as writer:
        api = Api(cluster, writer, random.Random(f"{seed} {name}"))
        match name.split("-"):
            case ["probes", n]:
                with suppress(PermissionError):
                    os.nice(-10)  # they are the stopwatch
                asyncio.run(probe(api, world, list(world.probes)[int(n) :: PROCESSES], stop))
            case ["guests"]:
                asyncio.run(Guests(api, cluster, world).run(stop))
            case ["batches"]:
                asyncio.run(open_loop(batches.Batches(api, world).act, batches.RATE, stop))
            case ["cards"]:
                asyncio.run(Cards(api, world).run(stop))
            case ["gates"]:
                asyncio.run(Gates(api, world).run(stop))
            case [job] if job in SPECIALISTS:
                asyncio.run(SPECIALISTS[job](api, world, stop))
            case _:
                asyncio.run(open_loop(Clients(api, world).act, rate, stop))
