"""What the kubelet does on a failed liveness probe, with the guide's preStop hook: the hook, SIGTERM, and a new container on the same emptyDir.
--control leaves the hook out."""

from harness import BIN, CONTROL, Cluster, say, subprocess, time, verdict

c = Cluster(4).up()
c.open(1001, 1000)
for n in c.root()[1][:2]:
    if not CONTROL:
        say(
            f"n{n}: leave exits with",
            subprocess.run(
                [BIN, "leave", "--data", c.data(n), "--timeout", "20s"],
                capture_output=True,
            ).returncode,
        )
    c.procs[n].terminate()
    c.procs[n].wait()
    c.start(n)
    time.sleep(40)
    probes = {
        p: [c.api(m, "GET", "/" + p)[0] for m in range(4)]
        for p in ("healthz", "servez", "readyz")
    }
    say(f"40 s after n{n}'s restart:", probes)
say(c.cli("status")[1])
verdict(
    503 in probes["servez"],
    "a restarted container stays leaving, and passes its liveness probe",
)
