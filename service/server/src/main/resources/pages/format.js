// Numbers, times and words, for people.

const NUMBER = new Intl.NumberFormat("en");
const RELATIVE = new Intl.RelativeTimeFormat("en");
const SECONDS = { day: 86400, hour: 3600, minute: 60 };

export function number(value) {
  return NUMBER.format(value).replace("-", "−");
}

export function signed(value) {
  return (value > 0 ? "+" : "") + number(value);
}

export function count(value, one, many = `${one}s`) {
  return `${number(value)} ${value === 1 ? one : many}`;
}

export function percent(part, whole) {
  return whole ? `${((100 * part) / whole).toFixed(1)}%` : "–";
}

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${(value / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(millis) {
  return millis < 1000 ? `${millis} ms` : `${(millis / 1000).toFixed(1)} s`;
}

export function ago(time) {
  const seconds = (Date.now() - Date.parse(time)) / 1000;
  const unit = Object.keys(SECONDS).find((name) => seconds >= SECONDS[name]);
  return unit ? RELATIVE.format(-Math.floor(seconds / SECONDS[unit]), unit) : "just now";
}

/** "birth_date" as "Birth date". */
export function label(key) {
  const words = key === "org" ? "organisation" : key.replaceAll("_", " ");
  return words.charAt(0).toUpperCase() + words.slice(1);
}

/** The distinct values with their counts, the commonest first. */
export function tally(values) {
  const counts = new Map();
  for (const value of values) counts.set(value, (counts.get(value) ?? 0) + 1);
  return [...counts].sort((a, b) => b[1] - a[1]);
}

const JAVA_CLASS = /\b(?:[a-z]\w*\.)*(?:[A-Z]\w*\$)*([A-Z]\w+?)(?:Exception|Error)\b(: )?/g;

/** A server's message, without the names of its exceptions. One that has no text of its own gives its name in words. */
export function withoutJava(message) {
  const inWords = (name) => `a failure (${name.replace(/(?<=[a-z])(?=[A-Z])/g, " ").toLowerCase()})`;
  return message?.replace(JAVA_CLASS, (all, name, hasText) => (hasText ? "" : inWords(name)));
}
