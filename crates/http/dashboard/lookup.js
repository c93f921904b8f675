// The look-ups: accounts, balances and transfers. Every account and key in a result leads to its own.

import { card, fact, h, table } from "./dom.js";
import { whole, words } from "./format.js";
import { money } from "./money.js";

/** That of a reserve's first entry, which is no transfer. */
const NIL_KEY = "00000000-0000-0000-0000-000000000000";

export const FIELDS = [
  ["account", "Account"],
  ["key", "Transfer’s key"],
  ["reference", "Transfer’s reference"],
  ["label", "Label, as name=value"],
  ["at", "Balance at, as 2027-01-05T00:00:00Z"],
];

export function lookUp({ found }) {
  const input = ([name, label]) =>
    h("input", { name, placeholder: label, "aria-label": label, autocomplete: "off", spellcheck: "false" });
  const asOf = found?.wanted?.at || found?.at?.toLocaleTimeString();
  return card(
    "lookup",
    "Look up",
    h("div.aside", asOf ? `As of ${asOf}` : "Fill in what you know, or nothing to list accounts"),
    h("form", { name: "lookup" }, FIELDS.map(input), h("button", "Look up")),
    found && h("div.found", { "aria-live": "polite" }, result(found)),
  );
}

function result(found) {
  const { problem, wanted, account, transfer, matches, accounts, balances, next } = found;
  const more = next && h("p", link("More accounts", { ...wanted, cursor: next }));
  if (problem) return h("p.trouble", problem);
  if (transfer) return transferFacts(transfer);
  if (matches) return transfers(matches, wanted);
  if (accounts ?? balances) return [accountList(accounts ?? balances, next), more];
  return account ? accountPage(found) : h("p.quiet", "Looking…");
}

function accountPage({ account, statement, holds, labels, declines }) {
  const { id, currency } = account;
  const part = (title, answer, show) => [
    h("h3", title),
    !answer ? h("p.quiet", "Looking…") : answer.problem ? h("p.trouble", answer.problem) : show(answer),
  ];
  return [
    accountFacts(account, labels.labels),
    entries(account, statement),
    part("Open holds", holds, ({ holds }) => openHolds(holds, currency)),
    part("Declines", declines, (page) => transfers(page, { account: id, declines: true })),
  ].flat(2);
}

function accountList(accounts, next) {
  const row = ({ id, account = id, currency, balance, labels }) =>
    h(
      "tr",
      h("td", accountLink(account)),
      h("td.number", money(balance, currency), ` ${currency}`),
      h("td.why", Object.entries(labels).map(([name, value]) => `${name}=${value}`).join(", ")),
    );
  if (accounts.length === 0) return h("p.quiet", next ? "There is none so far." : "There is none.");
  return table(["Account", ">Balance", "Labels"], accounts.map(row));
}

function openHolds(holds, currency) {
  const row = ({ id, account, amount, expires_at, reference }) =>
    h(
      "tr",
      h("td", link(id, { account, key: id })),
      h("td.number", money(amount, currency)),
      h("td", moment(expires_at)),
      h("td.why", reference),
    );
  return holds.length > 0 ? table(["Key", ">Amount", "Expires", "Reference"], holds.map(row)) : h("p.quiet", "It has none.");
}

const outcome = (status, hasEnded) => (hasEnded ? "hold ended" : status);

/** An amount whose currency is not known is in the smallest units. */
function transfers({ transfers, next, unsearched }, wanted) {
  const row = ({ id, time, status, hasEnded, code, from, to, amount, currency, reference }) =>
    h(
      "tr",
      h("td", moment(time)),
      h("td", h(code ? "span.state.warning" : "span.state.ok", code ? words(code) : outcome(status, hasEnded))),
      h("td.number", money(amount, currency), ` ${currency ?? "units"}`),
      h("td", accountLink(from)),
      h("td", status === "held" ? "–" : accountLink(to)),
      h("td", link(id, { account: from, key: id })),
      h("td.why", reference),
    );
  const none = h("p.quiet", next || unsearched ? "There is none so far." : "There is none.");
  return [
    transfers.length > 0 ? table(["Time", "Outcome", ">Amount", "From", "To", "Key", "Reference"], transfers.map(row)) : none,
    unsearched && h("p.trouble", `Not searched before ${moment(unsearched.until)}: ${unsearched.detail}.`),
    next && h("p", link("Older ones", { ...wanted, cursor: next })),
  ];
}

