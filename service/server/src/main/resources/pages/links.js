// Who is named in the same filings as an entity, or as both of two.

import { get, path } from "./api.js";
import { downloadButton, pagesOf } from "./csv.js";
import { address, h } from "./dom.js";
import { count, number } from "./format.js";
import {
  TYPES,
  badge,
  card,
  dateRangeForm,
  documentLink,
  empty,
  entityLink,
  heading,
  notice,
  pager,
  table,
  tabs,
} from "./parts.js";
import { entityPicker } from "./picker.js";
import { TIE_COLUMNS, connectionTabs, filingLinks, relationList, tieRows } from "./ties.js";

const PAGE = 25;

export async function links(parameters) {
  const { id = "", type, shared_with, date_from, date_to, cursor } = parameters;
  const [resource, query] = [path`entities/${id}/links`, { type, shared_with, date_from, date_to }];
  const [page, own, other] = await Promise.all([
    get(resource, { ...query, cursor, limit: PAGE }),
    get(path`entities/${id}`, { limit: 1 }),
    shared_with ? get(path`entities/${shared_with}`, { limit: 1 }) : null,
  ]);
  const title = other ? "Linked to both" : "Links";
  const picker = entityPicker("Name or id of another", "Find shared links", "links", (chosen) => ({
    id,
    type,
    shared_with: chosen,
  }));
  const outcome = h("div");
  const rowsOf = ({ links: all }) =>
    all.flatMap((link) => [
      ...tieRows(link, own, link.entity),
      ...(other ? tieRows({ relations: [], ...link.shared_with }, other, link.entity) : []),
    ]);
  const file = () => ({
    name: `${own.id}-links`,
    columns: TIE_COLUMNS,
    pages: pagesOf(resource, { ...query, limit: 1000 }),
    rowsOf,
  });
  const hasAny = page.links.length > 0 || page.next || cursor;
  const content = [
    heading(
      title,
      [entityLink(own.id, own.name), other && [" and ", entityLink(other.id, other.name)]],
      hasAny && downloadButton(file, outcome),
    ),
    outcome,
    h("div", { class: "toolbar" }, connectionTabs("links", own), picker.form),
    picker.choices,
    h("div", { class: "toolbar" }, tabs("links", parameters, "type", TYPES), dateRangeForm("links", parameters)),
    other && together(page.shared_with),
    page.sampled && notice("warning", other ? SAMPLED : IN_PARTS),
    hasAny
      ? card(
          null,
          linkTable(page, own),
          pager("links", parameters, page.links.length, page.next, !page.sampled && page.total),
        )
      : empty(
          "No links",
          `No filing ${date_from || date_to ? "of these dates " : ""}names anybody else with ${other ? "each of them" : "this entity"}.`,
        ),
  ];
  return { title, epoch: page.epoch, content };
}

const SAMPLED = "These are from a sample of the filings. Links may be missing, and counts too low.";
const IN_PARTS =
  "This entity has so many filings that they are read in parts. Somebody may be listed once for each part, with the filings of that part.";

export function sampleNotice({ sampled }) {
  return sampled && notice("warning", SAMPLED);
}

export function linkTable(page, own) {
  const row = (link) => [
    [
      entityLink(link.entity.id, link.entity.name),
      " ",
      link.entity.type === "company" && badge("plain", "company"),
      relationList(link, own, link.entity),
    ],
    number(link.entity.size),
    filingLinks(link, page.id, link.entity.id),
    link.shared_with
      ? filingLinks(link.shared_with, page.shared_with.id, link.entity.id)
      : h(
          "a",
          { class: "actions", href: address("links", { id: page.id, shared_with: link.entity.id }) },
          "What they share",
        ),
  ];
  const filings = page.shared_with ? ["Filings with the first", "Filings with the second"] : ["Filings together", ""];
  return table(["Name", "#Mentions", ...filings], page.links.map(row));
}

function together({ count: all, documents }) {
  const listed = documents.map((doc) => [documentLink(doc), " "]);
  const more = all > listed.length && `and ${number(all - listed.length)} more`;
  return all > 0 && notice("plain", `Both are named in ${count(all, "filing")}: `, listed, more);
}
