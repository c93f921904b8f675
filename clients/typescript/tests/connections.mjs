// Fails unless a client judges broken and slow connections rightly. Its servers are its own.

import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import dns from "node:dns/promises";
import { once } from "node:events";
import { createServer } from "node:http";
import { syncBuiltinESMExports } from "node:module";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, newKey, NoAnswer, Refused } from "pennyrail";

const CLOSED = "http://127.0.0.1:1";

async function serve(context, handler) {
  const server = createServer(handler).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const released = (_, response) => response.writeHead(204, { "Idempotency-Key": "key" }).end();
const notFound = (_, response) => response.writeHead(404).end('{"status": 404, "code": "hold_not_found", "detail": ""}');
const releaseAt = (...nodes) => new Client(nodes, "token").releaseHold("1", "key");

// Linux gives a read this error when a firewall has rejected the retransmissions of a request.
test("a refused connection counts as unsent only if it was never open", async (context) => {
  let socket;
  subscribe("net.client.socket", (opened) => (socket = opened.socket));
  const error = Object.assign(new Error("read ECONNREFUSED"), { code: "ECONNREFUSED", syscall: "read" });
  const [cutOff, other] = [await serve(context, () => socket.destroy(error)), await serve(context, notFound)];
  await assert.rejects(releaseAt(cutOff, other), NoAnswer);
  await assert.rejects(releaseAt(CLOSED, other), Refused);
});

test("an address that is slow to connect is reached though the next is closed", async (context) => {
  const url = await serve(context, released);
  const tcp = process.binding("tcp_wrap").TCP.prototype;
  const connect = tcp.connect;
  context.mock.method(tcp, "connect", function (...target) {
    setTimeout(() => connect.apply(this, target), 400);
    return 0;
  });
  context.mock.method(dns, "lookup", async () => ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 })));
  syncBuiltinESMExports();
  await releaseAt(url.replace("127.0.0.1", "node.test"));
});

test("a proxy that switches protocols is passed over", { timeout: 30_000 }, async (context) => {
  const switches = (_, response) => response.writeHead(101, { Connection: "Upgrade", Upgrade: "websocket" }).end();
  await releaseAt(await serve(context, switches), await serve(context, released));
});

test("a firewall that demands a user agent lets the client through", async (context) => {
  await releaseAt(await serve(context, (request, response) => (request.headers["user-agent"] ? released(request, response) : response.writeHead(403).end())));
});

test("an answer counts if it came while the loop was busy", async (context) => {
  let requests = 0;
  const block = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2500);
  await releaseAt(await serve(context, (...exchange) => released(...exchange) && ++requests === 1 && setImmediate(block)));
  assert.equal(requests, 1);
});

test("a stall brings few dials, and no call waits for them", async (context) => {
  const url = await serve(context, (...exchange) => setTimeout(released, 20, ...exchange));
  await releaseAt(url);
  const hung = context.mock.method(process.binding("tcp_wrap").TCP.prototype, "connect", () => 0);
  await Promise.all(Array.from({ length: 13 }, () => releaseAt(url)));
  assert.ok([2, 3].includes(hung.mock.callCount()), `${hung.mock.callCount()} dials`);
});

test("no call waits for another that is slow", async (context) => {
  const held = [];
  const url = await serve(context, (...exchange) => held.push(exchange) === 50 && held.forEach((it) => released(...it)));
  await Promise.all(Array.from({ length: 50 }, () => releaseAt(url)));
  assert.equal(held.length, 50);
});

test("one call after another keeps one connection", async (context) => {
  const ports = new Set();
  const url = await serve(context, (request, response) => released(ports.add(request.socket.remotePort), response));
  for (let call = 0; call < 20; call++) await releaseAt(url);
  assert.equal(ports.size, 1);
});

const releases = (client, length) => Array.from({ length }, () => client.releaseHold("1", "key"));

/** Like a process that is short of time, it answers 256 requests in each interval, and the oldest first. */
function serveSlowly(context, intervalMs, requests) {
  const queue = [];
  const timer = setInterval(() => queue.splice(0, 256).forEach((exchange) => released(...exchange)), intervalMs);
  context.after(() => clearInterval(timer));
  return serve(context, (...exchange) => requests.push(queue.push(exchange)));
}

test("time in the queue is not a node's", async (context) => {
  const requests = [];
  const client = new Client([await serveSlowly(context, 500, requests)], "token", { timeoutMs: 60_000, attemptTimeoutMs: 4_000 });
  await Promise.all(releases(client, 3_000));
  assert.equal(requests.length, 3_000);
});

test("a new call is answered behind a backlog that cannot be", async (context) => {
  const client = new Client([await serveSlowly(context, 1_000, [])], "token", { timeoutMs: 8_000, attemptTimeoutMs: 8_000 });
  const backlog = [];
  for (let second = 0; second < 6; second++) {
    backlog.push(Promise.allSettled(releases(client, 1_000)));
    await sleep(1_000);
  }
  assert.ok(await Promise.race([client.releaseHold("1", "key").then(() => true), backlog[4].then(() => false)]));
  await Promise.all(backlog);
});

test("a value that JSON would drop or make null is refused, and an absent one is not", async (context) => {
  const client = new Client([await serve(context, notFound)], "token");
  const create = (max_amount) => client.createToken({ name: "gate", scopes: ["pay"], max_amount });
  for (const value of [NaN, Object(NaN), new Date(NaN), () => 5, Symbol(), 5n, new Set([5]), [undefined]]) {
    await assert.rejects(create(value), { code: "invalid_request" });
  }
  for (const value of [undefined, null, 5]) await assert.rejects(create(value), { code: "hold_not_found" });
});

