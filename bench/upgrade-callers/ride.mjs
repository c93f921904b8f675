// Rides through an upgrade with the TypeScript package, as ride.py does with the Python one.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, newKey } from "pennyrail";

const [CURRENCY, OPERATOR, RIDERS, FUNDS, PAUSE_MS] = ["TSC", 9_000_000_000, 24, 1_000_000, 200];
const [until, ...nodes] = process.argv.slice(2);
const client = new Client(nodes, process.env.PENNYRAIL_TOKEN);

function committed(outcome) {
  assert.equal(outcome.kind, "committed", `${outcome.kind}: ${outcome.cause ?? outcome.code}`);
  return outcome.value;
}

async function ride(card) {
  await client.openAccount(card, CURRENCY);
  committed(await client.transfer(newKey(), { from: `reserve:${CURRENCY}`, to: card, amount: FUNDS, wait: "settled" }));
  let fares = 0;
  for (; Date.now() < until * 1000; await sleep(PAUSE_MS)) {
    const [hold, key, left] = [newKey(), newKey(), FUNDS - ++fares];
    committed(await client.hold(hold, { account: card, amount: 9, expires_in_s: 600 }));
    const fare = { from: card, to: `${OPERATOR}`, amount: 1, hold, wait: "settled" };
    for (let attempt = 0; attempt < 2; attempt++) assert.equal(committed(await client.transfer(key, fare)).balance, left);
    assert.equal((await client.lookUp(card, key)).amount, 1);
    assert.equal((await client.account(card)).available, left);
  }
  let balance = FUNDS - fares;
  for await (const entry of client.entries(card)) assert.equal(entry.balance, balance++);
  assert.equal(balance, FUNDS + 1);
  return fares;
}

async function follow(key, sequences) {
  for await (const { events } of client.follow({ prefix: BigInt(`0x${key}`).toString(2).padStart(64, "0") })) {
    for (const event of events) if (event.type === "entry") sequences.add(event.sequence);
  }
}

await client.createCurrency(CURRENCY, RIDERS * FUNDS);
const [operator, followed] = [await client.openAccount(`${OPERATOR}`, CURRENCY), new Set()];
void follow(operator.key, followed);
const rides = await Promise.all(Array.from({ length: RIDERS }, (_, rider) => ride(`${OPERATOR + 1 + rider}`)));
const fares = rides.reduce((sum, count) => sum + count);
assert.equal((await client.account(`${OPERATOR}`)).balance, fares);
while (followed.size < fares && Date.now() < until * 1000 + 30_000) await sleep(PAUSE_MS);
assert.deepEqual(followed, new Set(Array.from({ length: fares }, (_, index) => index + 1)));
console.log(`Node.js: ${fares} fares, each answered rightly, and in the statements and the feed`);
process.exit();
