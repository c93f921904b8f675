"""One TypeScript client opens 20 holds a second on a healthy shard, and reads RATE (400) accounts a second of a shard that loses its majority.
In the control the reads have a client of their own."""

from harness import Cluster, give_up, json, os, signal, time, typescript, under, verdict

c = Cluster(6).found(300)


def voters(p):
    return set(map(int, c.shards()[p]["replicas"]))


victims = list(voters("0") - voters("1"))[:2]
len(victims) == 2 or give_up("the shards share their nodes")
c.urls = [u for n, u in enumerate(c.urls) if n not in victims] + [
    c.urls[n] for n in victims
]
c.signal(signal.SIGSTOP, *victims)
time.sleep(4)
times = typescript(
    c,
    f"const dead = {json.dumps(under('0', range(1, 300)))}, well = {json.dumps(under('1', range(1, 300)))}, rate = {os.environ.get('RATE', 400)};"
    + """
const reader = control ? new Client(urls, "none") : client, tasks = [], began = Date.now();
for (let step = 0; step < 300; step++) {
  await new Promise((end) => setTimeout(end, began + step * 50 - Date.now()));
  for (let n = 0; n < rate / 20; n++) reader.account(dead[n % 100]).catch(() => {});
  const asked = Date.now();
  tasks.push(client.hold(newKey(), { account: well[step % 100], amount: 1, expires_in_s: 600 }).then((it) => it.kind == "committed" ? Date.now() - asked : 99999));
}
console.log(JSON.stringify(await Promise.all(tasks))); process.exit(0);""",
)
late = sum(ms > 1000 for ms in times)
verdict(
    late > 15,
    f"{late} of 300 holds on the healthy shard took over 1 s; {times.count(99999)} ended unknown; median {sorted(times)[150]} ms",
)
