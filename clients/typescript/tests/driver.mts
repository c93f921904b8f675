/**
 * Makes the calls that `crates/pennyrail/tests/clients/packages` asks for, with the installed package.
 *
 * The argument is the client's settings. Each line of input is a list of calls, which are made at once, and each line
 * of output is the list of their results. The Python package has a driver that speaks the same JSON.
 * In a call, `{"float": "NaN"}` stands for that number.
 */

import { createInterface } from "node:readline";

import { Client, Incomplete, NoAnswer, type Outcome, Refused, keyFor, newKey } from "pennyrail";

const settings = JSON.parse(process.argv[2]);
const { attempt_timeout_ms: attemptTimeoutMs, zone } = settings.more;
const client = new Client(settings.nodes, settings.token, { timeoutMs: settings.timeout_ms, attemptTimeoutMs, zone });

// A timeout must outlive a collection of garbage, which a busy program has often.
setInterval(() => globalThis.gc?.(), 500).unref();

function describeError(error: NoAnswer | Refused): string {
  return error instanceof Refused ? error.code : "no_answer";
}

function describe(outcome: Outcome<unknown>): object {
  switch (outcome.kind) {
    case "committed":
      return outcome;
    case "rejected":
      return { kind: outcome.kind, code: outcome.code, replayed: outcome.replayed };
    case "conflict":
      return { kind: outcome.kind };
    case "unknown":
      return { kind: outcome.kind, cause: describeError(outcome.cause) };
  }
}

export function uncheckedOutcomesAreTypeErrors(outcome: Outcome<unknown>) {
  // @ts-expect-error: it may not be committed.
  console.log(outcome.value);
  // @ts-expect-error: what is not committed need not be rejected.
  if (outcome.kind !== "committed") console.log(outcome.code);
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

async function perform(name: string, args: any[]): Promise<unknown> {
  if (name === "new_key") return newKey();
  if (name === "key_for") return keyFor(args[0], new Date(args[1]));
  if (name === "entries") {
    const [account, pageSize, ...times] = args;
    const [since, until] = times.map((time) => new Date(time));
    return all(client.entries(account, { pageSize, since, until }));
  }
  if (name === "accounts") return all(client.accounts({ pageSize: args[0], label: args[1] && [args[1], args[2]] }));
  if (name === "accounts_with") return all(client.accounts(args[0]));
  if (name === "balances") return all(client.balances(new Date(args[0]), args[1]));
  if (name === "balance_at") return client.balanceAt(args[0], new Date(args[1]));
  if (name === "find_transfers") return all(client.findTransfers(args[0]));
  if (name === "then_change") {
    const [changes, [method, ...rest]] = args;
    const result = perform(method, rest);
    Object.assign(rest.at(-1), changes);
    return result;
  }
  if (name === "changes") return client.changes({ cursor: args[0] });
  if (name === "follow") {
    const pages = [];
    for await (const page of client.follow({ limit: args[0] })) {
      if (page.events.length === 0) return pages;
      pages.push(page);
    }
  }
  const method = name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  const result = await (client as any)[method](...args);
  return result?.kind ? describe(result) : (result ?? null);
}

async function attempt([name, ...args]: [string, ...unknown[]]): Promise<unknown> {
  try {
    return await perform(name, args);
  } catch (error) {
    if (error instanceof NoAnswer || error instanceof Refused) return { error: describeError(error) };
    if (error instanceof Incomplete) return { error: "incomplete" };
    throw error;
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await Promise.all(JSON.parse(line, (_, value) => (value?.float ? Number(value.float) : value)).map(attempt))));
}
