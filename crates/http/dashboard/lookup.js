// An account with a page of its statement, or one of its transfers. Every account and key in them leads to its own.

import { card, fact, h, table } from "./dom.js";
import { whole, words } from "./format.js";

/** That of a reserve's first entry, which is no transfer. */
const NIL_KEY = "00000000-0000-0000-0000-000000000000";

export function lookUp({ found }) {
  const input = (name, label, required) =>
    h("input", { name, placeholder: label, "aria-label": label, required, autocomplete: "off", spellcheck: "false" });
  return card(
    "lookup",
    "Look up",
    h("div.aside", found?.at && `As of ${found.at.toLocaleTimeString()}`),
    h(
      "form",
      { name: "lookup" },
      input("account", "Account, or a transfer’s payer", true),
      input("key", "Transfer’s key (optional)", false),
      h("button", "Look up"),
    ),
    found && h("div.found", { "aria-live": "polite" }, result(found)),
  );
}

function result({ problem, account, statement, transfer }) {
  if (problem) return h("p.trouble", problem);
  if (transfer) return transferFacts(transfer);
  return account ? [accountFacts(account), entries(account.id, statement)].flat() : h("p.quiet", "Looking…");
}

function link(label, wanted) {
  return h("button.plain.link", { "data-do": "lookUp", "data-on": JSON.stringify(wanted) }, label);
}

const accountLink = (account) => link(account, { account });
const moment = (time) => time.replace("T", " ").replace("Z", " UTC");

function accountFacts({ id, currency, balance, available, frozen, closed, sequence, key }) {
  const state = closed ? "closed" : frozen ? "frozen" : "active";
  return h(
    "dl",
    fact("Account", h("code", id)),
    fact("Balance", h("b", whole(balance)), ` ${currency}`),
    fact("Available", whole(available)),
    fact("State", h(state === "active" ? "span.state.ok" : "span.state.warning", state)),
    fact("Entries", whole(sequence)),
    fact("Shard key", h("code", key)),
  );
}

function entries(id, { entries, next }) {
  const row = ({ sequence, time, amount, balance, counterparty, transfer: key, reference }) =>
    h(
      "tr",
      h("td.number.quiet", whole(sequence)),
      h("td", moment(time)),
      h("td.number", amount > 0 && "+", whole(amount)),
      h("td.number", whole(balance)),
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

function transferFacts({ id, status, code, from, to, amount, balance, time, ...terms }) {
  const { fees = [], reference, refund_of, hold, expires_in_s, asked, cap, if_sequence, refundable, closes } = terms;
  return h(
    "dl",
    fact("Key", h("code", id)),
    fact("Outcome", h(code ? "span.state.warning" : "span.state.ok", status, code && `: ${words(code)}`)),
    fact("Amount", h("b", whole(amount))),
    fact("From", accountLink(from)),
    expires_in_s ? fact("A hold for", `${whole(expires_in_s)} s`) : fact("To", accountLink(to)),
    fees.map((fee) => fact("Fee", `${whole(fee.amount)} to `, accountLink(fee.to))),
    reference != null && fact("Reference", reference),
    refund_of != null && fact("Refunds", link(refund_of, { account: to, key: refund_of })),
    hold != null && fact("Captures the hold", link(hold, { account: from, key: hold })),
    asked != null && fact("Up to", whole(asked)),
    cap != null && fact("Cap", `${cap.name}: ${whole(cap.max)} in period ${cap.period}`),
    if_sequence != null && fact("Only after entry", whole(if_sequence)),
    refundable != null && fact("Left to refund", whole(refundable)),
    closes != null && fact("Closes", accountLink(from)),
    balance != null && fact("Payer’s balance after", whole(balance)),
    fact("Time", moment(time)),
  );
}
