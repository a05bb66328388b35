// One person or company, and the filings that name it.

import { find, get, path } from "./api.js";
import { download } from "./csv.js";
import { address, fill, h, text } from "./dom.js";
import { filing } from "./filing.js";
import { count, label, number } from "./format.js";
import { card, code, heading, inOrder, notice, pager, sourceBadges, tabs, undatedNotice } from "./parts.js";
import { removal } from "./removal.js";
import { suggestionsFor } from "./review.js";
import { compareButton } from "./selection.js";

const PAGE = 25;
const ORDERS = [
  ["", "All filings"],
  ["date", "Timeline"],
];
const PROFILED_MENTIONS = 200;
const PROFILED_KEYS = 8;
const PROFILED_VALUES = 3;

export async function entity(parameters) {
  const { id = "", cursor, order } = parameters;
  const [page, profile] = await Promise.all([
    get(path`entities/${id}`, { limit: PAGE, cursor, order }),
    find(path`entities/${id}/profile`, { sample: PROFILED_MENTIONS }),
  ]);
  const removing = removal(page);
  const row = (mention) => {
    const why = h("a", { class: "button small", href: address("mention", { id: mention.id }) }, "Why here?");
    return h("li", { "data-row": true }, filing(mention, why, compareButton(mention), removing.button(mention)));
  };
  const outcome = h("div");
  const content = [
    heading(
      text(page.name),
      [label(page.type), " · ", count(page.size, "mention"), " · ", code(page.id), sourceBadges(page)],
      h("a", { class: "button", href: address("search", { name: page.name, type: page.type }) }, "Others of this name"),
      h("a", { class: "button", href: address("links", { id: page.id }) }, "Links"),
      h("a", { class: "button", href: address("dossier", { id: page.id }) }, "Dossier"),
      downloadButton(page, outcome),
    ),
    outcome,
    page.id !== id && notice("plain", code(id), " has been merged into this entity."),
    h("div", { class: "toolbar" }, tabs("entity", parameters, "order", ORDERS)),
    page.sampled && notice("warning", "This timeline has only a sample of its mentions."),
    undatedNotice(page),
    h(
      "div",
      { class: "columns" },
      card(
        "Filings",
        h("ol", { class: "rows" }, page.mentions.map(row)),
        pager("entity", parameters, page.mentions.length, page.next, !page.sampled && page.size),
      ),
      h("div", { class: "stack" }, profile && atAGlance(profile, page.epoch), suggestionsFor(page.id)),
    ),
    removing.bar,
  ];
  return { title: page.name, epoch: page.epoch, content };
}

function atAGlance({ names, attrs, sampled, epoch }, listedEpoch) {
  const keys = inOrder(Object.keys(attrs)).slice(0, PROFILED_KEYS);
  return card(
    "At a glance",
    sampled && h("p", { class: "muted small" }, "From a sample of its mentions."),
    epoch !== listedEpoch && h("p", { class: "muted small" }, `As of epoch ${epoch}.`),
    h(
      "dl",
      { class: "profile" },
      commonest("Written as", names),
      keys.map((key) => commonest(label(key), attrs[key])),
    ),
  );
}

function commonest(caption, values) {
  const others = values.length - PROFILED_VALUES;
  return [
    h("dt", {}, text(caption)),
    values
      .slice(0, PROFILED_VALUES)
      .map(({ value, mentions }) => h("dd", {}, text(value), h("span", { class: "muted" }, number(mentions)))),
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
