// The distinct people or companies of a name or a value, and what tells them apart.

import { find, firstFilled, get, path } from "./api.js";
import { downloadButton, pagesOf, withAttributes } from "./csv.js";
import { address, fill, form, go, h, text } from "./dom.js";
import { count, label, number, tally } from "./format.js";
import {
  KNOWN_KEYS,
  TYPES,
  attributes,
  badge,
  card,
  documentLink,
  empty,
  entityLink,
  inOrder,
  mentionLink,
  pager,
  sourceBadges,
  table,
  tabs,
} from "./parts.js";

const PREFIX = "attr.";
const PAGE = 25;
const SEARCHED_KEYS = ["identifier", "phone", "email", "address"];
const MOST_COLUMNS = 3;

/** A lower score is for a name that differs by more than a title or an initial. */
const SAME_NAME = 96;

export async function search(parameters) {
  if (!parameters.name?.trim() && conditionKeys(parameters).length === 0) return welcome();
  const page = await firstFilled("search", { ...parameters, seen: null, limit: PAGE, similar: true }, "entities").catch(
    (problem) => {
      if (problem.status !== 400 || parameters.cursor) throw problem;
      return { entities: [], refusal: problem.message };
    },
  );
  const { epoch, entities } = page;
  const fromStart = { ...parameters, cursor: null, seen: null };
  const content = [
    searchBox(parameters, entities.length === 0),
    h(
      "div",
      { class: "toolbar" },
      tabs("search", parameters, "type", TYPES),
      conditions(fromStart),
      narrowing(fromStart),
      sourceChoice(fromStart),
    ),
    page.refusal ? refused(page.refusal) : entities.length ? results(page, parameters) : await nothingFound(parameters),
  ];
  return { title: parameters.name ?? "Search", epoch, content };
}

/** The form stays, so that the condition can be removed or mended. */
function refused(reason) {
  if (reason.startsWith('"name" is missing')) {
    return empty(
      "Add a name",
      "Only an identifier, a phone number, an e-mail address or an address finds people without one.",
    );
  }
  const words = reason.replace(/^cannot narrow by "attr\.(.*?)"/, "cannot narrow by “$1”");
  return empty("This search cannot be made", `${words.charAt(0).toUpperCase()}${words.slice(1)}.`);
}

function csvFile(parameters) {
  const sourcesOf = ({ sources }) => Object.keys(sources).join("; ");
  const cellsOf = (entity) => [entity.id, entity.type, entity.name, entity.size, entity.score, sourcesOf(entity)];
  return {
    name: "search",
    pages: pagesOf("search", { ...parameters, cursor: null, seen: null, limit: 100, similar: true }),
    ...withAttributes(["entity", "type", "name", "mentions", "score", "sources"], ({ entities }) => entities, cellsOf),
  };
}

async function welcome() {
  const snapshot = await get("snapshots/latest");
  const holdings = snapshot.mentions
    ? `${count(snapshot.mentions, "mention")} of ${number(snapshot.entities)} people and companies. Case, accents, word order and a typo do not matter.`
    : "There are no mentions yet. Send some with “coref ingest”.";
  const content = h(
    "section",
    { class: "welcome" },
    h("h1", {}, "Who are you looking for?"),
    searchBox({}, true),
    h("p", { class: "muted" }, holdings),
  );
  return { title: "Search", epoch: snapshot.epoch, content };
}

function searchBox(parameters, autofocus) {
  const { name, type, source } = parameters;
  const by = (!name && SEARCHED_KEYS.map((key) => PREFIX + key).find((key) => key in parameters)) || "name";
  const waiting = by === "name" && !name ? parameters : {}; // Conditions that lack only a name.
  const placeholder = "A name, or choose a kind of value";
  const option = (key) => h("option", { value: PREFIX + key, selected: PREFIX + key === by }, label(key));
  return form(
    { class: "search", role: "search" },
    (fields) => go("search", { ...waiting, [fields.by]: fields.name.trim(), type, source }),
    h("input", {
      id: "name",
      name: "name",
      type: "search",
      value: parameters[by],
      "aria-label": "Name",
      placeholder,
      autofocus,
      required: true,
    }),
    h(
      "select",
      { name: "by", "aria-label": "Search by" },
      h("option", { value: "name" }, "Name"),
      SEARCHED_KEYS.map(option),
    ),
    h("button", { class: "primary" }, "Search"),
  );
}

function conditionKeys(parameters) {
  return Object.keys(parameters).filter((key) => key.startsWith(PREFIX));
}

function conditions(parameters) {
  return [...conditionKeys(parameters), ...(parameters.source ? ["source"] : [])].map((key) => {
    const words = `${key === "source" ? "In" : label(key.slice(PREFIX.length))}: ${parameters[key]}`;
    const href = address("search", { ...parameters, [key]: null });
    return h("a", { class: "chip", href, "aria-label": `Remove ${words}` }, text(words), h("span", {}, "×"));
  });
}

