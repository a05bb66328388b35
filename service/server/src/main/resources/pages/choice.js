// An id whose entity was split may stand for any of its parts. The analyst chooses the one that was meant.

import { find, get, path } from "./api.js";
import { address, h, text } from "./dom.js";
import { filing } from "./filing.js";
import { count, label } from "./format.js";
import { attributeList, card, code, heading } from "./parts.js";

const CANDIDATES_WITH_FILINGS = 10;
const FILINGS_SHOWN = 2;

/** By view, the parameters of its address that are ids of entities. */
const ENTITY_PARAMETERS = {
  entity: ["id"],
  dossier: ["id"],
  links: ["id", "shared_with"],
  network: ["id"],
  owners: ["id"],
  paths: ["id", "to"],
  decisions: ["entity"],
};

/** The view for an address that got a 300, or null if none of its ids is in doubt by now. */
export async function choice(view, parameters) {
  for (const name of (ENTITY_PARAMETERS[view] ?? []).filter((name) => parameters[name])) {
    const { candidates, epoch } = await get(path`entities/${parameters[name]}`, { limit: 1 }).catch(
      (problem) => problem,
    );
    if (candidates) {
      const addressOf = (id) => address(view, { ...parameters, [name]: id, cursor: null, seen: null });
      return { epoch, ...offer(parameters[name], await withFilings(candidates), addressOf) };
    }
  }
  return null;
}

/** The parts of one entity are often so alike that only their filings tell them apart. */
function withFilings(candidates) {
  async function listed(entity, place) {
    if (place >= CANDIDATES_WITH_FILINGS) return entity;
    const page = await find(path`entities/${entity.id}`, { limit: FILINGS_SHOWN }).catch(() => null);
    return { ...entity, mentions: page?.mentions };
  }
  return Promise.all(candidates.map(listed));
}

function offer(id, candidates, addressOf) {
  const several = candidates.length > 1;
  const title = several ? "Which one do you mean?" : "Is this the one you mean?";
  const reason = several
    ? " has been split since this link was made, and its filings now belong to those below."
    : " has changed since this link was made. Only some of its filings are left, and they may be about somebody else.";
  const row = (entity) =>
    h(
      "li",
      { class: "alternative", "data-row": true },
      h(
        "header",
        {},
        h(
          "span",
          {},
          h("strong", {}, h("a", { href: addressOf(entity.id) }, text(entity.name))),
          h(
            "span",
            { class: "muted" },
            ` · ${label(entity.type)} · ${count(entity.size, "mention")} · `,
            code(entity.id),
          ),
        ),
      ),
      entity.mentions?.map((mention) => filing(mention)) ?? attributeList(entity),
    );
  const content = [
    heading(title, ["The entity ", code(id), reason, " Open the right one, and save its link in place of this one."]),
    card(null, h("ol", { class: "rows" }, candidates.map(row))),
  ];
  return { title, content };
}
