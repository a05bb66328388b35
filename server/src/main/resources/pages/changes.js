// The entities that were created, merged, split and erased between two epochs.

import { find, firstFilled, get, path } from "./api.js";
import { form, go, h } from "./dom.js";
import { count, label, number } from "./format.js";
import { badge, card, code, empty, entityLink, field, heading, pager, table, tabs } from "./parts.js";

const PAGE = 20;
const PARTS_SHOWN = 3;
const TONES = { created: "good", merged: "accent", split: "warning", erased: "danger", mention_erased: "danger" };

export async function changes(given) {
  const from = given.from ?? Math.max(0, (given.to ?? (await get("backlog")).epoch) - 1);
  const { to, kind, cursor } = given;
  const page = await firstFilled("changes", { from, to, kind, cursor, limit: PAGE }, "changes");
  const parameters = { ...given, from: page.from, to: page.to };
  const choices = [["", "All"], ...Object.keys(TONES).map((name) => [name, label(name)])];
  const content = [
    heading(
      "Changes",
      "What new filings and decisions did to the entities. One that only gained mentions is not listed.",
    ),
    h("div", { class: "toolbar" }, tabs("changes", parameters, "kind", choices), rangeForm(parameters)),
    page.changes.length
      ? card(null, await changeTable(page.changes), pager("changes", parameters, page.changes.length, page.next))
      : empty(nothingWas(kind), "Try an earlier epoch to begin after."),
  ];
  return { title: "Changes", epoch: page.epoch, content };
}

function nothingWas(kind = "created, merged or split") {
  return kind === "mention_erased" ? "No mention was erased" : `No entity was ${kind}`;
}

function rangeForm({ from, to, kind }) {
  return form(
    { class: "narrow" },
    (fields) => go("changes", { ...fields, kind }),
    field("After epoch", { name: "from", type: "number", min: 0, value: from, required: true }),
    field("up to", { name: "to", type: "number", min: 0, value: to }),
    h("button", {}, "Show"),
  );
}

/** The feed has only ids. Names are as of now, so a retired id has none. */
async function changeTable(list) {
  const ids = [
    ...new Set(list.flatMap(({ entity, into }) => [entity, ...into.slice(0, PARTS_SHOWN).map((part) => part.entity)])),
  ];
  const found = await Promise.all(ids.map((id) => find(path`entities/${id}`, { limit: 1 })));
  const names = new Map(found.filter(Boolean).map(({ id, name }) => [id, name]));
  const named = (id) => (names.has(id) ? [entityLink(id, names.get(id)), " ", code(id)] : entityLink(id, code(id)));
  const row = ({ epoch, kind, entity, mention, mentions, into }) => [
    badge(TONES[kind], kind.replace("_", " ")),
    mention ? [code(mention), " of ", named(entity)] : named(entity),
    [
      into
        .slice(0, PARTS_SHOWN)
        .map((part) => h("div", {}, into.length > 1 && `${number(part.mentions)} to `, named(part.entity))),
      into.length > PARTS_SHOWN && h("small", {}, `and ${count(into.length - PARTS_SHOWN, "other")}`),
    ],
    number(mentions),
    number(epoch),
  ];
  return table(["Change", "Entity", "Mentions went to", "#Mentions", "#Epoch"], list.map(row));
}
