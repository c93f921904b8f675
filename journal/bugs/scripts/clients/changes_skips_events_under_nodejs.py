"""A Node.js parent runs `changes --follow --cursor-file` with stdio "pipe", which is a socket pair. It is stopped before it has read
anything, and runs the command again. In the control the output is a pipe(2), which is not read either."""

from harness import (
    BINARY,
    CONTROL,
    Cluster,
    give_up,
    new_key,
    os,
    shutil,
    socket,
    subprocess,
    time,
    verdict,
)

c = Cluster().found()
cursor = f"{c.folder}/cursor"
c.run("changes", "--cursor", "now", "--cursor-file", cursor)
if CONTROL:
    ours, theirs = os.pipe()
else:
    ours, theirs = (s.detach() for s in socket.socketpair())
if shutil.which("node"):
    probe = 'console.log(require("child_process").spawnSync("readlink", ["/proc/self/fd/1"], { stdio: "pipe" }).stdout.toString().trim())'
    print(
        'Node.js gives a child, as stdio "pipe":',
        subprocess.check_output(["node", "-e", probe], text=True).strip(),
    )
child = subprocess.Popen(
    [BINARY, "changes", "--follow", "--cursor-file", cursor], stdout=theirs, env=c.env
)
keys = [new_key() for _ in range(50)]
for key in keys:
    c.call(0, "POST", "transfers", {"from": "1", "to": "2", "amount": 1}, key)[
        0
    ] == 201 or give_up("no payment")
time.sleep(2)
child.terminate(), child.wait(), os.close(ours)
again = c.run("changes", "--cursor-file", cursor)
lost = sum(key not in again for key in keys)
verdict(lost, f"{lost} of 50 payments were never read, and the cursor has passed them")
