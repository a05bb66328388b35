// Calls the gateway that served the page, as the user who signed in.

import { withoutJava } from "./format.js";

const KEY = "coref.user";
const ATTEMPTS = 3;
const PATIENCE_MILLIS = 20_000;

/** A request is tried for much longer, but after this a page stops claiming that all is well. */
export const OVERDUE_MILLIS = 4000;

/** A request that failed. The status is 0 if there was no answer. */
export class Problem extends Error {
  constructor(status, detail, { epoch, erased, earliest, forked, candidates, version } = {}) {
    super(detail);
    Object.assign(this, { status, epoch, erased, earliest, forked, candidates, version });
  }
}

let current = null;

/** Who is signed in, as {name, identity, rights, token}, or null. Behind a proxy there is no token. */
export function user() {
  return current;
}

/** Asks the gateway who is signed in: by the token that this browser has kept, or else by a proxy. */
export async function identify() {
  const { name, token } = JSON.parse(sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY)) ?? {};
  try {
    const me = await call("GET", "me", { token });
    // Several people may have a shared token, and a name that was typed proves nothing without it.
    const identity = JSON.stringify(me.user ? [me.user] : [name, me.token]);
    current = { name: me.user ?? name, identity, rights: me.rights, token };
  } catch (problem) {
    // Someone without any right is signed in all the same, and must be able to sign out.
    if (problem.status === 403) current = { name: "", rights: [], token };
    if (token || problem.status !== 401) throw problem;
  }
}

/** A personal token names its user, so the name that was typed counts only with a shared one. */
export async function signIn(name, token, lasting) {
  const me = await call("GET", "me", { token });
  if (!me.user && !name) throw new Problem(400, "This token is a shared one, so please give your name.");
  (lasting ? localStorage : sessionStorage).setItem(KEY, JSON.stringify({ name, token }));
}

export function signOut() {
  current = null;
  localStorage.removeItem(KEY);
  sessionStorage.clear();
}

/** The gateway decides. This only spares a reader the buttons that would be refused. */
export function mayDecide() {
  return user().rights.includes("decide");
}

/** A template tag for paths, which encodes what is put in. */
export function path(strings, ...values) {
  const kept = values.map((value) => (value === "." || value === ".." ? `${value}\t` : value)); // A browser would drop them.
  return String.raw(strings, ...kept.map(encodeURIComponent));
}

export function get(resource, query) {
  return call("GET", resource, { query });
}

/** The same, or null if the snapshot has no such thing, or no one entity with this id. */
export async function find(resource, query) {
  try {
    return await get(resource, query);
  } catch (problem) {
    if (problem.status === 404 || problem.status === 300) return null;
    throw problem;
  }
}

/** A page of a list that may have empty pages before its last: the first that has something. */
export async function firstFilled(resource, query, field) {
  let page = await get(resource, query);
  while (page[field].length === 0 && page.next) page = await get(resource, { ...query, cursor: page.next });
  return page;
}

/** Makes or revokes a decision. Each try has the same ticket, so a late one undoes nothing that came after it. */
export async function rule(method, resource, { body, query }) {
  const { ticket } = await call("POST", "tickets/decisions", {}).catch((problem) => {
    problem.unknown = false; // The decision itself has not been sent.
    throw problem;
  });
  return call(method, resource, { body, query: { ...query, ticket } });
}

/** Every request of the API is safe to repeat, so a short outage goes unnoticed. */
export async function call(method, resource, options) {
  let unknown = false;
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  for (let attempt = 1; ; attempt++) {
    try {
      return await send(method, resource, key, options);
    } catch (problem) {
      // Whether this try or an earlier one may have been carried out.
      problem.unknown = unknown ||= problem.status === 0 || problem.status >= 500;
      if (attempt === ATTEMPTS || ![0, 429, 502, 503, 504].includes(problem.status)) throw problem;
      await pause(attempt * 500);
    }
  }
}

async function send(method, resource, key, { query = {}, body, token = user()?.token }) {
  const given = Object.entries(query).filter(([, value]) => value !== null && value !== undefined);
  let response, answer;
  try {
    response = await fetch(`v1/${resource}${given.length ? "?" : ""}${new URLSearchParams(given)}`, {
      method,
      headers: {
        ...(token && { Authorization: `Bearer ${token}` }),
        "Content-Type": "application/json",
        "Idempotency-Key": key,
        // Behind a proxy, this shows that no other site has forged the request.
        "X-Requested-With": "XMLHttpRequest",
      },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(PATIENCE_MILLIS),
    });
    answer = await response.json();
  } catch {
    const status = response?.ok === false ? response.status : 0;
    throw new Problem(
      status,
      status === 401 ? "Your session has ended; reload the page." : "The service did not answer.",
    );
  }
  if (!response.ok)
    throw new Problem(response.status, withoutJava(answer.detail) ?? "The entity has been split.", answer);
  return answer;
}

export function pause(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
