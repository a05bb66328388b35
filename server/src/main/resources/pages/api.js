// Calls the gateway that served the page, as the user who signed in.

const KEY = "coref.user";
const ATTEMPTS = 3;
const PATIENCE_MILLIS = 20_000;

/** A request that failed. The status is 0 if there was no answer. */
export class Problem extends Error {
  constructor(status, detail, epoch) {
    super(detail);
    this.status = status;
    this.epoch = epoch;
  }
}

/** Who is signed in, as {name, token}, or null. */
export function user() {
  return JSON.parse(sessionStorage.getItem(KEY) ?? localStorage.getItem(KEY));
}

export async function signIn(name, token, lasting) {
  await call("GET", "backlog", { token });
  (lasting ? localStorage : sessionStorage).setItem(KEY, JSON.stringify({ name, token }));
}

export function signOut() {
  localStorage.removeItem(KEY);
  sessionStorage.clear();
}

/** The gateway decides. This only spares a reader the buttons that would be refused. */
export function mayDecide() {
  return !user().token.startsWith("read-");
}

/** A template tag for paths, which encodes what is put in. */
export function path(strings, ...values) {
  return String.raw(strings, ...values.map(encodeURIComponent));
}

export function get(resource, query) {
  return call("GET", resource, { query });
}

/** The same, or null if the snapshot has no such thing. */
export async function find(resource, query) {
  try {
    return await get(resource, query);
  } catch (problem) {
    if (problem.status === 404) return null;
    throw problem;
  }
}

/** A page of a list that may have empty pages before its last: the first that has something. */
export async function firstFilled(resource, query, field) {
  let page = await get(resource, query);
  while (page[field].length === 0 && page.next) page = await get(resource, { ...query, cursor: page.next });
  return page;
}

/** Every request of the API is safe to repeat, so a short outage goes unnoticed. */
export async function call(method, resource, options) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await send(method, resource, options);
    } catch (problem) {
      if (attempt === ATTEMPTS || ![0, 429, 502, 503, 504].includes(problem.status)) throw problem;
      await pause(attempt * 500);
    }
  }
}

async function send(method, resource, { query = {}, body, token = user()?.token }) {
  const given = Object.entries(query).filter(([, value]) => value !== null && value !== undefined);
  let response, answer;
  try {
    response = await fetch(`v1/${resource}${given.length ? "?" : ""}${new URLSearchParams(given)}`, {
      method,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(PATIENCE_MILLIS),
    });
    answer = await response.json();
  } catch {
    throw new Problem(response?.ok === false ? response.status : 0, "The service did not answer.");
  }
  if (!response.ok) throw new Problem(response.status, answer.detail, answer.epoch);
  return answer;
}

export function pause(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
