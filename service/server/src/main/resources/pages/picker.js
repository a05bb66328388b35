// Lets the user choose an entity by its name, or give its id.

import { firstFilled } from "./api.js";
import { address, fill, form, go, h, text } from "./dom.js";
import { count, label } from "./format.js";
import { attributeList, card, notice } from "./parts.js";

const ID = /^e[0-7][0-9a-f]{8}([0-9a-f]{7})?$/;
const CHOICES = 8;

/** The `form` asks for the name, and `choices` lists who has it. Each opens the view with `parametersFor` its id. */
export function entityPicker(caption, action, view, parametersFor) {
  const choices = h("div");
  let asked = 0;
  const row = (entity) =>
    h(
      "li",
      { class: "alternative", "data-row": true },
      h(
        "div",
        {},
        h("a", { href: address(view, parametersFor(entity.id)) }, text(entity.name)),
        h("span", { class: "muted" }, ` · ${label(entity.type)} · ${count(entity.size, "mention")}`),
      ),
      attributeList(entity),
    );
  function offer({ entities, next }) {
    if (entities.length === 0) return notice("plain", "Nobody has that name.");
    const others =
      next &&
      h("p", { class: "muted small" }, "More have such a name. Find the right one under Search, and give its id here.");
    return card("Which one do you mean?", h("ol", { class: "rows" }, entities.map(row)), others);
  }
  async function submitted({ other }) {
    const [name, mine] = [other.trim(), ++asked];
    if (ID.test(name)) return go(view, parametersFor(name));
    if (!name) return;
    const shown = await firstFilled("search", { name, similar: true, limit: CHOICES }, "entities").then(
      offer,
      (problem) => notice("danger", problem.message),
    );
    if (mine === asked) fill(choices, shown).querySelector("a")?.focus();
  }
  const input = h("input", {
    name: "other",
    class: "wide",
    placeholder: caption,
    "aria-label": caption,
    required: true,
  });
  return { form: form({ class: "narrow" }, submitted, input, h("button", {}, action)), choices };
}
