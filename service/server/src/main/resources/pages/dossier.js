// All that is known of one entity, on one page that can be printed.

import { Problem, get, path } from "./api.js";
import { boundBy, decisionsOnAny } from "./decisions.js";
import { h, text } from "./dom.js";
import { count, label, number } from "./format.js";
import { linkTable, sampleNotice } from "./links.js";
import {
  attributeList,
  card,
  code,
  dateOf,
  documentLink,
  heading,
  inOrder,
  mentionLink,
  notice,
  table,
  undatedNotice,
} from "./parts.js";

const MOST_MENTIONS = 1000;
const MOST_LINKS = 25;
const MOST_VALUES = 20;
const MOST_CHECKED_FOR_DECISIONS = 50;
const MOST_TRIES = 5;

export async function dossier({ id = "" }) {
  const [profile, timeline, links] = await fromOneEpoch(id);
  const title = `Dossier: ${profile.name}`;
  const content = [
    heading(
      text(title),
      [
        label(profile.type),
        " · ",
        count(profile.size, "mention"),
        " · ",
        code(profile.id),
        ` · epoch ${profile.epoch}`,
      ],
      h("button", { class: "primary", onclick: () => print() }, "Print"),
    ),
    profile.sampled && notice("warning", `This is a sample, from ${count(timeline.mentions.length, "mention")}.`),
    card("Best record", bestRecord(profile)),
    links.total > 0 &&
      card(
        links.next ? `The strongest ${MOST_LINKS} of ${number(links.total)} links` : "Links",
        sampleNotice(links),
        linkTable(links, profile),
      ),
    await decisionCard(timeline.mentions.slice(0, MOST_CHECKED_FOR_DECISIONS), profile.size),
    card(
      "Timeline",
      h("div", {}, undatedNotice(timeline)),
      table(["Date", "Filing", "Written as", "Attributes"], timeline.mentions.map(timelineRow)),
    ),
  ];
  return { title, epoch: profile.epoch, content };
}

async function fromOneEpoch(id) {
  for (let tries = 0; tries < MOST_TRIES; tries++) {
    const parts = await Promise.all([
      get(path`entities/${id}/profile`),
      get(path`entities/${id}`, { order: "date", limit: MOST_MENTIONS }),
      get(path`entities/${id}/links`, { limit: MOST_LINKS, sample: 200 }),
    ]);
    if (parts.every(({ epoch }) => epoch === parts[0].epoch)) return parts;
  }
  throw new Problem(503, "New snapshots came while the dossier was put together.");
}

function bestRecord({ names, attrs }) {
  const rows = (caption, values) => [
    ...values
      .slice(0, MOST_VALUES)
      .map(({ value, mentions, first, last }, i) => [
        i === 0 && text(caption),
        text(value),
        number(mentions),
        text(first),
        text(last),
      ]),
    ...(values.length > MOST_VALUES ? [["", `and ${count(values.length - MOST_VALUES, "other")}`]] : []),
  ];
  const ofAttributes = inOrder(Object.keys(attrs)).flatMap((key) => rows(label(key), attrs[key]));
  return table(["Attribute", "Value", "#Mentions", "First", "Last"], [...rows("Name", names), ...ofAttributes]);
}

async function decisionCard(mentions, size) {
  const rows = (await decisionsOnAny(mentions)).map((decision) => [
    label(decision.kind),
    decision.entities ? boundBy(decision) : decision.mentions.map((id) => h("div", {}, code(id))),
    decision.status,
    [text(decision.author), " ", decision.time.slice(0, 10)],
    text(decision.note),
  ]);
  const scope = mentions.length < size ? ` on the first ${mentions.length} mentions of the timeline` : "";
  return rows.length
    ? card(`Decisions${scope}`, table(["Decision", "Mentions", "Status", "Made", "Note"], rows))
    : notice("plain", `Analysts have made no decisions${scope}.`);
}

function timelineRow(mention) {
  return [
    text(dateOf(mention)),
    mention.doc && documentLink(mention.doc),
    mentionLink(mention.id, mention.name),
    attributeList(mention),
  ];
}
