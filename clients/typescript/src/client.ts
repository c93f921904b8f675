/** The calls that a wallet makes. */

import type { Lane } from "./connections.js";
import { encode, HOLD_FIELDS, invalid, TOKEN_FIELDS, TRANSFER_FIELDS, withOwnFields } from "./encoding.js";
import { Incomplete, NoAnswer, Refused } from "./errors.js";
import { Gatherer } from "./gathering.js";
import type { Answer, Form } from "./judging.js";
import { newKey } from "./keys.js";
import * as models from "./models.js";
import type { Outcome } from "./outcomes.js";
import { Spread } from "./spread.js";
import { type Call, type Options, RefusedRetry, Transport } from "./transport.js";

/** A node that changes a token waits up to 2 s for a shard that is down, and as long again for a node that is. */
const TOKEN_WAIT_MS = 4_000;

/** A call that goes through many shards or files is given this much longer, which outlasts a node's own wait for one shard. */
const SURVEY_WAIT_MS = 4_000;

/** A node says this of a page whose work goes on at its shard. Such a page is given so many timeouts. */
const STILL_SEARCHING = "the archive is still being searched";
const MAX_SEARCHES = 30;

/** How long each request of a follower waits for an event. */
const FOLLOWER_WAIT_MS = 2_000;

/** The refusals that follow from a request and its token's grant, neither of which changes between attempts. */
const LASTING: models.Code[] = ["invalid_request", "body_too_large", "forbidden"];

// The fields by which each success is told from a proxy's own JSON.
const ACCOUNT = ["id", "currency", "key"];
const AUDIT = ["currencies"];
const CAP_TOTALS = ["sequence", "caps"];
const CHANGES = ["events", "cursor", "caught_up"];
const CURRENCY = ["code", "supply", "reserve"];
const HOLD = ["id", "account", "amount", "expires_at"];
const HOLDS = ["holds"];
const LABELS = ["labels", "version"];
const PAST_BALANCE = ["account", "balance", "sequence"];
const PAST_TRANSFER = ["id", "status", "from", "to", "amount", "time"];
const POCKET = ["account", "name"];
const SWEEP = ["id", "swept"];
const TOKEN_CHANGE = ["id", "revoked", "unconfirmed"];
const TRANSFER = ["id", "status", "from", "to", "amount", "sequence"];

export interface EntriesOptions {
  /** The earliest time, inclusive. */
  since?: Date;
  /** The latest time, exclusive. */
  until?: Date;
  /** How many entries one request asks for. The default is 100. */
  pageSize?: number;
}

export interface AccountsOptions {
  currency?: string;
  /** A name and a value, which each account must have. */
  label?: readonly [string, string];
  /** Only the accounts whose keys start with these bits. */
  prefix?: string;
  /** How many accounts one request asks for, up to 4,000. */
  pageSize?: number;
}

/** Give one of `key`, `reference` and `rejected`. */
export interface SearchOptions {
  key?: string;
  reference?: string;
  /** A payer, whose rejections are wanted. */
  rejected?: string;
  /** Only what this account asked for or was paid. */
  account?: string;
  /** The earliest time, inclusive. */
  since?: Date;
  /** The latest time, exclusive. */
  until?: Date;
}

export interface FeedOptions {
  /** A rehearsal of a restore answers only if this is true, and a live ledger only if it is not. */
  rehearsal?: boolean;
  /** Only the accounts whose keys start with these bits. */
  prefix?: string;
  /** That of an earlier page for this prefix, or `"now"`. The default is the ledger's beginning. */
  cursor?: string;
  /** The most events on a page. The default is 1,000. */
  limit?: number;
}

export interface ChangesOptions extends FeedOptions {
  /** With no event to give, wait this long for one, or half of the client's timeout if that is less. */
  waitMs?: number;
}

/** A handle to a cluster. Each call goes first to its account's leader, or else to the node that last answered, and then to the others in turn. */
export class Client {
  readonly #transport: Transport;
  readonly #gatherers = new Map<Lane, Gatherer>();

