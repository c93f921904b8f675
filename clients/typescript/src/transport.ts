/**
 * Sends a request to one node after another, until one of them answers it.
 *
 * Invariant: every attempt has the same key and the same contents. A refusal says whether an earlier attempt may have
 * reached a node, which may act on it yet.
 */

import { validateHeaderValue } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { Admission } from "./admission.js";
import type { Lane, Limits } from "./connections.js";
import { invalid } from "./encoding.js";
import { NoAnswer, Refused } from "./errors.js";
import { type Answer, failureOf, type Form, judge, type Result } from "./judging.js";
import { Nodes } from "./nodes.js";

/** The bounds of the exponential backoff between rounds over the nodes. */
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2_000;

/** Node.js gives one address up before it tries the next. So their time doubles with each round, or a distant one would never connect. */
const MIN_ADDRESS_TIMEOUT_MS = 250;
const MAX_ADDRESS_TIMEOUT_MS = 4_000;

/** The longest that a timer can wait. A longer one would fire at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

export interface Options {
  /** For how long a call is retried. The default is 10,000. */
  timeoutMs?: number;
  /** How long a node is given at first, before the next is asked. The default is 2,000. */
  attemptTimeoutMs?: number;
  /** The caller's own zone, whose nodes are then preferred. */
  zone?: string;
}

export interface Call {
  method: string;
  path: string;
  form: Form;
  text?: string;
  key?: string;
  /** The key that a success must name. */
  about?: string;
  /** The account whose leader it goes to. */
  account?: unknown;
  lane?: Lane;
  /** How much longer it may take than any other call, and whether a sound node may hold it back that long. */
  nodeWaitMs?: number;
  isPatient?: boolean;
}

interface Expectations {
  lane?: Lane;
  nodeWaitMs?: number;
  /** When the call began, by `performance.now`. */
  began: number;
  /** Whether an earlier attempt may have reached a node. */
  isRetry?: boolean;
  /** A node that is asked first, and whose answer does not draw other calls to it. */
  chosen?: string;
}

/** A refusal that came after an attempt which may have taken effect, or may yet. */
export class RefusedRetry extends Refused {
  readonly #excuse?: string;

  constructor({ problem, replayed }: Refused, excuse?: string) {
    super(problem, replayed);
    this.#excuse = excuse;
  }

  unanswered(): NoAnswer {
    return new NoAnswer(`an attempt may have taken effect, or may yet; a later one got ${withExcuse(this.message, this.#excuse)}`);
  }
}

export class Transport {
  readonly nodes: Nodes;
  /**
   * Whether a call with no time for two nodes has run out of it since the last answer. Half of the calls then ask the
   * first node last. They are chosen by chance, so that no pattern of calls keeps in step with the choice.
   */
  #suspectsFirst = false;
  readonly #lanes = { transfers: new Admission(), history: new Admission(), others: new Admission(), greetings: new Admission() };
  readonly headers: Record<string, string>;
  readonly timeoutMs: number;
  readonly #attemptTimeoutMs: number;

