// The entities that were created, merged, split and erased between two times.

import { find, firstFilled, path } from "./api.js";
import { form, go, h } from "./dom.js";
import { count, label, number, signed } from "./format.js";
import { badge, card, code, empty, entityLink, field, heading, notice, pager, table, tabs } from "./parts.js";

const PAGE = 20;
const PARTS_SHOWN = 3;
const DAY_MILLIS = 86_400_000;

/** Times are shown to the minute, so “up to 03:40” has to include the rows that say 03:40. */
const REST_OF_MINUTE_MILLIS = 59_999;
const TONES = {
  created: "good",
  merged: "accent",
  split: "warning",
  erased: "danger",
  mention_erased: "danger",
  redirected: "accent",
  ambiguous: "warning",
  restored: "good",
};

/** What has become of retired ids. The feed has one total for these. */
const OF_OLD_IDS = "redirected,ambiguous,restored";

const TIME = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short" });

/** `from` and `to` are epochs or times. */
export async function changes(given) {
  const { kind, cursor } = given;
  const wanted = given.from ?? new Date(Date.now() - DAY_MILLIS).toISOString();
  const { from, page } = await read(wanted, { to: given.to, kind, cursor, limit: PAGE });
  // The other tabs and pages are of the same range, however many epochs come meanwhile.
  const parameters = { ...given, from, to: given.to ?? page.to };
  const [start, end] = [from, parameters.to].map((bound) => (isEpoch(bound) ? page.times[bound] : bound));
  const since = start ? TIME.format(new Date(start)) : `epoch ${number(page.from)}`;
  const content = [
    heading(
      `Changes since ${given.from === undefined && from === wanted ? "yesterday" : since}`,
      "What new filings and decisions did to the entities. One that only gained mentions is not listed: follow it to hear of those.",
    ),
    from !== wanted && notice("warning", `Dates are kept only from ${since} on, so the list begins there.`),
    h("div", { class: "toolbar" }, tabs("changes", parameters, "kind", choices(page.totals))),
    h("div", { class: "toolbar" }, summary(page, since, end), rangeForm(start, !isEpoch(parameters.to) && end, kind)),
    page.changes.length
      ? card(
          null,
          await changeTable(page),
          pager("changes", parameters, page.changes.length, page.next, total(page.totals, kind)),
        )
      : empty(nothingWas(kind), "Try an earlier date."),
  ];
  return { title: "Changes", epoch: page.epoch, content };
}

/** A time that is too long ago gives way to the oldest epoch whose time is kept. */
async function read(from, query) {
  try {
    return { from, page: await firstFilled("changes", { ...query, from }, "changes") };
  } catch (problem) {
    if (problem.earliest === undefined || isEpoch(from)) throw problem;
    return read(problem.earliest, query);
  }
}

function isEpoch(bound) {
  return /^\d+$/.test(bound);
}

function total(totals, kind) {
  const kinds = kind ? kind.split(",") : Object.keys(TONES);
  return totals && kinds.reduce((sum, name) => sum + (totals[name] ?? 0), 0);
}

function choices(totals) {
  const choice = (kind, caption) => [kind, caption + (totals ? ` (${number(total(totals, kind))})` : "")];
  const ofEntities = Object.keys(TONES).filter((kind) => !OF_OLD_IDS.split(",").includes(kind));
  return [choice("", "All"), ...ofEntities.map((kind) => choice(kind, label(kind))), choice(OF_OLD_IDS, "Old ids")];
}

/** The feed calls any entity merged whose id is retired, also one that has fallen into halves. */
function kindBadge({ kind, mentions, into }) {
  const isHalved = kind === "merged" && into.length > 1 && 2 * into[0].mentions <= mentions;
  return isHalved ? badge(TONES.split, "divided") : badge(TONES[kind], kind.replace("_", " "));
}

function summary({ to, totals }, since, end) {
  const last = `epoch ${number(to)}${end ? `, ${TIME.format(new Date(end))}` : ""}`;
  return h("p", { class: "muted" }, `From ${since} up to ${last}.`, totals && ` Mentions: ${signed(totals.mentions)}.`);
}

function nothingWas(kind = "created, merged or split") {
  if (kind === OF_OLD_IDS) return "No old id has come to lead elsewhere";
  return kind === "mention_erased" ? "No mention was erased" : `No entity was ${kind}`;
}

function rangeForm(start, end, kind) {
  const instant = (local, later = 0) => (local ? new Date(new Date(local).getTime() + later).toISOString() : null);
  const problem = h("div", { hidden: true });

  function show({ from, to }) {
    problem.hidden = !to || new Date(from) <= new Date(to);
    if (problem.hidden) go("changes", { from: instant(from), to: instant(to, REST_OF_MINUTE_MILLIS), kind });
    else problem.replaceChildren(notice("danger", "“Up to” is before “From”. Choose a later time, or leave it empty."));
  }

  return form(
    { class: "narrow" },
    show,
    field("From", { name: "from", type: "datetime-local", value: localTime(start), required: true }),
    field("up to", { name: "to", type: "datetime-local", value: localTime(end) }),
    h("button", {}, "Show"),
    problem,
  );
}

/** As an input shows it: in the browser's zone, to the minute. */
function localTime(time) {
  if (!time) return "";
  const date = new Date(time);
  return new Date(date - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
}

/** The feed has only ids. Names are as of now, so a retired id has none. */
async function changeTable({ changes: list, times }) {
  const ids = [
    ...new Set(list.flatMap(({ entity, into }) => [entity, ...into.slice(0, PARTS_SHOWN).map((part) => part.entity)]).filter(Boolean)),
  ];
  const found = await Promise.all(ids.map((id) => find(path`entities/${id}`, { limit: 1 })));
  const names = new Map(found.filter(Boolean).map(({ id, name }) => [id, name]));
  const named = (id) => (names.has(id) ? [entityLink(id, names.get(id)), " ", code(id)] : entityLink(id, code(id)));
  const share = (part) => h("div", {}, `${number(part.mentions)} to `, named(part.entity));
  const row = ({ epoch, kind, entity, mention, mentions, into }) => [
    kindBadge({ kind, mentions, into }),
    mention ? [code(mention), ...(entity ? [" of ", named(entity)] : [])] : named(entity),
    [
      into.slice(0, PARTS_SHOWN).map((part) => (into.length > 1 ? share(part) : h("div", {}, named(part.entity)))),
      into.length > PARTS_SHOWN &&
        h(
          "details",
          {},
          h("summary", {}, `and ${count(into.length - PARTS_SHOWN, "other")}`),
          into.slice(PARTS_SHOWN).map(share),
        ),
    ],
    number(mentions),
    times[epoch] ? h("time", { datetime: times[epoch] }, TIME.format(new Date(times[epoch]))) : "–",
    number(epoch),
  ];
  return table(["Change", "Entity", "Mentions went to", "#Mentions", "When", "#Epoch"], list.map(row));
}
