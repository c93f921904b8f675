"""After a short outage of a merchant's shard, the credits that have waited jam the links, and fall further behind.

Every connection between two nodes goes through a proxy that carries 10 Mbit/s each way. Riders of two shards pay one merchant
3,000 times a second, which takes about a quarter of a link. Two of the merchant's three nodes are paused for 20 s. A link could
carry the credits of that time in 5 s. The load goes on for 30 s more and then stops, and the credits are given a further 15 s.
Unlike in bug 340's script, the paying shards' leader is killed as the outage ends.
With --control no node is paused. With --wide the nodes are paused, but the proxies limit nothing.
"""

from harness import (
    CONTROL,
    Cluster,
    accounts_under,
    free_port,
    key,
    need,
    random,
    say,
    signal,
    sys,
    time,
    until,
    verdict,
)
import asyncio
import multiprocessing
import threading

LINK_BYTES = 10**12 if "--wide" in sys.argv else 1_250_000
RATE, OUTAGE, LOAD_AFTER, PATIENCE = 3000, 20, 30, 15


class BehindProxies(Cluster):
    def __init__(self, count):
        super().__init__(count, ["--http-threads", "1"])
        self.fronts, self.carried = (
            [free_port() for _ in range(count)],
            multiprocessing.Value("q", 0, lock=False),
        )
        multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(self.proxies()), daemon=True
        ).start()

    def addr(self, node):
        return f"127.0.0.1:{self.fronts[node]}"

    def where(self, node):
        flags = super().where(node)
        flags[flags.index("--listen") + 1] = super().addr(node)
        return flags + ["--advertise", self.addr(node)]

    async def proxies(self):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)

        async def pump(reader, writer):
            free = 0
            try:
                while data := await reader.read(16384):
                    free = max(free, time.time() - 0.005) + len(data) / LINK_BYTES
                    if free > time.time():
                        await asyncio.sleep(free - time.time())
                    self.carried.value += len(data)
                    writer.write(data)
                    await writer.drain()
            except OSError:
                pass
            writer.close()

        async def serve(node, reader, writer):
            try:
                from_node, to_node = await asyncio.open_connection(
                    "127.0.0.1", self.ports[node][0]
                )
            except OSError:
                return writer.close()
            await asyncio.gather(pump(reader, to_node), pump(from_node, writer))

        servers = [
            await asyncio.start_server(
                lambda *ends, node=node: serve(node, *ends), "127.0.0.1", port
            )
            for node, port in enumerate(self.fronts)
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))


cluster = BehindProxies(6).up()
time.sleep(1)
for prefix in ["", "0", "1"]:
    cluster.split(prefix)
until(lambda: cluster.cli("status")[0] == 0, 30, "the cluster is not well")
layout = {prefix: cluster.nodes_of(prefix) for prefix in cluster.shards()}
*paused, survivor = sorted(layout["11"])
healthy = need(
    [prefix for prefix, nodes in layout.items() if not nodes & set(paused)],
    "every shard shares a node with the merchant's",
)
merchant = cluster.open(next(accounts_under("11")))
riders = [cluster.open(next(accounts_under(prefix)), 10**9) for prefix in healthy]
door, paid, is_on = cluster.leader_of(healthy[0]), 0, True


def balance():
    return cluster.api(survivor, "GET", f"/v1/accounts/{merchant}")[1].get("balance")


def load():
    global paid
    due = time.time()
    while is_on:

        def fare():
            return {
                "id": key(),
                "from": str(random.choice(riders)),
                "to": str(merchant),
                "amount": 1,
                "reference": key(),
            }

        _, answer = cluster.api(
            door,
            "POST",
            "/v1/transfers/batch",
            {"wait": "committed", "transfers": [fare() for _ in range(RATE // 20)]},
        )
        paid += sum(outcome["status"] == 201 for outcome in answer.get("outcomes", []))
        due += 0.05
        time.sleep(max(0, due - time.time()))


payer = threading.Thread(target=load, daemon=True)
payer.start()
time.sleep(4)
need(
    paid > RATE and paid - (balance() or 0) < RATE // 2,
    "the links do not carry the ordinary load",
)
say(f"the links carry the load: {paid} paid, {balance()} credited")
for how, seconds in [(signal.SIGSTOP, OUTAGE), (signal.SIGCONT, 0)]:
    if how == signal.SIGCONT:
        old, door = door, next(n for n in layout[healthy[0]] if n != door)
        time.sleep(0.2), cluster.kill(old)
    for node in [] if CONTROL else paused:
        cluster.procs[node].send_signal(how)
    time.sleep(seconds)
before, credited, slowest, refused = cluster.carried.value, 0, 0, 0


behind = []


def watch(seconds):
    global credited, slowest, refused
    end = time.time() + seconds
    while time.time() < end and (is_on or credited < paid):
        time.sleep(5)
        due, began, read = paid, time.time(), balance()
        credited, slowest, refused = (
            read or credited,
            max(slowest, time.time() - began),
            refused + (read is None),
        )
        behind.append(due - credited > 10000)
        say(
            f"{max(0, due - credited)} credits are missing; the read took {time.time() - began:.1f} s{'' if read else ' and was refused'};",
            f"the links have carried {(cluster.carried.value - before) // 10**6} MB since",
        )


say("all nodes run")
watch(LOAD_AFTER)
is_on = False
payer.join()
say(f"the load has stopped, after {paid} payments")
watch(PATIENCE)
verdict(
    credited < paid or sum(behind) > 3,
    f"over 10,000 credits were missing for about {5 * sum(behind)} s; {max(0, paid - credited)} of {paid} credits are missing {LOAD_AFTER + PATIENCE} s after the outage and {PATIENCE} s"
    f" after the last payment; the slowest read took {slowest:.1f} s, and {refused} were refused",
)
