"""PENNYRAIL=... python3 show.py MODE VALUE. The archive is moto_server, behind a proxy that can delay answers and shift their Date.
slow DELAY    every answer of the store, whose clock is right, takes DELAY s. All nodes restart with clocks 5 minutes ahead. Exits 1 if an entry is misdated
step DELAY    the same, but the clocks step while the nodes run
blip SKEW     the store's clock drifts SKEW s ahead. The leader's is a minute ahead for 5 s, and is set right. Exits 1 if payments then stop
roll SKEW     the same, but the nodes are restarted one by one instead"""

from harness import (
    Machines,
    atexit,
    key,
    need,
    os,
    say,
    seconds_of,
    socket,
    subprocess,
    sys,
    time,
    until,
    verdict,
)
import email.utils
import http.server
import threading

MODE, VALUE = sys.argv[1], float(sys.argv[2])
with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
moto = subprocess.Popen(
    ["moto_server", "-H", "127.0.0.1", "-p", str(port)],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
atexit.register(moto.kill)
delay = skew = 0


def ask(method, path, body=None, headers={}):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    try:
        connection.request(method, path, body, headers)
        answer = connection.getresponse()
        return answer, answer.read()
    except OSError:
        return None


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        answer, body = ask(
            self.command,
            self.path,
            self.rfile.read(int(self.headers.get("Content-Length", 0))),
            dict(self.headers),
        )
        time.sleep(delay)
        self.send_response_only(answer.status)
        self.send_header(
            "Date", email.utils.formatdate(time.time() + skew, usegmt=True)
        )
        [
            self.send_header(*it)
            for it in answer.getheaders()
            if it[0].lower() not in ("date", "transfer-encoding")
        ]
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_HEAD = do_POST = do_DELETE = do_GET


proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
proxy.socket.listen(128)
proxy.handle_error = lambda *_: None
threading.Thread(target=proxy.serve_forever, daemon=True).start()
until(lambda: ask("PUT", "/ledger"), 40, "no moto")
os.environ.update(
    AWS_ACCESS_KEY_ID="made-up",
    AWS_SECRET_ACCESS_KEY="made-up-secret",
    AWS_REGION="us-east-1",
    AWS_ALLOW_HTTP="true",
)
c = Machines(3)
c.archive = f"http://127.0.0.1:{proxy.server_port}/ledger/a"
c.up(
    *["--lease", "8s"] * (MODE in ("blip", "roll"))
)  # A short lease only makes the looks frequent.
rider, shop = c.open(1001, 10000), c.open(1002)
time.sleep(2)
leader, voters = c.root()
if MODE in ("slow", "step"):
    delay = VALUE
    if MODE == "slow":
        c.kill()
        c.shift(voters, 300)
        c.start()
    else:
        c.shift(voters, 300)
    end, early = time.time() + 15, 0
    while time.time() < end:
        early += c.pay(leader, rider, shop, 1, key(280))[0] == 201
        c.pay(leader, rider, shop, 1)
        time.sleep(0.05)
    entries = c.api(0, "GET", f"/v1/accounts/{rider}/entries?limit=1000")[1]["entries"]
    wrong = sum(seconds_of(it["time"]) > time.time() + 3 for it in entries)
    verdict(
        wrong or early,
        f"{wrong} of {len(entries)} entries are dated 5 minutes ahead, and {early} keys from 280 s ahead were paid",
    )
for step in range(1, 11):
    skew = VALUE * step / 10
    time.sleep(1.5)
need(c.pay(0, rider, shop, 1)[0] == 201, "the drift alone stops payments")
if MODE == "blip":
    c.shift([leader], 60)
    time.sleep(5)
    need(c.pay(0, rider, shop, 1)[0] == 201, "the wrong clock stops payments")
    c.set_right([leader])
else:
    for n in voters:
        c.kill(n)
        c.start(n)
        time.sleep(4)
time.sleep(8)
status, answer = c.outcome(40, leader, rider, shop, 1)
say([it[:150] for it in c.cli("status")[1].splitlines() if "clock" in it])
verdict(status != 201, f"a payment gets {status} {answer.get('code')}")
