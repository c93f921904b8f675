"""ca.pem, which "is public", has been made readable by all. `rotate prepare` makes it its owner's alone. The control leaves that out."""

import atexit
import os
import shutil
import subprocess
import tempfile
from harness import BINARY, CONTROL, free_ports, verdict

folder = tempfile.mkdtemp()
atexit.register(shutil.rmtree, folder)
subprocess.run(
    [BINARY, "credentials", folder, "--hosts", "127.0.0.1"],
    check=True,
    capture_output=True,
)
os.chmod(folder, 0o755), os.chmod(f"{folder}/ca.pem", 0o644)
CONTROL or subprocess.run(
    [BINARY, "rotate", "prepare", folder, "--node", f"127.0.0.1:{free_ports(1)[0]}"],
    check=True,
    capture_output=True,
)
read = subprocess.run(
    ["cat", f"{folder}/ca.pem"], user="nobody", capture_output=True, text=True
)
verdict(
    read.returncode, f"another user's client: {read.stderr.strip() or 'reads ca.pem'}"
)
