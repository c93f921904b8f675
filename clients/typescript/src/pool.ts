/**
 * One lane's connections to one node.
 *
 * A request that finds them all busy takes whichever is free first: one of those, or a spare that is dialled meanwhile.
 * So no request waits for a handshake beside an idle connection.
 * An agent of Node.js binds a request to the socket that it dials for it, so each connection here has an agent to itself.
 *
 * Its *size* is what its requests need at the usual speed of an answer. A stall does not change that, so it brings no storm
 * of handshakes. Beyond that size it dials only for requests that are overdue, since those ahead of them may be stuck.
 *
 * A token may have only so many connections, so a lane borrows those that another has left idle for a while. If it has no
 * other request under way it borrows any. So a crowd of stuck requests, each of which loses its connection, takes none in use.
 *
 * Invariant: while any request is overdue, a dial is under way, so none depends on a slow request's end.
 */

import { Agent } from "node:http";
import type { Socket } from "node:net";

/**
 * How long an idle connection is kept, and a spare that has yet to show a token. Each is well short of the time after
 * which a node or a usual proxy closes it.
 */
const KEEP_ALIVE_MS = 30_000;
const SPARE_KEEP_ALIVE_MS = 5_000;

/** After this long an idle connection is free for every lane. */
const RESERVED_FOR_MS = 1000;

/** One spare is dialled for so many requests that wait, up to a limit. */
const REQUESTS_PER_DIAL = 4;
const MAX_DIALS = 32;

/** The size is so many connections, and twice as many more as are in use on average. */
const MIN_SIZE = 3;

/** The time over which arrivals are counted, and after which a request that has no connection is overdue. */
const WINDOW_MS = 250;

/** With so many connections in use on average, a pool is worth growing for requests that could go to another node. */
const MIN_LOAD = 0.25;

export class Connection extends Agent {
  /** When it was last offered, by `performance.now`. If a request has it, that is when it was taken. */
  idleSince = 0;

  constructor(readonly socket: Socket, readonly protocol: string, readonly defaultPort: number) {
    super({ keepAlive: true, maxSockets: 1, timeout: KEEP_ALIVE_MS });
  }

  override createConnection(): Socket {
    return this.socket;
  }
}

const isOpen = ({ socket }: Connection): boolean => socket.writable && socket.readable;

export interface Waiter {
  since: number;
  /** Gives nothing if it runs out of time. */
  dial(): Promise<Connection | undefined>;
  /** `giveBack` must follow. */
  use(connection: Connection): void;
  fail(error: unknown): void;
}

export class Pool {
  /** The most recently used is last. */
  #idle: Connection[] = [];
  readonly #waiters = new Set<Waiter>();
  readonly #lanes: Pool[];
  #inUse = 0;
  #dials = 0;
  /** It runs until the next request is overdue. */
  #timer?: NodeJS.Timeout;
  /** The recent requests, each of which counts less as it ages, and when the last came. */
  #arrivals = 0;
  #lastArrival = 0;
  /** For how long a request usually has its connection. */
  #usualMs = Infinity;
  /** It takes no connection that has been idle since this time. */
  #doubtsUntil = 0;

  /** It joins the node's other lanes. */
  constructor(lanes: Pool[]) {
    this.#lanes = lanes;
    lanes.push(this);
  }

