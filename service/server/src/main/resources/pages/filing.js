// One mention, as its filing has it.

import { get, path } from "./api.js";
import { fill, h, text } from "./dom.js";
import { count } from "./format.js";
import { attributeList, code, dateOf, documentLink, notice } from "./parts.js";

const FETCHED_AT_ONCE = 25;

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

/** Fetches these mentions as they are now, and shows each. */
export function filingsOf(ids, show = filing) {
  function gone(id, problem) {
    if (problem.status !== 404 && !problem.erased) throw problem;
    return h(
      "p",
      { class: "filing muted small" },
      h("span", {}, "The mention ", code(id), problem.erased ? " was erased." : " was withdrawn."),
    );
  }
  return Promise.all(
    ids.map((id) =>
      get(path`mentions/${id}`).then(
        ({ mention }) => show(mention),
        (problem) => gone(id, problem),
      ),
    ),
  );
}

/** The same once the user asks for them, and some at a time. */
export function filingsOnDemand(caption, ids, show) {
  const place = h("div", { class: "stack tight" });
  async function ontoggle({ target }) {
    if (!target.open || place.querySelector(".filing")) return;
    const rest = ids.slice(FETCHED_AT_ONCE);
    const shown = await filingsOf(ids.slice(0, FETCHED_AT_ONCE), show).catch((problem) =>
      notice("danger", problem.message),
    );
    fill(place, shown, rest.length > 0 && filingsOnDemand(count(rest.length, "other"), rest, show));
  }
  return h("details", { ontoggle }, h("summary", {}, caption), place);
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
