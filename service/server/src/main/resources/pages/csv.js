// Saves all the mentions of an entity, from one snapshot, as a file that is safe to open in a spreadsheet.

import { get, path } from "./api.js";
import { h } from "./dom.js";
import { tally } from "./format.js";
import { attributes, dateOf } from "./parts.js";

const PAGE = 1000;
const MOST_COLUMNS = 50;
const FIXED = ["epoch", "entity", "id", "doc", "type", "name", "context", "date"];

/** Without it, Excel takes the file for a local encoding. */
const BYTE_ORDER_MARK = "\uFEFF";

/**
 * A spreadsheet runs a cell that starts like a formula, quoted or not, unless an apostrophe leads. One that
 * expects semicolons or tabs between cells also finds cells inside ours.
 */
const FORMULA_START = /^(?=[\t\r\n])|(?<=^|[;\t\r\n])(?=[ "]*[-=+@－＝＋＠])/g;

/** Saves nothing unless every page came. */
export async function download(id, progress) {
  let page = await get(path`entities/${id}`, { limit: PAGE });
  const keys = tally(page.mentions.flatMap((mention) => [...attributes(mention).keys()]))
    .slice(0, MOST_COLUMNS)
    .map(([key]) => key);
  const names = keys.map((key) => ([...FIXED, "other_attrs"].includes(key) ? `attr.${key}` : key));
  const parts = [BYTE_ORDER_MARK, line([...FIXED, ...names, "other_attrs"])];
  for (let done = 0; ; page = await get(path`entities/${id}`, { limit: PAGE, cursor: page.next })) {
    // A browser may keep a Blob on disk, so a very large entity need not fit in memory.
    parts.push(new Blob(page.mentions.map((mention) => line(row(page, mention, keys)))));
    if (!page.next) break;
    progress((done += page.mentions.length));
  }
  save(parts, `${page.id}-epoch-${page.epoch}.csv`);
}

export function save(parts, name) {
  const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

function row(page, mention, keys) {
  const attrs = attributes(mention);
  const others = [...attrs].filter(([key]) => !keys.includes(key));
  return [
    ...[page.epoch, page.id, mention.id, mention.doc, mention.type, mention.name, mention.context, dateOf(mention)],
    ...keys.map((key) => attrs.get(key)),
    others.length ? JSON.stringify(Object.fromEntries(others)) : "",
  ];
}

function line(values) {
  const inert = (value) => value.replace(FORMULA_START, "'");
  return values.map((value) => `"${inert(String(value ?? "")).replaceAll('"', '""')}"`).join(",") + "\r\n";
}
