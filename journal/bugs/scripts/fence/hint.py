"""`init` refuses --fence ARCHIVE/fence and is run without it, but a node still has it. In the control no node has."""

from harness import CONTROL, Cluster, need, verdict

a = Cluster(1)
wrong = ["--fence", a.archive + "/fence"]
need(a.init("--replicas", "1", *wrong)[0], "not refused")
a.flags = [] if CONTROL else wrong
name = a.up("--replicas", "1").backup()
a.kill()
code, text = Cluster(1).init("--restore", name, "--from", a.archive, "--replace", a.id)
verdict(code != 0, text.splitlines()[0])
