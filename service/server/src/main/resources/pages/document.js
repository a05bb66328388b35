// One filing, and everybody whom it names.

import { get, path } from "./api.js";
import { address, h } from "./dom.js";
import { filing } from "./filing.js";
import { count } from "./format.js";
import { card, code, heading, notice, pager } from "./parts.js";
import { compareButton } from "./selection.js";

const PAGE = 50;

export async function documentView(parameters) {
  const { id = "", cursor } = parameters;
  const page = await get(path`documents/${id}`, { limit: PAGE, cursor });
  const row = ({ mention, entity }) => {
    const open = h("a", { class: "button small", href: address("entity", { id: entity }) }, "Open entity");
    return h("li", { "data-row": true }, filing(mention, open, compareButton(mention)));
  };
  const content = [
    heading("Filing", [code(id), " · ", count(page.size, "mention")]),
    page.sampled && notice("warning", "This filing has more mentions than can be listed."),
    card(
      "Whom it names",
      h("ol", { class: "rows" }, page.mentions.map(row)),
      pager("document", parameters, page.mentions.length, page.next, page.size),
    ),
  ];
  return { title: `Filing ${id}`, epoch: page.epoch, content };
}
