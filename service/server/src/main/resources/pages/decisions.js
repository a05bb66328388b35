// The analysts' decisions: listing them, revoking one, and waiting for either to show.

import { noteAnswered, noteRevoked } from "./answered.js";
import { call, find, firstFilled, get, mayDecide, path, pause, rule, user } from "./api.js";
import { address, fill, h, refresh, text } from "./dom.js";
import { ago, count, label } from "./format.js";
import { badge, card, code, empty, entityLink, heading, mentionLink, notice, pager, table, tabs } from "./parts.js";
import { entityPicker } from "./picker.js";

const PAGE = 20;
const LISTED_APART = 3;
const CHECKED_MENTIONS = 100;
const POLL_MILLIS = 500;
const TONES = { held: "good", waiting: "plain", contradicted: "danger", revoked: "plain" };

export async function decisions(parameters) {
  if (parameters.id) return oneDecision(parameters.id);
  if (parameters.entity) return aboutEntity(parameters);
  const { status, cursor } = parameters;
  const picker = entityPicker("Name or id", "Find decisions", "decisions", (entity) => ({ entity }));
  const listed = await firstFilled("decisions", { status, cursor, limit: PAGE }, "decisions");
  const page = cursor ? await upToDate(listed) : listed;
  const choices = [["", "All"], ...Object.keys(TONES).map((name) => [name, label(name)])];
  const content = [
    heading("Decisions", "Where analysts have overruled the model, the newest first."),
    h("div", { class: "toolbar" }, tabs("decisions", parameters, "status", choices), picker.form),
    picker.choices,
    page.decisions.length
      ? card(
          null,
          await decisionTable(page.decisions),
          pager("decisions", parameters, page.decisions.length, page.next),
        )
      : empty(`No ${status ?? ""} decisions`, "To make one, press “Compare…” on a mention, and choose a second."),
  ];
  return { title: "Decisions", epoch: page.epoch, content };
}

/** A cursor holds a list at its first page's epoch, but a decision may have been revoked since. */
async function upToDate(page) {
  const found = await Promise.all(page.decisions.map(({ id }) => find(path`decisions/${id}`)));
  const decisions = found.filter(Boolean);
  return { ...page, decisions, epoch: decisions[0]?.epoch ?? page.epoch };
}

/** Decisions are found by their mentions, so a large entity's are read some at a time. */
async function aboutEntity(parameters) {
  const entity = await get(path`entities/${parameters.entity}`, { limit: CHECKED_MENTIONS, cursor: parameters.cursor });
  const found = await decisionsOnAny(entity.mentions);
  const inParts = entity.next || parameters.cursor;
  const content = [
    heading("Decisions", ["On ", entityLink(entity.id, entity.name)]),
    inParts && notice("plain", `Each page has the decisions on ${CHECKED_MENTIONS} of its mentions.`),
    card(
      null,
      found.length
        ? await decisionTable(found)
        : h("p", { class: "muted" }, `No decision concerns ${inParts ? "these" : "its"} mentions.`),
      pager("decisions", parameters, entity.mentions.length, entity.next, entity.size),
    ),
  ];
  return { title: "Decisions", epoch: entity.epoch, content };
}

/** Each of them once, the newest first. */
export async function decisionsOnAny(mentions) {
  const found = (await Promise.all(mentions.map(({ id }) => decisionsOn(id)))).flat();
  return [...new Map(found.map((decision) => [decision.id, decision])).values()].sort(
    (a, b) => Date.parse(b.time) - Date.parse(a.time),
  );
}

/** With those that it contradicts. */
async function oneDecision(id) {
  const decision = await call("GET", path`decisions/${id}`, {});
  const rivals = await Promise.all(decision.contradicts.map((other) => find(path`decisions/${other}`)));
  const content = [
    heading("Decision", code(id)),
    card(null, await decisionTable([decision])),
    rivals.length > 0 &&
      card("It cannot hold together with these. Revoke one to settle it", await decisionTable(rivals)),
  ];
  return { title: "Decision", epoch: decision.epoch, content };
}

export async function decisionsOn(mention) {
  const all = [];
  let cursor;
  do {
    const page = await get("decisions", { mention, limit: 100, cursor });
    all.push(...page.decisions);
    cursor = page.next;
  } while (cursor);
  return all;
}

export async function decisionTable(list) {
  const ids = [...new Set(list.flatMap(({ mentions }) => mentions))];
  const found = await Promise.all(ids.map((id) => find(path`mentions/${id}`)));
  const names = new Map(ids.map((id, i) => [id, found[i]?.mention.name ?? id]));
  const entities = [...new Set(list.flatMap((decision) => decision.entities ?? []))];
  const previews = await Promise.all(
    entities.map((id) => get(path`entities/${id}`, { limit: 1 }).catch((problem) => problem.candidates?.[0])),
  );
  const entityNames = new Map(entities.map((id, i) => [id, previews[i]?.name]));
  const outcome = h("div");
  const row = (decision) => [
    h("strong", {}, h("a", { href: addressOf(decision) }, label(decision.kind))),
    decision.entities
      ? [namesIn(decision, entityNames), boundBy(decision)]
      : decision.mentions.map((id) => h("div", {}, mentionLink(id, names.get(id)), " ", code(id))),
    [
      text(decision.note),
      decision.also_made?.map(({ author, note, time }) =>
        h("small", { title: time }, "also by ", text(author ?? "someone unnamed"), note && ": ", text(note)),
      ),
    ],
    signature(decision),
    standing(decision),
    decision.status !== "revoked" && mayDecide() && revokeButton(decision, outcome),
  ];
  return [table(["Decision", "Mentions", "Note", "By", "Status", "#"], list.map(row)), outcome];
}

