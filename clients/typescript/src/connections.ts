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

/** A node closes a connection that has been idle for long. This is well short of that. */
export const KEEP_ALIVE_MS = 5_000;

/** The type of an answer that comes a line at a time. */
export const LINES = "application/x-ndjson";

/**
 * An answer is reused for this many times as long as it took. That covers the pause between attempts, and with a quick
 * name server a host that has moved is still found at once.
 */
const REUSE_FACTOR = 2;

export interface HttpRequest {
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
export function exchange(url: string, { method, headers, body, onLine }: HttpRequest, limits: Limits): Promise<HttpResponse> {
  const [begin, agent] = url.startsWith("https:") ? [https.request, tlsAgent] : [http.request, plainAgent];
  return new Promise((resolve, reject) => {
    const settings = { method, headers, agent, autoSelectFamilyAttemptTimeout: limits.addressTimeoutMs };
    const request = begin(url, settings);
    const fail = (error: unknown): void => {
      reject(error);
      request.destroy();
    };
    const timer = setTimeout(() => fail(new Error(`no whole answer in ${limits.timeoutMs} ms`)), limits.timeoutMs);
    // A request can close with neither an answer nor an error.
    const onEarlyClose = (): void => reject(new Error("the connection closed without an answer"));
    request.on("error", reject).on("close", onEarlyClose).on("close", () => clearTimeout(timer));
    request.on("response", (response) => {
      request.off("close", onEarlyClose);
      read(response, onLine).then(resolve, fail);
    });
    request.end(body);
  });
}

async function read(response: http.IncomingMessage, onLine?: (line: string) => void): Promise<HttpResponse> {
  const { statusCode: status = 0, headers } = response;
  let text = "";
  for await (const chunk of response.setEncoding("utf8")) {
    text += chunk;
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
