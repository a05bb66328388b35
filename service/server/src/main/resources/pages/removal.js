// The filings that an analyst has marked as not belonging to an entity. They may be pages apart.

import { find, mayDecide, path } from "./api.js";
import { decisionButton } from "./decisions.js";
import { fill, go, h } from "./dom.js";
import { count, tally } from "./format.js";
import { notice } from "./parts.js";

const MAX_FOLLOWED = 9;

/**
 * Opens the entity that has most of these mentions, which an analyst has kept in it. Its old id may
 * be in doubt after a removal, since somebody else may have saved it for the part that was removed.
 */
export async function openKept(kept, oldId) {
  const here = location.hash;
  const found = await Promise.all(
    kept.slice(0, MAX_FOLLOWED).map((id) => find(path`mentions/${id}`).catch(() => null)),
  );
  const [commonest] = tally(found.filter(Boolean).map(({ entity }) => entity));
  if (location.hash === here) go("entity", { id: commonest?.[0] ?? oldId });
}

/** Marks last while the analyst stays with one entity, and it loses no mention. */
let marks = { entity: null, size: 0, ids: new Set(), seen: new Set() };

/** For a page of an entity: `button` makes the toggle of a mention, and `bar` offers the decision. */
export function removal({ id: entity, size, epoch, mentions }) {
  if (marks.entity !== entity || size < marks.size) marks = { entity, size, ids: new Set(), seen: new Set() };
  const { ids, seen } = marks;
  for (const { id } of mentions) seen.add(id);
  const bar = h("div", { class: "removal" });

  function removed() {
    const kept = [...seen].filter((id) => !ids.has(id));
    ids.clear();
    seen.clear();
    openKept(kept, entity);
  }

  function show() {
    const outcome = h("div");
    const marked = count(ids.size, "filing");
    const body = { kind: "different", epoch, entity, apart: [...ids] };
    const action = decisionButton(
      "Remove from this entity",
      `Take ${marked} out of this entity?`,
      body,
      outcome,
      removed,
    );
    bar.hidden = ids.size === 0;
    fill(bar, ids.size > 0 && [notice("warning", `${marked} marked as not belonging here. `, action), outcome]);
  }

  function button({ id }) {
    function onclick({ currentTarget }) {
      if (bar.querySelector("[data-pending]")) return; // The entity is about to change, so a second removal would be refused.
      if (!ids.delete(id)) ids.add(id);
      currentTarget.ariaPressed = ids.has(id);
      show();
    }
    const properties = { class: "small", "aria-pressed": String(ids.has(id)), onclick };
    return size > 1 && mayDecide() && h("button", properties, "Does not belong");
  }

  show();
  return { bar, button };
}
