/**
 * The nodes that a client was given, and which of them a call asks first: its account's leader, or else one of its own zone.
 *
 * Invariant: only the given URLs are used, and one is chosen only if it has an open connection. Each says in its answers
 * which node it is, so a load balancer or a node that is out of reach costs only a relayed call. An empty batch, the
 * *greeting*, tries a node, so no call waits to learn that one is silent or for its handshake.
 */

import { Contact, exchange, type HttpRequest, type HttpResponse, type Lane, type Limits, poolsOf } from "./connections.js";
import { Leaders } from "./leaders.js";
import type { Pool } from "./pool.js";
import { MIN_PATIENCE_MS, type Roll, Watch } from "./silence.js";

export const BATCH = "/v1/batch";

/** How soon a node must answer a greeting, and for how long one that has failed is not tried again. */
const GREETING_LIMITS: Limits = { timeoutMs: 2_000, addressTimeoutMs: 250 };
export const REST_MS = 10_000;

/** So many nodes are asked whether they serve when one is quiet, and no more while so many greetings are unanswered. */
const WITNESSES = 2;
const MAX_GREETINGS = 4;

/** The longest for which a slow greeting puts doubts off. */
const MAX_CALM_MS = 1_000;

/** A better node is looked for if two calls have missed it within this time. A caller that is less busy would find the connection closed again. */
const MAX_GAP_MS = 5_000;

interface Node {
  contact: Contact;
  watch: Watch;
  /** As it has said. It is empty if it has none. */
  zone?: string;
  restsUntil: number;
  /** The least time that an answer of its has taken. */
  quickestMs?: number;
}

export class Nodes implements Roll {
  /**
   * The node that last answered, and then the others in the order in which they are asked. It keeps its place when a call
   * times out, since the request may be what is slow.
   */
  order: readonly string[];
  calmUntil = -Infinity;
  readonly #nodes = new Map<string, Node>();
  readonly #byId = new Map<string, string>();
  readonly #leaders = new Leaders();
  readonly #greeted = new Set<string>();
  readonly #greeting: HttpRequest;
  /** As a header has it. */
  readonly #zone?: string;
  #lastMiss = -Infinity;
  /** Of any node. */
  #quickestMs?: number;

  constructor(urls: readonly string[], zone: string | undefined, headers: Record<string, string>) {
    this.order = [...new Set(urls)];
    this.#zone = zone ? Buffer.from(zone.trim()).toString("latin1") : undefined;
    this.#greeting = { lane: "greetings", method: "POST", headers, body: '{"requests":[]}' };
    for (const url of this.order) {
      const contact = new Contact();
      this.#nodes.set(url, { contact, watch: new Watch(this, url, contact), restsUntil: -Infinity });
    }
  }

