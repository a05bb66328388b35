// Shows the view that the address names. A view is an async function from the address's parameters to
// {title, epoch, content}. It may add `reloadMillis`, to be kept up to date, and `overdue`, which is called
// if a reload takes so long that what is shown may no longer hold.

import { OVERDUE_MILLIS, Problem, identify, signOut, user } from "./api.js";
import { changes } from "./changes.js";
import { choice } from "./choice.js";
import { compare } from "./compare.js";
import { decisions } from "./decisions.js";
import { documentView } from "./document.js";
import { address, fill, go, h, refresh } from "./dom.js";
import { dossier } from "./dossier.js";
import { entity } from "./entity.js";
import { following } from "./following.js";
import { showEpoch } from "./freshness.js";
import { links } from "./links.js";
import { mention } from "./mention.js";
import { network, owners } from "./network.js";
import { operations } from "./operations.js";
import { notice } from "./parts.js";
import { paths } from "./paths.js";
import { review } from "./review.js";
import { search } from "./search.js";
import { showSelection } from "./selection.js";
import { signInView } from "./sign-in.js";
import { tuning } from "./tuning.js";

const VIEWS = new Map(
  Object.entries({
    search,
    entity,
    links,
    network,
    owners,
    paths,
    following,
    dossier,
    document: documentView,
    mention,
    compare,
    review,
    tuning,
    decisions,
    changes,
    operations,
  }),
);
const RETRY_MILLIS = 5000;
const TROUBLES = {
  400: "This address asks for something that cannot be",
  403: "You lack the right to see this",
  404: "Not found",
  410: "This list has expired",
};

const main = document.getElementById("view");
const signOuts = new BroadcastChannel("coref.sign-out"); // Each tab keeps the token in its own memory.
let asked = 0;
let reload;
let overdue;

/** A reload is not the user's doing, so it leaves the focus and the scroll where they are. */
async function show(isReload, instead) {
  const mine = ++asked;
  clearTimeout(reload);
  const [, name, query] = location.hash.match(/^#?\/?([^?]*)\??(.*)$/s);
  main.ariaBusy = !isReload;
  const view = instead ?? (await load(name || "search", Object.fromEntries(new URLSearchParams(query))));
  if (mine !== asked) return;
  clearTimeout(overdue);

  const focused = document.activeElement.id;
  document.body.classList.toggle("anonymous", !user());
  document.title = `${view.title} · coref`;
  document.getElementById("user").textContent = user()?.name ?? "";
  for (const link of document.querySelectorAll(".top nav a")) {
    link.ariaCurrent = link.hash === address(name || "search") ? "page" : null;
  }
  const content = h("div", {}, view.content);
  // Replacing a view by its equal would only lose the text that the user has selected.
  if (!isReload || content.textContent !== main.textContent) fill(main, [...content.childNodes]);
  main.ariaBusy = false;
  showEpoch(view.epoch);
  showSelection();
  if (isReload) {
    if (focused) document.getElementById(focused)?.focus({ preventScroll: true });
  } else {
    scrollTo(0, history.state?.scroll ?? 0);
    (main.querySelector("[autofocus]") ?? main).focus({ preventScroll: true });
  }
  if (view.reloadMillis) reload = setTimeout(() => reloadView(view), view.reloadMillis);
}

function reloadView(view) {
  if (view.overdue) overdue = setTimeout(view.overdue, OVERDUE_MILLIS);
  show(true);
}

async function load(name, parameters) {
  try {
    if (!user()) await identify();
    if (!user()) return signInView();
    if (!VIEWS.has(name)) throw new Problem(404, "There is no such page.");
    return await VIEWS.get(name)(parameters);
  } catch (problem) {
    const offered = problem.status === 300 && (await choice(name, parameters));
    if (offered) return offered;
    if (problem.status !== 401) return trouble(problem, name, parameters);
    if (user() && !user().token) return sessionEnded(problem);
    signOut();
    return signInView(problem.message);
  }
}

/** Loading the page again lets the proxy send the browser to its sign-in. */
function sessionEnded(problem) {
  const again = h("button", { class: "primary", onclick: () => location.reload() }, "Sign in again");
  const title = "You are signed out";
  const content = h(
    "section",
    { class: "card empty", role: "alert" },
    h("h1", {}, title),
    h("p", {}, problem.message),
    again,
  );
  return { title, content };
}

function trouble(problem, name, parameters) {
  if (!(problem instanceof Problem)) {
    reportError(problem);
    return { title: "Error", content: notice("danger", `This is a bug in coref's pages: ${problem}`) };
  }
  if (problem.erased) {
    return { title: "Erased", content: notice("warning", problem.message) };
  }
  const passing = !TROUBLES[problem.status];
  const title = TROUBLES[problem.status] ?? "The service cannot answer just now";
  const content = h("section", { class: "card empty", role: "alert" }, h("h1", {}, title));
  if (problem.status === 410) {
    const newest = address(name, { ...parameters, cursor: null, seen: null, epoch: null });
    content.append(
      h("p", {}, "It was read from a snapshot that is no longer kept. Nothing is lost."),
      h("a", { class: "button primary", href: newest }, "Start again from the newest"),
    );
  } else if (passing) {
    content.append(
      h("p", {}, problem.message, " Nothing is lost, and this page tries again by itself."),
      h("button", { id: "again", class: "primary", onclick: refresh }, "Try now"),
    );
  } else {
    content.append(h("p", {}, problem.message), h("a", { class: "button", href: address("search") }, "Search by name"));
  }
  return { title, epoch: problem.epoch, content, reloadMillis: passing && RETRY_MILLIS };
}

function onKey(event) {
  if (event.target.matches("input:not([type=radio]), textarea") || event.ctrlKey || event.metaKey || event.altKey)
    return;
  if (event.key === "/" && user()) {
    event.preventDefault();
    const box = document.getElementById("name");
    if (box) box.select();
    else go("search");
  } else if (event.key === "j" || event.key === "k") {
    const rows = [...main.querySelectorAll("[data-row]")];
    const at = rows.findIndex((row) => row.contains(event.target));
    const next = rows[Math.max(0, at + (event.key === "j" ? 1 : -1))];
    (next?.querySelector("a.button") ?? next?.querySelector("a"))?.focus({ preventScroll: true });
    next?.scrollIntoView({ block: "nearest" });
  }
}

addEventListener("hashchange", () => show(false));
addEventListener("refresh", () => {
  history.replaceState(null, "");
  show(false);
});
// So that Back returns to the row that was opened.
history.scrollRestoration = "manual";
main.addEventListener("click", ({ target }) => target.closest("a") && history.replaceState({ scroll: scrollY }, ""));
addEventListener("keydown", onKey);
document.getElementById("skip").addEventListener("click", () => main.focus());
document.getElementById("sign-out").addEventListener("click", () => {
  const behindProxy = !user().token;
  signOut();
  signOuts.postMessage(null);
  // The proxy holds the session, and ends it at this address.
  if (behindProxy) location.assign("sign-out");
  else refresh();
});
signOuts.addEventListener("message", () => {
  const behindProxy = user() && !user().token;
  signOut();
  show(false, behindProxy ? sessionEnded({ message: "You have signed out in another tab." }) : signInView());
});
show(false);
