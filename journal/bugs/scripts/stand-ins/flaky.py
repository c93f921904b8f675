"""A proxy in front of the rig's store. `rule(method, path)` gives None, "lose" (act, never answer), "reset" (act, close) or "throttle"."""

import http.client
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from harness import free_port


def put_before(c):
    c.rule = lambda method, path: None

    class Handler(BaseHTTPRequestHandler):
        protocol_version, wbufsize, disable_nagle_algorithm, link = (
            "HTTP/1.1",
            -1,
            True,
            None,
        )

        def log_message(self, *_):
            pass

        def go(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            fate = c.rule(self.command, self.path)
            status, headers, text = (
                503,
                [("Content-Length", "36")],
                b"<Error><Code>SlowDown</Code></Error>",
            )
            if fate != "throttle":
                self.link = self.link or http.client.HTTPConnection("127.0.0.1", c.port)
                self.link.request(self.command, self.path, body, dict(self.headers))
                answer = self.link.getresponse()
                status, headers, text = (
                    answer.status,
                    answer.getheaders(),
                    answer.read(),
                )
            if fate in ("lose", "reset"):
                time.sleep(60 * (fate == "lose"))
                self.close_connection = True
                return
            self.send_response_only(status)
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(text)

        do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = go

    class Server(ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(self, *_):
            pass

    port = free_port()
    threading.Thread(
        target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True
    ).start()
    c.archive = f"http://127.0.0.1:{port}/bucket/a"
    return c