  constructor(nodes: readonly string[], token: string, options: Options = {}) {
    this.#transport = new Transport(nodes, token, options);
    const spread = new Spread(this.#transport.nodes);
    for (const lane of ["transfers", "history", "others"] as const) this.#gatherers.set(lane, new Gatherer(this.#transport, spread, lane));
  }

  /** Pays, at most once for this payer and key, however often it is called. */
  transfer(key: string, transfer: models.NewTransfer): Promise<Outcome<models.Transfer>> {
    const call = { method: "POST", path: "/v1/transfers", form: TRANSFER, key, about: key, account: transfer.from, lane: "transfers" } as const;
    return this.#once(this.#gather(call, withOwnFields(transfer, TRANSFER_FIELDS), transfer.wait !== "committed"));
  }

  /** Reserves money, at most once for this account and key. A transfer whose `hold` is this key captures it. */
  hold(key: string, hold: models.NewHold): Promise<Outcome<models.Hold>> {
    const call = { method: "POST", path: "/v1/holds", form: HOLD, key, about: key, account: hold.account, lane: "transfers" } as const;
    return this.#once(this.#gather(call, withOwnFields(hold, HOLD_FIELDS)));
  }

  /** Pays out the whole balance and closes the account, at most once for this key. A new key sweeps again. */
  closeAccount(key: string, id: string, sweepTo: string): Promise<Outcome<models.Sweep>> {
    return this.#once(this.#send({ method: "POST", path: path("accounts", id, "close"), form: SWEEP, key, about: key }, { sweep_to: sweepTo }));
  }

  /** Frees what the hold reserves, if it is still open. After `hold_not_found` this call will free nothing. */
  async releaseHold(account: string, key: string): Promise<void> {
    await change(this.#gather({ method: "DELETE", path: path("accounts", account, "holds", key), form: null, about: key, account }));
  }

  /** What became of a key. Null is not final: an attempt may still be on its way. */
  lookUp(payer: string, key: string): Promise<models.PastTransfer | null> {
    const call = { method: "GET", path: path("accounts", payer, "transfers", key), form: PAST_TRANSFER, account: payer, lane: "history" } as const;
    return found(this.#gather(call), "transfer_not_found");
  }

  /** A linearizable read. Null if there is no such account. */
  account(id: string): Promise<models.Account | null> {
    return found(this.#gather({ method: "GET", path: path("accounts", id), form: ACCOUNT, account: id }), "account_not_found");
  }

  /** Opens an empty account, unless it exists with this currency. */
  openAccount(id: string, currency: string): Promise<models.Account> {
    return this.#create(path("accounts", id), ACCOUNT, { currency }, id);
  }

  /** Gives the account an empty pocket, unless it has one of this name. `into` credits it, and `draw` spends it. */
  makePocket(account: string, name: string): Promise<models.Pocket> {
    return this.#create(path("accounts", account, "pockets", name), POCKET, {});
  }

  /** What the account has paid under its caps. Null if there is no such account. */
  caps(account: string): Promise<models.CapTotals | null> {
    return this.#find(path("accounts", account, "caps"), CAP_TOTALS, "account_not_found");
  }

  /** Freezes or thaws an account that has this version. After `version_mismatch` this call changes nothing. */
  async setFrozen(id: string, frozen: boolean, version: number): Promise<models.Account> {
    try {
      return (await this.#send<models.Account>({ method: "PATCH", path: path("accounts", id), form: ACCOUNT, key: newKey() }, { frozen, version })).body;
    } catch (error) {
      if (!(error instanceof RefusedRetry) || LASTING.includes(error.code)) throw error;
      // Only the opposite change, from that very version, shows that no attempt has taken effect or ever will.
      const account = await this.account(id).catch((cause) => (cause instanceof Refused ? null : Promise.reject(cause)));
      throw account?.frozen === !frozen && account.version === version + 1 ? error : error.unanswered();
    }
  }

  /** An account's entries, newest first. It reads pages as needed. */
  entries(account: string, { since, until, pageSize = 100 }: EntriesOptions = {}): AsyncGenerator<models.Entry> {
    return this.#pages(path("accounts", account, "entries"), "entries", queryOf({ limit: pageSize, since, until }));
  }

  /** The accounts that the token may read, in the order of their keys. */
  accounts({ currency, label, prefix, pageSize = 1000 }: AccountsOptions = {}): AsyncGenerator<models.ListedAccount> {
    return this.#pages("/v1/accounts", "accounts", queryOf({ limit: pageSize, currency, label: labelText(label), prefix }));
  }

  /** The balance at a past time of each of those accounts that had an entry by then. */
  balances(at: Date, { currency, label, prefix, pageSize }: AccountsOptions = {}): AsyncGenerator<models.PastBalance> {
    return this.#pages("/v1/balances", "balances", queryOf({ at, limit: pageSize, currency, label: labelText(label), prefix }));
  }

  /** The balance after the account's newest entry before a past time. Null if there is no such account. */
  balanceAt(id: string, at: Date): Promise<models.PastBalance | null> {
    return this.#find(`${path("accounts", id, "balance")}?${queryOf({ at })}`, PAST_BALANCE, "account_not_found", "history");
  }

  /** Matching transfers, newest first. After the last, it throws `Incomplete` if some history could not be searched. */
  findTransfers({ key, reference, rejected, account, since, until }: SearchOptions): AsyncGenerator<models.FoundTransfer> {
    return this.#pages("/v1/transfers/search", "transfers", queryOf({ key, reference, rejected, account, since, until }));
  }

  /** The account's open holds, oldest first. */
  async holds(account: string): Promise<models.Hold[]> {
    return (await this.#read<models.OpenHolds>(path("accounts", account, "holds"), HOLDS)).holds;
  }

  /** An account's labels, with their version. Null if there is no such account. */
  labels(id: string): Promise<models.AccountLabels | null> {
    return this.#find(path("accounts", id, "labels"), LABELS, "account_not_found");
  }

  /** Replaces all of an account's labels, if they have this version. After `version_mismatch` this call changes nothing. */
  setLabels(id: string, labels: Readonly<Record<string, string>>, version: number): Promise<models.AccountLabels> {
    return change(this.#send({ method: "PUT", path: path("accounts", id, "labels"), form: LABELS, key: newKey() }, { labels, version }));
  }

  /** Each currency's totals at one moment, with how much of it customers hold. */
  audit(): Promise<models.Audit> {
    return this.#read("/v1/audit", AUDIT, "history", SURVEY_WAIT_MS);
  }

  /** The items under this field of every page. */
  async *#pages<Field extends string, T>(path: string, field: Field, query: URLSearchParams): AsyncGenerator<T> {
    type Page = Record<Field, T[]> & { next?: string | null; unsearched?: models.Unsearched | null };
    let unsearched: models.Unsearched | null | undefined;
    for (;;) {
      const read = () => this.#read<Page>(`${path}?${query}`, [field], "history", SURVEY_WAIT_MS);
      const page = await (field === "balances" ? awaitSearch(read) : read());
      yield* page[field];
      unsearched ??= page.unsearched;
      if (!page.next) break;
      query.set("cursor", page.next);
    }
    if (unsearched) throw new Incomplete(unsearched);
  }

  /** One page of the change feed. */
  async changes({ prefix = "", cursor = "", limit = 1000, waitMs = 0, rehearsal }: ChangesOptions = {}): Promise<models.Changes> {
    const nodeWaitMs = Math.floor(Math.min(waitMs, this.#transport.timeoutMs / 2));
    const query = new URLSearchParams({ prefix, cursor, limit: String(limit), wait_ms: String(nodeWaitMs) });
    if (rehearsal) query.set("rehearsal", String(rehearsal));
    return this.#read(`/v1/changes?${query}`, CHANGES, "history", nodeWaitMs, nodeWaitMs > 0);
  }

  /** Every page of the change feed from there on, through any outage. After 2 s with no event, a page is empty. */
  follow({ prefix, cursor, limit, rehearsal }: FeedOptions = {}): AsyncGenerator<models.Changes> {
    // A generator would read the caller's object only at its first page.
    return this.#follow({ prefix, cursor, limit, rehearsal });
  }

  async *#follow(options: FeedOptions): AsyncGenerator<models.Changes> {
    for (;;) {
      // A retry from `now` starts later than the first attempt did, so that one must not wait.
      const asked = this.changes({ ...options, waitMs: options.cursor === "now" ? 0 : FOLLOWER_WAIT_MS });
      const page = await asked.catch((error) => (error instanceof NoAnswer ? null : Promise.reject(error)));
      if (!page) continue;
      options = { ...options, cursor: page.cursor };
      yield page;
    }
  }

  /** Creates a currency, unless it exists with this supply. */
  createCurrency(code: string, supply: number): Promise<models.Currency> {
    return this.#create(path("currencies", code), CURRENCY, { supply });
  }

  /** Makes a token. If an answer is lost, the retry makes a second, and nobody has the secret of the first. */
  createToken(token: models.NewToken): Promise<models.TokenChange> {
    return this.#changeToken("POST", "/v1/tokens", withOwnFields(token, TOKEN_FIELDS));
  }

  /** Revokes the token with this id, for good. After `NoAnswer` some nodes may still take it. */
  revokeToken(id: string): Promise<models.TokenChange> {
    return this.#changeToken("DELETE", path("tokens", id));
  }

  #changeToken(method: string, path: string, body?: object): Promise<models.TokenChange> {
    return change(this.#send({ method, path, form: TOKEN_CHANGE, nodeWaitMs: TOKEN_WAIT_MS, isPatient: true }, body));
  }

  #create<T>(path: string, form: Form, body: object, account?: string): Promise<T> {
    // What exists with other contents does so for good.
    return change(this.#gather<T>({ method: "PUT", path, form, account }, body), "conflict");
  }

  async #read<T>(path: string, form: Form, lane?: Lane, nodeWaitMs?: number, isPatient?: boolean): Promise<T> {
    return (await this.#send<T>({ method: "GET", path, form, lane, nodeWaitMs, isPatient })).body;
  }

  #find<T>(path: string, form: Form, missing: models.Code, lane?: Lane): Promise<T | null> {
    return found(this.#send({ method: "GET", path, form, lane }), missing);
  }

  async #send<T>(call: Call, body?: object): Promise<Answer<T>> {
    return this.#transport.send({ ...call, text: body && encode(body) });
  }

  /** Sends it, together with others if they are many. */
  async #gather<T>(call: Call, body?: object, settles = false): Promise<Answer<T>> {
    call.text = body && encode(body);
    return this.#gatherers.get(call.lane ?? "others")!.send(call, settles);
  }

  /** Only a success or a rejection is final. Any other error may have followed an attempt that was paid. */
  async #once<T>(sending: Promise<Answer<T>>): Promise<Outcome<T>> {
    try {
      const answer = await sending;
      return { kind: "committed", value: answer.body, replayed: answer.replayed };
    } catch (error) {
      if (error instanceof NoAnswer) return { kind: "unknown", cause: error };
      if (!(error instanceof Refused)) throw error;
      const { code, problem, replayed } = error;
      if (code === "idempotency_conflict") return { kind: "conflict", problem };
      const rejection = models.REJECTIONS.find((known) => known === code);
      return rejection ? { kind: "rejected", code: rejection, problem, replayed } : { kind: "unknown", cause: error };
    }
  }
}

async function awaitSearch<T>(read: () => Promise<T>): Promise<T> {
  for (let searches = 1; ; searches++) {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof NoAnswer && error.message.includes(STILL_SEARCHING)) || searches === MAX_SEARCHES) throw error;
    }
  }
}

async function found<T>(sending: Promise<Answer<T>>, missing: models.Code): Promise<T | null> {
  try {
    return (await sending).body;
  } catch (error) {
    if (error instanceof Refused && error.code === missing) return null;
    throw error;
  }
}

/** The answer to a change that has no key. A retry's refusal stands only if every attempt must get it. */
async function change<T>(sending: Promise<Answer<T>>, ...lasting: models.Code[]): Promise<T> {
  try {
    return (await sending).body;
  } catch (error) {
    throw error instanceof RefusedRetry && ![...LASTING, ...lasting].includes(error.code) ? error.unanswered() : error;
  }
}

function path(...segments: string[]): string {
  return `/v1/${segments.map(encodeURIComponent).join("/")}`;
}

/** Anything but a name and a value would be joined into some other label. */
function labelText(label: unknown): string | undefined {
  if (label == null) return undefined;
  const isPair = Array.isArray(label) && label.length === 2 && label.every((part) => typeof part === "string");
  if (isPair && !label[0].includes("=")) return label.join("=");
  throw invalid('label: give a name without "=" and a value, like ["tier", "gold"]');
}

function queryOf(parameters: Record<string, string | number | Date | undefined>): URLSearchParams {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value != null) query.set(name, value instanceof Date ? value.toISOString() : String(value));
  }
  return query;
}
