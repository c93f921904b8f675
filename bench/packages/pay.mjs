// Makes calls from many callers in one process, and checks every answer and the balances. `run` says how to start it.

import assert from "node:assert/strict";

import { Client, newKey } from "pennyrail";

const [ACCOUNTS, RUN_MS] = [1000, 5000];
const [kind, callers, ...nodes] = process.argv.slice(2);
const client = new Client(nodes, process.env.PENNYRAIL_TOKEN);

async function payersBalances() {
  const balances = [];
  for (let id = 101; id <= ACCOUNTS; id++) balances[id] = (await client.account(`${id}`)).balance;
  return balances;
}

const [books, waits] = [await payersBalances(), []];
const [start, before] = [performance.now(), process.cpuUsage()];

/** A few payees get most of the payments. A trip is a hold and its capture. */
async function pay() {
  for (let began; (began = performance.now()) < start + RUN_MS; waits.push(performance.now() - began)) {
    const [payer, payee] = [101 + Math.floor(Math.random() * (ACCOUNTS - 100)), Math.floor(100 ** Math.random())];
    const payment = { from: `${payer}`, to: `${payee}`, amount: 1 + (payer % 7), wait: "committed" };
    if (kind === "reads" || kind === "openings") {
      const id = `${kind === "reads" ? payer : ACCOUNTS + Math.ceil(Math.random() * 2 ** 52)}`;
      assert.equal((await (kind === "reads" ? client.account(id) : client.openAccount(id, "PNY"))).id, id);
      continue;
    }
    if (kind === "trips") {
      payment.hold = newKey();
      assert.equal((await client.hold(payment.hold, { account: payment.from, amount: 9, expires_in_s: 600 })).value?.account, payment.from);
      waits.push(performance.now() - began);
      began = performance.now();
    }
    const outcome = await client.transfer(newKey(), payment);
    if (outcome.value?.from !== payment.from) assert.fail(`${outcome.kind}: ${outcome.cause ?? outcome.code}`);
    books[payer] -= payment.amount;
  }
}

await Promise.all(Array.from({ length: Number(callers) }, pay));
const [{ user, system }, rate] = [process.cpuUsage(before), Math.round((waits.length * 1000) / (performance.now() - start))];
assert.deepEqual(await payersBalances(), books);
const [p50, p99] = [0.5, 0.99].map((share) => Float64Array.from(waits).sort()[Math.floor(waits.length * share)].toFixed(1));
const cost = Math.round((user + system) / waits.length);
console.log(`Node.js, ${kind}, ${callers} callers: ${rate} a second, ${cost} µs each, p50 ${p50} ms, p99 ${p99} ms`);
