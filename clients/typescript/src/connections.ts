/**
 * Keeps HTTP connections open from one request to the next.
 *
 * Invariant: the look-up of a name outlives an attempt that runs out of time, and the next attempt gets its answer.
 * With `fetch` each attempt would begin a look-up of its own, and a slow name would never be reached.
 */

import type { LookupAddress } from "node:dns";
import { lookup } from "node:dns/promises";
import * as http from "node:http";
import * as https from "node:https";
import * as net from "node:net";
import * as tls from "node:tls";

import { Connection, Pool, type Waiter } from "./pool.js";

/** The type of an answer that comes a line at a time. */
export const LINES = "application/x-ndjson";

/**
 * An answer is reused for this many times as long as it took. That covers the pause between attempts, and with a quick
 * name server a host that has moved is still found at once.
 */
const REUSE_FACTOR = 2;

/** A call waits for admission or a connection only behind those of its own lane. A read of history may wait long, for the archive or an event. */
export type Lane = "transfers" | "history" | "others" | "greetings";

export interface HttpRequest {
  lane: Lane;
  method: string;
  headers: Record<string, string>;
  body?: string;
  /** It is given each line of an answer of the type `LINES` as it arrives. The response then has only what follows the last. */
  onLine?: (line: string) => void;
}

export interface Limits {
  /** For the whole answer. */
  timeoutMs: number;
  /** How long each of a name's addresses but the last is given to connect. */
  addressTimeoutMs: number;
}

export interface HttpResponse {
  status: number;
  headers: http.IncomingHttpHeaders;
  text: string;
}

/** With this option a node gives a sign of life for a slow request. */
const PULSE = "pennyrail-pulse";
const MAX_QUICK_LENGTH = 10_000;

/** One client's dealings with one node. */
export class Contact {
  /** When the node last said anything, and when it last began a success. */
  heard = -Infinity;
  served = -Infinity;
  /** Whether it gives pulses, which it does not through a proxy. */
  pulses = false;
  /** When each request that has a connection left. It is null for one so long that its way may take a while. */
  readonly sent = new Map<unknown, number | null>();
  /** What ends each caller's wait. */
  readonly requests = new Set<(error: unknown) => void>();

  abandon(error: Error): void {
    for (const abandon of this.requests) abandon(error);
  }
}

const lookUps = new Map<string, Promise<LookupAddress[]>>();

function beginLookUp(host: string): Promise<LookupAddress[]> {
  const began = performance.now();
  const addresses = lookup(host, { all: true });
  const forget = () => lookUps.delete(host);
  lookUps.set(host, addresses);
  addresses.then(() => setTimeout(forget, REUSE_FACTOR * (performance.now() - began)).unref(), forget);
  return addresses;
}

const sharedLookUp: net.LookupFunction = (host, _, answer) => {
  (lookUps.get(host) ?? beginLookUp(host)).then((addresses) => answer(null, addresses), (error) => answer(error, []));
};

/** Making one reads every trusted certificate, which takes longer than a handshake. */
let secureContext: tls.SecureContext | undefined;

function connectSecurely(options: net.TcpNetConnectOpts & { host: string }): net.Socket {
  secureContext ??= tls.createSecureContext();
  return tls.connect({ ...options, secureContext, servername: net.isIP(options.host) ? "" : options.host });
}

/** Gives nothing if it runs out of time. */
function dial({ protocol, hostname, port }: URL, limits: Limits): Promise<Connection | undefined> {
  const [isTls, host] = [protocol === "https:", hostname.replace(/^\[|\]$/g, "")];
  const usualPort = isTls ? 443 : 80;
  // With `autoSelectFamily`, an address that is closed or silent is passed over.
  const choice = { lookup: sharedLookUp, autoSelectFamily: true, autoSelectFamilyAttemptTimeout: limits.addressTimeoutMs };
  const options = { host, port: Number(port || usualPort), ...choice };
  return new Promise((resolve, reject) => {
    const socket = isTls ? connectSecurely(options) : net.connect(options);
    const timer = setTimeout(() => {
      resolve(undefined);
      socket.destroy();
    }, limits.timeoutMs).unref();
    // A request's own timer keeps the process alive, so a spare need not.
    socket.setNoDelay().unref().on("error", reject).on("close", () => clearTimeout(timer));
    socket.once(isTls ? "secureConnect" : "connect", () => {
      clearTimeout(timer);
      resolve(new Connection(socket, protocol, usualPort));
    });
  });
}

