"""Runs the chart's pods as plain processes, and has `restart-pods` replace them while payments go on. No Kubernetes takes part:
`Controller` plays the documented rules of a StatefulSet and of its disruption budget, behind a stand-in for `kubectl`.

It needs `pennyrail`, `helm` and `jq` on the path, and namespaces of its own: unshare -rmn python3 deploy/rehearse.py [--set ...]
"""

import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import yaml

DOMAIN = "ledger.default.svc"
HERE = Path(__file__).parent
KUBECTL = """#!/bin/sh
answer=$(jq -n '$ARGS.positional' --args -- "$@" | curl -s --noproxy '*' -d @- http://127.0.0.1:6443/)
[ "$answer" != refused ] && printf '%s\\n' "$answer"
"""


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
            "spec.nodeName": f"machine-{number}",
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{number % 3}",
        }
        self.env = {it["name"]: fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in self.container["env"]}
        # The pods share one network, so each has only its own address, unless it runs alone.
        self.everywhere = self.address
        # Whether the kubelet has yet to start its container, or to start it again.
        self.is_waiting = True

    def launch(self, container: dict[str, Any], **options: Any) -> subprocess.Popen[bytes]:
        def expand(word: str) -> str:
            word = re.sub(r"\$\((\w+)\)", lambda name: self.env[name[1]], word).replace("[::]", self.everywhere)
            return re.sub(r"(?<=[= ])/(data|witness|credentials)\b", lambda path: str(self.mounts[path[0]]), word)

        words = container["command"] + container.get("args", [])
        return subprocess.Popen([expand(word) for word in words], env=os.environ | self.env, **options)

    def start(self) -> None:
        for folder in self.mounts.values():
            folder.mkdir(exist_ok=True)
        for container in self.spec.get("initContainers", []):
            assert self.launch(container).wait() == 0
        self.process, self.is_waiting = self.launch(self.container), False

    def crash(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop(self) -> None:
        if "lifecycle" in self.container:
            assert self.launch(self.container["lifecycle"]["preStop"]["exec"]).wait() == 0
        self.process.terminate()
        assert self.process.wait(self.spec["terminationGracePeriodSeconds"]) == 0
        if any("emptyDir" in volume for volume in self.spec["volumes"]):
            shutil.rmtree(self.mounts["/data"])

    def passes(self, get: dict[str, Any], host: str = "") -> bool:
        url = f"{get['scheme'].lower()}://{host or f'{self.name}.{DOMAIN}'}:{get['port']}{get['path']}"
        try:
            urllib.request.urlopen(url, timeout=5, context=ssl.create_default_context(cafile=os.environ["PENNYRAIL_CA"])).close()
            return True
        except OSError:
            return False

    def is_ready(self) -> bool:
        return self.passes(self.container["readinessProbe"]["httpGet"])

    def await_probes(self) -> None:
        for get in (it["httpGet"] for name, it in self.container.items() if name.endswith("Probe")):
            until(f"{self.name} passes {get['path']}", lambda: self.passes(get))


def until(what: str, is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not is_so():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.2)


def render(root: Path, values: str) -> dict[str, Any]:
    """Each manifest's spec, by its kind."""
    values = f"image=pennyrail,archive={root}/archive,{values}"
    manifests = run("helm", "template", "ledger", HERE / "chart", "--kube-version=1.35.0", "--set", values, *sys.argv[1:])
    return {it["kind"]: it["spec"] for it in yaml.safe_load_all(manifests) if it}


class Controller:
    def __init__(self, root: Path) -> None:
        self.root, self.restarts, self.refusals, self.looks, self.has_failed = root, 0, 0, 0, False
        self.upgrade("found=true")
        count = self.manifests["StatefulSet"]["replicas"]
        self.pods: list[Pod] = [Pod(self.spec, number, root) for number in range(count)]

    def upgrade(self, values: str) -> None:
        self.manifests = render(self.root, values)
        # Any other strategy deletes the highest outdated pod of a parallel set at once, whatever the budget says.
        assert self.manifests["StatefulSet"].get("updateStrategy", {}).get("type") == "OnDelete", "an upgrade would restart a pod"
        self.spec = self.manifests["StatefulSet"]["template"]["spec"]

    def replace(self, number: int) -> None:
        assert not self.pods[number].is_waiting, "a pod was deleted that the ledger needs"
        self.pods[number].stop()
        run("pennyrail", "pay", "reserve:PNY", "1", "1")
        self.pods[number] = Pod(self.spec, number, self.root)
        self.pods[number].start()
        self.restarts += 1

    def describe(self, pod: Pod) -> dict[str, Any]:
        # A pod on a machine that is down shows as running.
        ready = {"type": "Ready", "status": str(pod.is_ready())}
        status = {"containerStatuses": [{"state": {"waiting" if pod.is_waiting else "running": {}}}], "conditions": [ready]}
        return {"metadata": {"name": pod.name, "labels": {"controller-revision-hash": str(pod.spec)}}, "status": status}

    def kubectl(self, words: list[str]) -> str:
        match words[2:]:
            case ["get", "statefulset", *_]:
                status = {"observedGeneration": 1, "updateRevision": str(self.spec)}
                return json.dumps({"metadata": {"generation": 1}, "spec": self.manifests["StatefulSet"], "status": status})
            case ["get", "pods", *_]:
                self.looks += 1
                return json.dumps({"items": [self.describe(pod) for pod in self.pods]})
            case ["create", "--raw", path, *_]:
                number = int(path.split("/")[-2].removeprefix("ledger-"))
                away = sum(pod is self.pods[number] or not pod.is_ready() for pod in self.pods)
                if away > self.manifests["PodDisruptionBudget"]["maxUnavailable"]:
                    self.refusals += 1
                    return "refused"
                self.replace(number)
            case ["delete", "pod", name, *_]:
                self.replace(int(name.removeprefix("ledger-")))
            case ["exec", name, "-c", "pennyrail", "--", *command]:
                pod = self.pods[int(name.removeprefix("ledger-"))]
                return pod.launch({"command": command}, stdout=subprocess.PIPE).communicate()[0].decode()
            case _:
                raise ValueError(words)
        return ""

    def serve(self) -> None:
        controller = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                answer = controller.kubectl(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(answer.encode())

        class Server(HTTPServer):
            def handle_error(self, request: Any, client_address: Any) -> None:
                controller.has_failed |= not isinstance(sys.exc_info()[1], ConnectionError)
                super().handle_error(request, client_address)

        threading.Thread(target=Server(("127.0.0.1", 6443), Handler).serve_forever, daemon=True).start()
        (self.root / "kubectl").write_text(KUBECTL)
        (self.root / "kubectl").chmod(0o755)
        os.environ["PATH"] = f"{self.root}:{os.environ['PATH']}"

    def restart_pods(self, *flags: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([HERE / "restart-pods", "ledger", "default", *flags])

    def assert_restarts_stop_at(self, count: int, values: str, *flags: str) -> None:
        self.upgrade(values)
        restarting = self.restart_pods(*flags)
        until(f"it has restarted {count}", lambda: self.restarts >= count or self.has_failed)
        looks = self.looks
        until("it has looked thrice", lambda: self.looks >= looks + 3 or self.has_failed)
        restarting.kill()
        assert restarting.wait() and not self.has_failed and self.restarts == count


def install(controller: Controller) -> None:
    root, pods = controller.root, controller.pods
    (root / "hosts").write_text("".join(f"{pod.address} {pod.name}.{DOMAIN}\n" for pod in pods))
    run("mount", "--bind", root / "hosts", "/etc/hosts")
    run("ip", "link", "set", "lo", "up")
    run("pennyrail", "credentials", root / "keys", "--hosts", f"*.{DOMAIN}")
    os.environ["PENNYRAIL_CA"] = str(root / "keys/ca.pem")
    os.environ["PENNYRAIL_TOKEN"] = (root / "keys/admin.token").read_text()
    os.environ["PENNYRAIL_NODE"] = ",".join(f"{pod.name}.{DOMAIN}:7100" for pod in pods)
    controller.serve()

    # The guide's next commands come before the first pod has its volume and its image.
    for pod in pods[1:]:
        pod.start()
    controller.assert_restarts_stop_at(0, "found=false")
    for pod in pods[1:]:
        pod.crash()

    # Alone, the first pod listens as the chart says. This is what `kubectl port-forward` dials.
    pods[0].everywhere = "[::]"
    pods[0].start()
    until("it answers on loopback", lambda: pods[0].passes({"scheme": "https", "port": 7101, "path": "/"}, "127.0.0.1"))
    pods[0].crash()
    pods[0].everywhere = pods[0].address

    for pod in pods:
        pod.start()
    for pod in pods:
        pod.await_probes()
    run("pennyrail", "currency", "PNY", "1000")
    run("pennyrail", "open", "1", "PNY")


def rehearse(controller: Controller) -> None:
    pods, is_persistent = controller.pods, "lifecycle" not in controller.pods[0].container
    if not is_persistent:
        for pod in (crashed := pods[1::3] + pods[2::3]):
            pod.crash()
            pod.is_waiting = True
        controller.assert_restarts_stop_at(0, "found=false")
        for pod in crashed:
            pod.start()
        until("every pod is ready", lambda: all(pod.is_ready() for pod in pods))

    for pod in pods[::3]:
        pod.crash()
    controller.upgrade("found=false")
    restarting = controller.restart_pods(*["--without-archive"] * is_persistent)
    until("it has asked twice", lambda: controller.refusals >= 2)
    assert controller.restarts == 0, "a pod was restarted while a zone was down"
    for pod in pods[::3]:
        pod.start()
    assert restarting.wait(300) == 0 and controller.restarts == len(pods)

    if not is_persistent:
        # Nothing can be copied off it once the archive is away.
        run("pennyrail", "drain", pods[-1].name, "--timeout=120s")
        until("it is empty", lambda: any(it["state"] == "idle" and it["drained"] for it in json.loads(run("pennyrail", "nodes", "--json"))["nodes"]))
    (controller.root / "archive").rename(controller.root / "away")
    until("no pod is ready", lambda: not any(pod.is_ready() for pod in pods))
    values = "found=false,nodeFlags={--log-level=info}"
    if is_persistent:
        controller.upgrade(values)
        assert controller.restart_pods("--without-archive").wait(300) == 0 and controller.restarts == 2 * len(pods)
    else:
        # The first new pod cannot join.
        controller.assert_restarts_stop_at(len(pods) + 1, values, "--without-archive")
    assert not controller.has_failed
    assert json.loads(run("pennyrail", "balance", "1", "--json"))["balance"] == controller.restarts


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        cluster = Controller(Path(folder))
        try:
            install(cluster)
            rehearse(cluster)
        finally:
            for process in (pod.process for pod in cluster.pods if hasattr(pod, "process")):
                process.kill()
                process.wait()
