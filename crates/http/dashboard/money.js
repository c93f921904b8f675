// Amounts in a currency's own units. The ledger counts only the smallest, so the decimals are those of ISO 4217, unless the viewer
// has chosen others.

import { h } from "./dom.js";
import { whole } from "./format.js";

/** The codes that have so many decimals. `Intl` has those of CLDR, which differ from these, and between browsers. */
const ISO_4217 = {
  2: `AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BMD BND BOB BOV BRL BSD BTN BWP BYN BZD CAD CDF CHE CHF
    CHW CNY COP COU CRC CUC CUP CVE CZK DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GTQ GYD HKD HNL HRK
    HTG HUF IDR ILS INR IRR JMD KES KGS KHR KPW KYD KZT LAK LBP LKR LRD LSL MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR
    MWK MXN MXV MYR MZN NAD NGN NIO NOK NPR NZD PAB PEN PGK PHP PKR PLN QAR RON RSD RUB SAR SBD SCR SDG SEK SGD SHP
    SLE SLL SOS SRD SSP STN SVC SYP SZL THB TJS TMT TOP TRY TTD TWD TZS UAH USD USN UYU UZS VED VES WST XCD XCG YER
    ZAR ZMW ZWG ZWL`,
  3: "BHD IQD JOD KWD LYD OMR TND",
  4: "CLF UYW",
};
const DECIMALS = new Map(
  Object.entries(ISO_4217).flatMap(([decimals, codes]) => codes.split(/\s+/).map((code) => [code, Number(decimals)])),
);
const MAX_DECIMALS = 8;

function decimalsOf(currency) {
  const chosen = localStorage.getItem(`decimals of ${currency}`);
  if (chosen != null) return Number(chosen);
  return DECIMALS.get(currency) ?? 0;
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
