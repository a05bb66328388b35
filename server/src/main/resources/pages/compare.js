// Two mentions side by side, and the analyst's decision on them.

import { Problem, get, mayDecide, path } from "./api.js";
import { decide, decisionButton, decisionTable, decisionsOn } from "./decisions.js";
import { form, h, text } from "./dom.js";
import { count, label } from "./format.js";
import {
  badge,
  canonicalAttributes,
  card,
  code,
  entityLink,
  field,
  heading,
  inOrder,
  mentionLink,
  notice,
  table,
} from "./parts.js";

/** The entities that each pair of mentions was in, when this user pressed Same on it. */
const entitiesBeforeSame = new Map();

export async function compare({ a, b, suggested }) {
  if (!a || !b) throw new Problem(400, "A comparison needs two mentions.");
  const sides = await Promise.all([a, b].map((id) => get(path`mentions/${id}`)));
  const decisions = await decisionsOnBoth([a, b]);
  const together = sides[0].entity === sides[1].entity;
  const content = [
    heading("Are these the same?", `These two mentions are in ${together ? "one entity" : "different entities"}.`),
    together && (await unmergedNotice(entitiesBeforeSame.get(JSON.stringify([a, b])))),
    decisions.length > 0 && card("Decided so far", await decisionTable(decisions)),
    h(
      "div",
      { class: "columns comparison" },
      card(null, sideBySide(sides)),
      card("Your decision", decisionForm(sides, suggested === "same" && !together, decisions)),
    ),
  ];
  return { title: "Compare", epoch: Math.min(sides[0].epoch, sides[1].epoch), content };
}

async function decisionsOnBoth(mentions) {
  const [onFirst, onSecond] = await Promise.all(mentions.map(decisionsOn));
  const shared = new Set(onSecond.map(({ id }) => id));
  return onFirst.filter(({ id }) => shared.has(id));
}

async function requireUnanswered(mentions, shownDecisions) {
  const shown = new Set(shownDecisions.map(({ id }) => id));
  if ((await decisionsOnBoth(mentions)).every(({ id, status }) => shown.has(id) || status === "revoked")) return;
  throw new Problem(409, "Somebody has decided on these two meanwhile. Reload the page to see.");
}

/** Same binds two mentions, so it may move just one of them. A retired id leads to its successor. */
async function unmergedNotice(before) {
  if (!before) return null;
  const [first, second] = await Promise.all(before.map((id) => get(path`entities/${id}`, { limit: 1 })));
  if (first.id === second.id) return null;
  const described = ({ id, name, size }) => [entityLink(id, name), ` (${count(size, "mention")})`];
  const body = { kind: "same", epoch: Math.min(first.epoch, second.epoch), entities: [first.id, second.id] };
  const outcome = h("div");
  const warning = notice(
    "warning",
    "Their entities were not merged. ",
    described(first),
    " and ",
    described(second),
    " are still separate: the evidence keeps other mentions apart. ",
    decisionButton("Merge their entities", `Make one entity of these ${count(first.size + second.size, "mention")}?`, body, outcome),
  );
  return [warning, outcome];
}

function sideBySide(sides) {
  const mentions = sides.map(({ mention }) => mention);
  const attrs = canonicalAttributes(mentions);
  const keys = inOrder(attrs.flatMap((map) => [...map.keys()]));
  const inBoth = (key) => Number(attrs.every((map) => map.has(key)));
  keys.sort((a, b) => inBoth(b) - inBoth(a));
  const compared = (caption, values) => [text(caption), ...values.map(text), agreement(values)];
  return table(
    ["", "First", "Second", ""],
    [
      compared(
        "Name",
        mentions.map(({ name }) => name),
      ),
      ...keys.map((key) =>
        compared(
          label(key),
          attrs.map((map) => map.get(key)),
        ),
      ),
      ["Context", ...mentions.map(({ context }) => text(context)), null],
      ["Mention", ...mentions.map(({ id }) => mentionLink(id, id)), null],
      ["Entity", ...sides.map(({ entity }) => entityLink(entity, code(entity))), null],
    ],
  );
}

/** Of mail or of the web. Every sign in it has a meaning. */
const INTERNET_ADDRESS = /@|:\/\/|[\p{L}\d]{2}\.\p{L}{2}/u;

function plain(word) {
  return word
    .replace(/(?<=\p{Script=Latin})\p{M}+/gu, "") // In other scripts a mark may be a vowel.
    .replace(/(?<=\p{L})[.,'’-]/gu, " "); // Beside digits, punctuation has a meaning.
}

/** Only a guide for the eye: the model also knows typos, nicknames and parts of dates. */
function agreement(values) {
  if (values.includes(undefined)) return null;
  const [first, second] = values.map((value) =>
    value
      .normalize("NFD")
      .toLowerCase()
      .replace(/\S+/gu, (word) => (INTERNET_ADDRESS.test(word) ? word : plain(word)))
      .replace(/\s+/gu, " ")
      .trim(),
  );
  return first === second ? badge("good", "equal") : badge("warning", "differs");
}

/** For a suggested merge the question is about the entities, so Same merges those. */
function decisionForm(sides, isOfMerge, shownDecisions) {
  if (!mayDecide()) return h("p", { class: "muted" }, "You lack the right to decide. Your operator can grant it.");
  const outcome = h("div");
  const mentions = sides.map(({ mention }) => mention.id);
  const entities = sides.map(({ entity }) => entity);
  const epoch = Math.min(...sides.map((side) => side.epoch));
  const removing = (side) => ({ kind: "different", epoch, entity: entities[side], apart: [mentions[side]] });
  const bodies = {
    same: { kind: "same", mentions },
    different: { kind: "different", mentions },
    merge: { kind: "same", epoch, entities },
    first: removing(0),
    second: removing(1),
  };
  const button = (value, caption, style) => h("button", { class: style, name: "choice", value }, caption);
  const hint = (words) => h("p", { class: "muted small" }, words);
  function submitted({ choice, note, reference }) {
    if (choice === "same" && entities[0] !== entities[1]) entitiesBeforeSame.set(JSON.stringify(mentions), entities);
    const check = isOfMerge ? () => requireUnanswered(mentions, shownDecisions) : undefined;
    decide({ ...bodies[choice], note: note.trim() || undefined }, outcome, { reference, check });
  }
  return form(
    { class: "decide" },
    submitted,
    // Enter in the note presses a form's first button, and must not decide anything.
    h("button", { disabled: true, hidden: true }),
    field("Note (optional)", { name: "note", maxlength: 250, autocomplete: "off" }),
    field("Case number (optional)", {
      name: "reference",
      pattern: "[A-Za-z0-9._\\/:#\\-]{1,64}",
      title: "The audit trail keeps it for good. Letters, digits and ._/:#- without spaces",
    }),
    entities[0] === entities[1]
      ? [
          button("first", "Remove the first", "primary against"),
          button("second", "Remove the second", "primary against"),
          hint("That mention does not belong here. It leaves the entity, and the others stay."),
        ]
      : [button("merge", isOfMerge ? "Same" : "Merge their entities", "primary"), hint("All mentions of both become one entity.")],
    !isOfMerge && button("same", "Same"),
    button("different", "Different"),
    hint(
      isOfMerge
        ? "These two mentions stay apart, and so their entities do."
        : "These bind only the two mentions. Which of them moves, and whether others follow, is up to the evidence.",
    ),
    hint("A decision holds in every later snapshot until it is revoked."),
    outcome,
  );
}
