// The analysts' decisions: listing them, revoking one, and waiting for either to show.

import { call, find, firstFilled, get, mayDecide, path, pause, rule, user } from "./api.js";
import { address, fill, h, refresh, text } from "./dom.js";
import { ago, count, label } from "./format.js";
import { badge, card, code, empty, heading, mentionLink, notice, pager, table, tabs } from "./parts.js";

const PAGE = 20;
const POLL_MILLIS = 500;
const TONES = { held: "good", contradicted: "danger", revoked: "plain" };

export async function decisions(parameters) {
  if (parameters.id) return oneDecision(parameters.id);
  const { status, cursor } = parameters;
  const listed = await firstFilled("decisions", { status, cursor, limit: PAGE }, "decisions");
  const page = cursor ? await upToDate(listed) : listed;
  const choices = [["", "All"], ...Object.keys(TONES).map((name) => [name, label(name)])];
  const content = [
    heading("Decisions", "Where analysts have overruled the model, the newest first."),
    h("div", { class: "toolbar" }, tabs("decisions", parameters, "status", choices)),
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
  const outcome = h("div");
  const row = (decision) => [
    h(
      "strong",
      {},
      h("a", { href: address("compare", { a: decision.mentions[0], b: decision.mentions[1] }) }, label(decision.kind)),
    ),
    decision.mentions.map((id) => h("div", {}, mentionLink(id, names.get(id)), " ", code(id))),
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

function signature({ author, time }) {
  return [text(author ?? "Unnamed"), h("small", { title: time }, ago(time))];
}

function standing({ id, status, in_force: inForce, contradicts, revoked }) {
  const rivals = contradicts.length ? `against ${count(contradicts.length, "other")}` : "a person and a company, or a mention in quarantine";
  return [
    badge(TONES[status], status),
    revoked &&
      h("small", { title: revoked.time }, "by ", text(revoked.author ?? "someone unnamed"), ` ${ago(revoked.time)}`),
    status === "contradicted" &&
      h("small", {}, inForce ? "in force, " : "not in force, ", h("a", { href: address("decisions", { id }) }, rivals)),
  ];
}

function revokeButton({ id }, outcome) {
  function onclick() {
    if (!confirm("Revoke this decision? The model will then decide anew.")) return;
    const revoke = () => rule("DELETE", path`decisions/${id}`, { query: { author: user().name } });
    takeEffect(
      () => revoke().then(() => ({ id })),
      ({ status }) => status === "revoked",
      outcome,
    );
  }
  return h("button", { class: "small", onclick }, "Revoke");
}

/** Sends a change to a decision, and shows the view again once a snapshot has it, if the user is still there. */
export async function takeEffect(send, isShown, outcome) {
  let id;
  try {
    ({ id } = await send());
  } catch (problem) {
    fill(outcome, notice("danger", failure(problem)));
    return;
  }
  fill(outcome, notice("good", "Saved. It takes effect with the next snapshot; you need not wait here."));
  for (let wait = POLL_MILLIS; outcome.isConnected; wait = Math.min(1.2 * wait, 10 * POLL_MILLIS)) {
    const decision = await find(path`decisions/${id}`).catch(() => null);
    if (decision && isShown(decision) && outcome.isConnected) return refresh();
    await pause(wait);
  }
}

/** The cause of an outage is for operators, whose page has it. */
function failure({ status, message, unknown }) {
  const cause = status >= 500 ? "The service cannot take decisions just now." : message;
  if (unknown) return `${cause} It may or may not be saved; sending it again does no harm.`;
  return `${cause} Nothing was saved.${status === 0 || status >= 500 ? " Try again later." : ""}`;
}
