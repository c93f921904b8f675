"""A restore with --without-fence sees that the old nodes take connections, and waits. `fence --stopped` is then run where the old archive
cannot be read (a rename stands in for the missing mount). The control can read it. Harness: journal/bugs/scripts/fence."""

import os
import shutil
from harness import CONTROL, Cluster, DIR, need, run, say, until, verdict

F, copy = DIR + "/fence", DIR + "/copy"
a, b = Cluster(3, ["--fence", F]).up("--fence", F), Cluster(3)
a.open(1, 100), a.open(2), a.open(3)
name = a.backup()
until(lambda: run(["cp", "-aT", a.archive, copy])[0] == 0, 10, "no copy")
shutil.rmtree(F)
code, text = b.init(
    "--restore",
    name,
    "--from",
    copy,
    "--replace",
    a.id,
    "--destroyed",
    a.id,
    "--without-fence",
    "--nodes",
    "3",
)
need(code == 0 and "takes connections" in text, text)
say(text)
CONTROL or os.rename(copy, copy + ".away")
code, text = b.cli("fence", "--stopped", a.id)
CONTROL or os.rename(copy + ".away", copy)
say(code, text)
code and verdict(False, "refused")
b.start()
until(lambda: b.cli("audit")[0] == 0, 30), b.cli("resume")
got = [c.pay(1, to, 100)[0] for c, to in ((a, 2), (b, 3))]
verdict(got == [201, 201], f"both clusters spend the same 100: {got}")