  take(waiter: Waiter): void {
    const isAlone = this.#inUse + this.#waiters.size === 0;
    this.#waiters.add(waiter);
    [this.#arrivals, this.#lastArrival] = [this.#recentArrivals() + 1, waiter.since];
    for (const lane of [this, ...this.#lanes]) {
      const takeIdle = () => lane.#takeIdle(this.#doubtsUntil, lane !== this && !isAlone);
      for (let connection; this.#waiters.size > 0 && (connection = takeIdle()); ) this.#offer(connection);
    }
    this.#dialIfShort();
  }

  forget(waiter: Waiter): void {
    this.#waiters.delete(waiter);
  }

  giveBack(connection: Connection): void {
    this.#inUse--;
    if (!isOpen(connection)) return this.#dialIfShort();
    const [tookMs, usualMs] = [performance.now() - connection.idleSince, this.#usualMs];
    // One slow answer moves it by a sixteenth at most.
    this.#usualMs = usualMs === Infinity ? tookMs : usualMs + (Math.min(tookMs, 2 * usualMs) - usualMs) / 16;
    this.#offer(connection);
  }

  /** Whether a request would find an idle connection, or the pool is so busy that it should have another. */
  isReady(): boolean {
    const lanes = this.#inUse + this.#waiters.size > 0 ? [this] : this.#lanes;
    const hasIdle = lanes.some((lane) => (lane.#idle.at(-1)?.idleSince ?? 0) > this.#doubtsUntil);
    return hasIdle || (this.#inUse > 0 && this.#usualMs < Infinity && this.#load() >= MIN_LOAD);
  }

  /** A request that began then has lost its connection. Those that have carried no answer since may be as dead. */
  closeIdleSince(began: number): void {
    this.#doubtsUntil = Math.max(this.#doubtsUntil, began);
    for (const { socket, idleSince } of this.#idle) if (idleSince <= began) socket.destroy();
  }

  #offer(connection: Connection): void {
    if (!isOpen(connection)) return;
    const waiter = this.#nextWaiter();
    connection.idleSince = performance.now();
    if (!waiter) return void this.#idle.push(connection);
    this.#inUse++;
    waiter.use(connection);
  }

  #takeIdle(usedAfter: number, onlyIfFree: boolean): Connection | undefined {
    const [end, usedBy] = onlyIfFree ? [0, performance.now() - RESERVED_FOR_MS] : [-1, Infinity];
    const used = this.#idle.at(end)?.idleSince ?? 0;
    return usedAfter < used && used <= usedBy ? this.#idle.splice(end, 1)[0] : undefined;
  }

  #nextWaiter(): Waiter | undefined {
    const [waiter] = this.#waiters;
    this.#waiters.delete(waiter);
    return waiter;
  }

  #recentArrivals(): number {
    return this.#arrivals * Math.exp((this.#lastArrival - performance.now()) / WINDOW_MS);
  }

  /** How many connections are in use on average, by Little's law. It is infinite until the first answer. */
  #load(): number {
    return this.#usualMs === Infinity ? Infinity : (this.#recentArrivals() / WINDOW_MS) * this.#usualMs;
  }

  #dialIfShort(): void {
    while (this.#dials * REQUESTS_PER_DIAL < this.#waiters.size && this.#dials < MAX_DIALS) {
      let covered = this.#dials * REQUESTS_PER_DIAL;
      for (const waiter of this.#waiters) {
        if (covered-- > 0) continue;
        const earlyMs = waiter.since + WINDOW_MS - performance.now();
        if (earlyMs > 0 && this.#inUse + this.#dials + 1 > MIN_SIZE + 2 * this.#load()) return this.#dialLater(earlyMs);
        this.#dial(waiter);
        break;
      }
    }
  }

  #dialLater(ms: number): void {
    if (this.#timer) return;
    this.#timer = setTimeout(() => {
      this.#timer = undefined;
      this.#dialIfShort();
    }, ms).unref();
  }

  #dial(waiter: Waiter): void {
    this.#dials++;
    waiter
      .dial()
      .then((connection) => connection && this.#adopt(connection), (error) => this.#nextWaiter()?.fail(error))
      .finally(() => {
        this.#dials--;
        this.#dialIfShort();
      });
  }

  #adopt(connection: Connection): void {
    const { socket } = connection;
    socket.setTimeout(SPARE_KEEP_ALIVE_MS).on("timeout", () => this.#lanes.some((lane) => lane.#idle.includes(connection)) && socket.destroy());
    socket.on("close", () => this.#lanes.forEach((lane) => (lane.#idle = lane.#idle.filter((other) => other !== connection))));
    this.#offer(connection);
  }
}
