// One person or company, and the filings that name it.

import { find, get, path } from "./api.js";
import { downloadButton, pagesOf, withAttributes } from "./csv.js";
import { address, h, text } from "./dom.js";
import { filing } from "./filing.js";
import { count, label, number } from "./format.js";
import {
  card,
  code,
  dateOf,
  dateRangeForm,
  heading,
  inOrder,
  notice,
  pager,
  sourceBadges,
  tabs,
  undatedNotice,
} from "./parts.js";
import { removal } from "./removal.js";
import { suggestionsFor } from "./review.js";
import { compareButton } from "./selection.js";
import { followed } from "./watchlists.js";

const PAGE = 25;
const ORDERS = [
  ["", "All filings"],
  ["date", "Timeline"],
];
const PROFILED_MENTIONS = 200;
const PROFILED_KEYS = 8;
const PROFILED_VALUES = 3;

export async function entity(parameters) {
  const { id = "", cursor, order, date_from, date_to } = parameters;
  const dates = { date_from, date_to };
  const isDated = Boolean(date_from || date_to);
  const [page, profile] = await Promise.all([
    get(path`entities/${id}`, { limit: PAGE, cursor, order, ...dates }),
    find(path`entities/${id}/profile`, { sample: PROFILED_MENTIONS }),
  ]);
  const removing = removal(page);
  const following = followed(page.id);
  const row = (mention) => {
    const why = h("a", { class: "button small", href: address("mention", { id: mention.id }) }, "Why here?");
    return h(
      "li",
      { "data-row": true },
      filing(mention, following.mark(mention), why, compareButton(mention), removing.button(mention)),
    );
  };
  const outcome = h("div");
  const content = [
    heading(
      text(page.name),
      [label(page.type), " · ", count(page.size, "mention"), " · ", code(page.id), sourceBadges(page)],
      following.button,
      h("a", { class: "button", href: address("search", { name: page.name, type: page.type }) }, "Others of this name"),
      h("a", { class: "button", href: address("links", { id: page.id }) }, "Links"),
      h("a", { class: "button", href: address("network", { id: page.id }) }, "Network"),
      page.type === "company" && h("a", { class: "button", href: address("owners", { id: page.id }) }, "Owners"),
      h("a", { class: "button", href: address("dossier", { id: page.id }) }, "Dossier"),
      downloadButton(() => csvFile(page.id, dates), outcome, "primary"),
    ),
    outcome,
    following.summary,
    page.id !== id && notice("plain", code(id), " has been merged into this entity."),
    h("div", { class: "toolbar" }, tabs("entity", parameters, "order", ORDERS), dateRangeForm("entity", parameters)),
    page.sampled && notice("warning", "This timeline has only a sample of its mentions."),
    undatedNotice(page),
    page.skipped_undated > 0 &&
      notice("warning", `Left out for want of a date: ${count(page.skipped_undated, "filing")}.`),
    h(
      "div",
      { class: "columns" },
      card(
        "Filings",
        h("ol", { class: "rows" }, page.mentions.map(row)),
        page.mentions.length === 0 &&
          h(
            "p",
            { class: "muted" },
            page.next
              ? "None of these dates so far. The next page reads on."
              : `No ${cursor ? "further " : ""}filing has these dates.`,
          ),
        pager("entity", parameters, page.mentions.length, page.next, !page.sampled && !isDated && page.size),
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

/** All of its mentions, or those of the chosen dates. */
function csvFile(id, dates) {
  const cellsOf = (mention, page) => [
    page.id,
    mention.id,
    mention.doc,
    mention.type,
    mention.name,
    mention.context,
    dateOf(mention),
  ];
  return {
    name: [id, ...(dates.date_from || dates.date_to ? [dates.date_from, "to", dates.date_to] : [])]
      .filter(Boolean)
      .join("-"),
    pages: pagesOf(path`entities/${id}`, { ...dates, limit: 1000 }),
    ...withAttributes(["entity", "id", "doc", "type", "name", "context", "date"], ({ mentions }) => mentions, cellsOf),
  };
}
