// What has changed for the entities that the user follows, and who those are.

import { find, get, path } from "./api.js";
import { downloadButton, pagesOf } from "./csv.js";
import { address, fill, go, h } from "./dom.js";
import { filing, filingsOf, filingsOnDemand } from "./filing.js";
import { count, number } from "./format.js";
import { badge, card, code, empty, entityLink, heading, notice, pager, table, tabs } from "./parts.js";
import { OWN_LIST, asOpened, changeList, failure, followButton, summaryOf } from "./watchlists.js";

const PAGE = 10;
const MEMBERS_PAGE = 25;
const SHOWN_FILINGS = 3;
const SHOWN_ENTITIES = 3;
const KINDS = { gained: ["good", "new"], revised: ["accent", "corrected"], lost: ["warning", "lost"] };
const SECTIONS = [
  ["", "What changed"],
  ["all", "Everybody"],
];

export async function following(parameters) {
  const { watchlists } = await get("watchlists");
  const name = parameters.list ?? (watchlists.find((list) => list.name === OWN_LIST) ?? watchlists[0])?.name;
  const list = watchlists.find((it) => it.name === name);
  if (!list) {
    const title = parameters.list ? "You have no such list" : "You follow nobody yet";
    const advice =
      "Open a person or a company, and press Follow. Their new, corrected and lost filings are then listed here.";
    return { title: "Following", content: [heading("Following"), empty(title, advice)] };
  }
  const here = { ...parameters, list: name };
  const { epoch, actions, content } = await (parameters.show === "all" ? members(list, here) : report(list, here));
  const lists = watchlists.map((it) => [it.name, `${it.name} (${number(it.size)})`]);
  return {
    title: "Following",
    epoch,
    content: [
      heading(
        "Following",
        `${count(list.size, "person or company", "people and companies")} on the list “${name}”.`,
        actions,
      ),
      h(
        "div",
        { class: "toolbar" },
        lists.length > 1 && tabs("following", here, "list", lists),
        tabs("following", here, "show", SECTIONS),
      ),
      content,
    ],
  };
}

/** The first page that has something. If the last look is too long ago, it begins as early as it can. */
async function firstPage(resource, query) {
  try {
    for await (const page of pagesOf(resource, query)) {
      if (page.entities.length + page.unknown.length > 0 || !page.next) return page;
    }
  } catch (problem) {
    if (problem.earliest === undefined || query.cursor || query.from !== undefined) throw problem;
    return firstPage(resource, { ...query, from: problem.earliest });
  }
}

async function report(list, parameters) {
  const resource = path`watchlists/${list.name}/changes`;
  const outcome = h("div");
  const page = await firstPage(resource, { cursor: parameters.cursor, limit: PAGE }).catch((problem) => {
    if (!problem.forked) throw problem;
  });
  if (!page) return afterRestore(list, outcome);
  const items = page.entities.length + page.unknown.length;
  const rows = [
    ...(await Promise.all(page.entities.map((change) => changeRow(asOpened(change), list, outcome)))),
    ...page.unknown.map((id) => unknownRow(id, list, outcome)),
  ];
  const isWhole = page.from <= list.seen;
  const hasNews = page.entities.length > 0 || parameters.cursor || !isWhole;
  const content = [
    outcome,
    !isWhole &&
      notice(
        "warning",
        `Changes are known only from epoch ${number(page.from)} on, and you last looked at epoch ${number(list.seen)}. Some may be missing.`,
      ),
    items
      ? card(
          `Since epoch ${number(page.from)}`,
          h("ol", { class: "rows" }, rows),
          pager("following", parameters, items, page.next),
        )
      : empty(
          parameters.cursor ? "Nothing more has changed" : "Nothing has changed since you last looked",
          `That was at epoch ${number(list.seen)}.`,
        ),
  ];
  const file = () => ({
    name: `${list.name}-changes`,
    columns: ["entity", "now", "name", "change", "mention"],
    pages: pagesOf(resource, { from: page.from, limit: 1000 }),
    rowsOf: csvRows,
  });
  const actions = [hasNews && downloadButton(file, outcome), page.epoch > list.seen && seenButton(list, page, outcome)];
  return { epoch: page.epoch, actions, content };
}

async function afterRestore(list, outcome) {
  const { epoch } = await get("snapshots/latest");
  const advice =
    "The service was restored to a time before you last looked, so what has changed since is not known. Look at those on the list, and then mark all as seen.";
  return { epoch, actions: seenButton(list, { epoch }, outcome), content: [outcome, notice("warning", advice)] };
}

