// Numbers and names, as people read them.

export const whole = new Intl.NumberFormat("en").format;
export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
export const star = (prefix) => `${prefix}*`;
export const words = (code) => code.replaceAll("_", " ");

export function time(ms) {
  if (ms == null) return "–";
  if (ms >= 7_200_000) return `${Math.round(ms / 3_600_000)} h`;
  if (ms >= 120_000) return `${Math.round(ms / 60_000)} min`;
  const [size, unit] = ms >= 1000 ? [ms / 1000, "s"] : [ms, "ms"];
  return `${Number(size.toFixed(size < 10 ? 1 : 0))} ${unit}`;
}

/** The least round number that is no less than `most`, and whose half is round too. */
export function ceiling(most) {
  const power = 10 ** Math.floor(Math.log10(most));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= most);
}
