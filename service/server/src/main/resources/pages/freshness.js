// Says which snapshot the view was read from, how old that is, and whether there is a newer one. The
// view itself stays as it is: rows must not move under someone who is reading them.

import { OVERDUE_MILLIS, get, user } from "./api.js";
import { fill, go, h } from "./dom.js";
import { ago, count, number } from "./format.js";

const POLL_MILLIS = 10_000;

const place = document.getElementById("freshness");
let shown; // The view's snapshot: at first only its epoch.
let backlog; // The gateway's newest epoch and what waits for the next; null if it does not answer.

export async function showEpoch(epoch) {
  if (epoch === shown?.epoch) return;
  const mine = (shown = epoch === undefined ? undefined : { epoch });
  backlog = undefined;
  draw();
  if (mine) Object.assign(mine, await get(`snapshots/${epoch}`).catch(() => ({})));
  draw();
}

export function showOutOfReach() {
  backlog = null;
  draw();
}

async function poll() {
  if (document.hidden || !shown || !user()) return;
  const overdue = setTimeout(showOutOfReach, OVERDUE_MILLIS);
  backlog = await get("backlog").catch(() => null);
  clearTimeout(overdue);
  draw();
}

function draw() {
  if (!shown) return fill(place);
  const behind = backlog?.epoch > shown.epoch;
  const facts = [
    shown.published_at && `published ${ago(shown.published_at)}`,
    shown.settled === false && "not settled yet",
    !behind && backlog?.waiting > 0 && `${count(backlog.waiting, "mention")} waiting`,
    backlog === null && "service out of reach",
  ].filter(Boolean);
  const tone = backlog === null ? "danger" : behind || shown.settled === false ? "warning" : "good";
  const hadFocus = place.contains(document.activeElement);
  fill(
    place,
    h("span", { class: `dot ${tone}` }),
    h("strong", {}, `Epoch ${number(shown.epoch)}`),
    h("span", { title: shown.published_at }, facts.join(" · ")),
    behind && h("button", { class: "small", onclick: showNewest }, `Show epoch ${number(backlog.epoch)}`),
  );
  if (hadFocus) place.querySelector("button")?.focus();
}

/** A cursor, or an epoch in the address, would keep the view where it is. */
function showNewest() {
  const [view, query] = location.hash.slice(2).split("?");
  const parameters = Object.fromEntries(new URLSearchParams(query));
  go(view || "search", { ...parameters, cursor: null, seen: null, epoch: null, to: null });
}

setInterval(poll, POLL_MILLIS);
document.addEventListener("visibilitychange", poll);