/** As the entities are called now. */
function namesIn({ entities }, names) {
  const distinct = [...new Set(entities.map((id) => names.get(id)).filter(Boolean))];
  return distinct.map((name) => h("div", {}, h("strong", {}, text(name))));
}

function addressOf({ id, entities, mentions: [a, b] }) {
  return entities ? address("decisions", { id }) : address("compare", { a, b });
}

/** What a decision on whole entities is about. */
export function boundBy({ kind, entities, as_of: epoch, bound, apart, apart_size: apartSize }) {
  const [first, second] = entities.map((id) => entityLink(id, code(id)));
  const scope = h("small", {}, `${count(bound, "mention")}, as of epoch ${epoch}`);
  if (kind === "same") return ["All of ", first, second && [" and ", second], scope];
  if (apart.length === 0) return [`${count(apartSize, "mention")} apart from `, first, scope];
  const listed = apart.slice(0, LISTED_APART).map((id) => h("div", {}, mentionLink(id, code(id))));
  return [
    listed,
    apartSize > listed.length && `and ${count(apartSize - listed.length, "other")} `,
    "apart from ",
    first,
    scope,
  ];
}

function signature({ author, time }) {
  return [text(author ?? "Unnamed"), h("small", { title: time }, ago(time))];
}

function standing({ id, status, in_force: inForce, contradicts, revoked, entities }) {
  const obstacle = entities
    ? "some of its mentions are kept out"
    : "a person and a company, or a mention in quarantine";
  const force = inForce ? "in force, " : entities ? "holds in part, " : "not in force, ";
  const rivals = contradicts.length ? `against ${count(contradicts.length, "other")}` : obstacle;
  return [
    badge(TONES[status], status),
    revoked &&
      h("small", { title: revoked.time }, "by ", text(revoked.author ?? "someone unnamed"), ` ${ago(revoked.time)}`),
    status === "waiting" && h("small", {}, "until its withdrawn mention returns"),
    status === "contradicted" && h("small", {}, force, h("a", { href: address("decisions", { id }) }, rivals)),
  ];
}

function revokeButton({ id }, outcome) {
  function onclick() {
    if (!confirm("Revoke this decision? The model will then decide anew.")) return;
    const revoke = () => rule("DELETE", path`decisions/${id}`, { query: { author: user().name } });
    takeEffect(
      async () => {
        await revoke();
        noteRevoked(id);
        return { id };
      },
      ({ status }) => status === "revoked",
      outcome,
    );
  }
  return h("button", { class: "small", onclick }, "Revoke");
}

/** Makes the decision that the body of a request describes. */
export function decide(body, outcome, { reference, shown, seen = body.epoch }) {
  async function send() {
    const query = { reference: reference || null };
    const decision = await rule("POST", "decisions", { body: { ...body, author: user().name }, query });
    if (body.suggestion) await noteAnswered(body.suggestion, decision.id, seen);
    return decision;
  }
  takeEffect(send, ({ status }) => status !== "revoked", outcome, shown);
}

/** Asks the question, and then decides. A reader gets no button. */
export function decisionButton(caption, question, body, outcome, shown) {
  const onclick = () => confirm(question) && decide(body, outcome, { shown });
  return mayDecide() && h("button", { class: "small", onclick }, caption);
}

/** Sends a change to a decision, and shows the view again once a snapshot has it, if the user is still there. */
export async function takeEffect(send, isShown, outcome, shown = refresh) {
  let id;
  outcome.dataset.pending = "";
  try {
    ({ id } = await send());
  } catch (problem) {
    delete outcome.dataset.pending;
    fill(outcome, notice("danger", failure(problem)));
    return;
  }
  fill(outcome, notice("good", "Saved. It takes effect with the next snapshot; you need not wait here."));
  for (let wait = POLL_MILLIS; outcome.isConnected; wait = Math.min(1.2 * wait, 10 * POLL_MILLIS)) {
    const decision = await find(path`decisions/${id}`).catch(() => null);
    if (decision && isShown(decision) && outcome.isConnected) return shown(decision);
    await pause(wait);
  }
}

/** The cause of an outage is for operators, whose page has it. */
function failure({ status, message, unknown }) {
  const cause =
    status >= 500 ? "The service cannot take decisions just now." : message.replace(/ Nothing was stored\.$/u, "");
  if (unknown) return `${cause} It may or may not be saved; sending it again does no harm.`;
  return `${cause} Nothing was saved.${status === 0 || status >= 500 ? " Try again later." : ""}`;
}