test("a field that is a getter or is inherited is sent like any other", async (context) => {
  const bodies = [];
  const refuse = async (request, response) => {
    bodies.push(await json(request));
    response.writeHead(401).end('{"status": 401, "code": "unauthorized", "detail": ""}');
  };
  const [client, cap] = [new Client([await serve(context, refuse)], "token"), { name: "fares", period: 1, max: 700 }];
  class Fare {
    amount = 1;
    get cap() {
      return cap;
    }
    get label() {
      return "not the ledger's";
    }
  }
  await Promise.all(Array.from({ length: 50 }, () => client.transfer(newKey(), new Fare())));
  const sent = bodies.flatMap((body) => body.requests?.map((request) => request.body) ?? body);
  assert.deepEqual(sent, Array(50).fill({ amount: 1, cap }));
  await assert.rejects(client.createToken(Object.assign(Object.create({ max_amount: 5 }), { name: "gate" })));
  assert.deepEqual(bodies.find((body) => body.name), { name: "gate", max_amount: 5 });
});

test("an iterator's arguments are fixed when it is made", async (context) => {
  const echo = ({ url }, response) => response.end(JSON.stringify({ entries: [url], events: [url], cursor: "", caught_up: true }));
  const [client, options, since] = [new Client([await serve(context, echo)], "token"), { prefix: "0" }, new Date(0)];
  const [pages, entries] = [client.follow(options), client.entries("1", { since })];
  options.prefix = "1";
  since.setFullYear(2000);
  assert.match((await pages.next()).value.events[0], /prefix=0/);
  assert.match((await entries.next()).value, /since=1970/);
});

test("reads that wait for the archive hold up no other", async (context) => {
  const answerFresh = ({ url }, response) =>
    url.endsWith("fresh") && response.writeHead(404).end('{"status": 404, "code": "transfer_not_found", "detail": ""}');
  const client = new Client([await serve(context, answerFresh)], "token", { attemptTimeoutMs: 10_000 });
  const old = Array.from({ length: 300 }, () => client.lookUp("1", "old").catch(() => "held up"));
  assert.equal(await Promise.race([client.lookUp("1", "fresh"), ...old]), null);
  await Promise.all(old);
});

test("reads of a dead shard hold up no other", async (context) => {
  // A starved client opens its connections slowly, but one that holds a read back sends nothing.
  let [lastAt, longestSilence] = [undefined, 0];
  const answerHealthy = ({ url }, response) => {
    const now = performance.now();
    [lastAt, longestSilence] = [now, Math.max(longestSilence, now - (lastAt ?? now))];
    if (url.endsWith("healthy")) response.writeHead(404).end('{"status": 404, "code": "account_not_found", "detail": ""}');
  };
  const client = new Client([await serve(context, answerHealthy)], "token", { attemptTimeoutMs: 10_000 });
  const dead = Array.from({ length: 300 }, () => client.account("dead").catch(() => "held up"));
  assert.equal(await Promise.race([client.account("healthy"), ...dead]), null);
  assert.ok(longestSilence < 3_000, `it was held up for ${longestSilence} ms`);
  await Promise.all(dead);
});

test("reads that wait for the archive take no other kind's connection", async (context) => {
  const [ports, stuck] = [new Set(), []];
  const url = await serve(context, (request, response) => (request.method === "DELETE" ? released(ports.add(request.socket.remotePort), response) : stuck.push(response)));
  const [client, reads] = [new Client([url], "token", { timeoutMs: 60_000, attemptTimeoutMs: 60_000 }), []];
  while (reads.length < 3) {
    reads.push(client.lookUp("1", "old"));
    while (stuck.length < reads.length) await sleep(10);
    await releaseAt(url);
  }
  await assert.rejects(new Client([url], "token", { timeoutMs: 200 }).lookUp("1", "old"), NoAnswer);
  await releaseAt(url);
  stuck.forEach((response) => notFound(null, response));
  await Promise.allSettled(reads);
  assert.equal(ports.size, 1);
});

test("the connections that one kind of call has left idle serve another", async (context) => {
  const [ports, held] = [new Set(), []];
  const url = await serve(context, (request, response) => {
    ports.add(request.socket.remotePort);
    if (held.push(response) === 5) held.splice(0).forEach((it) => notFound(null, it));
  });
  const client = new Client([url], "token");
  await Promise.allSettled(Array.from({ length: 5 }, () => client.lookUp("1", "old")));
  await sleep(1100);
  await Promise.allSettled(Array.from({ length: 5 }, () => releaseAt(url)));
  assert.equal(ports.size, 5);
});

test("a lane that has lost a connection borrows none that may be as dead", async (context) => {
  const [forgotten, held] = [new Set(), []];
  const url = await serve(context, (request, response) => {
    if (request.method === "DELETE") return forgotten.has(request.socket) || released(request, response);
    forgotten.add(request.socket);
    request.socket.server.keepAliveTimeout = 60_000;
    if (held.push(response) === 5) held.forEach((it) => notFound(null, it));
  });
  await Promise.allSettled(Array.from({ length: 5 }, () => new Client([url], "token").lookUp("1", "old")));
  await releaseAt(url);
});
