// The state, and all that changes it: the cluster's answers and the viewer's clicks.

import { patch } from "./dom.js";
import { find, findDeclines } from "./finding.js";
import { star } from "./format.js";
import { FIELDS } from "./lookup.js";
import { chooseDecimals } from "./money.js";
import { page } from "./page.js";

const POLL_MS = 1000;
const REQUEST_TIMEOUT_MS = 20_000;
const NOTICE_MS = 6000;
/** An audit costs every shard a few entries, and is not shared among viewers as a status is. */
const POLLS_AN_AUDIT = 15;

const state = {
  token: sessionStorage.getItem("token"),
  asksForToken: false,
  isAdmin: false,
  status: null,
  audit: null,
  /** Why the status is stale. */
  trouble: null,
  notice: null,
  /** The prefix that the bar shows, the shard chosen in it, and the node chosen among many. */
  zoom: "",
  chosen: null,
  pinned: null,
  /** The result of the latest look-up. It is empty until that is answered. */
  found: null,
};

function update(changes) {
  patch(document.body, page(Object.assign(state, changes)));
}

/** Amounts can be too large for a JavaScript number. */
function exactly(_, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) && context ? BigInt(context.source) : value;
}

async function call(method, path, { body, reviver } = {}) {
  const headers = {
    "Content-Type": "application/json",
    ...(state.token && { Authorization: `Bearer ${state.token}` }),
  };
  const response = await fetch(path, {
    method,
    headers,
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const answer = JSON.parse(await response.text(), reviver);
  if (!response.ok) throw Object.assign(new Error(answer.detail), { status: response.status, code: answer.code });
  return answer;
}

const isRefusal = (error) => error.status === 401 || error.status === 403;
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function watch() {
  for (let polls = 0; ;) {
    const began = performance.now();
    if (!document.hidden && !state.asksForToken) {
      try {
        const status = await call("GET", "v1/status");
        if (!state.status) [state.isAdmin, polls] = [await isAdmin(), 0];
        update({ status, trouble: null });
        if (polls++ % POLLS_AN_AUDIT === 0) audit();
      } catch (error) {
        const trouble = error.status === 503 ? error.message : "This node does not answer";
        update(isRefusal(error) ? { asksForToken: true, trouble: null } : { trouble });
      }
    }
    await pause(Math.max(POLL_MS, state.status?.fresh_for_ms ?? 0) - (performance.now() - began));
  }
}

/** Only an admin may list the tokens. This decides which buttons are shown, and the cluster what they may do. */
function isAdmin() {
  return call("GET", "v1/tokens").then(
    () => true,
    (error) => !isRefusal(error),
  );
}

async function audit() {
  const audit = await call("GET", "v1/audit", { reviver: exactly }).catch((error) => ({ problem: error.message }));
  update({ audit: { ...audit, at: new Date() } });
}

async function lookUp(wanted) {
  FIELDS.forEach(([name]) => (document.forms.lookup.elements[name].value = wanted[name] ?? ""));
  const get = (path, query = {}) =>
    call("GET", `v1/${path}?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`);

  let shown = {};
  // A slow answer must not replace that of a later look-up, or outlast the token that asked for it.
  const show = (more) => state.found === shown && update({ found: (shown = { ...shown, ...more }) });
  update({ found: shown });
  show({ ...(await find(wanted, get).catch((error) => ({ problem: error.message }))), wanted, at: new Date() });
  if (shown.account) show({ declines: await findDeclines(wanted.account, get) });
}

/** It names the node's version, so that it cannot undo a later order if it is held up. */
async function setDrain(method, name) {
  const node = `v1/nodes/${encodeURIComponent(name)}`;
  const { version } = await call("GET", `${node}/version`);
  return call(method, `${node}/drain?version=${version}`);
}

async function act(success, answer) {
  const notice = await answer.then(
    () => success,
    // Only a 4xx is a refusal. After any other error, or silence, the order may still take effect.
    (error) => `${error.status < 500 ? "Not done" : "It may yet be done"}: ${error.message}`,
  );
  update({ notice });
  await pause(NOTICE_MS);
  if (state.notice === notice) update({ notice: null });
}

function useToken(token) {
  if (token == null) sessionStorage.removeItem("token");
  else sessionStorage.setItem("token", token);
  update({ token, asksForToken: false, status: null, audit: null, found: null });
}

/** A browser never sends a link's fragment to a server. It is then taken out of the address bar and the history. */
function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  if (token) useToken(token);
}

const actions = {
  zoom: (zoom) => update({ zoom }),
  choose: (prefix) => update({ chosen: prefix === state.chosen ? null : prefix }),
  pin: (pinned) => update({ pinned }),
  lookUp: (wanted) => lookUp(JSON.parse(wanted)),
  forget: () => useToken(null),
  split: (prefix) => act(`The split of ${star(prefix)} has begun`, call("POST", "v1/shards/split", { body: { prefix } })),
  merge: (prefix) => act(`The merge of ${star(prefix)} has begun`, call("POST", "v1/shards/merge", { body: { prefix } })),
  drain: (name) => confirm(`Move every replica off ${name}?`) && act(`${name} is draining`, setDrain("POST", name)),
  undrain: (name) => act(`${name} may take replicas again`, setDrain("DELETE", name)),
};

addEventListener("click", (event) => {
  const asked = event.target.closest("[data-do]")?.dataset;
  if (asked) actions[asked.do](asked.on);
});
addEventListener("submit", (event) => {
  event.preventDefault();
  const typed = (name) => event.target.elements[name].value.trim();
  if (event.target.name === "signIn") useToken(typed("token"));
  else lookUp(Object.fromEntries(FIELDS.map(([name]) => [name, typed(name)])));
});
addEventListener("change", ({ target }) => {
  if (!target.dataset.currency) return;
  chooseDecimals(target.dataset.currency, target.value);
  update({});
});
addEventListener("hashchange", takeTokenFromLink);
takeTokenFromLink();
update({});
watch();
