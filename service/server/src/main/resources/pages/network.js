// Everybody within some steps of an entity, and the chain of a company's owners.

import { get, path } from "./api.js";
import { downloadButton, pagesOf } from "./csv.js";
import { address, form, go, h } from "./dom.js";
import { count, number } from "./format.js";
import { drawing } from "./graph.js";
import { card, dateRangeForm, empty, entityLink, field, heading, tabs } from "./parts.js";
import { TIE_COLUMNS, connectionTabs, edgesOf, incompleteNotice, tieList, tieRows } from "./ties.js";

const MOST_READ = 300;
const MOST_DRAWN = 60;
const MOST_LISTED_LINKS = 300;
const HOPS = [
  ["1", "1 step"],
  ["", "2 steps"],
  ["3", "3 steps"],
];

export async function network(parameters) {
  const { id = "", hops, date_from, date_to } = parameters;
  const question = { resource: path`entities/${id}/network`, query: { hops, date_from, date_to } };
  const answer = await get(question.resource, { ...question.query, limit: MOST_READ });
  const controls = [tabs("network", parameters, "hops", HOPS), dateRangeForm("network", parameters)];
  const nothing = empty(
    "No links",
    `No filing ${date_from || date_to ? "of these dates " : ""}names anybody else with this entity.`,
  );
  return view(
    "network",
    "Network",
    answer,
    question,
    controls,
    answer.links.length ? parts(answer, answer.entities) : nothing,
  );
}

export async function owners({ id = "", on }) {
  const question = { resource: path`entities/${id}/owners`, query: { on } };
  const answer = await get(question.resource, { ...question.query, limit: MOST_READ });
  const day = form(
    { class: "narrow" },
    (fields) => go("owners", { id, on: fields.on }),
    field("On", { name: "on", type: "date", value: on }),
    h("button", {}, "Show"),
  );
  const ultimate = answer.entities.filter((entity) => entity.ultimate);
  const withUnknown = answer.entities.filter((entity) => entity.has_unknown_owner);
  const unknown =
    withUnknown.length > 0 &&
    card(
      "An owner, present or former, is not in the data",
      h(
        "p",
        {},
        withUnknown.map((it, i) => [i > 0 && ", ", entityLink(it.id, it.name)]),
      ),
    );
  const content = answer.links.length
    ? [
        unknown,
        ultimate.length > 0 &&
          card(
            "At the top, with no stated owner",
            h(
              "p",
              {},
              ultimate.map((it, i) => [i > 0 && ", ", entityLink(it.id, it.name)]),
            ),
          ),
        parts(
          answer,
          answer.entities.map((entity) => ({ ...entity, row: -entity.hops })),
        ),
      ]
    : unknown ||
      empty(
        "No owner is stated",
        `No filing says who ${on ? "owned it on that day" : "owns it"}. Its links may still show who is behind it.`,
      );
  return view("owners", "Owners", answer, question, day, content);
}

function view(name, title, answer, { resource, query }, controls, content) {
  const [own] = answer.entities;
  const outcome = h("div");
  const file = () => ({
    name: `${own.id}-${name}`,
    columns: TIE_COLUMNS,
    pages: pagesOf(resource, query),
    rowsOf: csvRows,
  });
  return {
    title: `${title}: ${own.name}`,
    epoch: answer.epoch,
    content: [
      heading(title, entityLink(own.id, own.name), answer.links.length > 0 && downloadButton(file, outcome)),
      outcome,
      h("div", { class: "toolbar" }, connectionTabs(name, own), controls),
      incompleteNotice(
        answer,
        `This is only a part. The page reads up to ${MOST_READ} entities, and the download more.`,
      ),
      answer.complete || answer.links.length > 0 ? content : tooLarge(own),
    ],
  };
}

function tooLarge({ id }) {
  const links = h("a", { href: address("links", { id }) }, "its links");
  return empty("This is too large to draw", "You can page through ", links, ".");
}

function csvRows({ entities, links }) {
  const byId = new Map(entities.map((entity) => [entity.id, entity]));
  return links.flatMap((link) => tieRows(link, byId.get(link.from), byId.get(link.to)));
}

/** The nearest entities come first, so those that are drawn hang together. */
function parts({ id, links }, entities) {
  const byId = new Map(entities.map((entity) => [entity.id, entity]));
  const drawn = new Map(
    entities.slice(0, MOST_DRAWN).map((entity) => [entity.id, { ...entity, chosen: entity.id === id }]),
  );
  const edges = links.filter(({ from, to }) => drawn.has(from) && drawn.has(to)).flatMap(edgesOf);
  const all = count(entities.length, "entity", "entities");
  const listed = links.slice(0, MOST_LISTED_LINKS);
  return [
    card(
      drawn.size < entities.length ? `The nearest ${drawn.size} of ${all}` : all,
      drawing([...drawn.values()], edges),
    ),
    card(
      listed.length < links.length
        ? `The first ${listed.length} of ${number(links.length)} links`
        : count(links.length, "link"),
      tieList(listed, byId),
    ),
  ];
}
