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
/** A survey takes about this much longer while some other node is dead. After that, the status on show is called old. */
const PATIENCE_MS = 2500;

/** Whoever takes a stopped node's port reads what is sent there in the clear. So where TLS can be had, only a link's pass is. */
const takesOnlyPasses = location.protocol === "http:" && "offersTls" in document.documentElement.dataset;
const KEPT_AS = takesOnlyPasses ? "pass" : "token";

const state = {
  takesOnlyPasses,
  token: sessionStorage.getItem(KEPT_AS),
  /** Why the token is of no use. Nothing is asked until there is another. */
  refusal: null,
  /** Whether the token may read only some accounts, and so no status. */
  isNarrow: false,
  /** Null until the cluster has said. */
  isAdmin: null,
  status: null,
  /** When that came, or else when it was first asked for. */
  heardAt: Date.now(),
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

const interval = () => Math.max(POLL_MS, state.status?.fresh_for_ms ?? 0);
const isWatching = () => !document.hidden && state.refusal == null && !state.isNarrow;

async function watch() {
  for (let polls = 0; ;) {
    const [began, token] = [performance.now(), state.token];
    if (isWatching()) {
      const news = await call("GET", "v1/status").then((status) => ({ status, trouble: null }), explain);
      if (token !== state.token) continue;
      if (!state.status) polls = 0;
      update(news.status ? { ...news, heardAt: Date.now() } : news);
      if (news.status && state.isAdmin == null) findOutIfAdmin(token);
      if (news.status && polls++ % POLLS_AN_AUDIT === 0) audit();
    }
    await pause(interval() - (performance.now() - began));
  }
}

/** What a failed call for the status changes. */
async function explain(error) {
  const readsAccounts = () => call("GET", "v1/accounts?limit=1").then(() => true, (error) => !isRefusal(error));
  if (error.status === 403 && (await readsAccounts())) return { isNarrow: true, trouble: null };
  if (isRefusal(error)) return { refusal: error.message, trouble: null };
  return { trouble: error.status ? error.message : "This node does not answer" };
}

/** A node that is stopped fails no call. It only leaves one open. */
function doubtOldStatus() {
  const isOld = Date.now() - state.heardAt > interval() + PATIENCE_MS;
  if (isOld && isWatching() && !state.trouble) update({ trouble: "This node does not answer, or is slow" });
}

/** Only an admin may list the tokens. This decides which buttons are shown, and the cluster what they may do. */
async function findOutIfAdmin(token) {
  const isAdmin = await call("GET", "v1/tokens").then(
    () => true,
    (error) => (isRefusal(error) ? false : null),
  );
  if (token === state.token) update({ isAdmin });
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

/** The shard is let go at once, so that a second click can give no second order, to it or to its half. */
function reshard(kind, prefix) {
  update({ chosen: null });
  act(`The ${kind} of ${star(prefix)} has begun`, call("POST", `v1/shards/${kind}`, { body: { prefix } }));
}

function useToken(token) {
  // No browser can send such a one.
  const refusal = /[^!-~]/.test(token ?? "") ? "it has a space, a curly quote or an invisible character" : null;
  if (token == null || refusal) sessionStorage.removeItem(KEPT_AS);
  else sessionStorage.setItem(KEPT_AS, token);
  const unknown = { isNarrow: false, isAdmin: null, status: null, trouble: null, audit: null, found: null };
  update({ token, refusal, heardAt: Date.now(), ...unknown });
}

/** A browser never sends a link's fragment to a server. It is then taken out of the address bar and the history. */
function takeTokenFromLink() {
  const link = new URLSearchParams(location.hash.slice(1));
  const token = link.get("pass") ?? link.get(KEPT_AS);
  history.replaceState(null, "", location.pathname);
  if (token) useToken(token);
}

const actions = {
  zoom: (zoom) => update({ zoom }),
  choose: (prefix) => update({ chosen: prefix === state.chosen ? null : prefix }),
  pin: (pinned) => update({ pinned }),
  lookUp: (wanted) => lookUp(JSON.parse(wanted)),
  forget: () => useToken(null),
  split: (prefix) => reshard("split", prefix),
  merge: (prefix) => reshard("merge", prefix),
  drain: (name) => confirm(`Move every replica off ${name}?`) && act(`${name} is draining`, setDrain("POST", name)),
  undrain: (name) => act(`${name} may take replicas again`, setDrain("DELETE", name)),
};

addEventListener("click", (event) => {
  const asked = event.target.closest("[data-do]")?.dataset;
  if (asked) actions[asked.do](asked.on);
});
addEventListener("submit", (event) => {
  event.preventDefault();
  const { elements } = event.target;
  // A reference's outer spaces are a part of it.
  const typed = (name) => (name === "reference" ? elements[name].value : elements[name].value.trim());
  if (event.target.name === "signIn") useToken(typed("token"));
  else lookUp(Object.fromEntries(FIELDS.map(([name]) => [name, typed(name)])));
});
addEventListener("change", ({ target }) => {
  if (!target.dataset.currency) return;
  chooseDecimals(target.dataset.currency, target.value);
  update({});
});
addEventListener("hashchange", takeTokenFromLink);
addEventListener("visibilitychange", doubtOldStatus);
// An earlier version kept a token there, which the next owner of the port could read.
if (takesOnlyPasses) sessionStorage.removeItem("token");
takeTokenFromLink();
update({});
watch();
setInterval(doubtOldStatus, POLL_MS / 4);
