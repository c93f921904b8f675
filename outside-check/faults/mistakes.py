"""What an operator or a caller gets wrong. Each must get an error that says why, and harm neither the money nor a running node."""

import asyncio
import json
import subprocess
from asyncio import sleep

from faults.cluster import BALLAST, IDLE_BALANCE, IDLE_SUPPLY
from faults.episodes import REST
from faults.upkeep import Upkeep
from recorder import batches

MORE = 200_000  # accounts for a load that is interrupted


async def finish(command, seconds):
    """Its exit code and what it printed. The code is None if it had to be killed."""
    try:
        done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return None, ""
    return done.returncode, done.stdout + done.stderr


def changed(command, flags):
    """The same command line, with other values for some of its flags."""
    return [flags.get(flag, word) for flag, word in zip([None, *command], command)]


class Mistakes(Upkeep):
    async def start_wrongly(self):
        node = self.rng.choice(self.nodes)
        binary, folder = node.command[0], node.data.parent
        free = {"--listen": "127.0.0.1:9002", "--advertise": "127.0.0.1:9002", "--http": "127.0.0.1:9003", "--name": "stray"}
        empty, foreign = (str(folder / f"stray-{self.rng.getrandbits(32)}") for _ in range(2))
        found = [binary, "init", "--data", foreign, "--archive", f"{foreign}.archive", "--listen", free["--listen"]]
        found += ["--witness-dir", node.witnesses.parent]
        await finish(found, 10)
        cases = {
            "a folder in use": changed(node.command, free),
            "a port in use": changed(node.command, {**free, "--data": empty, "--listen": node.addr}),
            "an HTTP port in use": changed(node.command, {**free, "--data": empty, "--http": node.http.netloc}),
            "a folder of another cluster": changed(node.command, {**free, "--data": foreign}),
            "a second founding in one folder": found,
        }
        for text, command in cases.items():
            code, said = await finish(command, 15)
            self.claim("input", f"{text} ends in an error", (code or 0) > 0 and said and "panic" not in said, said[-400:])
        _, seen = await self.ask("GET", "/v1/nodes")
        self.claim("input", "a node that was started wrongly does not join", "stray" not in str(seen), seen)
        await sleep(REST)

    async def send_too_much(self):
        for path, size in (("/v1/transfers", 17 * 1024), (batches.PATH, 251 * 1024)):
            seen = await self.ask("POST", path, b"{" + b" " * size + b"}")
            self.claim("input", "a body that is too large gets a 413", seen[0] == 413, seen)

    async def interrupt_a_load(self):
        """Run again to its end, it must have paid each account once."""
        binary, at = self.nodes[0].command[0], ["--node", ",".join(node.addr for node in self.nodes), "--timeout", "30s"]
        load = [binary, "load", str(BALLAST + MORE), "IDLE", "--balance", str(IDLE_BALANCE), *at]
        with self.fault("interrupt_a_load", "one", []) as about:
            about["landed"] = False
            for seconds in (0.3, 0.6, 0.9, 1.2):
                about["landed"] |= (await finish(load, seconds))[0] is None
                await sleep(REST)
            code, _ = await finish(load, 60)
        _, said = await finish([binary, "balance", "reserve:IDLE", "--json", *at], 60)
        drawn = IDLE_SUPPLY - json.loads(said)["balance"]
        sample = [await self.ask("GET", f"/v1/accounts/{self.rng.randint(1, BALLAST + MORE)}") for _ in range(500)]
        held = sorted({reply.get("balance", -1) for _, reply in sample})
        once = code == 0 and drawn == IDLE_BALANCE * (BALLAST + MORE) and held == [IDLE_BALANCE]
        self.claim("once", "a load that was interrupted pays each account once", once, [code, drawn, held])


MISTAKES = ["start_wrongly", "send_too_much", "interrupt_a_load"]
