"""Just enough HTTP/1.1. It never retries, so every attempt is in the record."""

import asyncio
import asyncio.sslproto
import json
import ssl
from functools import cache
from urllib.parse import urlsplit

# Each connection clears a buffer of this size, and a paused node makes a process open a thousand at once.
asyncio.sslproto.SSLProtocol.max_size = 32 * 1024


@cache
def trusting(ca):
    return ssl.create_default_context(cafile=ca)


class Endpoint:
    def __init__(self, url, token, ca):
        self.url = urlsplit(url)
        self.tls = trusting(ca) if self.url.scheme == "https" else None
        self.headers = {"Host": self.url.netloc, "Content-Type": "application/json"}
        if token:
            self.headers["Authorization"] = f"Bearer {token}"
        self.idle = []

    async def call(self, method, path, body, headers, patience):
        """The status and the JSON reply; 0 and None if there was no whole answer in time."""
        status, reply, heard = await self.exchange(method, path, body, headers, patience)
        try:
            return status, json.loads(reply) if status else None, heard
        except ValueError:
            return status, {"not_json": reply[:200].decode(errors="replace")}, heard

    async def exchange(self, method, path, body, headers, patience):
        payload = body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
        fields = {**self.headers, **headers, "Content-Length": len(payload)}
        head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in fields.items())
        writer = None
        try:
            async with asyncio.timeout(patience):
                reader, writer = await self.connection()
                writer.write(head.encode() + b"\r\n" + payload)
                answer = await read_answer(reader)
        except (OSError, EOFError):
            if writer:
                writer.transport.abort()
            return 0, b"", {}
        if answer[2].get("connection") == "close":
            writer.transport.abort()
        else:
            self.idle.append((reader, writer))
        return answer

    async def connection(self):
        while self.idle:
            reader, writer = self.idle.pop()
            if not (reader.at_eof() or writer.is_closing()):
                return reader, writer
            writer.transport.abort()
        return await asyncio.open_connection(self.url.hostname, self.url.port, ssl=self.tls)

    def close(self):
        while self.idle:
            self.idle.pop()[1].transport.abort()


async def read_answer(reader):
    status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    body = await reader.readexactly(int(headers.get("content-length", 0)))
    return int(status.split()[1]), body, headers


async def is_dead(reader, writer):
    """Whether the other end has forgotten a connection that looks open. Its kernel then resets it at the first byte.

    The request is unfinished, so a server that still held the connection would wait for the rest.
    """
    if writer.is_closing() or reader.at_eof():
        return False
    writer.write(b"G")
    try:
        await asyncio.wait_for(reader.read(1), 1)
    except OSError as error:
        return isinstance(error, ConnectionResetError)
    return False
