// A decision is about two mentions, which may be pages apart: the first one chosen is kept at hand.

import { fill, go, h } from "./dom.js";
import { code, mentionLink } from "./parts.js";

const KEY = "coref.selected";

function selected() {
  return JSON.parse(sessionStorage.getItem(KEY));
}

function select(mention) {
  sessionStorage.setItem(KEY, JSON.stringify(mention));
  showSelection();
}

export function compareButton({ id, name }) {
  function onclick() {
    const first = selected();
    select(first ? null : { id, name });
    if (first && first.id !== id) go("compare", { a: first.id, b: id });
  }
  return h("button", { class: "small", "data-mention": id, onclick });
}

export function showSelection() {
  const first = selected();
  for (const button of document.querySelectorAll("[data-mention]")) {
    const chosen = first?.id === button.dataset.mention;
    button.textContent = chosen ? "Selected" : first ? "Compare with this" : "Compare…";
    button.ariaPressed = chosen;
  }
  const tray = document.getElementById("tray");
  tray.hidden = !first;
  fill(
    tray,
    first && [
      h(
        "span",
        { role: "status" },
        "Choose a mention to compare with ",
        mentionLink(first.id, first.name),
        " ",
        code(first.id),
      ),
      h("button", { class: "small", onclick: () => select(null) }, "Cancel"),
    ],
  );
}
