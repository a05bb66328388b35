// Questions that teach the model, and for administrators its strictness and what it has learned.

import { call, get, user } from "./api.js";
import { save } from "./csv.js";
import { fill, form, h, refresh } from "./dom.js";
import { filing } from "./filing.js";
import { count, number } from "./format.js";
import { card, field, heading, notice } from "./parts.js";

const QUESTIONS = 20;

/** Each user of this browser has answers of their own, which outlast signing out. */
function key() {
  return `coref.answers.${user().identity}`;
}

/** By question. A question's id says nothing of its mentions, so the browser may keep them. */
function answers() {
  return JSON.parse(localStorage.getItem(key())) ?? {};
}

function listedAnswers() {
  return Object.entries(answers()).map(([question, same]) => ({ question, same }));
}

export async function tuning() {
  const mayRead = user().rights.includes("read");
  const [state, { questions = [], epoch }] = await Promise.all([
    get("tuning"),
    mayRead && get("questions", { limit: QUESTIONS }),
  ]);
  const status = h("p", {}, describe(state));
  const tally = h("p");
  const showTally = () =>
    fill(tally, `This browser holds ${count(listedAnswers().length, "answer")} of yours. About 300 are enough.`);
  showTally();
  const admin = user().rights.includes("admin") ? controls(status) : null;
  function answered() {
    showTally();
    admin?.updatePreview();
  }
  const content = [
    heading(
      "Teach the model",
      "These close calls are drawn at random. Your answers decide nothing about them: they show the model how to weigh evidence.",
      h("button", { onclick: refresh }, "Draw more"),
    ),
    h(
      "div",
      { class: "columns" },
      card(
        "Are these the same?",
        questions.length
          ? h("ol", { class: "rows", onchange: answered }, questions.map(question))
          : h(
              "p",
              { class: "muted" },
              mayRead ? "This draw found no close call." : "You lack the right to read the questions.",
            ),
      ),
      h(
        "div",
        { class: "stack" },
        card("Your answers", tally, answerButtons()),
        card("The model", status, admin?.content),
      ),
    ),
  ];
  return { title: "Teach the model", epoch, content };
}

function question({ id, first, second }) {
  const side = (mentions) =>
    h(
      "div",
      {},
      mentions.map((mention) => filing(mention)),
    );
  function choice(caption, same) {
    const onchange = () => localStorage.setItem(key(), JSON.stringify({ ...answers(), [id]: same }));
    return h(
      "label",
      { class: "check" },
      h("input", { type: "radio", name: id, checked: answers()[id] === same, onchange }),
      caption,
    );
  }
  return h(
    "li",
    {},
    h("div", { class: "columns even" }, side(first), side(second)),
    h(
      "div",
      { class: "actions inset" },
      choice("Same", true),
      choice("Different", false),
      choice("Cannot tell", undefined),
    ),
  );
}

function answerButtons() {
  function download() {
    const rows = listedAnswers().map(({ question, same }) => `${same ? "yes" : "no"},${question}\n`);
    save(["same,question\n", ...rows], "answers.csv");
  }
  function discard() {
    if (!confirm("Discard all your answers?")) return;
    localStorage.removeItem(key());
    refresh();
  }
  return h(
    "div",
    { class: "actions inset" },
    h("button", { onclick: download }, "Download"),
    h("button", { onclick: discard }, "Discard"),
  );
}

function describe({ in_force: inForce, wanted }) {
  const words = ({ strictness, learned }) =>
    `strictness ${number(strictness)}, and ${learned ? "weights" : "nothing"} learned from answers.`;
  const waits = JSON.stringify(wanted) !== JSON.stringify(inForce);
  return `In force: ${words(inForce)}${waits ? ` After the next refit, which begins by itself: ${words(wanted)}` : ""}`;
}

function controls(status) {
  const outcome = h("div");
  const failed = (problem) => fill(outcome, notice("danger", problem.message));
  let previewed = null; // The request of the preview that is shown or awaited.
  async function change(body) {
    const learns = body.answers?.length ? `The model will learn from ${count(body.answers.length, "answer")}. ` : "";
    if (!confirm(`${learns}Every entity will be scored and reviewed again. Go on?`)) return;
    previewed = null;
    try {
      await call("POST", "tuning", { body });
      fill(outcome, notice("good", "Saved. ", learns));
      fill(status, describe(await get("tuning")));
    } catch (problem) {
      failed(problem);
    }
  }
  /** More answers may have been given since the preview, also in another tab. */
  function learn() {
    const given = listedAnswers();
    if (given.length > 0) change({ answers: given });
    else preview();
  }
  async function preview() {
    const body = (previewed = { answers: listedAnswers() });
    try {
      const { effect } = await call("POST", "tuning", { body, query: { preview: true } });
      const apply = h("button", { class: "primary", onclick: learn }, "Learn from these answers alone");
      if (previewed === body) fill(outcome, notice("plain", describeEffect(effect)), effect.answers > 0 && apply);
    } catch (problem) {
      if (previewed === body) failed(problem);
    }
  }
  const content = [
    form(
      { class: "narrow inset" },
      ({ strictness }) => change({ strictness: Number(strictness) }),
      field("Strictness", { name: "strictness", type: "number", min: -4, max: 8, step: "any", required: true }),
      h("button", {}, "Set"),
    ),
    h("p", { class: "muted small" }, "From −4 to 8. More gives fewer false merges, and misses more true ones."),
    h(
      "div",
      { class: "actions inset" },
      h("button", { onclick: preview }, "See the effect of your answers"),
      h("button", { onclick: () => change({ answers: [] }) }, "Undo what it has learned"),
    ),
    outcome,
  ];
  return { content, updatePreview: () => previewed && preview() };
}

function describeEffect({ answers: all, before, after }) {
  return (
    `Of ${count(all, "answer")}, the model gets ${before.wrong} wrong without learning from them, and ${after.wrong} with. ` +
    `Its confidence is off by ${before.calibration_error} without, and by ${after.calibration_error} with.`
  );
}
