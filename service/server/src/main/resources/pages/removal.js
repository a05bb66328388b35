// The filings that an analyst has marked as not belonging to an entity. They may be pages apart.

import { mayDecide } from "./api.js";
import { decisionButton } from "./decisions.js";
import { fill, go, h } from "./dom.js";
import { count } from "./format.js";
import { notice } from "./parts.js";

/** Marks last while the analyst stays with one entity, and it loses no mention. */
let marks = { entity: null, size: 0, ids: new Set() };

/** For a page of an entity: `button` makes the toggle of a mention, and `bar` offers the decision. */
export function removal({ id: entity, size, epoch }) {
  if (marks.entity !== entity || size < marks.size) marks = { entity, size, ids: new Set() };
  const { ids } = marks;
  const bar = h("div", { class: "removal" });

  /** A cursor would keep the page at the epoch before the decision. */
  function forget() {
    ids.clear();
    go("entity", { id: entity });
  }

  function show() {
    const outcome = h("div");
    const marked = count(ids.size, "filing");
    const body = { kind: "different", epoch, entity, apart: [...ids] };
    const action = decisionButton("Remove from this entity", `Take ${marked} out of this entity?`, body, outcome, forget);
    bar.hidden = ids.size === 0;
    fill(bar, ids.size > 0 && [notice("warning", `${marked} marked as not belonging here. `, action), outcome]);
  }

  function button({ id }) {
    function onclick({ currentTarget }) {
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
