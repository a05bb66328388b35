// Who is named in the same filings as an entity, or as both of two.

import { get, path } from "./api.js";
import { address, form, go, h } from "./dom.js";
import { count, number } from "./format.js";
import { TYPES, badge, card, documentLink, empty, entityLink, heading, notice, pager, table, tabs } from "./parts.js";

const PAGE = 25;
const SHOWN_FILINGS = 3;

export async function links(parameters) {
  const { id = "", type, shared_with, cursor } = parameters;
  const [page, own, other] = await Promise.all([
    get(path`entities/${id}/links`, { type, shared_with, cursor, limit: PAGE }),
    get(path`entities/${id}`, { limit: 1 }),
    shared_with ? get(path`entities/${shared_with}`, { limit: 1 }) : null,
  ]);
  const title = other ? "Linked to both" : "Links";
  const content = [
    heading(title, [entityLink(own.id, own.name), other && [" and ", entityLink(other.id, other.name)]]),
    h("div", { class: "toolbar" }, tabs("links", parameters, "type", TYPES), secondEntity(id, type)),
    other && together(page.shared_with),
    sampleNotice(page),
    page.total
      ? card(null, linkTable(page), pager("links", parameters, page.links.length, page.next, page.total))
      : empty("No links", `No filing names anybody else with ${other ? "each of them" : "this entity"}.`),
  ];
  return { title, epoch: page.epoch, content };
}

export function sampleNotice({ sampled }) {
  return sampled && notice("warning", "These are from a sample of the filings. Links may be missing, and counts too low.");
}

export function linkTable(page) {
  const row = (link) => [
    [entityLink(link.entity.id, link.entity.name), " ", link.entity.type === "company" && badge("plain", "company")],
    number(link.entity.size),
    filingLinks(link, page.id, link.entity.id),
    link.shared_with
      ? filingLinks(link.shared_with, page.shared_with.id, link.entity.id)
      : h("a", { class: "actions", href: address("links", { id: page.id, shared_with: link.entity.id }) }, "What they share"),
  ];
  const filings = page.shared_with ? ["Filings with the first", "Filings with the second"] : ["Filings together", ""];
  return table(["Name", "#Mentions", ...filings], page.links.map(row));
}

/** The first few. The page of what the two entities share has the others. */
function filingLinks({ count: all, documents }, id, other) {
  const shown = documents.slice(0, SHOWN_FILINGS);
  const more = h("a", { href: address("links", { id, shared_with: other }) }, `and ${number(all - shown.length)} more`);
  return [shown.map((doc) => [documentLink(doc), " "]), all > shown.length && more];
}

function together({ count: all, documents }) {
  const listed = documents.map((doc) => [documentLink(doc), " "]);
  const more = all > listed.length && `and ${number(all - listed.length)} more`;
  return all > 0 && notice("plain", `Both are named in ${count(all, "filing")}: `, listed, more);
}

function secondEntity(id, type) {
  const caption = "Another entity's id";
  return form(
    { class: "narrow" },
    ({ other }) => go("links", { id, type, shared_with: other.trim() }),
    h("input", { name: "other", placeholder: caption, "aria-label": caption, required: true }),
    h("button", {}, "Find shared links"),
  );
}
