"""What an operator does to a healthy cluster, disks that hang or fail, and a node that does not belong.

A fault that is `gentle` may fail no payment. A `claim` is one sentence of the documents, and whether it was found true.
"""

import asyncio
import subprocess
import time
from asyncio import sleep

from faults.episodes import MEND, REST, Episodes

EMPTIED = 60  # the documents give a drain no limit. This one only ends the wait
HUNG = 20  # 15 s for a disk to count as hung, and 5 s to replace its replicas


class Upkeep(Episodes):
    def claim(self, promise, text, holds, seen):
        self.writer.write("claim", promise=promise, text=text, holds=bool(holds), seen=seen, at=time.time())

    async def ask(self, method, path, body=None, avoiding=None):
        """Repeats a request while its answer says nothing."""
        for _ in range(20):
            node = self.rng.choice([node for node in self.nodes if node.process and node is not avoiding])
            status, reply = await self.steward.api.operate("upkeep", method, path, body, node=node.name, asked=path)
            if status not in (0, 503):
                break
            await sleep(0.25)
        return status, reply or {}

    async def listed(self, node):
        _, reply = await self.ask("GET", "/v1/nodes", avoiding=node)
        return [entry for entry in reply["nodes"] if entry["name"] == node.name]

    async def stop(self, node):
        start = time.time()
        code = await node.terminate()
        seen = {"node": node.name, "code": code, "seconds": time.time() - start}
        self.claim("gentle", "SIGTERM ends a node cleanly within 3 s", code == 0 and seen["seconds"] <= 3, seen)

    async def await_health(self):
        deadline = time.time() + 30
        while (seen := await self.ask("GET", "/v1/status"))[1].get("health") != "ok" and time.time() < deadline:
            await sleep(0.3)
        self.claim("mends", "the status finds nothing wrong again", seen[1].get("health") == "ok", seen[1].get("findings"))

    async def restart(self, node):
        await self.await_health()
        await self.aim()
        with self.fault("terminate", "one", [node], gentle=True):
            await self.stop(node)
            await sleep(self.rng.choice((0, 1)))
            await node.start()
        await sleep(1.5)  # a status may be a second old

    async def restart_in_turn(self):
        for node in self.rng.sample(self.nodes, len(self.nodes)):
            await self.restart(node)
        await sleep(REST)

    async def begin_drain(self, node):
        seen = await self.ask("POST", f"/v1/nodes/{node.name}/drain")
        self.claim("drain", "a drain that leaves enough machines begins", seen[0] == 202, seen)

    async def await_empty(self, node):
        deadline = time.time() + EMPTIED
        while not (empty := is_empty(seen := await self.listed(node))) and time.time() < deadline:
            await sleep(0.2)
        self.claim("drain", "a drained node becomes empty", empty, seen)

    async def undo_drain(self, node):
        seen = await self.ask("DELETE", f"/v1/nodes/{node.name}/drain")
        self.claim("drain", "a drain can be undone", seen[0] == 200, seen)

    async def drain(self):
        """Two nodes in turn. Of five that leaves three, so a third drain must be refused. Of more, it must begin."""
        first = await self.aim()
        second, third = self.rng.sample([node for node in self.nodes if node is not first], 2)
        with self.fault("drain", "one", [], gentle=True):
            for node in (first, second):
                await self.begin_drain(node)
                await self.await_empty(node)
            if len(self.nodes) > 5:
                await self.begin_drain(third)
                await self.undo_drain(third)
            else:
                seen = await self.ask("POST", f"/v1/nodes/{third.name}/drain")
                self.claim("drain", "a drain that leaves too few machines is refused", seen[0] == 409, seen)
            await sleep(REST)
            for node in (first, second):
                seen = await self.listed(node)
                self.claim("drain", "a drained node stays empty through splits", is_empty(seen), seen)
                await self.undo_drain(node)
        await sleep(2 * REST)

    async def drain_and_wipe(self):
        node = await self.aim()
        await self.begin_drain(node)
        await self.crash("wipe_while_draining", node, node.wipe, MEND)
        seen = await self.listed(node)
        self.claim("drain", "a drain outlasts the loss of the disk", is_empty(seen), seen)
        await self.undo_drain(node)
        await sleep(2 * REST)

    async def drain_and_kill_another(self):
        node = await self.aim()
        await self.begin_drain(node)
        other = self.rng.choice([other for other in self.nodes if other is not node])
        await self.crash("kill_during_a_drain", other, lambda: None, REST)
        await self.await_empty(node)
        await self.undo_drain(node)
        await sleep(2 * REST)

    async def remove(self):
        node = await self.aim()
        with self.fault("drain", "one", [], gentle=True):
            await self.begin_drain(node)
            await self.await_empty(node)
        with self.fault("remove", "one", [node], gentle=True):
            await self.stop(node)
            seen = await self.ask("DELETE", f"/v1/nodes/{node.name}")
            self.claim("drain", "an empty node that has stopped can be removed", seen[0] == 204, seen)
            await sleep(REST)
            seen = await self.listed(node)
            self.claim("drain", "a removed node is not listed", not seen, seen)
            node.wipe()
            await node.start()
        await sleep(2 * REST)
        seen = await self.listed(node)
        self.claim("drain", "a node at a removed address is a newcomer", [e["drained"] for e in seen] == [False], seen)

    async def hang(self, seconds, rest):
        node = await self.aim()
        with self.fault("hang_disk", "one", [node], replaced_in=HUNG) as about:
            node.flag("hang").touch()
            await sleep(seconds)
            node.flag("hang").unlink()
            about["landed"] = node.take_hit()
        await sleep(rest)

    async def hang_disk(self):
        await self.hang(3, REST)

    async def hang_disk_for_long(self):
        await self.hang(HUNG + 2, MEND)

    async def fail_sync(self):
        node = await self.aim()
        with self.fault("fail_sync", "one", [node]) as about:
            node.flag("fail").touch()
            await sleep(2)
            node.flag("fail").unlink()
            about["landed"], code = node.take_hit(), node.process.poll()
            if about["landed"]:
                self.claim("disk", "a failed sync stops the node with an error", (code or 0) > 0, code)
            node.process.kill()
            await node.reap()
            await node.start()
        await sleep(REST)

    async def change_policy_and_cut_power(self):
        wish = {"merge_after_s": self.rng.randrange(200, 900)}  # it does nothing while scaling is off
        changed = await self.ask("PATCH", "/v1/policy", wish)
        await self.blackout("power_cut", lambda: None)
        for _ in self.nodes:
            seen = await self.ask("GET", "/v1/policy")
            self.claim("policy", "a change of policy survives a power cut", seen == changed and seen[0] == 200, seen)

    async def intrude(self):
        """A node with another cluster's credentials asks to join."""
        model = self.nodes[0]
        folder = model.data.parent
        command = [model.command[0], "node", "--data", folder / "intruder", "--name", "intruder", "--join", model.addr]
        command += ["--listen", "127.0.0.1:9000", "--http", "127.0.0.1:9001", "--archive", model.archive]
        command += ["--credentials", folder / "foreign/node", "--witness-dir", model.witnesses.parent]
        with self.fault("intrude", "one", []), open(folder / "intruder.log", "a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
            try:
                await sleep(REST)
                _, seen = await self.ask("GET", "/v1/nodes")
            finally:
                process.kill()
                await asyncio.to_thread(process.wait)
        self.claim("strangers", "a node of another cluster cannot join", "intruder" not in str(seen), seen)


def is_empty(entries):
    return entries and all(entry["drained"] and not entry["replicas"] for entry in entries)


SYNC_FAULTS = ["hang_disk", "hang_disk", "hang_disk", "hang_disk_for_long", "fail_sync", "fail_sync"]
UPKEEP = SYNC_FAULTS + [
    "restart_in_turn",
    "restart_in_turn",
    "drain",
    "drain_and_wipe",
    "drain_and_kill_another",
    "remove",
    "change_policy_and_cut_power",
    "intrude",
]
