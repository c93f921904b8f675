"""`changes` is run once against a rehearsal, with the live consumer's files, and then against the live ledger again.
--control: that run is left out."""

import subprocess

from harness import BIN, CONTROL, DIR, ENV, Cluster, key, say, verdict


def consume(cluster: Cluster) -> int:
    with open(DIR + "/events.jsonl", "a") as out:
        command = [
            BIN,
            "changes",
            "--node",
            cluster.addr(0),
            "--cursor-file",
            DIR + "/cursor",
        ]
        return subprocess.run(command, stdout=out, env=ENV).returncode


live, trial = Cluster(3).up(), key()
rider, shop = live.open(1001, 1000), live.open(1002)
consume(live)
rehearsal = Cluster(3).restore(live.backup(), live, "--nodes", "3")
rehearsal.pay(rider, shop, 7, trial)
if not CONTROL:
    say("at the rehearsal it exits with", consume(rehearsal))
code, is_mixed = consume(live), trial in open(DIR + "/events.jsonl").read()
verdict(
    code or is_mixed,
    f"at the live ledger it exits with {code}; the file has the rehearsal's payment: {is_mixed}",
)