  constructor(nodes: readonly string[], token: string, { timeoutMs = 10_000, attemptTimeoutMs = 2_000, zone }: Options) {
    if (nodes.length === 0 || !nodes.every((node) => /^https?:\/\/[^\s,?#]+$/.test(node.trim()))) {
      throw new TypeError("give a list of one or more nodes, each like https://127.0.0.1:7101");
    }
    // Some firewalls refuse a request that names no user agent.
    this.headers = { Authorization: `Bearer ${token.trim()}`, "Content-Type": "application/json", "User-Agent": "pennyrail", Prefer: "routing" };
    this.nodes = new Nodes(nodes.map((node) => node.trim().replace(/\/+$/, "")), zone, this.headers);
    this.timeoutMs = timeoutMs;
    this.#attemptTimeoutMs = attemptTimeoutMs;
  }

  /** Makes one call, as `retry` does. */
  async send<T>(call: Call, began = performance.now(), isRetry = false): Promise<Answer<T>> {
    const { method, path, form, text, key, about, account, lane = "others", nodeWaitMs, isPatient } = call;
    if (key !== undefined && /[^ -~]/.test(key.trim())) throw invalid("the key has a character that is not printable ASCII");
    const headers = key === undefined ? this.headers : { ...this.headers, "Idempotency-Key": key.trim() };
    for (const [name, value] of Object.entries(headers)) validateHeaderValue(name, value);
    const leader = this.nodes.leader(account, lane);
    const attempt = async (node: string, limits: Limits): Promise<Result<T>> => {
      const sending = this.nodes.request(node, path, { lane, method, headers, body: text }, limits, !isPatient);
      const result = await sending.then((response) => judge<T>(response, form, about)).catch(failureOf);
      if (node === leader && "reason" in result) this.nodes.forgetLeader(account);
      return result;
    };
    return this.retry(attempt, { lane, nodeWaitMs, began, isRetry, chosen: leader });
  }

  /** Makes attempts until one is a success, or throws `Refused` or `NoAnswer`. */
  async retry<T>(attempt: (node: string, limits: Limits) => Promise<Result<T>>, expected: Expectations): Promise<Answer<T>> {
    const { lane = "others", nodeWaitMs = 0, began, chosen } = expected;
    const deadline = began + this.timeoutMs;
    let attemptTimeoutMs = this.#attemptTimeoutMs + nodeWaitMs;
    let backoffMs = MIN_BACKOFF_MS;
    let addressTimeoutMs = MIN_ADDRESS_TIMEOUT_MS;
    let reason = "no node was asked";
    // The last reason that a node itself gave for waiting. It says more than a later silence, or refusal of the token.
    let excuse: string | undefined;
    let { isRetry = false } = expected;
    const isBrief = this.timeoutMs < 2 * attemptTimeoutMs;
    const passesFirst = this.#suspectsFirst && Math.random() < 0.5;
    for (;;) {
      let retryAfterMs = 0;
      let unauthorized: Refused | undefined;
      let isUnsure = false;
      // A call keeps its place for a whole round, so it does not queue again behind those that wait for a silent node.
      const place = await this.#lanes[lane].enter(Math.max(0, Math.min(deadline - performance.now(), MAX_TIMER_MS)));
      if (!place) {
        throw new NoAnswer(`no answer in ${this.timeoutMs} ms, behind this client's other calls; ${withExcuse(reason, excuse)}`);
      }
      let isAnswered = false;
      try {
        for (const node of this.#round(chosen, passesFirst)) {
          const leftMs = deadline - performance.now();
          if (leftMs <= 0) {
            this.#suspectsFirst ||= isBrief;
            throw new NoAnswer(`no answer in ${this.timeoutMs} ms; ${withExcuse(reason, excuse)}`);
          }
          const timeoutMs = Math.ceil(Math.min(attemptTimeoutMs, leftMs, MAX_TIMER_MS));
          const result = await attempt(node, { timeoutMs, addressTimeoutMs });
          if ("reason" in result) {
            if (!result.isFromNode) this.nodes.demote(node);
            reason = `${node}: ${result.reason}`;
            if (result.isFromNode) excuse = reason;
            retryAfterMs = Math.max(retryAfterMs, result.retryAfterMs);
            isUnsure ||= !result.wasNotSent;
            isRetry ||= isUnsure;
          } else if (result instanceof Refused && result.code === "unauthorized") {
            // A node that is cut off may not have heard of a new token.
            unauthorized = result;
            reason = `${node}: ${result.message}`;
          } else {
            isAnswered = true;
            if (node !== chosen) {
              this.#suspectsFirst = false;
              this.nodes.promote(node);
            }
            if (result instanceof Refused) throw isRetry ? new RefusedRetry(result, excuse) : result;
            return result;
          }
        }
      } finally {
        this.#lanes[lane].leave(place, isAnswered && lane !== "history");
      }
      if (unauthorized && !isUnsure) throw isRetry ? new RefusedRetry(unauthorized, excuse) : unauthorized;
      const pauseMs = retryAfterMs + Math.random() * backoffMs;
      await sleep(Math.max(0, Math.min(pauseMs, Math.ceil(deadline - performance.now()) + 1)));
      backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
      addressTimeoutMs = Math.min(2 * addressTimeoutMs, MAX_ADDRESS_TIMEOUT_MS);
      // If every node was too slow, the request itself may need longer.
      attemptTimeoutMs *= 2;
    }
  }

  /** Each node once, by what is known of them at each step. */
  *#round(chosen: string | undefined, passesFirst: boolean): Generator<string> {
    const [asked, passed] = [new Set<string>(), passesFirst && !chosen ? this.nodes.order[0] : undefined];
    const next = () => this.nodes.order.find((node) => !asked.has(node) && node !== passed);
    for (let node = chosen && !this.nodes.isResting(chosen) ? chosen : next(); node; node = next()) {
      yield node;
      asked.add(node);
    }
    if (passed) yield passed;
  }
}

function withExcuse(reason: string, excuse?: string): string {
  return excuse === undefined || excuse === reason ? reason : `${reason}; before that, ${excuse}`;
}
