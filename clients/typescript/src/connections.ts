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
import type { LookupFunction } from "node:net";
import { text } from "node:stream/consumers";

/** A node closes a connection that has been idle for long. This is well short of that. */
const KEEP_ALIVE_MS = 5_000;

/**
 * An answer is reused for this many times as long as it took. That covers the pause between attempts, and with a quick
 * name server a host that has moved is still found at once.
 */
const REUSE_FACTOR = 2;

export interface HttpRequest {
  method: string;
  headers: Headers;
  body?: string;
  signal: AbortSignal;
  /** How long each of a name's addresses but the last is given to connect. */
  addressTimeoutMs: number;
}

export interface HttpResponse {
  status: number;
  headers: http.IncomingHttpHeaders;
  text: string;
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

const sharedLookUp: LookupFunction = (host, _, answer) => {
  (lookUps.get(host) ?? beginLookUp(host)).then((addresses) => answer(null, addresses), (error) => answer(error, []));
};

/** With `autoSelectFamily`, an address that is closed or silent is passed over. */
const options = { keepAlive: true, timeout: KEEP_ALIVE_MS, lookup: sharedLookUp, autoSelectFamily: true };
const plainAgent = new http.Agent(options);
const tlsAgent = new https.Agent(options);

/** Gives the whole answer, or throws. It follows no redirect. */
export async function exchange(url: string, { method, headers, body, signal, addressTimeoutMs }: HttpRequest): Promise<HttpResponse> {
  const [request, agent] = url.startsWith("https:") ? [https.request, tlsAgent] : [http.request, plainAgent];
  const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
    const settings = { method, headers: Object.fromEntries(headers), agent, signal, autoSelectFamilyAttemptTimeout: addressTimeoutMs };
    // A request can close with neither an answer nor an error, and its signal then does nothing.
    const onClose = () => reject(new Error("the connection closed without an answer"));
    request(url, settings, resolve).on("error", reject).on("close", onClose).end(body);
  });
  return { status: response.statusCode ?? 0, headers: response.headers, text: await text(response) };
}

/** Whether `exchange` threw this before it had a connection. The code cannot tell: an open one may end in `ECONNREFUSED` too. */
export function isConnectError(error: unknown): boolean {
  if (error instanceof AggregateError) return error.errors.every(isConnectError);
  return ["getaddrinfo", "connect"].includes((error as NodeJS.ErrnoException).syscall ?? "");
}
