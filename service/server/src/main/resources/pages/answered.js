// The suggestions that were answered in this browser, and that a snapshot may still make.

import { get } from "./api.js";

const KEY = "coref.answered";

/** A decision shows within this many epochs. */
const EPOCHS_UNTIL_SHOWN = 2;

/** A restore may set the epochs back, so they alone would not end every entry. */
const MAX_AGE_MILLIS = 3_600_000;

function entries() {
  return (JSON.parse(localStorage.getItem(KEY)) ?? []).filter(({ time }) => Date.now() - time < MAX_AGE_MILLIS);
}

/** Call it once the decision that answers the suggestion is saved. `seen` is an epoch that made the suggestion. */
export async function noteAnswered(suggestion, decision, seen) {
  const note = (epoch) => {
    const others = entries().filter((entry) => entry.suggestion !== suggestion);
    localStorage.setItem(KEY, JSON.stringify([...others, { suggestion, decision, epoch, time: Date.now() }]));
  };
  note(seen); // At once, since the analyst may be back in the queue before the newest epoch is known.
  await get("snapshots/latest").then(
    ({ epoch }) => note(epoch),
    () => null,
  );
}

export function noteRevoked(decision) {
  localStorage.setItem(KEY, JSON.stringify(entries().filter((entry) => entry.decision !== decision)));
}

/** Whether the snapshot of this epoch may be too old to show an answer to the suggestion. */
export function isAnswered(suggestion, epoch) {
  return entries().some((entry) => entry.suggestion === suggestion && epoch < entry.epoch + EPOCHS_UNTIL_SHOWN);
}
