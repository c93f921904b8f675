// Pays through one TypeScript client, with a task for each list of transfers, so that the package gathers them.
import { json } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";

const { Client } = await import(process.argv[2]);
const order = await json(process.stdin);
const client = new Client(order.nodes, order.token);
const rest = 1000 * order.rest;

async function pay(transfers) {
  for (const transfer of transfers) {
    const { key, ...contents } = transfer;
    const start = Date.now() / 1000;
    const { kind, code, value } = await client.transfer(key, contents);
    console.log(JSON.stringify({ transfer, kind, code, value, start, end: (Date.now() + 1) / 1000 }));
    await setTimeout(rest - (Date.now() % rest));
  }
}

await Promise.all(order.workers.map(pay));
process.stdout.write("", () => process.exit(0));
