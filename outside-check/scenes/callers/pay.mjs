// Pays through the TypeScript package, each list of transfers beside the others. It makes garbage meanwhile, as any program does.
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

const { Client, keyFor } = await import(process.argv[2]);
const order = JSON.parse(readFileSync(0, "utf8"));
const client = new Client(order.nodes, order.token);
const recent = [];
setInterval(() => recent.push(Array.from({ length: 50_000 }, (_, n) => ({ n }))) > 20 && recent.shift(), 50);
console.log(JSON.stringify({ derived: keyFor(order.number, new Date(order.created)) }));

async function pay(transfers) {
  for (const { key, ...transfer } of transfers) {
    const start = performance.now();
    const { kind, code } = await client.transfer(key, transfer);
    console.log(JSON.stringify({ key, kind, code, seconds: (performance.now() - start) / 1000 }));
    await setTimeout(1000 * order.rest);
  }
}

await Promise.all(order.workers.map(pay));
process.exit(0);
