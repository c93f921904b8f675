"""A folder of the released `up` is copied, to try the new program on the copy first. Then the original is started with the new program. They never
run together. The control never starts the copy."""

import os
import shutil
import signal
import time
from harness import (
    BIN,
    CONTROL,
    Cluster,
    DIR,
    PREVIOUS,
    free_port,
    need,
    run,
    say,
    spawn,
    until,
    verdict,
)

data, base, copy = DIR + "/data", free_port(), DIR + "/copy"
a = Cluster(3, archive=data + "/archive")
a.ports = [(base + 2 * it, base + 2 * it + 1) for it in range(3)]


def up(folder, program=BIN):
    process = spawn(
        [program, "up", "--data", folder, "--base-port", str(base)], DIR + "/up.log"
    )
    until(lambda: os.path.exists(folder + "/cluster.json"), 40) or say(
        "`up` does not say that it serves:", open(DIR + "/up.log").read()[-600:]
    )
    a.token = open(data + "/credentials/admin.token").read().strip()
    return process


def stop(process):
    process.send_signal(signal.SIGINT), process.wait()


process = up(data, PREVIOUS)
a.must("currency", "PNY", 10**12)
a.open(1, 100), a.open(2), a.backup()
stop(process)
need(run(["cp", "-a", data, copy])[0] == 0, "no copy")
if not CONTROL:
    process = up(copy)
    time.sleep(3), say("the copy's status:", a.cli("status")[0]), stop(process)
shutil.rmtree(copy)
process = up(data)
a.pay(1, 2, 1), time.sleep(6)
say(a.cli("status")[1][-700:])
code, text = a.cli("backup", limit=40)
stop(process)
verdict(code, "the original refuses its own archive: " + text)
