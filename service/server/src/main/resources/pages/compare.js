// Two mentions side by side, and the analyst's decision on them.

import { Problem, find, get, mayDecide, path } from "./api.js";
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
  const suggestion = suggested && (await suggestionOn(sides, suggested));
  const content = [
    heading("Are these the same?", `These two mentions are in ${together ? "one entity" : "different entities"}.`),
    suggested && !suggestion && decisions.length === 0 && notice("warning", "This is no longer suggested."),
    together && (await unmergedNotice(entitiesBeforeSame.get(JSON.stringify([a, b])))),
    decisions.length > 0 && card("Decided so far", await decisionTable(decisions)),
    h(
      "div",
      { class: "columns comparison" },
      card(null, sideBySide(sides)),
      card("Your decision", decisionForm(sides, suggestion)),
    ),
  ];
  return { title: "Compare", epoch: Math.min(sides[0].epoch, sides[1].epoch), content };
}

async function decisionsOnBoth(mentions) {
  const [onFirst, onSecond] = await Promise.all(mentions.map(decisionsOn));
  const shared = new Set(onSecond.map(({ id }) => id));
  return onFirst.filter(({ id }) => shared.has(id));
}

/** The open suggestion of this kind that has one of the mentions on each side, if there is one. */
async function suggestionOn([first, second], wanted) {
  const page = await find("suggestions", { entity: first.entity });
  const divides = ({ entities, apart }) =>
    apart
      ? apart.includes(first.mention.id) !== apart.includes(second.mention.id) && first.entity === second.entity
      : entities[1].id === second.entity;
  return page?.suggestions.find((one) => one.kind === wanted && one.entities[0].id === first.entity && divides(one));
}

/** The two entities may have been read from different epochs. */
function merging(entities, seen) {
  return { kind: "same", epoch: Math.max(...seen), entities, seen };
}

/** Same binds two mentions, so it may move just one of them. A retired id leads to its successor. */
async function unmergedNotice(before) {
  if (!before) return null;
  const [first, second] = await Promise.all(before.map((id) => find(path`entities/${id}`, { limit: 1 })));
  if (!first || !second || first.id === second.id) return null;
  const described = ({ id, name, size }) => [entityLink(id, name), ` (${count(size, "mention")})`];
  const body = merging([first.id, second.id], [first.epoch, second.epoch]);
  const outcome = h("div");
  const warning = notice(
    "warning",
    "Their entities were not merged. ",
    described(first),
    " and ",
    described(second),
    " are still separate: the evidence keeps other mentions apart. ",
    decisionButton(
      "Merge their entities",
      `Make one entity of these ${count(first.size + second.size, "mention")}?`,
      body,
      outcome,
    ),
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

/** A suggestion is about whole entities, so its Same binds those. */
function decisionForm(sides, suggestion) {
  if (!mayDecide()) return h("p", { class: "muted" }, "You lack the right to decide. Your operator can grant it.");
  const outcome = h("div");
  const mentions = sides.map(({ mention }) => mention.id);
  const entities = sides.map(({ entity }) => entity);
  const epochs = sides.map(({ epoch }) => epoch);
  const together = entities[0] === entities[1];
  const removing = (side) => ({
    kind: "different",
    epoch: epochs[side],
    entity: entities[side],
    apart: [mentions[side]],
  });
  const bodies = {
    same: { kind: "same", mentions },
    different: { kind: "different", mentions },
    merge: merging(entities, epochs),
    whole: { kind: "same", epoch: Math.max(...epochs), entity: entities[0] },
    first: removing(0),
    second: removing(1),
  };
  const button = (value, caption, style) => h("button", { class: style, name: "choice", value }, caption);
  const hint = (words) => h("p", { class: "muted small" }, words);
  function submitted({ choice, note, reference }) {
    if (choice === "same" && !together) entitiesBeforeSame.set(JSON.stringify(mentions), entities);
    decide({ ...bodies[choice], suggestion: suggestion?.id, note: note.trim() || undefined }, outcome, {
      reference,
      seen: Math.max(...epochs),
    });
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
    together
      ? [
          button("first", "Remove the first", "primary against"),
          button("second", "Remove the second", "primary against"),
          hint("That mention does not belong here. It leaves the entity, and the others stay."),
        ]
      : [
          button("merge", suggestion ? "Same" : "Merge their entities", "primary"),
          hint("All mentions of both become one entity."),
        ],
    suggestion && together && [button("whole", "Same"), hint("All mentions of the entity stay together.")],
    !suggestion && button("same", "Same"),
    button("different", "Different"),
    hint(
      suggestion && !together
        ? "These two mentions stay apart, and so their entities do."
        : "These bind only the two mentions. Which of them moves, and whether others follow, is up to the evidence.",
    ),
    hint("A decision holds in every later snapshot until it is revoked."),
    outcome,
  );
}
