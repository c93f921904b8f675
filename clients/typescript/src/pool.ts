/**
 * One lane's connections to one node.
 *
 * A request that finds them all busy takes whichever is free first: one of those, or a spare that is dialled meanwhile.
 * So no request waits for a handshake beside an idle connection, and a node's stall does not bring a dial for each call.
 * An agent of Node.js binds a request to the socket that it dials for it, so each connection here has an agent to itself.
 *
 * A token may have only so many connections, so a lane borrows those that another has left idle for a while. If it has no
 * other request under way it borrows any. So a crowd of stuck requests, each of which loses its connection, takes none in use.
 *
 * Invariant: while any request waits, a dial is under way, so none depends on a slow request's end.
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

export class Connection extends Agent {
  /** By `performance.now`. */
  idleSince = 0;

  constructor(readonly socket: Socket, readonly protocol: string, readonly defaultPort: number) {
    super({ keepAlive: true, maxSockets: 1, timeout: KEEP_ALIVE_MS });
  }

  override createConnection(): Socket {
    return this.socket;
  }
}

export interface Waiter {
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
    this.#offer(connection);
  }

  /** A request that began then has lost its connection. Those that have carried no answer since may be as dead. */
  closeIdleSince(began: number): void {
    this.#doubtsUntil = Math.max(this.#doubtsUntil, began);
    for (const { socket, idleSince } of this.#idle) if (idleSince <= began) socket.destroy();
  }

  #offer(connection: Connection): void {
    if (!connection.socket.writable || !connection.socket.readable) return;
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

  #dialIfShort(): void {
    if (this.#dials * REQUESTS_PER_DIAL >= this.#waiters.size || this.#dials === MAX_DIALS) return;
    const [first] = this.#waiters;
    this.#dials++;
    first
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
