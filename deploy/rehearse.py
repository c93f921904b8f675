"""Runs the chart's pods as plain processes, and replaces each in turn while payments go on. No Kubernetes takes part.

It needs `pennyrail` and `helm` on the path, and namespaces of its own: unshare -rmn python3 deploy/rehearse.py [--set ...]
"""

import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

import yaml

DOMAIN = "ledger.default.svc"


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


class Pod:
    def __init__(self, spec: dict[str, Any], number: int, root: Path) -> None:
        self.spec, self.name, self.address = spec, f"ledger-{number}", f"127.0.1.{number + 1}"
        self.container = spec["containers"][0]
        self.mounts = {"/data": root / self.name, "/witness": root / "witness", "/credentials": root / "keys/node"}
        assert sorted(self.mounts) == sorted(mount["mountPath"] for mount in self.container["volumeMounts"])
        fields = {
            "metadata.name": self.name,
            "status.podIP": self.address,
            "spec.nodeName": f"machine-{number}",
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{number % 3}",
        }
        self.env = {it["name"]: fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in self.container["env"]}

    def launch(self, container: dict[str, Any]) -> subprocess.Popen[bytes]:
        def expand(word: str) -> str:
            word = re.sub(r"\$\((\w+)\)", lambda name: self.env[name[1]], word)
            return re.sub(r"(?<=[= ])/(data|witness|credentials)\b", lambda path: str(self.mounts[path[0]]), word)

        words = container["command"] + container.get("args", [])
        return subprocess.Popen([expand(word) for word in words], env=os.environ | self.env)

    def start(self) -> None:
        for folder in self.mounts.values():
            folder.mkdir(exist_ok=True)
        for container in self.spec.get("initContainers", []):
            assert self.launch(container).wait() == 0
        self.process = self.launch(self.container)

    def stop(self) -> None:
        if "lifecycle" in self.container:
            assert self.launch(self.container["lifecycle"]["preStop"]["exec"]).wait() == 0
        self.process.terminate()
        assert self.process.wait(self.spec["terminationGracePeriodSeconds"]) == 0
        if any("emptyDir" in volume for volume in self.spec["volumes"]):
            shutil.rmtree(self.mounts["/data"])

    def await_probes(self) -> None:
        trust, deadline = ssl.create_default_context(cafile=os.environ["PENNYRAIL_CA"]), time.monotonic() + 120
        for probe in (it["httpGet"] for name, it in self.container.items() if name.endswith("Probe")):
            url = f"{probe['scheme'].lower()}://{self.name}.{DOMAIN}:{probe['port']}{probe['path']}"
            while True:
                try:
                    urllib.request.urlopen(url, timeout=5, context=trust).close()
                    break
                except OSError:
                    assert self.process.poll() is None and time.monotonic() < deadline, url
                    time.sleep(0.2)


def render(root: Path, found: bool) -> list[Pod]:
    values = f"image=pennyrail,archive={root}/archive,found={json.dumps(found)}"
    chart = Path(__file__).parent / "chart"
    manifests = run("helm", "template", "ledger", chart, "--kube-version=1.35.0", "--set", values, *sys.argv[1:])
    [nodes] = [it["spec"] for it in yaml.safe_load_all(manifests) if it["kind"] == "StatefulSet"]
    return [Pod(nodes["template"]["spec"], number, root) for number in range(nodes["replicas"])]


def rehearse(root: Path, pods: list[Pod]) -> None:
    (root / "hosts").write_text("".join(f"{pod.address} {pod.name}.{DOMAIN}\n" for pod in pods))
    run("mount", "--bind", root / "hosts", "/etc/hosts")
    run("ip", "link", "set", "lo", "up")
    run("pennyrail", "credentials", root / "keys", "--hosts", f"*.{DOMAIN}")
    os.environ["PENNYRAIL_CA"] = str(root / "keys/ca.pem")
    os.environ["PENNYRAIL_TOKEN"] = (root / "keys/admin.token").read_text()
    os.environ["PENNYRAIL_NODE"] = ",".join(f"{pod.name}.{DOMAIN}:7100" for pod in pods)
    for pod in pods:
        pod.start()
    for pod in pods:
        pod.await_probes()
    run("pennyrail", "currency", "PNY", "1000")
    run("pennyrail", "open", "1", "PNY")

    for number, successor in reversed(list(enumerate(render(root, found=False)))):
        pods[number].stop()
        run("pennyrail", "pay", "reserve:PNY", "1", "1")
        pods[number] = successor
        successor.start()
        successor.await_probes()
    assert json.loads(run("pennyrail", "balance", "1", "--json"))["balance"] == len(pods)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        all_pods = render(Path(folder), found=True)
        try:
            rehearse(Path(folder), all_pods)
        finally:
            for process in (pod.process for pod in all_pods if hasattr(pod, "process")):
                process.kill()
                process.wait()
