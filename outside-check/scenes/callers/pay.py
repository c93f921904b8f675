"""Pays through the Python package. Each list of transfers has a process of its own, forked after the client has made a call."""

import json
import os
import sys
import time
from datetime import datetime

from pennyrail import Client, key_for

order = json.loads(sys.stdin.read())
client = Client(order["nodes"], order["token"], ca=order["ca"])
print(json.dumps({"derived": str(key_for(order["number"], datetime.fromisoformat(order["created"])))}), flush=True)
if len(order["workers"]) > 1:
    client.account(order["workers"][0][0]["from"])
for transfers in order["workers"]:
    if not os.fork():
        for transfer in transfers:
            key, start = transfer.pop("key"), time.time()
            outcome = client.transfer(key, transfer)
            heard = {"key": key, "kind": type(outcome).__name__.lower(), "code": getattr(outcome, "code", None), "seconds": time.time() - start}
            os.write(1, json.dumps(heard).encode() + b"\n")
            time.sleep(order["rest"])
        os._exit(0)
for _ in order["workers"]:
    os.wait()
