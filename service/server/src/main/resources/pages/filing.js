// One mention, as its filing has it.

import { h, text } from "./dom.js";
import { attributeList, code, dateOf, documentLink } from "./parts.js";

export function filing(mention, ...actions) {
  const date = dateOf(mention);
  const source = [
    date && [text(date), " · "],
    mention.doc && ["Filing ", documentLink(mention.doc), " · "],
    ["mention ", code(mention.id)],
  ];
  return h(
    "article",
    { class: "filing" },
    h("header", {}, h("span", { class: "muted small" }, source), h("span", { class: "actions" }, actions)),
    h("p", {}, passage(mention)),
    attributeList(mention),
  );
}

/** The context with the name marked in it; or after the name, if it does not repeat it. */
export function passage({ name, context }) {
  const words = name.trim().split(/\s+/, 32);
  const literal = words.map((word) => word.slice(0, 100).replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&")).join("\\s+");
  const pieces = (context ?? "").split(new RegExp(`(${literal})`, "iu"), 201);
  const marked = pieces.map((piece, i) => (i % 2 ? h("mark", {}, piece) : piece));
  const rest = (context ?? "").slice(pieces.join("").length);
  return pieces.length > 1 ? text([marked, rest]) : [h("mark", {}, text(name)), " ", text(context)];
}
