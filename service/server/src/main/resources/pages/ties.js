// What joins two entities: the filings that name both, and the relations that filings state.

import { address, h } from "./dom.js";
import { count, number } from "./format.js";
import { documentLink, entityLink, notice } from "./parts.js";

const SHOWN_FILINGS = 3;
const SHOWN_RELATIONS = 5;
const SHOWN_SKIPPED = 10;

/** The first few. The page of what the two entities share has the others. */
export function filingLinks({ count: all, documents }, id, other) {
  const shown = documents.slice(0, SHOWN_FILINGS);
  const more = h(
    "a",
    { href: address("links", { id, shared_with: other }) },
    all === undefined ? "and more" : `and ${number(all - shown.length)} more`,
  );
  return [shown.map((doc) => [documentLink(doc), " "]), (all ?? documents.length) > shown.length && more];
}

function shareOf({ share, share_min: least, share_max: most }) {
  if (share !== undefined) return `${share}%`;
  return least === undefined && most === undefined ? null : `${least ?? 0}–${most ?? 100}%`;
}

/** As "Ann Lee → Acme Ltd: owns 60%, from 2019". The relation's direction is seen from `near`. */
export function stated(relation, near, far) {
  const { kind, direction, role, start, end } = relation;
  const [from, to] = direction === "out" ? [near, far] : [far, near];
  const terms = [
    [kind, shareOf(relation)].filter(Boolean).join(" "),
    role,
    start && `from ${start}`,
    end && `until ${end}`,
  ];
  // The isolates keep a name in Arabic or Hebrew from turning the arrow round.
  return `\u2068${from.name}\u2069 → \u2068${to.name}\u2069: ${terms.filter(Boolean).join(", ")}`;
}

export function relationList({ relations, relation_count: all = relations.length }, near, far) {
  const item = (relation) =>
    h(
      "div",
      {},
      h("span", { class: "relation" }, stated(relation, near, far)),
      " ",
      relation.document && documentLink(relation.document),
    );
  const [first, rest] = [relations.slice(0, SHOWN_RELATIONS), relations.slice(SHOWN_RELATIONS)];
  const unlisted = all > relations.length && h("small", {}, `${number(all - relations.length)} more are not listed.`);
  return [
    first.map(item),
    all > first.length &&
      h("details", {}, h("summary", {}, `and ${count(all - first.length, "other")}`), rest.map(item), unlisted),
  ];
}

/** Each link has the ids `from` and `to`, whose entities are in the map. */
export function tieList(links, entities) {
  function row(link) {
    const [near, far] = [entities.get(link.from), entities.get(link.to)];
    const filings =
      link.documents.length > 0 &&
      h("div", { class: "muted small" }, "Filings: ", filingLinks(link, near.id, far.id));
    const names = h("div", {}, entityLink(near.id, near.name), " and ", entityLink(far.id, far.name));
    return h("li", { class: "alternative", "data-row": true }, names, relationList(link, near, far), filings);
  }
  return h("ol", { class: "rows" }, links.map(row));
}

/** For a drawing: an arrow for each direction in which a relation is stated, or else one line. */
export function edgesOf({ from, to, relations }) {
  const arrows = Object.entries({ out: [from, to], in: [to, from] }).flatMap(([direction, ends]) => {
    const captions = new Set(
      relations
        .filter((it) => it.direction === direction)
        .map((it) => [it.kind, shareOf(it)].filter(Boolean).join(" ")),
    );
    const caption = captions.size > 1 ? count(captions.size, "relation") : [...captions][0];
    return caption ? [{ from: ends[0], to: ends[1], directed: true, caption }] : [];
  });
  return arrows.length ? arrows : [{ from, to }];
}

export const TIE_COLUMNS = [
  "from",
  "from_name",
  "to",
  "to_name",
  "filings",
  "some_filings",
  "kind",
  "share",
  "role",
  "start",
  "end",
  "stated_in",
];

/** For a file: a row for each relation, which runs from `from` to `to`, or else one for the shared filings. */
export function tieRows({ count: filings, documents, relations, relation_count: all }, near, far) {
  const ends = (from, to) => [from.id, from.name, to.id, to.name, filings, documents.join("; ")];
  const rows = relations.map((it) => [
    ...(it.direction === "out" ? ends(near, far) : ends(far, near)),
    it.kind,
    shareOf(it)?.slice(0, -1),
    it.role,
    it.start,
    it.end,
    it.document,
  ]);
  if (all > relations.length)
    rows.push([...ends(near, far), `(${all - relations.length} more relations)`, ...Array(5)]);
  return rows.length ? rows : [[...ends(near, far), ...Array(6)]];
}

/** An answer that has not followed every link must say so. */
export function incompleteNotice({ complete, skipped, entities }, consequence) {
  const names = new Map(entities.map(({ id, name }) => [id, name]));
  const links = skipped.slice(0, SHOWN_SKIPPED).map((id, i) => [i > 0 && ", ", entityLink(id, names.get(id) ?? id)]);
  return (
    !complete &&
    notice(
      "warning",
      `${consequence} Not every link was followed of: `,
      links,
      skipped.length > links.length && " and others",
      ".",
    )
  );
}

/** Between the views of one entity's connections. */
export function connectionTabs(current, { id, type }) {
  const views = [
    ["links", "Links"],
    ["network", "Network"],
    ...(type === "company" ? [["owners", "Owners"]] : []),
    ["paths", "Path to…"],
  ];
  const tab = ([view, caption]) =>
    h("a", { href: address(view, { id }), "aria-current": view === current && "true" }, caption);
  return h("nav", { class: "tabs", "aria-label": "Connections" }, views.map(tab));
}