function link(label, wanted) {
  return h("button.plain.link", { "data-do": "lookUp", "data-on": JSON.stringify(wanted) }, label);
}

const accountLink = (account) => link(account, { account });
const moment = (time) => time.replace("T", " ").replace("Z", " UTC");

function accountFacts({ id, currency, balance, available, frozen, closed, sequence, key, pockets = {} }, labels = {}) {
  const state = closed ? "closed" : frozen ? "frozen" : "active";
  return h(
    "dl",
    fact("Account", h("code", id)),
    fact("Balance", h("b", money(balance, currency)), ` ${currency}`),
    fact("Available", money(available, currency)),
    Object.entries(pockets).map(([name, amount]) => fact(`Pocket ${name}`, money(amount, currency))),
    fact("State", h(state === "active" ? "span.state.ok" : "span.state.warning", state)),
    fact("Entries", whole(sequence)),
    fact("Shard key", h("code", key)),
    Object.entries(labels).map(([name, value]) => fact(`Label ${name}`, value)),
  );
}

function entries({ id, currency }, { entries, next }) {
  const row = ({ sequence, time, amount, balance, counterparty, transfer: key, reference }) =>
    h(
      "tr",
      h("td.number.quiet", whole(sequence)),
      h("td", moment(time)),
      h("td.number", amount > 0 && "+", money(amount, currency)),
      h("td.number", money(balance, currency)),
      h("td", accountLink(counterparty)),
      h("td", key === NIL_KEY ? "the supply" : link(key, { account: amount < 0 ? id : counterparty, key })),
      h("td.why", reference),
    );
  if (entries.length === 0) return h("p.quiet", "It has no entries.");
  return [
    table([">Entry", "Time", ">Amount", ">Balance", "With", "Key", "Reference"], entries.map(row)),
    next && h("p", link("Older entries", { account: id, cursor: next })),
  ];
}

function transferFacts({ id, status, hasEnded, code, from, to, amount, currency, balance, time, ...terms }) {
  const { fees = [], reference, refund_of, hold, expires_in_s, asked, cap, if_sequence, refundable, closes } = terms;
  const { caps = cap ? [cap] : [], drawn = {}, excess = {}, credited = {}, owed, still_held, replaces, token } = terms;
  const shares = (words, parts) => Object.entries(parts).map(([name, part]) => fact(`${words} ${name}`, money(part, currency)));
  return h(
    "dl",
    fact("Key", h("code", id)),
    fact("Outcome", h(code ? "span.state.warning" : "span.state.ok", outcome(status, hasEnded), code && `: ${words(code)}`)),
    fact("Amount", h("b", money(amount, currency))),
    fact("From", accountLink(from)),
    expires_in_s ? fact("A hold for", `${whole(expires_in_s)} s`) : fact("To", accountLink(to)),
    fees.map((fee) => fact("Fee", `${money(fee.amount, currency)} to `, accountLink(fee.to))),
    reference != null && fact("Reference", reference),
    refund_of != null && fact("Refunds", link(refund_of, { account: to, key: refund_of })),
    hold != null && fact("Captures the hold", link(hold, { account: from, key: hold })),
    asked != null && fact("Up to", money(asked, currency)),
    caps.map((cap) => fact("Cap", `${cap.name}: ${money(cap.max, currency)} in period ${cap.period}`)),
    owed != null && fact("Still owed", money(owed, currency)),
    still_held != null && fact("Still held", money(still_held, currency)),
    replaces != null && fact("Replaces the hold", link(replaces, { account: from, key: replaces })),
    token != null && fact("Asked by the token", h("code", `…${token}`)),
    shares("Drawn from", drawn),
    shares("Beyond the hold, from", excess),
    shares("Credited to", credited),
    if_sequence != null && fact("Only after entry", whole(if_sequence)),
    refundable != null && fact("Left to refund", money(refundable, currency)),
    closes != null && fact("Closes", accountLink(from)),
    balance != null && fact("Payer’s balance after", money(balance, currency)),
    fact("Time", moment(time)),
  );
}
