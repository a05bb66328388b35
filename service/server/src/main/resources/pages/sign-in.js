import { signIn } from "./api.js";
import { fill, form, h, refresh } from "./dom.js";
import { field, notice } from "./parts.js";

/** Stands in for any view, so a shared link opens once its reader has signed in. */
export function signInView(reason) {
  const message = h("div", {}, reason && notice("warning", reason));

  async function submitted({ name, token, lasting }) {
    try {
      await signIn(name.trim(), token.trim(), Boolean(lasting));
      refresh();
    } catch (problem) {
      fill(message, notice("danger", problem.message));
    }
  }

  const content = form(
    { class: "card sign-in" },
    submitted,
    h("h1", {}, "Sign in"),
    h("p", { class: "muted" }, "Find which filings name the same person or company."),
    field("Your name", { name: "name", autofocus: true, autocomplete: "username" }),
    field("Token", {
      name: "token",
      type: "password",
      required: true,
      pattern: "[ -~]+",
      autocomplete: "current-password",
    }),
    h(
      "label",
      { class: "check" },
      h("input", { type: "checkbox", name: "lasting" }),
      "Stay signed in on this computer",
    ),
    message,
    h("button", { class: "primary" }, "Sign in"),
    h(
      "p",
      { class: "muted small" },
      "Your operator gives you a token. A personal one says who you are, so you can leave the name empty.",
    ),
  );
  return { title: "Sign in", content };
}
