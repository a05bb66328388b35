// Why a mention is in its entity, and the nearest entities that it did not join.

import { get, path } from "./api.js";
import { confidenceBadge, errorRate } from "./confidence.js";
import { decisionTable, decisionsOn } from "./decisions.js";
import { address, h, text } from "./dom.js";
import { filing } from "./filing.js";
import { count, label, signed } from "./format.js";
import { attributeList, badge, card, entityLink, heading, notice } from "./parts.js";
import { compareButton } from "./selection.js";
import { OFF_THE_SCALE, rivalry, waterfall } from "./waterfall.js";

const ATTEMPTS = 3;
const TOO_LARGE = 422;

export async function mention({ id = "" }) {
  const [resolved, why, entity] = await read(id);
  const decisions = await decisionsOn(id);
  const shown = decisions.slice(0, 100);
  const cut = shown.length < decisions.length ? `: the newest ${shown.length} of ${decisions.length}` : "";
  const decisionsTitle = `Decisions on this mention${cut}`;
  const content = [
    heading(text(resolved.mention.name), [
      entity.size > 1 ? `One of ${count(entity.size, "mention")} of ` : "The only mention of ",
      entityLink(entity.id, entity.name),
    ]),
    card(null, filing(resolved.mention, compareButton(resolved.mention))),
    why.refusal
      ? notice("plain", why.refusal)
      : h("div", { class: "columns even" }, reasons(why, entity, decisions), alternatives(id, why)),
    decisions.length > 0 && card(decisionsTitle, await decisionTable(shown)),
  ];
  return { title: resolved.mention.name, epoch: why.epoch ?? resolved.epoch, content };
}

/** An epoch may be published between the requests. The entity's name and size matter less. */
async function read(id) {
  for (let attempt = 1; ; attempt++) {
    const [resolved, why] = await Promise.all([get(path`mentions/${id}`), explanation(id)]);
    const entity = await get(path`entities/${why.entity ?? resolved.entity}`, { limit: 1 });
    if (why.refusal || (resolved.epoch === why.epoch && entity.epoch === why.epoch) || attempt === ATTEMPTS)
      return [resolved, why, entity];
  }
}

function explanation(id) {
  return get(path`mentions/${id}/explanation`).catch((problem) => {
    if (problem.status !== TOO_LARGE) throw problem;
    return { refusal: problem.message };
  });
}

/** The score would count an overruled "same", but the search never acts on one. */
function gainInForce(fit) {
  return fit.gain - term(fit, "overruled");
}

function term({ terms }, wanted) {
  return terms.find(({ name }) => name === wanted)?.score ?? 0;
}

function evidence(fit) {
  return gainInForce(fit) - term(fit, "decisions");
}

function byEvidence(fits) {
  return [...fits].sort((a, b) => evidence(b) - evidence(a));
}

/** Names the entity that the evidence favours most, if only a "different" keeps the mention out of it. */
function exclusion({ gain, alternatives }) {
  const favoured = byEvidence(alternatives).find((other) => term(other, "decisions") < 0 && evidence(other) > gain);
  if (!favoured) return null;
  return h(
    "p",
    {},
    "An analyst's decision keeps it out of ",
    entityLink(favoured.entity, favoured.name),
    ` (${count(favoured.size, "mention")}), where the evidence alone would put it.`,
  );
}

function reasons(why, entity, decisions) {
  const merged = decisions.some(({ kind, entities, status }) => entities && kind === "same" && status === "held");
  const { gain, terms, confidence, matched, alternatives } = why;
  const excluded = exclusion(why);
  if (entity.size === 1) {
    const reason = alternatives.some((other) => gainInForce(other) > gain)
      ? "The search has not moved it yet, though an entity would fit it better."
      : `No ${excluded ? "other " : ""}entity was found that fits it better than standing alone.`;
    return card("Why it stands alone", excluded, h("p", { class: "muted" }, reason));
  }
  return card(
    [
      "Why it is here",
      confidenceBadge(confidence),
      (merged || gain >= OFF_THE_SCALE) && badge("good", "held by a decision"),
    ],
    errorRate(confidence),
    excluded,
    sharedValues(matched),
    waterfall(terms, gain),
    h(
      "p",
      { class: "muted small" },
      "The total is what the score would lose if this mention stood alone. Each 710 doubles the odds that it belongs here.",
    ),
  );
}

function sharedValues(matched) {
  const pair = ({ key, value, mentions }) => [
    h("dt", {}, text(label(key))),
    h("dd", {}, text(value), h("span", { class: "muted" }, `also in ${count(mentions, "other")}`)),
  ];
  return matched.length > 0 && h("dl", { class: "profile", "aria-label": "Shared values" }, matched.map(pair));
}

function alternatives(id, { gain, alternatives: entities }) {
  function row(other) {
    return h(
      "li",
      { class: "alternative", "data-row": true },
      h(
        "header",
        {},
        h(
          "span",
          {},
          h("strong", {}, entityLink(other.entity, other.name)),
          h("span", { class: "muted" }, ` · ${count(other.size, "mention")}`),
        ),
        h("a", { class: "button small", href: address("compare", { a: id, b: other.mention }) }, "Compare"),
      ),
      attributeList(other),
      h(
        "details",
        {},
        h(
          "summary",
          {},
          `${other.estimated ? "Estimated score" : "Score"} there: ${signed(evidence(other))}`,
          evidence(other) !== other.gain && ", without the decisions",
          badge(...rivalry(gainInForce(other) - gain)),
        ),
        waterfall(other.terms, other.gain),
      ),
    );
  }
  return card(
    "The nearest that it did not join",
    entities.length
      ? h("ol", { class: "rows" }, byEvidence(entities).map(row))
      : h("p", { class: "muted" }, "No other entity shares a name, an address or another key with it."),
  );
}
