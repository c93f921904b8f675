// The key space as a bar of shards, each as wide as its share of the keys. When they would be too narrow to see, the
// bar wraps into rows, as text does. Any prefix can be zoomed into.

import { card, fact, h } from "./dom.js";
import { compact, star, whole, words } from "./format.js";

const SHARDS_A_ROW = 90;
const MAX_ROW_BITS = 5;
const AXIS_BITS = 3;
const BUSIEST = 5;
/** On all shards together. It keeps a cluster that is nearly idle from looking hot. */
const MIN_LOAD = 8000;

const overlap = (one, other) => one.startsWith(other) || other.startsWith(one);
const under = (prefix, bits) =>
  Array.from({ length: 2 ** bits }, (_, place) => prefix + place.toString(2).padStart(bits, "0"));

export function keySpace({ status, zoom, chosen, isAdmin }) {
  const busiest = status.shards.toSorted((one, other) => other.ops - one.ops);
  const scale = Math.max(Math.ceil(MIN_LOAD / busiest.length), busiest[0].ops);
  // The choice outlasts a split or a merge: it is then whichever shard has its first key.
  const selected = chosen == null ? null : status.shards.find((shard) => overlap(shard.prefix, chosen));
  const shown = status.shards.filter((shard) => overlap(shard.prefix, zoom));
  const moving = status.handoffs.filter(({ stage }) => stage !== "released" && stage !== "aborted");
  const rowBits = Math.min(MAX_ROW_BITS, Math.max(0, Math.ceil(Math.log2(shown.length / SHARDS_A_ROW))));
  const place = (prefix) => rectangle(prefix.slice(zoom.length), rowBits);

  const bar = h(
    "div.bar",
    { "data-key": `${zoom} ${rowBits}`, style: `--rows: ${2 ** rowBits}` },
    shown.map((shard) => cell(shard, place(shard.prefix), shard.ops / scale, shard === selected)),
    moving
      .filter((handoff) => overlap(handoff.moving, zoom))
      .map((handoff) => h("div.moving", { "data-key": handoff.moving, style: place(handoff.moving) })),
  );
  const axis = h(
    "nav.axis",
    under(zoom, rowBits || AXIS_BITS).map((prefix) => zoomTo(prefix, star(prefix))),
  );
  const aside = h(
    "div.aside",
    zoom !== "" && h("span.crumbs", `under ${star(zoom)}`, zoomTo(zoom.slice(0, -AXIS_BITS), "zoom out")),
    h("span.legend", "0", h("i"), `${compact(scale)} a second`),
  );
  return card(
    "keyspace",
    "Key space",
    aside,
    h(rowBits ? "div.map.wrapped" : "div.map", bar, axis),
    selected ? details(selected, status, moving, isAdmin) : invitation(busiest),
  );
}

/** The first `rowBits` bits of a prefix are its row, and the rest its place in the row. */
function rectangle(bits, rowBits) {
  const span = (bits) => [(100 * parseInt(`0${bits}`, 2)) / 2 ** bits.length, 100 / 2 ** bits.length];
  const [[top, height], [left, width]] = [span(bits.slice(0, rowBits)), span(bits.slice(rowBits))];
  return `top: ${top}%; height: ${height}%; left: ${left}%; width: ${width}%`;
}

function cell(shard, place, heat, isSelected) {
  return h(
    `button.shard.${shard.state}.${heat > 0.55 ? "hot" : ""}`,
    {
      // A group keeps its lowest key for life, so it is seen to shrink and grow.
      "data-key": shard.prefix.replace(/0+$/, ""),
      "data-do": "choose",
      "data-on": shard.prefix,
      "aria-pressed": String(isSelected),
      title: `${star(shard.prefix)}: ${words(shard.state)}, ${whole(shard.ops)} a second`,
      style: `${place}; --heat: ${heat.toFixed(2)}`,
    },
    h("b", star(shard.prefix)),
    h("span", ["serving", "short"].includes(shard.state) ? `${compact(shard.ops)}/s` : words(shard.state)),
  );
}

function zoomTo(prefix, label) {
  return h("button.plain", { "data-do": "zoom", "data-on": prefix, title: `Show ${star(prefix)}` }, label);
}

function invitation(busiest) {
  const chip = ({ prefix, ops }) =>
    h("button.chip", { "data-do": "choose", "data-on": prefix }, h("code", star(prefix)), `${compact(ops)}/s`);
  return h("footer", h("span.quiet", "Choose a shard. The busiest:"), busiest.slice(0, BUSIEST).map(chip));
}

function details(shard, status, moving, isAdmin) {
  const { prefix } = shard;
  const sibling = prefix && prefix.slice(0, -1) + (prefix.endsWith("0") ? "1" : "0");
  const isBusy = moving.some((handoff) => overlap(handoff.prefix, prefix));
  const canMerge = prefix !== "" && status.shards.some((other) => other.prefix === sibling);
  const replica = (name) => h(shard.missing.includes(name) ? "s" : name === shard.leader ? "b" : "span", name);
  const action = (what, label, isPossible) =>
    h("button", { "data-do": what, "data-on": prefix, disabled: isBusy || !isPossible }, label);
  return h(
    "footer",
    h(
      "dl",
      fact("Shard", h("code", star(prefix))),
      fact("State", words(shard.state)),
      fact("Load", `${whole(shard.ops)}/s`),
      fact("Accounts", whole(shard.accounts)),
      fact("Replicas", shard.replicas.map(replica)),
      fact("Epoch", shard.epoch),
      fact("Receipts", whole(shard.receipts)),
      fact("Unarchived", whole(shard.unarchived)),
    ),
    isAdmin &&
      h(
        "div.actions",
        action("split", "Split", true),
        action("merge", canMerge ? `Merge with ${star(sibling)}` : "Merge", canMerge),
      ),
  );
}
