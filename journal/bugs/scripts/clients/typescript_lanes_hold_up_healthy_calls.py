"""While the archive is away, one TypeScript client asks for 100 old statements a second. It also pays, looks up each fresh key,
and follows the feed, none of which needs the archive. In the control the statements have a client of their own."""

from harness import Cluster, give_up, os, time, typescript, verdict

c = Cluster(flags=["--retry-window", "2s"]).found(300)
time.sleep(15)
os.rename(f"{c.folder}/archive", f"{c.folder}/away")
c.call(0, "GET", "accounts/1/entries")[0] == 503 or give_up(
    "a statement does not need the archive"
)
looks, events = typescript(
    c,
    """
const reader = control ? new Client(urls, "none") : client, sleep = (ms) => new Promise((end) => setTimeout(end, ms));
const paid = new Map(), looks = [], events = [], tasks = [], began = Date.now();
const { cursor } = await client.changes({ cursor: "now" });
(async () => { for await (const page of client.follow({ cursor })) for (const e of page.events) if (e.amount < 0) events.push(Date.now() - paid.get(e.transfer)); })();
async function pay() {
  const key = newKey(); paid.set(key, Date.now());
  await client.transfer(key, { from: "299", to: "300", amount: 1 });
  const asked = Date.now();
  looks.push(await client.lookUp("299", key).then(() => Date.now() - asked, () => 99999));
}
for (let step = 0; step < 2000; step++) {
  await sleep(began + step * 10 - Date.now());
  reader.entries(String(1 + step % 100)).next().catch(() => {});
  if (step % 20 == 0) tasks.push(pay());
}
await Promise.all(tasks); await sleep(1500);
console.log(JSON.stringify([looks, events])); process.exit(0);""",
)
late = sum(ms > 1000 for ms in looks)
verdict(
    late > 10,
    f"{late} of 100 look-ups of fresh keys took over 1 s ({looks.count(99999)} got no answer, median {sorted(looks)[50]} ms); {100 - sum(ms <= 1000 for ms in events)} of 100 events were over 1 s late",
)
