// The terms of a score as bars laid end to end, so that one sees them add up. It is also a table.

import { h } from "./dom.js";
import { label, signed } from "./format.js";

const CAPTIONS = new Map([
  ["prior", ["Starting point", "Most pairs are strangers"]],
  ["name", ["Name", "A rare name counts for more"]],
  ["name_suffix", ["Suffix or legal form"]],
  ["attributes_and_context", ["Shared details", "Addresses, associates, context"]],
  ["documents", ["Same document", "Named again, or named otherwise"]],
  ["spread", ["Spread", "Some matches are chance"]],
  ["topics", ["Subjects", "Its texts resemble those of the others"]],
  ["decisions", ["Analysts' decisions", "They outweigh all evidence"]],
  ["overruled", ["Overruled decisions", "They move nothing while others contradict them"]],
]);

/** A decision is a million times any other term. To scale it would hide them, so it runs off the edge. */
export const OFF_THE_SCALE = 1e9;

/** Scores are log odds in 1/1024 nat, so this much is a factor of ten. */
const TENFOLD = 2358;

export function waterfall(terms, total) {
  let sum = 0;
  const steps = terms
    .filter(({ score }) => score !== 0)
    .map((term) => ({ ...term, from: sum, to: (sum += term.score) }));
  const ends = [0, ...steps.map(({ to }) => to).filter((to) => Math.abs(to) < OFF_THE_SCALE)];
  const margin = Math.max(1, Math.max(...ends) - Math.min(...ends)) * (Math.abs(total) < OFF_THE_SCALE ? 0.02 : 0.2);
  const [low, high] = [Math.min(...ends) - margin, Math.max(...ends) + margin];
  const position = (value) => (100 * (Math.min(high, Math.max(low, value)) - low)) / (high - low);

  function row([caption, hint], from, to) {
    const [left, right] = [position(from), position(to)].sort((a, b) => a - b);
    const kind = `bar ${to >= from ? "for" : "against"} ${Math.abs(to) < OFF_THE_SCALE ? "" : "cut"}`;
    return h(
      "tr",
      {},
      h("th", { scope: "row" }, caption, hint && h("small", {}, hint)),
      h(
        "td",
        { class: "plot", "aria-hidden": "true" },
        h("span", { class: "axis", style: { left: `${position(0)}%` } }),
        h("span", { class: kind, style: { left: `${left}%`, width: `${right - left}%` } }),
      ),
      h("td", { class: "figure" }, signed(to - from)),
    );
  }

  return h(
    "table",
    { class: "waterfall" },
    h(
      "tbody",
      {},
      steps.map(({ name, from, to }) => row(CAPTIONS.get(name) ?? [label(name)], from, to)),
    ),
    h("tfoot", {}, row(["Total"], 0, total)),
  );
}

/** A tone and words for another entity, by what moving the mention there would do to the score. */
export function rivalry(change) {
  if (change <= -OFF_THE_SCALE) return ["plain", "ruled out by a decision"];
  if (change > -TENFOLD) return ["warning", change > 0 ? "would fit better" : "fits about as well"];
  return ["plain", change > -3 * TENFOLD ? "fits worse" : "fits far worse"];
}
