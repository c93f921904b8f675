"""While the archive is away, one HTTPS client asks for RATE (100) old statements and makes 20 payments a second. Give it `ulimit -n 20000`.
With --dead-shard it reads a dead shard instead. Another caller with the same token pays once a second.
The client is Python's AsyncClient, or the built TypeScript package whose folder is the argument. The control has no outage."""

import asyncio
import collections
import threading
from harness import (
    ARGS,
    CONTROL,
    Cluster,
    contextlib,
    give_up,
    json,
    new_key,
    os,
    signal,
    sys,
    time,
    typescript,
    under,
    verdict,
)

ARCHIVE, RATE = "--dead-shard" not in sys.argv, int(os.environ.get("RATE", 100))
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[1:])
c = Cluster(
    3 if ARCHIVE else 6, flags=["--retry-window", "2s"] * ARCHIVE, tls=True
).found(300)
token = c.call(0, "POST", "tokens", {"name": "app", "scopes": ["read", "pay"]})[1][
    "token"
]
dead, well, up = under("0", range(1, 300)), under("1", range(1, 300)), list(c.nodes)
if ARCHIVE:
    time.sleep(15)
    CONTROL or os.rename(f"{c.folder}/archive", f"{c.folder}/away")
else:

    def voters(p):
        return set(map(int, c.shards()[p]["replicas"]))

    victims = list(voters("0") - voters("1"))[:2]
    len(victims) == 2 or give_up("the shards share their nodes")
    up = [n for n in up if n not in victims]
    CONTROL or c.signal(signal.SIGSTOP, *victims)
    time.sleep(4)
up = up[: int(os.environ.get("URLS", 3))]
c.urls, c.token, others, over = [c.urls[n] for n in up], token, [], threading.Event()

os.sched_setaffinity(0, cores[:1])  # The client has a core of its own.


def other_caller():
    while not over.wait(1):
        others.append(
            c.call(
                up[0],
                "POST",
                "transfers",
                {"from": well[101], "to": well[102], "amount": 1},
                new_key(),
                3,
            )[0]
        )


threading.Thread(target=other_caller, daemon=True).start()


async def python():
    from pennyrail import AsyncClient, Committed, Error

    client, reads, tasks, began = (
        AsyncClient(c.urls, token, ca=c.ca),
        [],
        [],
        time.time(),
    )

    async def read(account):
        with contextlib.suppress(Error):
            [
                it async for it in client.entries(account)
            ] if ARCHIVE else await client.account(account)

    async def pay(payer):
        asked = time.time()
        outcome = await client.transfer(
            new_key(), {"from": payer, "to": well[100], "amount": 1}
        )
        return (
            int(1000 * (time.time() - asked))
            if isinstance(outcome, Committed)
            else 99999
        )

    for step in range(400):
        await asyncio.sleep(began + step / 20 - time.time())
        reads += [asyncio.create_task(read(dead[n % 100])) for n in range(RATE // 20)]
        tasks.append(asyncio.create_task(pay(well[step % 100])))
    times = await asyncio.gather(*tasks)
    print(
        f"the client used {time.process_time():.0f} s of CPU in {time.time() - began:.0f} s, and has",
        len(os.listdir("/proc/self/fd")),
        "files open; worst wait in each second:",
        [max(times[n : n + 20]) for n in range(0, 400, 20)],
    )
    over.set()
    return times


times = (
    asyncio.run(python())
    if not ARGS
    else typescript(
        c,
        f"const [dead, well, rate, archive] = {json.dumps([dead, well, RATE, ARCHIVE])};"
        + """
const tasks = [], began = Date.now();
const read = async (account) => { if (archive) for await (const _ of client.entries(account)); else await client.account(account); };
for (let step = 0; step < 400; step++) {
  await new Promise((end) => setTimeout(end, began + step * 50 - Date.now()));
  for (let n = 0; n < rate / 20; n++) read(dead[n % 100]).catch(() => {});
  const asked = Date.now();
  tasks.push(client.transfer(newKey(), { from: well[step % 100], to: well[100], amount: 1 }).then((it) => it.kind == "committed" ? Date.now() - asked : 99999));
}
console.log(JSON.stringify(await Promise.all(tasks))); process.exit(0);""",
    )
)
over.set()
late = sum(ms > 1000 for ms in times)
verdict(
    late > 8 or others.count(429) > 1,
    f"{late} of 400 healthy payments took over 1 s, {times.count(99999)} ended unknown, median {sorted(times)[200]} ms; the other caller got {dict(collections.Counter(others))}",
)
