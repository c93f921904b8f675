// Handoffs, zones, nodes and the audit.

import { card, h, table } from "./dom.js";
import { star, time, whole } from "./format.js";
import { decimalsChooser, money } from "./money.js";

const STAGES = ["begun", "copying", "sealed", "activated", "released"];
/** A cluster of more nodes than this gets a square for each, and rows for the few that matter most. */
const NODE_ROWS = 8;
const URGENCY = ["dead", "withheld", "draining", "serving", "idle", "off", "released"];

export function handoffs({ status }) {
  const row = ({ kind, prefix, stage, gap_ms, age_ms, reason }) => {
    const dots = STAGES.map((_, place) => h(place <= STAGES.indexOf(stage) ? "i.done" : "i"));
    return h(
      "tr",
      h("td", `${kind} `, h("code", star(prefix))),
      h("td", h(`span.stages.${stage}`, dots), stage === "released" ? "done" : stage),
      h("td.number", time(gap_ms)),
      h("td.why", reason ?? "–"),
      h("td.number.quiet", `${time(1000 * Math.ceil(age_ms / 1000))} ago`),
    );
  };
  return card(
    "handoffs",
    "Handoffs",
    h("div.aside", "The gap is how long nobody served the moving keys"),
    status.handoffs.length > 0
      ? table(["What", "Stage", ">Gap", "Why", ">Began"], status.handoffs.map(row))
      : h("p.quiet", "No shard has split or merged lately."),
  );
}

function loss({ up, replicas, loss_stops_keys, stopped_shards, last_copies }) {
  if (up === 0 && replicas > 0) return "it is out";
  if (last_copies > 0) return `the last copy of ${whole(last_copies)} of the shards`;
  if (loss_stops_keys > 0) return `${Math.ceil(100 * loss_stops_keys)}% of the keys`;
  return stopped_shards > 0 && `${whole(stopped_shards)} of its shards stopped already`;
}

export function zones({ status }) {
  const losses = status.zones?.map(loss);
  const row = ({ name, nodes, up, replicas, leads }, place) =>
    h(
      "tr",
      { "data-key": name },
      h("td", h("b", name)),
      h("td", h(up > 0 ? "span.state.serving" : "span.state.dead", `${whole(up)} of ${whole(nodes)}`)),
      h("td.number", whole(replicas)),
      h("td.number", whole(leads)),
      losses[place] ? h("td.number.trouble", losses[place]) : h("td.number.quiet", "nothing"),
    );
  const headings = ["Name", "Nodes up", ">Replicas", ">Leads", ">Its loss would stop"];
  return status.zones?.length > 0 && card("zones", "Zones", null, table(headings, status.zones.map(row)));
}

export function nodes({ status, isAdmin, pinned }) {
  const isMany = status.nodes.length > NODE_ROWS;
  const rank = (node) => (node.address === pinned ? -1 : URGENCY.indexOf(node.state));
  const notable = () => status.nodes.toSorted((one, other) => rank(one) - rank(other) || other.busy - one.busy);
  const counts = URGENCY.map((state) => [state, status.nodes.filter((node) => node.state === state).length]);
  const summary = counts.filter(([, count]) => count > 0).map(([state, count]) => `${whole(count)} ${state}`);

  const square = ({ name, address, state, busy }) =>
    h(`button.${state}`, {
      "data-do": "pin",
      "data-on": address,
      title: `${name}: ${state}`,
      style: `--heat: ${busy.toFixed(2)}`,
    });
  const meter = (share) => [h("span.meter", { style: `--share: ${share.toFixed(2)}` }), `${Math.round(100 * share)}%`];
  const row = (node) => {
    const isUp = !["dead", "withheld", "off", "released"].includes(node.state);
    return h(
      "tr",
      { "data-key": node.address },
      h("td", { title: node.address }, h("b", node.name), node.zone != null && h("span.quiet", ` ${node.zone}`)),
      h(
        "td",
        h(`span.state.${node.state}`, node.state, node.drained && node.state === "idle" && ", drained"),
        node.archive_trouble != null && h("span.trouble", { title: node.archive_trouble }, "no archive"),
      ),
      h("td", isUp && meter(node.busy)),
      h("td", { title: `${whole(node.http_connections)} connections` }, isUp && meter(node.http_busy)),
      h("td.number", whole(node.replicas)),
      h("td.number", whole(node.leads)),
      isAdmin && h("td.number", isUp && drain(node)),
    );
  };
  return card(
    "nodes",
    "Nodes",
    h("div.aside", summary.join(" · ")),
    isMany && h("div.squares", status.nodes.map(square)),
    table(
      ["Name", "State", "Busy", "HTTP", ">Replicas", ">Leads", ...(isAdmin ? [""] : [])],
      (isMany ? notable() : status.nodes).slice(0, NODE_ROWS).map(row),
    ),
  );
}

function drain({ name, drained }) {
  return h(
    "button.small",
    { "data-do": drained ? "undrain" : "drain", "data-on": name },
    drained ? "Put back" : "Drain",
  );
}

export function audit({ audit }) {
  const row = ({ code, supply, balances, customers, in_flight, balanced }) =>
    h(
      "tr",
      h("td", h("b", code)),
      h("td", h(balanced ? "span.state.serving" : "span.state.dead", balanced ? "adds up" : "does not add up")),
      h("td", decimalsChooser(code)),
      [customers, balances, in_flight, supply].map((amount) => h("td.number", amount == null ? "–" : money(amount, code))),
    );
  const headings = ["Currency", "", "Decimals", ">Customers hold", ">In accounts", ">In flight", ">Supply"];
  return card(
    "audit",
    "Audit",
    h("div.aside", audit && `One consistent cut of every shard, at ${audit.at.toLocaleTimeString()}`),
    audit?.currencies?.length > 0
      ? table(headings, audit.currencies.map(row))
      : h("p.quiet", audit ? (audit.problem ?? "There is no currency yet.") : "Counting…"),
  );
}
