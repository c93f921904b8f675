"""A load that rises and falls, unevenly over the keys, and that the cluster should carry without refusing any.

Like a flood it pays 1 at a time into sinks. But each batch is sent until all of it has an outcome, so a sink's balance is known exactly.
"""

import asyncio
import time

from record import EIGHTHS
from recorder.api import each
from recorder.flood import SIZE, Flood, dated, send

TRIES = 40


class Tide:
    def __init__(self, api):
        self.api = api
        self.streams = [Flood(api, payers, api.rng.choice(EIGHTHS)) for payers in EIGHTHS]
        self.weights = [api.rng.choice((1, 1, 2, 4)) for _ in self.streams]

    async def open(self):
        await each(self.streams, Flood.open, at_once=1)

    async def flow(self, first, last, seconds):
        """From `first` transfers a second to `last`, in a straight line."""
        begin = due = time.time()
        async with asyncio.TaskGroup() as group:
            while due < begin + seconds:
                await asyncio.sleep(due - time.time())
                group.create_task(self.pay(*self.api.rng.choices(self.streams, self.weights)))
                due += SIZE / (first + (last - first) * (due - begin) / seconds)

    async def pay(self, stream):
        body = dated(stream.template, self.api.rng)
        for _ in range(TRIES):
            line = await send(self.api, stream.sink, body)
            if line["paid"] == SIZE:
                break
            await asyncio.sleep(0.25)
        self.api.writer.write("tide", **line)

    async def count(self):
        await each(self.streams, Flood.count)
