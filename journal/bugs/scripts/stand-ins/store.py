"""A small S3 in memory, on loopback. GET /delay/SECONDS makes each later request take that long; a negative number gives 503."""

import sys
import time
import hashlib
import threading
import re
import json
import email.utils
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

OBJECTS, D, L, N = {}, [0.0], threading.Lock(), [0]


class H(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1
    disable_nagle_algorithm = True

    def log_message(s, *a):
        pass

    def go(s):
        body = s.rfile.read(int(s.headers.get("Content-Length", 0)))
        d = D[0]
        if s.path.startswith("/delay/"):
            D[0] = float(s.path[7:])
            r = 200, b"", {}
        elif s.path == "/count":
            r = (
                200,
                json.dumps(
                    {
                        "marks": sum("marks/" in k for k in list(OBJECTS)),
                        "objects": len(OBJECTS),
                        "requests": N[0],
                    }
                ).encode(),
                {},
            )
        elif d < 0:
            r = 503, b"", {}
        else:
            time.sleep(d / 2)
            with L:
                N[0] += 1
                r = s.act(body)
            time.sleep(d / 2)
        s.send_response(r[0])
        s.send_header("Content-Length", len(r[1]))
        for k, v in r[2].items():
            s.send_header(k, v)
        s.end_headers()
        if s.command != "HEAD":
            s.wfile.write(r[1])

    def act(s, body):
        u = urlsplit(s.path)
        q = dict(parse_qsl(u.query, True))
        k = unquote(u.path)[1:].partition("/")[2]
        if s.command == "PUT":
            if s.headers.get("If-None-Match") and k in OBJECTS:
                return 412, b"", {}
            if (
                s.headers.get("If-Match")
                and OBJECTS.get(k, (0, 0))[1] != s.headers["If-Match"]
            ):
                return 412, b"", {}
            OBJECTS[k] = body, '"%s"' % hashlib.md5(body).hexdigest(), time.time()
            return 200, b"", {"ETag": OBJECTS[k][1]}
        if s.command == "DELETE":
            OBJECTS.pop(k, 0)
            return 204, b"", {}
        if s.command == "POST":
            ks = re.findall("<Key>(.*?)</Key>", body.decode())
            [OBJECTS.pop(x, 0) for x in ks]
            return (
                200,
                (
                    "<DeleteResult>%s</DeleteResult>"
                    % "".join(f"<Deleted><Key>{x}</Key></Deleted>" for x in ks)
                ).encode(),
                {},
            )
        if not k:
            p, after, rows = (
                q.get("prefix", ""),
                q.get("continuation-token") or q.get("start-after", ""),
                {},
            )
            for x in sorted(x for x in OBJECTS if x.startswith(p)):
                if q.get("delimiter") and "/" in x[len(p) :]:
                    x = p + x[len(p) :].split("/")[0] + "/"
                    row = (
                        f"<CommonPrefixes><Prefix>{escape(x)}</Prefix></CommonPrefixes>"
                    )
                else:
                    row = f"<Contents><Key>{escape(x)}</Key><Size>{len(OBJECTS[x][0])}</Size><ETag>{OBJECTS[x][1]}</ETag><LastModified>{time.strftime('%Y-%m-%dT%H:%M:%S.000Z', time.gmtime(OBJECTS[x][2]))}</LastModified></Contents>"
                if x > after:
                    rows[x] = row
            n = int(q.get("max-keys", 1000))
            ks = list(rows)[:n]
            more = len(rows) > n
            tail = (
                f"<NextContinuationToken>{ks[-1]}</NextContinuationToken>"
                if more
                else ""
            )
            return (
                200,
                f"<ListBucketResult><IsTruncated>{str(more).lower()}</IsTruncated>{''.join(sorted((rows[x] for x in ks), key=lambda r: r[:5]))}{tail}</ListBucketResult>".encode(),
                {},
            )
        if k not in OBJECTS:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        b, tag, at = OBJECTS[k]
        h = {"ETag": tag, "Last-Modified": email.utils.formatdate(at, usegmt=True)}
        if r := s.headers.get("Range"):
            a, z = r[6:].split("-")
            a, z = (
                (int(a), min(int(z or len(b)), len(b) - 1))
                if a
                else (max(0, len(b) - int(z)), len(b) - 1)
            )
            return 206, b[a : z + 1], {**h, "Content-Range": f"bytes {a}-{z}/{len(b)}"}
        return 200, b, h

    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = go


class S(ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(s, *a):
        pass


S(("127.0.0.1", int(sys.argv[1])), H).serve_forever()
