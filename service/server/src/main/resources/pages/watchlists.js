// The user's stored lists of entities. Follow puts an entity on the one that the pages keep.

import { call, find, get, path } from "./api.js";
import { address, fill, h } from "./dom.js";
import { count } from "./format.js";
import { badge, notice } from "./parts.js";

export const OWN_LIST = "following";

const MAX_TRIES = 5;

/** Each try names the version that it changes, so a late one undoes nothing that came after it. */
export async function changeList(name, body) {
  let { version } = await get("watchlists");
  for (let tries = 1; ; tries++) {
    try {
      return await call("PATCH", path`watchlists/${name}`, { body, query: { version } });
    } catch (problem) {
      if (problem.status !== 409 || problem.version === undefined || tries === MAX_TRIES) throw problem;
      version = problem.version;
    }
  }
}

export function failure({ message, unknown }) {
  return notice("danger", message, unknown && " It may or may not be saved; trying again does no harm.");
}

/** Adds the entity to a list, or takes off it the ids that lead there: some may be from before a merge. */
export function followButton(name, id, listed, outcome) {
  const button = h("button", { onclick });
  function show() {
    button.textContent = listed.length ? "Following" : "Follow";
    button.ariaPressed = listed.length > 0;
    button.title = listed.length ? "Stop following" : "List its changes under Following";
  }
  async function onclick() {
    if (button.ariaBusy === "true") return;
    button.ariaBusy = true;
    try {
      await changeList(name, listed.length ? { remove: listed } : { add: [id] });
      listed = listed.length ? [] : [id];
      fill(outcome);
      show();
    } catch (problem) {
      fill(outcome, failure(problem));
    }
    button.ariaBusy = false;
  }
  show();
  return button;
}

/**
 * For an entity's page, which does not wait for any of it: the `button`, a `summary` of what has changed since
 * the user last looked, and the `mark` of a mention.
 */
export function followed(id) {
  const [button, summary, outcome] = [h("span"), h("div"), h("div")];
  const marks = new Map();
  async function load() {
    const list = await find(path`watchlists/${OWN_LIST}`, { entity: id });
    fill(button, followButton(OWN_LIST, id, list?.entities ?? [], outcome));
    if (!list?.entities.length) return;
    const report = await call("POST", "changes", { body: { from: list.seen, entities: list.entities } });
    const entities = report.entities.map(asOpened);
    const [gained, revised, lost] = ["gained", "revised", "lost"].map(
      (kind) => new Set(entities.flatMap((it) => it[kind])),
    );
    for (const [mention, place] of marks) {
      fill(place, gained.has(mention) && badge("good", "new"), revised.has(mention) && badge("accent", "corrected"));
    }
    const news = summaryOf(
      gained.size,
      revised.size,
      lost.size,
      entities.some((it) => it.truncated),
    );
    const more = h("a", { href: address("following") }, "See what changed");
    fill(summary, entities.length > 0 && notice("accent", `Since you last looked: ${news}. `, more));
  }
  load().catch((problem) => {
    const cause = problem.status === 410 ? "What is new is no longer known: see Following." : problem.message;
    fill(summary, h("p", { class: "muted small" }, "New filings are not marked. ", cause));
  });
  return { button, summary: [outcome, summary], mark: (mention) => marks.set(mention.id, h("span")).get(mention.id) };
}

/** A merged entity has lost all its filings to its successor. A follower wants to know what that has besides. */
export function asOpened(change) {
  return { ...change, ...change.successor };
}

export function summaryOf(gained, revised, lost, truncated) {
  const parts = [
    gained && count(gained, "new filing"),
    revised && `${count(revised, "filing")} corrected`,
    lost && `${count(lost, "filing")} lost`,
  ];
  return [...parts, truncated && "more than can be listed"].filter(Boolean).join(", ") || "no filing differs";
}
