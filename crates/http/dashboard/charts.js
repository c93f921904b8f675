// Rate, wait, receipts, rejections and refusals over time, with a mark where each handoff began.

import { card, h } from "./dom.js";
import { ceiling, compact, time, whole, words } from "./format.js";

const MIN_SPAN_S = 30;
/** A point is the mean since the one before. Over so many of the usual intervals, that could hide an outage. */
const MAX_INTERVALS = 6;

/** `end` names the time of the last point. */
export function charts({ trend: points, handoffs, receipts, fresh_for_ms }, end) {
  const endsGap = ({ at_s }, place) => 1000 * (at_s - points[place - 1]?.at_s) > MAX_INTERVALS * fresh_for_ms;
  const trend = points.map((point, place) =>
    endsGap(point, place)
      ? { at_s: point.at_s, refusals: {} }
      : { ...point, refused: sum(Object.values(point.refusals)) },
  );
  const last = trend.at(-1);
  const span = Math.max(MIN_SPAN_S, last ? last.at_s - trend[0].at_s : 0);
  const x = (secondsAgo) => (100 * (1 - secondsAgo / span)).toFixed(2);
  const marks = handoffs.map((handoff) => x(handoff.age_ms / 1000)).filter((at) => at >= 0);

  function chart(name, title, now, fields, least, label) {
    const top = ceiling(Math.max(least, ...trend.map((point) => point[fields[0]] ?? 0)));
    const lines = fields.flatMap((field, rank) => {
      const spot = (point) =>
        point[field] != null && [x(last.at_s - point.at_s), (100 * (1 - point[field] / top)).toFixed(1)];
      const runs = unbroken(trend.map(spot));
      const area = (run) => `M${run[0][0]},100L${run.join("L")}V100Z`;
      return [
        rank === 0 && h("path.area", { d: runs.map(area).join("") }),
        h(rank === 0 ? "path.line" : "path.line.second", { d: runs.map((run) => `M${run.join("L")}`).join("") }),
      ];
    });
    const plot = h(
      "svg",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": `${title} over time` },
      [0, 50, 100].map((y) => h("line.grid", { x1: 0, x2: 100, y1: y, y2: y })),
      h("path.marks", { d: marks.map((at) => `M${at},0V100`).join("") }),
      lines,
    );
    const scale = h(
      "div.scale",
      [top, top / 2].map((value) => h("span", label(value))),
      h("span", "0"),
    );
    const ages = h(
      "div.ages",
      h("span", `${time(span * 1000)} ago`),
      name === "rate" && marks.length > 0 && h("span.key", "a handoff began"),
      h("span", end),
    );
    return card(`chart.${name}`, title, h("div.aside", now), h("div.plot", scale, plot, ages));
  }

  const waits = [h("span", "p50 ", h("b.second", time(last?.p50_ms))), h("span", "p99 ", h("b", time(last?.p99_ms)))];
  const latest = (field, show = compact) => h("b", last?.[field] == null ? "–" : show(last[field]));
  const reason = commonestRefusal(trend);
  const refusals = [reason && h("span", `mostly ${words(reason)}`), latest("refused")];
  return h(
    "div.charts",
    chart("rate", "Transfers a second", latest("rate", whole), ["rate"], 10, compact),
    chart("wait", "Wait at the leader", waits, ["p99_ms", "p50_ms"], 2, time),
    chart("receipts", "Receipts in flight", h("b", whole(receipts)), ["receipts"], 10, compact),
    chart("rejections", "Rejections a second", latest("rejections"), ["rejections"], 2, compact),
    chart("refusals", "Refusals a second", refusals, ["refused"], 2, compact),
  );
}

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

/** Over all of the chart. Undefined if nothing was refused. */
function commonestRefusal(trend) {
  const total = (reason) => sum(trend.map((point) => point.refusals[reason] ?? 0));
  const reasons = new Set(trend.flatMap((point) => Object.keys(point.refusals)));
  return [...reasons].toSorted((one, other) => total(other) - total(one))[0];
}

/** A second with no transfers has no wait, which is a break in the line rather than a zero. */
function unbroken(spots) {
  const runs = [[]];
  spots.forEach((spot) => (spot ? runs.at(-1).push(spot) : runs.push([])));
  return runs.filter((run) => run.length > 0);
}