  /** A node that has never answered is taken to be as near as the nearest. */
  patienceMs(node: string): number {
    return Math.max(MIN_PATIENCE_MS, 2 * (this.#of(node).quickestMs ?? this.#quickestMs ?? 0));
  }

  /** Gives the whole answer, or throws. A request that `isPrompt` is not one that a sound node holds back. */
  async request(node: string, path: string, request: HttpRequest, limits: Limits, isPrompt = true): Promise<HttpResponse> {
    const [began, known] = [performance.now(), this.#of(node)];
    const sending = exchange(node + path, request, limits, known.contact);
    const response = await (isPrompt && this.order.length > 1 ? known.watch.over(sending) : sending);
    if (isPrompt || request === this.#greeting) {
      known.quickestMs = Math.min(known.quickestMs ?? Infinity, performance.now() - began);
      this.#quickestMs = Math.min(this.#quickestMs ?? Infinity, known.quickestMs);
    }
    const [id, zone] = split(response.headers["pennyrail-node"]);
    if (id && this.#byId.get(id) !== node) {
      for (const [other, url] of this.#byId) if (url === node) this.#byId.delete(other);
      this.#byId.set(id, node);
      known.zone = zone;
    }
    const [leader, prefix] = split(response.headers["pennyrail-leader"]);
    if (leader) {
      this.#leaders.learn(prefix, leader);
      const url = this.#byId.get(leader);
      this.#lookFor((other) => (url ? other === url : this.#of(other).zone === undefined));
    }
    return response;
  }

  leader(account: unknown, lane: Lane): string | undefined {
    const node = this.#byId.get(this.#leaders.of(account) ?? "");
    return node && !this.isResting(node) && poolOf(node, lane).isReady() ? node : undefined;
  }

  forgetLeader(account: unknown): void {
    this.#leaders.forget(account);
  }

  /** Those that may be of this client's zone, or all if none of them is left. */
  nearby(): readonly string[] {
    const near = this.order.filter((node) => this.#isNear(node) && !this.isResting(node));
    return near.length > 0 ? near : this.order;
  }

  /** It has failed lately, and not served since. */
  isResting(node: string): boolean {
    const { restsUntil, contact } = this.#of(node);
    return performance.now() < restsUntil && contact.served < restsUntil - REST_MS;
  }

  promote(node: string): void {
    this.#of(node).restsUntil = -Infinity;
    if (node !== this.order[0]) this.order = [node, ...this.#others(node)];
    if (!this.#isNear(node)) this.#lookFor((other) => this.#isNear(other));
  }

  demote(node: string): void {
    this.#of(node).restsUntil = performance.now() + REST_MS;
    if (node !== this.order[0]) this.order = [...this.#others(node), node];
  }

  /** Gives whether the node serves, or false if it is being greeted already. */
  async greet(node: string): Promise<boolean> {
    if (this.#greeted.has(node)) return false;
    this.#greeted.add(node);
    const [began, patienceMs] = [performance.now(), this.patienceMs(node)];
    const response = await this.request(node, BATCH, this.#greeting, GREETING_LIMITS, false).catch(() => undefined);
    this.#greeted.delete(node);
    const tookMs = performance.now() - began;
    // A slow success shows a stall that is not one node's. The backlog may last as long again.
    if (response?.status === 200 && tookMs > patienceMs) this.calmUntil = Math.max(this.calmUntil, began + tookMs + Math.min(tookMs, MAX_CALM_MS));
    const serves = response?.status === 200 && "pennyrail-node" in response.headers;
    if (!serves) this.#of(node).restsUntil = performance.now() + REST_MS;
    else if (this.#isNear(node) && !this.#isNear(this.order[0])) this.promote(node);
    return serves;
  }

  greetWitnesses(node: string): void {
    const { zone } = this.#of(node);
    const cost = (other: string): number => 2 * Number(this.isResting(other)) + Number(!!zone && this.#of(other).zone === zone);
    const others = this.#others(node).filter((other) => !this.#greeted.has(other));
    const ranks = new Map(others.map((other) => [other, cost(other) + Math.random()]));
    others.sort((one, another) => ranks.get(one)! - ranks.get(another)!);
    // It dials only if the best of them have no idle connection.
    const warm = others.filter((other) => cost(other) === cost(others[0]) && poolOf(other, "greetings").isReady());
    const count = Math.max(0, Math.min(WITNESSES, MAX_GREETINGS - this.#greeted.size));
    for (const other of (warm.length > 0 ? warm : others).slice(0, count)) void this.greet(other);
  }

  witness(node: string, since: number): string | undefined {
    return this.#others(node).find((other) => this.#of(other).contact.served > since);
  }

  giveUp(node: string, witness: string): void {
    this.order = [witness, ...this.#others(witness)];
    this.demote(node);
    this.#of(node).contact.abandon(new Error("it was silent while another node answered"));
  }

  /** A call has missed a better node, which is one of these. */
  #lookFor(isCandidate: (node: string) => boolean): void {
    const [now, before] = [performance.now(), this.#lastMiss];
    this.#lastMiss = now;
    if (now >= before + MAX_GAP_MS || this.#greeted.size > 0) return;
    const nodes = this.order.filter((node) => isCandidate(node) && !this.isResting(node) && this.#of(node).contact.requests.size === 0);
    const node = nodes.at(Math.random() * nodes.length);
    if (node) void this.greet(node);
  }

  #isNear(node: string): boolean {
    return this.#zone === undefined || (this.#of(node).zone ?? this.#zone) === this.#zone;
  }

  #of(node: string): Node {
    return this.#nodes.get(node)!;
  }

  #others(node: string): string[] {
    return this.order.filter((other) => other !== node);
  }
}

function poolOf(node: string, lane: Lane): Pool {
  return poolsOf(new URL(node).origin)[lane];
}

/** A node's id, and what a header says after it. */
function split(header: string | string[] | undefined): [string, string] {
  const [id, ...rest] = String(header ?? "").split(";");
  return [id, rest.join(";")];
}
