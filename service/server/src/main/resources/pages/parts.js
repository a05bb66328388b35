// What several views are made of.

import { address, form, go, h, text } from "./dom.js";
import { label, number } from "./format.js";
import synonyms from "./synonyms.js";

/** The attributes that the model knows, those that tell most first. Others follow them. */
export const KNOWN_KEYS = [
  ...["birth_date", "birth_place", "identifier", "address", "city", "region", "postcode", "country"],
  ...["org", "occupation", "gender", "email", "phone", "associates"],
];

export const TYPES = [
  ["", "All"],
  ["person", "People"],
  ["company", "Companies"],
];

/** The distinct keys, in that order. */
export function inOrder(keys) {
  const rank = (key) => (KNOWN_KEYS.includes(key) ? KNOWN_KEYS.indexOf(key) : KNOWN_KEYS.length);
  return [...new Set(keys)].sort((a, b) => rank(a) - rank(b));
}

const OWN_FIELDS = ["id", "doc", "type", "name", "context", "revision", "date", "relations"];

/** What a mention that was sent as flat JSON has beside its name. An entity always has `attrs`. */
function flatFields(mention) {
  const asText = (value) =>
    value && typeof value === "object"
      ? Object.values(value)
          .map(asText)
          .join(Array.isArray(value) ? "; " : " ")
      : String(value ?? "");
  const others = Object.entries(mention).filter(([key]) => !OWN_FIELDS.includes(key) && !key.startsWith("_"));
  return Object.fromEntries(others.map(([key, value]) => [key, asText(value)]));
}

/** Of a mention or an entity. A Map, since a key may be "constructor". */
export function attributes(holder) {
  const attrs = holder.attrs ?? flatFields(holder);
  return new Map(inOrder(Object.keys(attrs)).map((key) => [key, attrs[key]]));
}

/** Each one's attributes under canonical keys, to compare mentions: one's "DOB" is another's "birth_date". */
export function canonicalAttributes(holders) {
  const spellings = new Map();
  return holders.map((holder) => {
    const canonical = new Map();
    for (const [sent, value] of attributes(holder)) {
      const words = sent.toLowerCase().match(/[\p{L}\p{M}\p{N}]+/gu) ?? [sent];
      const identity = words.join("");
      if (!spellings.has(identity)) spellings.set(identity, words.join("_"));
      const key = Object.hasOwn(synonyms, identity) ? synonyms[identity] : spellings.get(identity);
      canonical.set(key, canonical.has(key) ? `${canonical.get(key)}; ${value}` : value);
    }
    return canonical;
  });
}

export function attributeList(holder) {
  const pair = ([key, value]) => h("div", {}, h("dt", {}, text(label(key))), h("dd", {}, text(value)));
  return h("dl", { class: "attributes" }, [...attributes(holder)].map(pair));
}

export function heading(title, subtitle, ...actions) {
  return h(
    "div",
    { class: "heading" },
    h("div", {}, h("h1", {}, title), h("p", { class: "muted" }, subtitle)),
    h("div", { class: "actions" }, actions),
  );
}

export function card(title, ...content) {
  return h("section", { class: "card" }, title && h("h2", {}, title), content);
}

export function empty(title, ...advice) {
  return h("section", { class: "card empty" }, h("h2", {}, title), h("p", {}, advice));
}

/** The tone is good, warning, danger or plain. */
export function badge(tone, words) {
  return h("span", { class: `badge ${tone}` }, words);
}

/** How many of an entity's mentions each source has. */
export function sourceBadges({ sources }) {
  return Object.entries(sources).map(([name, mentions]) => badge("plain", [text(name), ` ${number(mentions)}`]));
}

export function notice(tone, ...words) {
  return h("p", { class: `notice ${tone}`, role: tone === "danger" ? "alert" : "status" }, words);
}

export function field(caption, properties) {
  return h("label", { class: "field" }, h("span", {}, caption), h("input", properties));
}

