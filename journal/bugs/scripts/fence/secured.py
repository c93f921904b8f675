import http
import json
import ssl
import types
import harness
from harness import BIN, Cluster, DIR, need, run

keys = DIR + "/keys"
need(run([BIN, "credentials", keys, "--hosts", "127.0.0.1"])[0] == 0, "no credentials")


def cluster(fence=None, count=3, **more):
    c = Cluster(
        count,
        ["--credentials", keys + "/node"],
        env={
            "PENNYRAIL_CA": keys + "/ca.pem",
            **({"PENNYRAIL_FENCE": DIR + fence} if fence else {}),
        },
        **more,
    )
    c.token = open(keys + "/admin.token").read().strip()
    return c


def token(c, name, *flags):
    text = c.must("token", "create", name, *flags, "--json")
    return json.loads(text[text.index("{") :])


context = ssl.create_default_context(cafile=keys + "/ca.pem")


def https(*where, **more):
    return http.client.HTTPSConnection(*where, context=context, **more)


harness.http = types.SimpleNamespace(
    client=types.SimpleNamespace(
        HTTPConnection=https, HTTPException=http.client.HTTPException
    )
)
