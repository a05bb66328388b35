// One person or company, and the filings that name it.

import { get, path } from "./api.js";
import { download } from "./csv.js";
import { address, fill, h, text } from "./dom.js";
import { filing } from "./filing.js";
import { count, label, number, tally } from "./format.js";
import { canonicalAttributes, card, code, heading, inOrder, notice, pager } from "./parts.js";
import { compareButton } from "./selection.js";

const PAGE = 25;
const PROFILED_MENTIONS = 100;
const PROFILED_KEYS = 8;
const PROFILED_VALUES = 3;

export async function entity(parameters) {
  const { id = "", cursor } = parameters;
  const page = await get(path`entities/${id}`, { limit: PAGE, cursor });
  const row = (mention) => {
    const why = h("a", { class: "button small", href: address("mention", { id: mention.id }) }, "Why here?");
    return h("li", { "data-row": true }, filing(mention, why, compareButton(mention)));
  };
  const outcome = h("div");
  const content = [
    heading(
      text(page.name),
      [label(page.type), " · ", count(page.size, "mention"), " · ", code(page.id)],
      h("a", { class: "button", href: address("search", { name: page.name, type: page.type }) }, "Others of this name"),
      downloadButton(page, outcome),
    ),
    outcome,
    page.id !== id && notice("plain", code(id), " has been merged into this entity."),
    h(
      "div",
      { class: "columns" },
      card(
        "Filings",
        h("ol", { class: "rows" }, page.mentions.map(row)),
        pager("entity", parameters, page.mentions.length, page.next, page.size),
      ),
      profile(await sampleOf(page), page.size),
    ),
  ];
  return { title: page.name, epoch: page.epoch, content };
}

/** More than the page shows, if it comes from the same snapshot. */
async function sampleOf(page) {
  if (page.mentions.length === page.size) return page.mentions;
  const more = await get(path`entities/${page.id}`, { limit: PROFILED_MENTIONS });
  return more.epoch === page.epoch ? more.mentions : page.mentions;
}

function profile(mentions, size) {
  const attrs = canonicalAttributes(mentions);
  const keys = inOrder(attrs.flatMap((map) => [...map.keys()]));
  const valuesOf = (key) => attrs.filter((map) => map.has(key)).map((map) => map.get(key));
  return card(
    "At a glance",
    mentions.length < size && h("p", { class: "muted small" }, `From ${number(mentions.length)} of its mentions.`),
    h(
      "dl",
      { class: "profile" },
      commonest(
        "Written as",
        mentions.map(({ name }) => name),
      ),
      keys.slice(0, PROFILED_KEYS).map((key) => commonest(label(key), valuesOf(key))),
    ),
  );
}

function commonest(caption, values) {
  const counts = tally(values);
  const others = counts.length - PROFILED_VALUES;
  return [
    h("dt", {}, text(caption)),
    counts
      .slice(0, PROFILED_VALUES)
      .map(([value, times]) => h("dd", {}, text(value), h("span", { class: "muted" }, times))),
    others > 0 && h("dd", { class: "muted small" }, `and ${count(others, "other")}`),
  ];
}

function downloadButton({ id, size }, outcome) {
  let running = false;
  async function onclick() {
    if (running) return;
    running = true;
    try {
      await download(id, (done) =>
        fill(outcome, notice("plain", `Fetching: ${number(done)} of ${number(size)} mentions…`)),
      );
      fill(outcome);
    } catch (problem) {
      fill(outcome, notice("danger", "Nothing was saved. ", problem.message));
    }
    running = false;
  }
  return h("button", { class: "primary", onclick }, "Download CSV");
}