/** Narrows a view to the filings of some dates. Each end is a year, a month or a day. */
export function dateRangeForm(view, parameters) {
  const end = (name, caption) =>
    h("input", {
      name,
      value: parameters[name],
      placeholder: caption,
      "aria-label": caption,
      pattern: "\\s*\\d{4}(-\\d\\d){0,2}\\s*",
      title: "2019, 2019-05 or 2019-05-31",
    });
  const submitted = ({ date_from: from, date_to: to }) =>
    go(view, { ...parameters, date_from: from.trim(), date_to: to.trim(), cursor: null, seen: null });
  return form(
    { class: "narrow" },
    submitted,
    end("date_from", "Filed from"),
    end("date_to", "Filed until"),
    h("button", {}, "Show dates"),
  );
}

/** A column whose name starts with # holds numbers. Each row is a list of cells. */
export function table(columns, rows) {
  const align = (i) => ({ class: columns[i].startsWith("#") && "figure" });
  const head = columns.map((name, i) => h("th", { scope: "col", ...align(i) }, text(name.replace(/^#/, ""))));
  const body = rows.map((cells) =>
    h(
      "tr",
      {},
      cells.map((cell, i) => h("td", align(i), cell)),
    ),
  );
  for (const row of body) row.toggleAttribute("data-row", row.querySelector("a") !== null);
  return h("div", { class: "scroll" }, h("table", {}, h("thead", {}, h("tr", {}, head)), h("tbody", {}, body)));
}

/** Links to the same view with another value of one parameter. Each choice is [value, caption]. */
export function tabs(view, parameters, name, choices) {
  const tab = ([value, caption]) =>
    h(
      "a",
      {
        href: address(view, { ...parameters, [name]: value, cursor: null, seen: null }),
        "aria-current": (parameters[name] ?? "") === value && "true",
      },
      caption,
    );
  return h("nav", { class: "tabs", "aria-label": label(name) }, choices.map(tab));
}

/** Cursors lead only forward, so the way back is remembered: by each page's address, the one before. */
const earlier = new Map();

/** Moves through a list. The address holds the cursor, and how many items were `seen` before it. */
export function pager(view, parameters, items, next, total) {
  if (!parameters.cursor && !next) return null;
  const seen = Number(parameters.seen) || 0;
  const here = address(view, parameters);
  const after = next && address(view, { ...parameters, cursor: next, seen: seen + items });
  if (after) earlier.set(after, here);
  const before = earlier.get(here) ?? address(view, { ...parameters, cursor: null, seen: null });
  const range = items > 0 && `${number(seen + 1)}–${number(seen + items)}${total ? ` of ${number(total)}` : ""}`;
  return h(
    "nav",
    { class: "pager", "aria-label": "Pages" },
    h("span", { class: "muted" }, range),
    parameters.cursor && h("a", { class: "button", href: before }, earlier.has(here) ? "Previous" : "First"),
    after && h("a", { class: "button", href: after }, "Next"),
  );
}

export function entityLink(id, name) {
  return h("a", { href: address("entity", { id }) }, text(name));
}

export function mentionLink(id, name) {
  return h("a", { href: address("mention", { id }) }, text(name));
}

export function documentLink(id) {
  return h("a", { href: address("document", { id }) }, code(id));
}

/** The date of a mention's filing as it was sent, or null. */
export function dateOf({ date }) {
  return date && typeof date !== "object" ? String(date) : null;
}

/** For a page of a timeline. */
export function undatedNotice({ undated, size }) {
  if (!undated) return null;
  const some = `Filings without a date come last, in the order of their ids: ${number(undated)} of ${number(size)}.`;
  const all = "None of these filings has a date, so they are in the order of their ids, and not of time.";
  return notice(
    "warning",
    undated === size ? all : some,
    " A filing's date has to be sent in the field ",
    code("date"),
    ".",
  );
}

export function code(id) {
  return h("code", {}, text(id));
}
