// Builds the page from nodes. No string is ever parsed as HTML, so a mention's text stays text.

/** Text of up to this length, such as a date, is not broken over lines in a table. */
const SHORT = 16;

/** An element. A property named on... is a listener; null and false are left out, also as children. */
export function h(tag, properties = {}, ...children) {
  return build(document.createElement(tag), properties, children);
}

/** The same for a part of a drawing. */
export function svg(tag, properties = {}, ...children) {
  return build(document.createElementNS("http://www.w3.org/2000/svg", tag), properties, children);
}

function build(element, properties, children) {
  for (const [name, value] of Object.entries(properties)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (name === "style") Object.assign(element.style, value);
    else if (isPresent(value)) element.setAttribute(name, value === true ? "" : value);
  }
  return fill(element, children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(isPresent));
  return element;
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

/** Text from the records, which must not turn the text around it from right to left. */
export function text(value) {
  return h("bdi", { class: typeof value === "string" && value.length <= SHORT && "short" }, value);
}

/** A view's address. It is all in the fragment, so names reach no proxy's log by way of a link. */
export function address(view, parameters = {}) {
  const given = Object.entries(parameters).filter(([, value]) => isPresent(value) && value !== "");
  return `#/${view}${given.length ? "?" : ""}${new URLSearchParams(given)}`;
}

export function go(view, parameters) {
  const target = address(view, parameters);
  if (location.hash === target) refresh();
  else location.hash = target;
}

/** Shows the same view again, from the newest snapshot. */
export function refresh() {
  dispatchEvent(new Event("refresh"));
}

/** A form that hands its fields to a function, and is never sent by the browser. */
export function form(properties, submitted, ...children) {
  function onsubmit(event) {
    event.preventDefault();
    submitted(Object.fromEntries(new FormData(event.target, event.submitter)));
  }
  return h("form", { ...properties, onsubmit }, children);
}
