// Fails unless a read is answered while many others wait for a shard that is out. Its server is its own.

import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "pennyrail";

const missing = '{"status": 404, "code": "account_not_found", "detail": ""}';
const server = createServer(({ url }, response) => url.endsWith("healthy") && response.writeHead(404).end(missing));
await once(server.listen(0, "127.0.0.1"), "listening");
const client = new Client([`http://127.0.0.1:${server.address().port}`], "token", { attemptTimeoutMs: 10_000 });
for (let count = 0; count < 300; count++) client.account("dead").catch(() => null);
process.exit(await Promise.race([client.account("healthy").then(() => 0), sleep(3_000, 3)]));
