// Two mentions side by side, and the analyst's decision on them.

import { Problem, call, get, mayDecide, path, user } from "./api.js";
import { decisionTable, decisionsOn, takeEffect } from "./decisions.js";
import { form, h, text } from "./dom.js";
import { label } from "./format.js";
import { attributes, badge, card, code, entityLink, field, heading, inOrder, mentionLink, table } from "./parts.js";

export async function compare({ a, b }) {
  if (!a || !b) throw new Problem(400, "A comparison needs two mentions.");
  const sides = await Promise.all([a, b].map((id) => get(path`mentions/${id}`)));
  const decisions = (await decisionsOn(a)).filter(({ mentions }) => mentions.includes(b));
  const together = sides[0].entity === sides[1].entity;
  const content = [
    heading("Are these the same?", together ? "They are now in one entity." : "They are now in different entities."),
    decisions.length > 0 && card("Decided so far", await decisionTable(decisions)),
    h(
      "div",
      { class: "columns comparison" },
      card(null, sideBySide(sides)),
      card("Your decision", decisionForm([a, b])),
    ),
  ];
  return { title: "Compare", epoch: Math.min(sides[0].epoch, sides[1].epoch), content };
}

function sideBySide(sides) {
  const mentions = sides.map(({ mention }) => mention);
  const attrs = mentions.map(attributes);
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

/** Only a guide for the eye: the model also knows typos, nicknames and parts of dates. */
function agreement(values) {
  if (values.includes(undefined)) return null;
  const [first, second] = values.map((value) =>
    value
      .normalize("NFKD")
      .toLowerCase()
      .replace(/[^\p{L}\p{N}]/gu, ""),
  );
  return first === second ? badge("good", "equal") : badge("warning", "differs");
}

function decisionForm(mentions) {
  if (!mayDecide())
    return h("p", { class: "muted" }, "Your token may only read. To decide, sign in with a write token.");
  const outcome = h("div");
  function submitted({ kind, note }) {
    const body = { kind, mentions, author: user().name, note: note.trim() || undefined };
    takeEffect(
      () => call("POST", "decisions", { body }),
      ({ status }) => status !== "revoked",
      outcome,
    );
  }
  return form(
    { class: "decide" },
    submitted,
    // Enter in the note presses a form's first button, and must not decide anything.
    h("button", { disabled: true, hidden: true }),
    field("Note (optional)", { name: "note", maxlength: 250, autocomplete: "off" }),
    h("button", { class: "primary", name: "kind", value: "same" }, "Same"),
    h("button", { class: "primary against", name: "kind", value: "different" }, "Different"),
    h(
      "p",
      { class: "muted small" },
      "It holds in every later snapshot, until it is revoked. Whether other mentions follow these two is up to the evidence.",
    ),
    outcome,
  );
}
