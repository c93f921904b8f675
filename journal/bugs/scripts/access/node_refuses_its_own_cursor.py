"""320 shards. Between two pages, a merchant in the first shard is paid 2,000 times, and every other shard has one payment.
The next page's cursor is refused as altered. In the control the merchant is not paid."""

import os
import random
import sys
import time
from harness import CONTROL, Cluster, mix, new_key, until, verdict
from concurrent.futures import ThreadPoolExecutor

SHARDS, RANDOM = int(os.environ.get("SHARDS", 320)), "--random" in sys.argv
LIMIT = int(os.environ.get("LIMIT", 1000))
c = Cluster().found(6000)


def grow() -> bool:
    have = sorted(c.shards(), key=lambda p: (len(p), p))
    todo = [p for p in have if len(p) == len(have[0])][
        : max(0, min(24, SHARDS - len(have)))
    ]
    list(
        ThreadPoolExecutor(8).map(
            lambda p: c.call(0, "POST", "shards/split", {"prefix": p}), todo
        )
    )
    return len(have) >= SHARDS


until("too few shards", grow, 150)
time.sleep(3)
shards = sorted(c.shards())
keys = {f"{mix(mix(0) ^ a):064b}": str(a) for a in range(1, 6001)}
own = [[a for key, a in keys.items() if key.startswith(p)] for p in shards]
cursor = until(
    "no cursor", lambda: c.call(0, "GET", "changes?cursor=now")[1].get("cursor")
)
pairs = [] if CONTROL else [own[0][:2]] * 2 * LIMIT
pairs += (
    [random.sample(list(keys.values()), 2) for _ in range(SHARDS * 35 // 100)]
    if RANDOM
    else [a[:2] for a in own[2::2] if len(a) > 1]
)
for at in range(0, len(pairs), 500):
    batch = {
        "transfers": [
            {"id": new_key(), "from": a, "to": b, "amount": 1}
            for a, b in pairs[at : at + 500]
        ]
    }
    until(
        "no payments",
        lambda: (
            {
                o["status"]
                for o in c.call(0, "POST", "transfers/batch", batch)[1].get(
                    "outcomes", []
                )
            }
            == {201}
        ),
    )
events = longest = 0
while True:
    status, page = until(
        "no page",
        lambda: (
            (r := c.call(0, "GET", f"changes?limit={LIMIT}&cursor={cursor}"))[0]
            not in (0, 503)
            and r
        ),
    )
    if status != 200:
        print(
            "`changes --cursor` says:",
            c.cli("changes", "--cursor", cursor).stderr.strip()[:200],
        )
        verdict(
            True,
            f"{len(shards)} shards: after {events} of {2 * len(pairs)} events, the node's own cursor of {len(cursor)} characters got {status}: {page.get('detail')}",
        )
    cursor, events = page["cursor"], events + len(page["events"])
    longest = max(longest, len(cursor))
    if page["caught_up"]:
        verdict(
            events != 2 * len(pairs),
            f"{len(shards)} shards: read {events} of {2 * len(pairs)} events; the longest cursor had {longest} characters",
        )
