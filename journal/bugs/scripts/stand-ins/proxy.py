"""Delays every byte by half of RTT ms. Arguments: RTT, then FROM:TO ports on loopback."""

import asyncio
import sys
import time

HALF = float(sys.argv[1]) / 2000


async def pipe(r, w):
    q = asyncio.Queue()

    async def out():
        while True:
            at, data = await q.get()
            if at > time.time():
                await asyncio.sleep(at - time.time())
            if not data or w.is_closing():
                return w.close()
            w.write(data)

    task = asyncio.create_task(out())
    try:
        while data := await r.read(1 << 16):
            q.put_nowait((time.time() + HALF, data))
    except OSError:
        pass
    q.put_nowait((time.time() + HALF, b""))
    await task


async def main():
    for pair in sys.argv[2:]:
        a, b = map(int, pair.split(":"))

        async def serve(r, w, b=b):
            try:
                r2, w2 = await asyncio.open_connection("127.0.0.1", b)
            except OSError:
                return w.close()
            await asyncio.gather(pipe(r, w2), pipe(r2, w))

        await asyncio.start_server(serve, "127.0.0.1", a)
    await asyncio.Event().wait()


asyncio.run(main())
