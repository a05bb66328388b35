// The merges and cuts that are worth an analyst's look: those of one entity, and the queue of all.

import { isAnswered } from "./answered.js";
import { find, firstFilled, get } from "./api.js";
import { asPercent } from "./confidence.js";
import { decisionButton } from "./decisions.js";
import { address, fill, h, refresh } from "./dom.js";
import { filingsOnDemand } from "./filing.js";
import { count } from "./format.js";
import { attributeList, badge, card, empty, entityLink, heading, notice, pager } from "./parts.js";
import { openKept } from "./removal.js";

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
      "Where the model is in doubt. Likely mistakes that concern many mentions tend to come first.",
      h("a", { class: "button", href: address("tuning") }, "Teach the model"),
    ),
    suggestions.length
      ? card(
          null,
          queue(suggestions, page.epoch, parameters.cursor),
          pager("review", parameters, suggestions.length, next),
        )
      : empty("Nothing more to review", "The model has no further doubts about this snapshot."),
  ];
  return { title: "Review", epoch: page.epoch, content };
}

/** A cursor holds the queue at its first page's epoch, so the rows that were answered since are marked. */
function queue(suggestions, epoch, cursor) {
  const list = rows(suggestions, epoch, 0);
  async function markAnswered() {
    if ((await get("snapshots/latest")).epoch === epoch) return;
    for (const [i, suggestion] of suggestions.entries()) {
      if (!(await isOpen(suggestion)))
        fill(list.children[i].querySelector(".actions"), badge("plain", "no longer suggested"));
      if (!list.isConnected) return;
    }
  }
  // The service refuses a second answer, so a failure here does no harm.
  if (cursor) markAnswered().catch(() => null);
  return list;
}

/** Whether the newest snapshot still makes the suggestion. One page holds all of an entity's. */
async function isOpen({ id, entities }) {
  const page = await find("suggestions", { entity: entities[0].id });
  return page?.suggestions.some((suggestion) => suggestion.id === id);
}

/** It fills itself, so that an entity's page does not wait for the model. */
export function suggestionsFor(id) {
  const place = h("div", { class: "stack" });
  function show({ suggestions, epoch }) {
    const section = (title, wanted) => {
      const some = suggestions.filter(({ kind }) => kind === wanted);
      return some.length > 0 && card(title, rows(some, epoch, 1));
    };
    fill(place, section("Possibly the same", "same"), section("Possibly two", "different"));
  }
  get("suggestions", { entity: id }).then(show, (problem) =>
    fill(place, h("p", { class: "muted small" }, "Similar entities could not be looked for. ", problem.message)),
  );
  return place;
}

/** Leaves out so many of each suggestion's entities, which the page shows already. */
function rows(suggestions, epoch, known) {
  return h(
    "ol",
    { class: "rows" },
    suggestions.map((suggestion) => row(suggestion, epoch, known)),
  );
}

/** A very large cut lists only some of its mentions, so one press could not make it. */
function acceptButton(suggestion, epoch, outcome, inQueue) {
  const { kind, entities, apart, apart_size: apartSize } = suggestion;
  const answer = { kind, epoch, suggestion: suggestion.id };
  // The queue is held at its epoch, so the row stays, and says what has become of it.
  const shown = ({ id, in_force: inForce }) =>
    fill(
      outcome,
      inForce
        ? notice("good", "Done. ", entityLink(entities[0].id, "See the entity"))
        : notice(
            "warning",
            "Saved, but it is contradicted. ",
            h("a", { href: address("decisions", { id }) }, "See why"),
          ),
    );
  const ids = entities.map(({ id }) => id);
  if (kind === "same") {
    const question = `Make one entity of these ${count(entities[0].size + entities[1].size, "mention")}?`;
    return decisionButton("Merge", question, { ...answer, entities: ids }, outcome, inQueue ? shown : refresh);
  }
  const question = `Take ${count(apartSize, "mention")} out of this entity?`;
  const body = { ...answer, entity: ids[0], apart };
  const kept = suggestion.mentions.filter((id) => !apart.includes(id));
  const stay = () => openKept(kept, ids[0]);
  return apart.length === apartSize && decisionButton("Split", question, body, outcome, inQueue ? shown : stay);
}

function row(suggestion, epoch, known) {
  const {
    kind,
    entities,
    confidence,
    reason,
    mentions: [a, b],
    apart_size: apart,
  } = suggestion;
  const outcome = h("div");
  const claim = kind === "same" ? "The same" : `${count(apart, "mention")} of somebody else`;
  const described = (entity) => [
    h(
      "div",
      {},
      entityLink(entity.id, entity.name),
      h("span", { class: "muted" }, ` · ${count(entity.size, "mention")}`),
    ),
    attributeList(entity),
  ];
  return h(
    "li",
    { class: "alternative", "data-row": true },
    h(
      "header",
      {},
      h(
        "span",
        {},
        h("strong", {}, `${claim}: ${asPercent(confidence)} likely`),
        " ",
        REASONS[reason] && badge("warning", REASONS[reason]),
      ),
      h(
        "span",
        { class: "actions" },
        isAnswered(suggestion.id, epoch)
          ? badge("plain", "answered")
          : [
              acceptButton(suggestion, epoch, outcome, known === 0),
              h("a", { class: "button small", href: address("compare", { a, b, suggested: kind }) }, "Decide"),
            ],
      ),
    ),
    entities.slice(known).map(described),
    kind === "different" &&
      filingsOnDemand(
        `Show ${suggestion.apart.length < apart ? "some of " : ""}what would be taken out`,
        suggestion.apart,
      ),
    outcome,
  );
}
