/**
 * Transfers that travel in one request.
 *
 * Invariant: each caller gets only an outcome that names its key, judged as the answer to that transfer alone would be,
 * and gets it as soon as it arrives. A retry carries only the transfers that have none.
 */

import { exchange, type Limits, LINES } from "./connections.js";
import type { NoAnswer, Refused } from "./errors.js";
import { type Answer, type Failure, failureOf, isObject, isSuccess, judge, judgeProblem, type Result } from "./judging.js";

/** The fields by which a transfer's success is told from a proxy's own JSON. */
export const TRANSFER = ["id", "status", "from", "to", "amount", "sequence"];

/** A node takes 1,000 transfers and 256,000 bytes. This leaves room for the commas and the rest. */
const MAX_TRANSFERS = 1_000;
const MAX_BYTES = 250_000;

/** What a node's `Retry-After` asks for. An outcome has no headers. */
const RETRY_AFTER_MS = 1_000;

/** What came of one transfer. Null means that its caller must send it alone. */
export type Ending = Answer<unknown> | Refused | NoAnswer | null;

interface Item {
  json: string;
  resolve: (ending: Ending) => void;
}

export class Batch {
  /** The transfers that have no outcome, by their keys. */
  readonly open = new Map<string, Item>();
  #bytes = 0;
  #excuse?: Failure;

  constructor(
    readonly wait: string,
    readonly began: number,
  ) {}

  /** Returns whether it had room. An empty batch always has. */
  add(key: string, item: Item): boolean {
    const bytes = this.#bytes + Buffer.byteLength(item.json);
    if (this.open.size > 0 && (this.open.has(key) || this.open.size === MAX_TRANSFERS || bytes > MAX_BYTES)) return false;
    this.open.set(key, item);
    this.#bytes = bytes;
    return true;
  }

  /** Hands back the transfers that a refusal of the last attempt has named. Returns whether there were any. */
  sendAlone(places: unknown): boolean {
    const named = [...this.open].filter((_, place) => Array.isArray(places) && places.includes(place));
    for (const [key, { resolve }] of named) {
      this.open.delete(key);
      resolve(null);
    }
    return named.length > 0;
  }

  takeHalf(): Batch {
    const half = new Batch(this.wait, this.began);
    for (const [key, item] of [...this.open].slice(0, this.open.size / 2)) {
      half.open.set(key, item);
      this.open.delete(key);
    }
    return half;
  }

  end(ending: Refused | NoAnswer | null): void {
    for (const { resolve } of this.open.values()) resolve(ending);
    this.open.clear();
  }

  /** It succeeds once every transfer has an outcome. */
  async attempt(node: string, common: Record<string, string>, limits: Limits): Promise<Result<unknown>> {
    const transfers = Array.from(this.open.values(), ({ json }) => json).join();
    const body = `{"wait":"${this.wait}","transfers":[${transfers}]}`;
    const headers = { ...common, Accept: `${LINES}, application/json, application/problem+json` };
    const onLine = (line: string): void => this.#takeOutcomes(line);
    this.#excuse = undefined;
    try {
      const response = await exchange(`${node}/v1/transfers/batch`, { lane: "transfers", method: "POST", headers, body, onLine }, limits);
      if (response.status >= 300) return judge(response, TRANSFER);
      if (response.headers["content-type"] !== LINES) onLine(response.text);
    } catch (error) {
      // An answer may break off after its last outcome.
      if (this.open.size > 0 || !transfers) return failureOf(error);
    }
    if (this.open.size === 0) return { body: null, replayed: false };
    return this.#excuse ?? { reason: "an answer that lacks the key", retryAfterMs: 0 };
  }

  #takeOutcomes(text: string): void {
    const body: unknown = JSON.parse(text);
    if (!isObject(body) || !Array.isArray(body.outcomes)) throw new Error("a success that is not the ledger's");
    for (const outcome of body.outcomes) {
      const item = this.open.get(outcome?.id);
      if (!item) continue;
      const result = judgeOutcome(outcome);
      if (result && "reason" in result) {
        this.#excuse = result;
      } else {
        this.open.delete(outcome.id);
        item.resolve(result);
      }
    }
  }
}

function judgeOutcome(outcome: Record<string, unknown>): Result<unknown> | null {
  const [{ id, transfer, problem }, status, replayed] = [outcome, Number(outcome.status), outcome.replayed === true];
  if (isObject(transfer) && isSuccess(transfer, status, TRANSFER) && transfer.id === id) return { body: transfer, replayed };
  // Another node may know the token.
  return status === 401 ? null : judgeProblem(problem, status, replayed, RETRY_AFTER_MS);
}
