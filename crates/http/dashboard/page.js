// The whole page, as a function of the state in main.js.

import { charts } from "./charts.js";
import { h } from "./dom.js";
import { compact, whole } from "./format.js";
import { keySpace } from "./keyspace.js";
import { lookUp } from "./lookup.js";
import { audit, handoffs, nodes, zones } from "./tables.js";

const HEALTH = { ok: "All is well", warning: "Needs attention", critical: "Payments are failing" };

function verdict({ health, findings }) {
  return health === "ok" && findings.some(({ code }) => code === "links_untried") ? "No fault found" : HEALTH[health];
}

export function page(state) {
  const { status, refusal, token, isNarrow, trouble, notice } = state;
  // With no majority, only the nodes' secret gets a status.
  const needsToken = refusal != null || (!status && trouble && token != null);
  const main = (...parts) => h(trouble ? "main.stale" : "main", { "data-key": "cluster" }, ...parts);
  const narrow = h("p.quiet", "This token reads only some accounts, so it is not shown the cluster.");
  return h(
    "body",
    masthead(state),
    needsToken ? signIn(state) : isNarrow ? main(narrow, lookUp(state)) : status && main(cluster(state)),
    h("output", { "data-key": "notice" }, notice),
  );
}

function masthead({ status, refusal, token, trouble, heardAt }) {
  const figure = (value, name) => h("span", h("b", value), ` ${name}`);
  const count = (things, name) => figure(whole(things.length), things.length === 1 ? name : `${name}s`);
  const isLive = status && refusal == null;
  const age = status && `. The figures are from ${new Date(heardAt).toLocaleTimeString()}`;
  return h(
    "header.masthead",
    h("h1", h("img", { src: "dashboard/penny.svg", alt: "" }), "Pennyrail"),
    trouble ? h("span.health.critical", trouble, age) : isLive && h(`span.health.${status.health}`, verdict(status)),
    h(
      "div.figures",
      isLive && [
        figure(compact(status.accounts), "accounts"),
        count(status.shards, "shard"),
        count(status.nodes, "node"),
      ],
      refusal == null && token != null && h("button.plain", { "data-do": "forget" }, "Sign out"),
    ),
  );
}

function cluster(state) {
  const finding = ({ severity, code, summary, advice }) =>
    h(
      `li.${severity}`,
      { "data-key": code },
      h("b", summary),
      " ",
      advice.split("`").map((part, place) => (place % 2 ? h("code", part) : part)),
    );
  return [
    h("ul.findings", state.status.findings.map(finding)),
    keySpace(state),
    charts(state.status, state.trouble ? "then" : "now"),
    lookUp(state),
    h("div.columns", handoffs(state), h("div.stack", zones(state), nodes(state), audit(state))),
  ];
}

function signIn({ token, refusal, takesOnlyPasses }) {
  const why = token != null && refusal != null && h("p.trouble", `The cluster does not let that token read: ${refusal}.`);
  if (takesOnlyPasses) {
    return h(
      "form.card",
      h("h2", "A link, please"),
      h("p.quiet", "Open the one that ", h("code", "pennyrail up"), " has printed. It works until its node stops."),
      h(
        "p.quiet",
        "A token is taken only ",
        h("a", { href: `https://${location.host}/` }, "over TLS"),
        ". First have your browser trust the file that it named as PENNYRAIL_CA.",
      ),
    );
  }
  return h(
    "form.card",
    { name: "signIn" },
    h("h2", "A token, please"),
    h(
      "p.quiet",
      "One that may read shows the cluster. An admin’s can also split, merge and drain. It is kept only in this tab.",
    ),
    h(
      "div",
      h("input", {
        name: "token",
        type: "password",
        "aria-label": "Token",
        autocomplete: "off",
        required: true,
        autofocus: true,
      }),
      h("button", "Open"),
    ),
    why,
  );
}
