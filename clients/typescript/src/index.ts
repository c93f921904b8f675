/** The TypeScript client of Pennyrail. Start at `Client`. The JSON of requests and answers is typed in `models`. */

export { type AccountsOptions, type ChangesOptions, Client, type EntriesOptions, type FeedOptions, type SearchOptions } from "./client.js";
export { Incomplete, NoAnswer, Refused } from "./errors.js";
export { keyFor, newKey } from "./keys.js";
export type * as models from "./models.js";
export type { Committed, Conflict, Outcome, Rejected, Unknown } from "./outcomes.js";
export type { Options } from "./transport.js";
