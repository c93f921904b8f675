"""Files and values as Windows saves them, and a cursor file that is a link. Uses journal/bugs/scripts/clients/harness.py.
The argument is a checkout's clients/ folder. --control: plain UTF-8, no carriage return, no link."""

import pathlib
import sys

from harness import ARGS, CONTROL, Cluster, new_key, verdict

sys.path.insert(0, ARGS[0] + "/python/src")
from pennyrail import Client

c, wrong = Cluster(tls=True).found(), []
encoding, cr = ("utf-8", "") if CONTROL else ("utf-16", "\r")
ca, requests, stored, link = (
    pathlib.Path(c.folder, name)
    for name in ["ca.pem", "confirmed.txt", "cursor-on-the-volume", "cursor"]
)
ca.write_text(pathlib.Path(c.ca).read_text(), encoding)
try:
    Client(c.urls, c.token, ca=str(ca)).account("1")
except OSError as error:
    wrong.append(f"Python's ca: {error}")
requests.write_text(f"1,{new_key()}\r\n", encoding)
token = c.call(0, "POST", "tokens", {"name": "till", "scopes": ["pay"]})[1]["id"]
for command in [
    ("resume", "--only", requests),
    ("token", "revoke", token + cr),
    ("drain", "--undo", "2" + cr),
]:
    if (done := c.cli(*command)).returncode:
        wrong.append(f"{command[0]}: {done.stderr!r}")


def consume():
    """A new container, whose image links the cursor to a volume."""
    link.unlink(missing_ok=True)
    link.symlink_to(stored)
    return c.run(
        "changes", "--cursor", "now", "--cursor-file", stored if CONTROL else link
    )


stored.touch()
consume()
c.run("pay", 1, 2, 5)
if not consume():
    wrong.append(
        "changes: it replaced the link, left its target blank, and skipped the payment between two runs"
    )
print(*wrong, sep="\n")
verdict(wrong, f"{len(wrong)} of 5 inputs were misread")