function narrowing(parameters) {
  return form(
    { class: "narrow" },
    ({ key, value }) => go("search", { ...parameters, [PREFIX + key.trim()]: value.trim() }),
    h("input", { name: "key", list: "keys", placeholder: "Attribute", "aria-label": "Attribute", required: true }),
    h(
      "datalist",
      { id: "keys" },
      KNOWN_KEYS.map((value) => h("option", { value })),
    ),
    h("input", {
      name: "value",
      placeholder: "Value, or 1970..1980",
      class: "wide",
      "aria-label": "Value",
      required: true,
    }),
    h("button", {}, "Narrow"),
  );
}

/** Listing the sources asks every shard, so that waits until somebody wants them. */
function sourceChoice(parameters) {
  const choices = h("datalist", { id: "sources" });
  async function onfocus() {
    if (choices.childElementCount) return;
    const { sources } = await get("sources");
    fill(
      choices,
      sources.map(({ name, mentions }) => h("option", { value: name }, count(mentions, "mention"))),
    );
  }
  return form(
    { class: "narrow" },
    ({ source }) => go("search", { ...parameters, source: source.trim() }),
    h("input", {
      name: "source",
      list: "sources",
      placeholder: "Source",
      "aria-label": "Source",
      required: true,
      onfocus,
    }),
    choices,
    h("button", {}, "Limit"),
  );
}

/** The attributes that most of them have get a column each, so that the eye can run down it. */
function results(page, parameters) {
  const { entities } = page;
  const keys = tally(entities.flatMap((entity) => [...attributes(entity).keys()])).map(([key]) => key);
  const columns = inOrder(keys.slice(0, MOST_COLUMNS));
  const others = keys.slice(MOST_COLUMNS);

  function value(key, attrs) {
    const href = address("search", { ...parameters, cursor: null, seen: null, [PREFIX + key]: attrs.get(key) });
    return attrs.has(key) && h("a", { class: "value", href, title: "Narrow to this value" }, text(attrs.get(key)));
  }

  function row(entity) {
    const attrs = attributes(entity);
    const also = (key) => h("div", {}, h("span", { class: "muted" }, text(label(key)), " "), value(key, attrs));
    return [
      [
        h("strong", {}, entityLink(entity.id, entity.name)),
        entity.type === "company" && badge("plain", "company"),
        sourceBadges(entity),
        entity.score < SAME_NAME && h("small", {}, "a similar name"),
        reasons(entity, attrs),
      ],
      ...columns.map((key) => value(key, attrs)),
      ...(others.length ? [others.filter((key) => attrs.has(key)).map(also)] : []),
      number(entity.size),
    ];
  }

  const total = page.total_is_exact && page.total;
  const least = Math.max(page.total, (Number(parameters.seen) || 0) + entities.length);
  const outcome = h("div");
  const list = card(
    h("span", {}, total ? "" : "At least ", count(least, ...kindOf(entities))),
    table(
      ["Name", ...columns.map((key) => ` ${label(key)}`), ...(others.length ? ["Also"] : []), "#Mentions"],
      entities.map(row),
    ),
    pager("search", parameters, entities.length, page.next, total),
  );
  return [
    list,
    outcome,
    h(
      "div",
      { class: "actions" },
      downloadButton(() => csvFile(parameters), outcome),
    ),
  ];
}

/** Why it matches, where its row would not show that. */
function reasons(entity, shown) {
  return entity.matched
    .filter(({ key, value }) => value !== (key === "name" ? entity.name : shown.get(key)))
    .map(({ key, value, mentions }) =>
      key !== "name"
        ? h(
            "small",
            {},
            text(label(key)),
            " ",
            text(value ?? "matches"),
            mentions && ` in ${count(mentions, "mention")}`,
          )
        : h("small", {}, value ? ["also written ", text(value)] : "under another of its names"),
    );
}

function kindOf(entities) {
  if (entities.every(({ type }) => type === "person")) return ["person", "distinct people"];
  if (entities.every(({ type }) => type === "company")) return ["company", "distinct companies"];
  return ["", "distinct people and companies"];
}

/** What was typed may be an id. */
async function nothingFound(parameters) {
  const { name } = parameters;
  if (!name) return empty("Nobody has that value", "The whole value has to match, though not its case or punctuation.");
  const [mention, entity, filing] = await Promise.all([
    find(path`mentions/${name}`),
    find(path`entities/${name}`, { limit: 1 }),
    find(path`documents/${name}`, { limit: 1 }),
  ]);
  if (mention) return empty("That is the id of a mention", mentionLink(name, mention.mention.name));
  if (entity) return empty("That is the id of an entity", entityLink(entity.id, entity.name));
  if (filing) return empty("That is the id of a filing", documentLink(name));
  return empty(
    "Nobody of that name",
    parameters.source
      ? "Only the chosen sources were searched. Remove that condition to see more."
      : conditionKeys(parameters).length
        ? "An attribute's whole value has to match. Remove a condition to see more."
        : "Try the surname alone, or leave out a middle name.",
  );
}
