// How two entities are connected: the shortest chains of shared filings and stated relations.

import { get, path } from "./api.js";
import { downloadButton, pagesOf } from "./csv.js";
import { h } from "./dom.js";
import { count } from "./format.js";
import { drawing } from "./graph.js";
import { card, empty, entityLink, heading, notice, tabs } from "./parts.js";
import { entityPicker } from "./picker.js";
import { TIE_COLUMNS, connectionTabs, edgesOf, incompleteNotice, tieList, tieRows } from "./ties.js";

const SHOWN = 5;
const DOWNLOADED = 1000;
const DEFAULT_HOPS = 4;
const HOPS = [
  ["2", "2 steps"],
  ["", `${DEFAULT_HOPS} steps`],
  ["6", "6 steps"],
];

export async function paths(parameters) {
  const { id = "", to, max_hops } = parameters;
  const query = { from: id, to, max_hops };
  const [own, other, answer] = await Promise.all([
    get(path`entities/${id}`, { limit: 1 }),
    to && get(path`entities/${to}`, { limit: 1 }),
    to && get("paths", { ...query, limit: SHOWN }),
  ]);
  const picker = entityPicker("Name or id of the other", "Find paths", "paths", (chosen) => ({
    id,
    to: chosen,
    max_hops,
  }));
  const outcome = h("div");
  const file = () => ({
    name: `${own.id}-${other.id}-paths`,
    columns: ["path", "step", ...TIE_COLUMNS],
    pages: pagesOf("paths", { ...query, limit: DOWNLOADED }),
    rowsOf: csvRows,
  });
  const content = [
    heading(
      "Paths",
      [entityLink(own.id, own.name), other && [" to ", entityLink(other.id, other.name)]],
      answer?.paths.length > 0 && downloadButton(file, outcome),
    ),
    outcome,
    h(
      "div",
      { class: "toolbar" },
      connectionTabs("paths", own),
      to && tabs("paths", parameters, "max_hops", HOPS),
      picker.form,
    ),
    picker.choices,
    answer
      ? found(answer, max_hops ?? DEFAULT_HOPS)
      : empty("To whom?", "Type the name of a second person or company, to see how the two are connected."),
  ];
  return { title: "Paths", epoch: (answer || own).epoch, content };
}

function stepsOf({ entities, documents, relations }) {
  return documents.map((filings, i) => ({
    from: entities[i],
    to: entities[i + 1],
    documents: filings,
    relations: relations[i],
  }));
}

function csvRows({ entities, paths: all }) {
  const byId = new Map(entities.map((entity) => [entity.id, entity]));
  return all.flatMap((one, i) =>
    stepsOf(one).flatMap((step, j) =>
      tieRows(step, byId.get(step.from), byId.get(step.to)).map((row) => [i + 1, j + 1, ...row]),
    ),
  );
}

function found(answer, hops) {
  const { from, to, complete, more, paths: all, entities } = answer;
  if (from === to) return empty("These are the same entity", "Choose somebody else.");
  const incomplete = incompleteNotice(answer, "There may be other paths, also shorter ones.");
  if (all.length === 0) {
    return [
      incomplete,
      empty(
        complete ? "No path is that short" : "No path was found",
        `Paths of up to ${count(Number(hops), "step")} were sought.`,
      ),
    ];
  }
  const byId = new Map(entities.map((entity) => [entity.id, entity]));
  return [
    incomplete,
    more &&
      notice(
        "plain",
        `These are the first ${all.length}. There may be more that are as long or longer, and the download has up to ${DOWNLOADED}.`,
      ),
    card(count(all.length, "path"), drawing(inRows(answer), edgesOn(all))),
    all.map((one, i) => card(`Path ${i + 1}: ${count(one.documents.length, "step")}`, tieList(stepsOf(one), byId))),
  ];
}

/** Each entity is as far down as any path takes to reach it, and the goal is below them all. */
function inRows({ from, to, paths: all, entities }) {
  const onPaths = entities.filter(({ id }) => all.some((one) => one.entities.includes(id)));
  const rowOf = (id) => Math.max(...all.map((one) => one.entities.indexOf(id)));
  return onPaths.map((entity) => ({
    ...entity,
    row: rowOf(entity.id),
    chosen: entity.id === from || entity.id === to,
  }));
}

function edgesOn(all) {
  const steps = new Map(all.flatMap(stepsOf).map((step) => [[step.from, step.to].sort().join(), step]));
  return [...steps.values()].flatMap(edgesOf);
}
