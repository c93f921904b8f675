/**
 * Calls that travel in one request.
 *
 * Invariant: each caller gets only the outcome of its own place, judged as the answer to that call alone would be, and gets
 * it as soon as it arrives. A retry carries only the calls that have none.
 */

import { type Lane, type Limits, LINES } from "./connections.js";
import { type NoAnswer, Refused } from "./errors.js";
import { type Answer, type Failure, failureOf, isObject, judge, judgeParts, type Result } from "./judging.js";
import { BATCH } from "./nodes.js";
import { type Call, RefusedRetry, type Transport } from "./transport.js";

/** A node takes 1,000 requests and 256,000 bytes. This leaves room for the commas and the rest. */
const MAX_CALLS = 1_000;
const MAX_BYTES = 250_000;

/** What a node's `Retry-After` asks for. An outcome has no headers. */
const RETRY_AFTER_MS = 1_000;

/** Tells a caller to send its call by itself. */
export interface Alone {
  isRetry: boolean;
}

export type Ending = Answer<unknown> | Refused | NoAnswer | Alone;

interface Item {
  json: string;
  call: Call;
  resolve: (ending: Ending) => void;
}

export class Batch {
  /** The calls that have no outcome, by their places in the latest attempt. */
  open = new Map<number, Item>();
  /** Whether an attempt that has ended may have taken effect, or may yet. */
  isRetry = false;
  #bytes = 0;
  #excuse?: Failure;

  constructor(
    readonly lane: Lane,
    readonly began: number,
  ) {}

  /** Returns whether it had room. */
  add(item: Item): boolean {
    const bytes = this.#bytes + Buffer.byteLength(item.json);
    if (this.open.size === MAX_CALLS || bytes > MAX_BYTES) return false;
    this.open.set(this.open.size, item);
    this.#bytes = bytes;
    return true;
  }

  end(ending: Refused | NoAnswer | Alone): void {
    for (const { resolve } of this.open.values()) resolve(ending);
    this.open.clear();
  }

  /** It succeeds once every call has an outcome. */
  async attempt(transport: Transport, node: string, limits: Limits): Promise<Result<unknown>> {
    const result = await this.#ask(transport, node, limits);
    this.isRetry ||= "reason" in result && !result.wasNotSent;
    return result;
  }

  async #ask(transport: Transport, node: string, limits: Limits): Promise<Result<unknown>> {
    const items = [...this.open.values()];
    const open = (this.open = new Map(items.entries()));
    this.#excuse = undefined;
    const body = `{"requests":[${items.map(({ json }) => json).join()}]}`;
    const headers = { ...transport.headers, Accept: `${LINES}, application/json, application/problem+json` };
    // A line of an attempt that has been given up names the places of that attempt.
    const onLine = (line: string): void => (open === this.open ? this.#takeOutcomes(line) : undefined);
    try {
      const response = await transport.nodes.request(node, BATCH, { lane: this.lane, method: "POST", headers, body, onLine }, limits);
      if (response.status >= 300) return judge(response, []);
      if (response.headers["content-type"] !== LINES) onLine(response.text);
    } catch (error) {
      // An answer may break off after its last outcome.
      if (open.size > 0) return failureOf(error);
    }
    if (open.size === 0) return { body: null, replayed: false };
    return this.#excuse ?? { reason: "an answer that lacks the call", retryAfterMs: 0 };
  }

  #takeOutcomes(text: string): void {
    const body: unknown = JSON.parse(text);
    if (!isObject(body) || !Array.isArray(body.outcomes)) throw new Error("a success that is not the ledger's");
    for (const outcome of body.outcomes) {
      const item = this.open.get(outcome?.place);
      if (!item) continue;
      const result = this.#judge(outcome, item.call);
      if ("reason" in result) {
        this.#excuse = result;
      } else {
        this.open.delete(outcome.place);
        item.resolve(result);
      }
    }
  }

  #judge({ status, body, replayed, key }: Record<string, unknown>, { form, about }: Call): Result<unknown> | Alone {
    // Only its key shows that a rejection is this call's.
    const named = key ?? (status === 422 ? "" : undefined);
    const result = judgeParts({ status: Number(status), body, replayed: replayed === true, named, retryAfterMs: RETRY_AFTER_MS }, form, about);
    if (!(result instanceof Refused)) return result;
    // Another node may know the token, and a path that no batch takes has an answer of its own.
    if (result.code === "unauthorized" || result.code === "not_found") return { isRetry: this.isRetry || result.code === "unauthorized" };
    return this.isRetry ? new RefusedRetry(result) : result;
  }
}
