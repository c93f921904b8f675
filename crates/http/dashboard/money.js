// Amounts in a currency's own units. The ledger counts only the smallest, so the decimals are those of ISO 4217, as the browser
// knows them, unless the viewer has chosen others.

import { h } from "./dom.js";
import { whole } from "./format.js";

const KNOWN = new Set(Intl.supportedValuesOf("currency"));
const MAX_DECIMALS = 8;

function decimalsOf(currency) {
  const chosen = localStorage.getItem(`decimals of ${currency}`);
  if (chosen != null) return Number(chosen);
  if (!KNOWN.has(currency)) return 0;
  return new Intl.NumberFormat("en", { style: "currency", currency }).resolvedOptions().maximumFractionDigits;
}

export function chooseDecimals(currency, decimals) {
  localStorage.setItem(`decimals of ${currency}`, decimals);
}

/** It works on the digits, so nothing is ever rounded. With no currency it gives the smallest units. */
export function money(amount, currency) {
  const decimals = currency ? decimalsOf(currency) : 0;
  if (decimals === 0) return whole(amount);
  const digits = String(amount < 0 ? -amount : amount).padStart(decimals + 1, "0");
  return `${amount < 0 ? "-" : ""}${whole(BigInt(digits.slice(0, -decimals)))}.${digits.slice(-decimals)}`;
}

export function decimalsChooser(currency) {
  const option = (_, decimals) => h("option", { selected: decimals === decimalsOf(currency) && "" }, `${decimals}`);
  return h(
    "select",
    { "data-currency": currency, "aria-label": `Decimals of ${currency}` },
    Array.from({ length: MAX_DECIMALS + 1 }, option),
  );
}