/** A loop that has been busy runs its timers before it reads what has come, so this lets it read first. Returns what cancels it. */
function afterSilence(ms: number, keepsAlive: boolean, act: () => void): () => void {
  let afterReading: NodeJS.Immediate | undefined;
  const timer = setTimeout(() => (afterReading = setImmediate(act)), ms);
  if (!keepsAlive) timer.unref();
  return () => {
    clearTimeout(timer);
    clearImmediate(afterReading);
  };
}

const pools = new Map<string, Record<Lane, Pool>>();

export function poolsOf(origin: string): Record<Lane, Pool> {
  const lanes: Pool[] = [];
  const found = pools.get(origin) ?? { transfers: new Pool(lanes), history: new Pool(lanes), others: new Pool(lanes), greetings: new Pool(lanes) };
  pools.set(origin, found);
  return found;
}

/** Gives the whole answer, or throws. It follows no redirect. */
export function exchange(address: string, { lane, method, headers, body, onLine }: HttpRequest, limits: Limits, contact: Contact): Promise<HttpResponse> {
  return new Promise((resolve, reject) => {
    const [url, began] = [new URL(address), performance.now()];
    const pool = poolsOf(url.origin)[lane];
    let request: http.ClientRequest | undefined;
    const lose = (error: unknown): void => {
      if (request) pool.closeIdleSince(began);
      reject(error);
    };
    const fail = (error: unknown): void => {
      lose(error);
      stop();
      pool.forget(waiter);
      request?.destroy();
    };
    // No caller waits for a greeting, so it must not keep the process from ending.
    const keepsAlive = lane !== "greetings";
    const timeOut = (): void => fail(new Error(`no whole answer in ${limits.timeoutMs} ms`));
    let stopTimer = afterSilence(limits.timeoutMs, keepsAlive, timeOut);
    const stop = (): void => {
      stopTimer();
      contact.requests.delete(abandon);
      contact.sent.delete(fail);
    };
    // The answer is still read, and dropped. So a node that was only late costs no handshake, and is soon trusted again.
    const abandon = (error: unknown): void => {
      if (!request) return fail(error);
      stop();
      stopTimer = afterSilence(Math.max(0, began + limits.timeoutMs - performance.now()), false, timeOut);
      request.socket?.unref();
      reject(error);
    };
    contact.requests.add(abandon);
    // A request can close with neither an answer nor an error.
    const onEarlyClose = (): void => lose(new Error("the connection closed without an answer"));
    const use = (connection: Connection): void => {
      try {
        request = (url.protocol === "https:" ? https : http).request(url, { method, headers: { ...headers, Connection: `keep-alive, ${PULSE}` }, agent: connection });
      } catch (error) {
        connection.socket.destroy();
        pool.giveBack(connection);
        return fail(error);
      }
      contact.sent.set(fail, (body?.length ?? 0) <= MAX_QUICK_LENGTH ? performance.now() : null);
      request.on("information", () => (contact.heard = performance.now()));
      request.on("error", lose).on("close", onEarlyClose);
      request.on("close", () => {
        stop();
        // The agent takes its socket back only after this event.
        queueMicrotask(() => pool.giveBack(connection));
      });
      if (!keepsAlive) request.on("socket", (socket) => socket.unref());
      request.on("response", (response) => {
        request?.off("close", onEarlyClose);
        read(response, contact, onLine).then(resolve, fail);
      });
      request.end(body);
    };
    const waiter: Waiter = { since: began, dial: () => dial(url, limits), use, fail };
    pool.take(waiter);
  });
}

async function read(response: http.IncomingMessage, contact: Contact, onLine?: (line: string) => void): Promise<HttpResponse> {
  const { statusCode: status = 0, headers } = response;
  let text = "";
  contact.heard = performance.now();
  contact.pulses = headers.connection === PULSE;
  if (status === 200 || status === 201) contact.served = contact.heard;
  for await (const chunk of response.setEncoding("utf8")) {
    text += chunk;
    contact.heard = performance.now();
    if (onLine && status === 200 && headers["content-type"] === LINES && chunk.includes("\n")) {
      const lines = text.split("\n");
      text = lines.pop() ?? "";
      for (const line of lines) onLine(line);
    }
  }
  return { status, headers, text };
}

/** Whether `exchange` threw this before it had a connection. The code cannot tell: an open one may end in `ECONNREFUSED` too. */
export function isConnectError(error: unknown): boolean {
  if (error instanceof AggregateError) return error.errors.every(isConnectError);
  return ["getaddrinfo", "connect"].includes((error as NodeJS.ErrnoException).syscall ?? "");
}
