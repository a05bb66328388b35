// Saves a listing, all from one snapshot, as a file that is safe to open in a spreadsheet.

import { get } from "./api.js";
import { fill, h } from "./dom.js";
import { count, tally } from "./format.js";
import { attributes, notice } from "./parts.js";

const MOST_ATTRIBUTE_COLUMNS = 50;

/** Without it, Excel takes the file for a local encoding. */
const BYTE_ORDER_MARK = "\uFEFF";

/**
 * A spreadsheet runs a cell that starts like a formula, quoted or not, unless an apostrophe leads. One that
 * expects semicolons or tabs between cells also finds cells inside ours.
 */
const FORMULA_START = /^(?=[\t\r\n])|(?<=^|[;\t\r\n])(?=[ "]*[-=+@－＝＋＠])/g;

export async function* pagesOf(resource, query) {
  for (let page = await get(resource, query); ; page = await get(resource, { ...query, cursor: page.next })) {
    yield page;
    if (!page.next) return;
  }
}

/**
 * `describe` gives the file's `name`, its `pages`, the `rowsOf` a page, and its `columns`, which may be a function
 * that is called once there are rows. Each row is given its epoch in front.
 */
export function downloadButton(describe, outcome, tone) {
  let running = false;
  async function onclick() {
    if (running) return;
    running = true;
    try {
      const isWhole = await download(describe(), (rows) =>
        fill(outcome, notice("plain", `Fetching: ${count(rows, "row")} so far…`)),
      );
      fill(
        outcome,
        !isWhole &&
          notice("warning", "The file has only a part, since there is more than can be followed. Its name says so."),
      );
    } catch (problem) {
      fill(outcome, notice("danger", "Nothing was saved. ", problem.message));
    }
    running = false;
  }
  return h("button", { class: tone, onclick }, "Download CSV");
}

/** Saves nothing unless every page came. Returns whether the answer was complete. */
async function download({ name, columns, pages, rowsOf }, progress) {
  const parts = [];
  let [done, last] = [0, null];
  for await (last of pages) {
    const rows = rowsOf(last);
    // A browser may keep a Blob on disk, so a very long listing need not fit in memory.
    parts.push(new Blob(rows.map((row) => line([last.epoch, ...row]))));
    if (last.next) progress((done += rows.length));
  }
  const isWhole = last.complete !== false && !last.more && !(last.sampled && last.shared_with);
  const header = line(["epoch", ...(Array.isArray(columns) ? columns : columns())]);
  save([BYTE_ORDER_MARK, header, ...parts], `${name}-epoch-${last.epoch}${isWhole ? "" : "-partial"}.csv`);
  return isWhole;
}

/** The `columns` and `rowsOf` for mentions or entities. The commonest attributes of the first page get a column each. */
export function withAttributes(fixed, holdersOf, cellsOf) {
  let keys;
  function rowsOf(page) {
    const holders = holdersOf(page);
    if (holders.length === 0) return [];
    keys ??= tally(holders.flatMap((holder) => [...attributes(holder).keys()]))
      .slice(0, MOST_ATTRIBUTE_COLUMNS)
      .map(([key]) => key);
    return holders.map((holder) => {
      const attrs = attributes(holder);
      const others = [...attrs].filter(([key]) => !keys.includes(key));
      return [
        ...cellsOf(holder, page),
        ...keys.map((key) => attrs.get(key)),
        others.length ? JSON.stringify(Object.fromEntries(others)) : "",
      ];
    });
  }
  const taken = ["epoch", ...fixed, "other_attrs"];
  const columns = () => [
    ...fixed,
    ...(keys ?? []).map((key) => (taken.includes(key) ? `attr.${key}` : key)),
    "other_attrs",
  ];
  return { columns, rowsOf };
}

export function save(parts, name) {
  const href = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

function line(values) {
  const inert = (value) => value.replace(FORMULA_START, "'");
  return values.map((value) => `"${inert(String(value ?? "")).replaceAll('"', '""')}"`).join(",") + "\r\n";
}
