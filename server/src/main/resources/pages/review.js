// The merges and cuts that are worth an analyst's look: those of one entity, and the queue of all.

import { firstFilled, get } from "./api.js";
import { asPercent } from "./confidence.js";
import { address, fill, h } from "./dom.js";
import { count } from "./format.js";
import { attributeList, badge, card, empty, entityLink, heading, pager } from "./parts.js";

const PAGE = 25;
const REASONS = {
  same_identifier: "the same identifier",
  other_birth_date: "another birth date",
  branch: "perhaps a branch",
};

export async function review(parameters) {
  const page = await firstFilled("suggestions", { cursor: parameters.cursor, limit: PAGE }, "suggestions");
  const { suggestions, next } = page;
  const content = [
    heading(
      "Review",
      "Where the model is in doubt. Large entities come first.",
      h("a", { class: "button", href: address("tuning") }, "Teach the model"),
    ),
    suggestions.length
      ? card(null, rows(suggestions, 0), pager("review", parameters, suggestions.length, next))
      : empty("Nothing more to review", "The model has no further doubts about this snapshot."),
  ];
  return { title: "Review", epoch: page.epoch, content };
}

/** It fills itself, so that an entity's page does not wait for the model. */
export function suggestionsFor(id) {
  const place = h("div", { class: "stack" });
  function show({ suggestions }) {
    const section = (title, wanted) => {
      const some = suggestions.filter(({ kind }) => kind === wanted);
      return some.length > 0 && card(title, rows(some, 1));
    };
    fill(place, section("Possibly the same", "same"), section("Possibly two", "different"));
  }
  get("suggestions", { entity: id }).then(show, (problem) =>
    fill(place, h("p", { class: "muted small" }, "Similar entities could not be looked for. ", problem.message)),
  );
  return place;
}

/** Leaves out so many of each suggestion's entities, which the page shows already. */
function rows(suggestions, known) {
  return h("ol", { class: "rows" }, suggestions.map((suggestion) => row(suggestion, known)));
}

function row({ kind, entities, confidence, reason, mentions: [a, b], apart_size: apart }, known) {
  const claim = kind === "same" ? "The same" : `${count(apart, "mention")} of somebody else`;
  const described = (entity) => [
    h("div", {}, entityLink(entity.id, entity.name), h("span", { class: "muted" }, ` · ${count(entity.size, "mention")}`)),
    attributeList(entity),
  ];
  return h(
    "li",
    { class: "alternative", "data-row": true },
    h(
      "header",
      {},
      h("span", {}, h("strong", {}, `${claim}: ${asPercent(confidence)} likely`), " ", REASONS[reason] && badge("warning", REASONS[reason])),
      h("a", { class: "button small", href: address("compare", { a, b }) }, "Decide"),
    ),
    entities.slice(known).map(described),
  );
}
