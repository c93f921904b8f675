"""The authority and the nodes' secret change under load, as docs/guides/rotate.md says."""

import shutil
import time
from asyncio import sleep
from pathlib import Path

from faults.node import Node
from ids import new_key
from recorder.web import trusting
from scenes.probes import claim_ready
from scenes.rules import commuting
from scenes.stage import Stage

MAX_WAIT = 2  # seconds, as for a handoff whose leader fails


class Rotation:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.keys = stage, stage.folder / "keys"
        self.old, self.old_secret = self.keep("old"), stage.secret
        for node in stage.nodes:
            self.hand_out(node, self.old)

    def keep(self, name: str) -> Path:
        return shutil.copytree(self.keys, self.keys.with_name(f"keys-{name}"))

    def hand_out(self, node: Node, keys: Path) -> None:
        own = shutil.copytree(keys / "node", self.keys.with_name(f"keys-{node.name}"), dirs_exist_ok=True)
        for path in (own, *own.iterdir()):
            shutil.chown(path, node.uid)
        node.command[node.command.index("--credentials") + 1] = str(own)

    def files(self) -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in self.keys.rglob("*") if path.is_file()}

    async def claim_refused(self, step: str, why: str) -> None:
        before = self.files()
        code, said = await self.stage.command("rotate", step, self.keys)
        self.stage.claim("N47", f"`{step}` is refused, and changes nothing, {why}", code and self.files() == before, said)

    async def step(self, step: str, *options: str) -> None:
        """It is run twice, as after an interruption. The clients then load `ca.pem`, and connect anew."""
        stage = self.stage
        for _ in range(1 if step == "finish" else 2):
            code, said = await stage.command("rotate", step, self.keys, *options)
            stage.claim("N47", f"`{step}` succeeds in its turn", code == 0, said)
        kept = self.keep(step)
        stage.secret = (kept / "node/secret").read_text().strip()
        trusting(stage.ca).load_verify_locations(kept / "ca.pem")
        stage.api.close()

    async def restart(self, *nodes: Node) -> None:
        for node in nodes:
            self.hand_out(node, self.keys)
            with self.stage.fault("terminate", "one", [node]):
                if node.process:
                    await node.terminate()
                await node.start()
            await claim_ready(self.stage, node)

    async def crash(self, node: Node, reboot: bool = False) -> None:
        await self.stage.kill(node, reboot=reboot)
        await sleep(1.5)
        await node.start()
        await claim_ready(self.stage, node)

    async def claim_shut_out(self) -> None:
        stage = self.stage
        for node in stage.nodes:
            for secret, may in ((self.old_secret, False), (stage.secret, True)):
                status, _ = await stage.ask("GET", "/v1/status", at=node, headers={"Authorization": f"Bearer {secret}"})
                _, said = await stage.command("status", nodes=[node], token=secret)
                stage.claim("N46", "only the new secret opens either port", status == (200 if may else 401) and ("of 5 up" in said) == may, [may, status, said[-300:]])
            for keys, expected in ((self.old, 0), (self.keys.with_name("keys-finish"), 200)):
                api = stage.api_for([node])
                api.nodes[node.name].tls = trusting(str(keys / "ca.pem"))
                status, _ = await api.call("scene", "GET", "/healthz")
                stage.claim("N46", "only the new authority vouches for a node", status == expected, [keys.name, status])
        outdated = stage.make_nodes(2, place="outdated", join=stage.nodes, archive=str(stage.archive))
        for node, keys in zip(outdated, (self.old, self.keys.with_name("keys-prepare"))):
            self.hand_out(node, keys)
        await stage.start(*outdated)
        await sleep(4)
        listed = await stage.listing("nodes")
        stage.claim("N46", "no node joins with the old certificate and secret", listed.keys() == {node.name for node in stage.nodes}, sorted(listed))
        for node in outdated:
            await node.end()


async def pay_with_retries(stage: Stage) -> None:
    key, (payer, payee), start, statuses = new_key(stage.rng), stage.rng.sample(stage.world.wallets, 2), time.time(), []
    for node in stage.rng.sample(stage.nodes, 2):
        statuses.append((await stage.api.transfer(key, payer, payee, 1, "committed", node=node.name))[0])
        if statuses[-1] in (201, 422):
            break
    took = time.time() - start
    stage.claim("N45", "a caller who tries a second node is answered in time", statuses[-1] in (201, 422) and took <= MAX_WAIT, [key, statuses, took])


async def rotation_under_load(stage: Stage) -> None:
    """In each round one node is killed before it has the new files, and one reboots after."""
    nodes = await stage.found(5)
    rotation = Rotation(stage)
    async with commuting(stage), stage.repeating(lambda: pay_with_retries(stage), 20):
        for step, following in (("prepare", "switch"), ("switch", "distrust"), ("distrust", "retire"), ("retire", "finish")):
            await rotation.claim_refused(following, "before its turn")
            await rotation.step(step)
            order = stage.rng.sample(nodes, 5)
            await rotation.restart(*order[:3])
            await rotation.crash(order[4])
            await rotation.crash(order[0], reboot=True)
            await rotation.restart(order[3])
            await rotation.claim_refused(following, "while a node lacks the last files")
            await rotation.restart(order[4])
        await rotation.step("finish")
        await rotation.claim_shut_out()


async def rotation_without_a_node(stage: Stage) -> None:
    """One node is dead throughout. It returns with the first files, and is then given the last."""
    *others, absent = await stage.found(5)
    await stage.await_nodes(5)
    await stage.split_to(2)
    rotation = Rotation(stage)
    async with commuting(stage):
        await stage.kill(absent)
        await claim_ready(stage, others[0])
        for step in ("prepare", "switch", "distrust", "retire"):
            await rotation.step(step, "--without", absent.name)
            await rotation.restart(*others)
        await rotation.claim_refused("finish", "while a node cannot be checked")
        await absent.start()
        await sleep(3)
        status, reply = await stage.api.read(stage.world.wallets[0], node=absent.name)
        stage.claim("N46", "a node with the old files reaches no shard", status != 200, [status, reply])
        await rotation.restart(absent)
        await rotation.step("finish")
        await rotation.claim_shut_out()


SCENES = [rotation_under_load, rotation_without_a_node]