/** What the pages up to this one have not shown, in words; or nothing. */
async function unshown(name, { from, next }) {
  if (next) return "The next pages may have more changes.";
  if (from === undefined) return;
  for await (const page of pagesOf(path`watchlists/${name}/changes`, { from, limit: 1000 })) {
    const cut = page.entities.map(asOpened).find((change) => change.truncated);
    if (cut) return `${cut.name ?? cut.id} has more changes than can be listed.`;
  }
}

function seenButton({ name }, page, outcome) {
  async function mark() {
    const rest = await unshown(name, page);
    if (rest && !confirm(`${rest} Mark those as seen too?`)) return;
    await changeList(name, { seen: page.epoch });
    go("following", { list: name });
  }
  const onclick = () => mark().catch((problem) => fill(outcome, failure(problem)));
  return h("button", { class: "primary", onclick }, "Mark all as seen");
}

function csvRows({ entities, unknown }) {
  const rowsOf = (change) => [
    ...Object.keys(KINDS).flatMap((kind) => change[kind].map((mention) => [kind, mention])),
    ...(change.successor ? [["merged", ""]] : []),
    ...(change.candidates ? [["ambiguous", ""]] : []),
    ...(change.truncated ? [["truncated", ""]] : []),
  ];
  return [
    ...entities
      .map(asOpened)
      .flatMap((change) => rowsOf(change).map((row) => [change.id, change.now, change.name, ...row])),
    ...unknown.map((id) => [id, "", "", "unknown", ""]),
  ];
}

async function changeRow(change, list, outcome) {
  const { id, now, name, candidates, gained, revised, lost, truncated } = change;
  const title = now
    ? entityLink(now, name)
    : candidates
      ? entityLink(id, "Split into parts: choose whom to follow")
      : "No filing is left";
  const kinds = await Promise.all(Object.keys(KINDS).map((kind) => filingsOfKind(change, kind)));
  const news = !candidates && ` · ${summaryOf(gained.length, revised.length, lost.length, truncated)}`;
  return h(
    "li",
    { class: "alternative", "data-row": true },
    h(
      "header",
      {},
      h(
        "span",
        {},
        h("strong", {}, title),
        h("span", { class: "muted" }, " ", code(id), news),
        now && now !== id && badge("accent", "merged"),
      ),
      small(followButton(list.name, id, [id], outcome)),
    ),
    others("Some came from ", change.gained_from),
    others("Some went to ", change.lost_to),
    kinds,
  );
}

function small(button) {
  button.classList.add("small");
  return button;
}

function others(words, shares) {
  const links = shares
    .slice(0, SHOWN_ENTITIES)
    .map(({ entity, mentions }, i) => [i > 0 && ", ", entityLink(entity, code(entity)), ` (${number(mentions)})`]);
  const more = shares.length - links.length;
  return (
    shares.length > 0 && h("p", { class: "muted small" }, words, links, more > 0 && ` and ${count(more, "other")}`)
  );
}

async function filingsOfKind(change, kind) {
  const ids = change[kind];
  const marked = (mention) => filing(mention, badge(...KINDS[kind]));
  const rest = ids.slice(SHOWN_FILINGS);
  return [
    await filingsOf(ids.slice(0, SHOWN_FILINGS), marked),
    rest.length > 0 && filingsOnDemand(`${number(rest.length)} more ${KINDS[kind][1]}`, rest, marked),
  ];
}

function unknownRow(id, list, outcome) {
  const title = h(
    "span",
    {},
    code(id),
    h("span", { class: "muted" }, " leads to nobody. Its filings were erased or withdrawn, or the id is wrong."),
  );
  return h("li", { class: "alternative" }, h("header", {}, title, small(followButton(list.name, id, [id], outcome))));
}

/** The last to be added come first. A page's cursor is its place in the list. */
async function members(list, parameters) {
  const { entities } = await get(path`watchlists/${list.name}`);
  const first = Number(parameters.cursor) || 0;
  const ids = entities.reverse().slice(first, first + MEMBERS_PAGE);
  const found = await Promise.all(ids.map((id) => find(path`entities/${id}`, { limit: 1 })));
  const outcome = h("div");
  const row = (id, i) => [
    [
      entityLink(id, found[i]?.name ?? "Split or gone"),
      " ",
      code(id),
      found[i]?.type === "company" && badge("plain", "company"),
    ],
    found[i] ? number(found[i].size) : "–",
    small(followButton(list.name, id, [id], outcome)),
  ];
  const next = first + ids.length < entities.length && String(first + ids.length);
  const content = ids.length
    ? card(
        null,
        table(["Name", "#Mentions", "#"], ids.map(row)),
        pager("following", parameters, ids.length, next, entities.length),
      )
    : empty(
        "Nobody is on this list",
        h("a", { href: address("search") }, "Search"),
        ", open somebody, and press Follow.",
      );
  return { epoch: found.find(Boolean)?.epoch, content: [outcome, content] };
}
