// How sure the model is, in words.

import { h } from "./dom.js";
import { badge } from "./parts.js";

/** From which confidence on, a tone, the words, and how many in 100 were wrong at most (docs/analysts.md). */
const BANDS = [
  [0.99, "good", "very likely", 5],
  [0.9, "good", "likely", 11],
  [0.7, "warning", "probable", 22],
  [0, "warning", "a close call", 52],
];

export function asPercent(confidence) {
  return confidence === 0 ? "under 1%" : `${Math.round(100 * confidence)}%`;
}

function bandOf(confidence) {
  return BANDS.find(([least]) => confidence >= least);
}

export function confidenceBadge(confidence) {
  const [, tone, words] = bandOf(confidence);
  return badge(tone, `${words}: ${asPercent(confidence)}`);
}

export function errorRate(confidence) {
  const [, , words, wrong] = bandOf(confidence);
  return h(
    "p",
    { class: "muted small" },
    `On labelled test sets, up to ${wrong} in 100 mentions rated “${words}” were in the wrong entity.`,
  );
}
