"""A node refuses calls for 12 s and is killed. Real Prometheus, ALERTS=docs/guides/alerts.yml. The control leaves the node running."""

import os
import time
import uuid
import json
from harness import CONTROL, Cluster, DIR, call, free_port, key, say, spawn, verdict

c = Cluster(3).up()
c.open(1, 100)
c.open(2)
port = free_port()
json.dump(
    {
        "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
        "rule_files": [os.path.abspath(os.environ["ALERTS"])],
        "scrape_configs": [
            {
                "job_name": "pennyrail",
                "static_configs": [{"targets": [f"127.0.0.1:{p[1]}" for p in c.ports]}],
            }
        ],
    },
    open(DIR + "/p.yml", "w"),
)
spawn(
    [
        "prometheus",
        "--config.file",
        DIR + "/p.yml",
        "--storage.tsdb.path",
        DIR + "/tsdb",
        "--web.listen-address",
        f"127.0.0.1:{port}",
    ],
    DIR + "/p.log",
)
time.sleep(15)
n = c.leader_of("")
end = time.time() + 12
while time.time() < end:
    r = c.api(
        "POST",
        "/v1/transfers",
        {"from": "1", "to": "2", "amount": 1},
        {"Idempotency-Key": str(uuid.UUID(int=uuid.UUID(key()).int + (3600000 << 80)))},
        at=n,
    )
    time.sleep(0.02)
say(r[0], r[1].get("code"))
if not CONTROL:
    c.kill(n)
time.sleep(200)
alerts = [
    (a["labels"]["alertname"], a["state"])
    for a in call(port, "GET", "/api/v1/alerts")[1]["data"]["alerts"]
]
verdict(
    ("PaymentsRefused", "firing") in alerts, f"200 s after the last refusal: {alerts}"
)
