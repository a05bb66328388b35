// Draws entities and their links as SVG. d3-force finds the places, and gives the same each time.

import "./d3-dispatch.js";
import "./d3-quadtree.js";
import "./d3-timer.js";
import "./d3-force.js";
import { address, h, svg } from "./dom.js";
import { count } from "./format.js";

const RADIUS = 11;
const ROOM = 64;
const ROW = 135;
const LINE_HEIGHT = 14;
const LINE_CHARACTERS = 17;
const TICKS = 300;

/** On a narrow screen the drawing shrinks only so far, and then scrolls. */
const LEAST_SCALE = 0.75;

/**
 * Each entity has an `id`, a `name`, a `type`, and perhaps `chosen`. If they have a `row`, they are drawn in rows.
 * Each link has `from` and `to`, and perhaps `directed` and a `caption`.
 */
export function drawing(entities, links) {
  const nodes = entities.map((entity) => ({ ...entity, fy: entity.row === undefined ? null : entity.row * ROW }));
  const edges = links
    .filter(({ from, to }) => from !== to)
    .map((link) => ({ ...link, source: link.from, target: link.to }));
  place(nodes, edges);
  const [xs, ys] = [nodes.map(({ x }) => x), nodes.map(({ y }) => y)];
  const [left, top] = [Math.min(...xs) - 1.3 * ROOM, Math.min(...ys) - 2 * RADIUS];
  const [width, height] = [Math.max(...xs) + 1.3 * ROOM - left, Math.max(...ys) + ROOM - top];
  const picture = svg(
    "svg",
    {
      viewBox: `${left} ${top} ${width} ${height}`,
      role: "group",
      "aria-label": `A drawing of ${count(nodes.length, "entity", "entities")} and ${count(edges.length, "link")}`,
      style: { maxWidth: `${width}px`, minWidth: `${LEAST_SCALE * width}px` },
    },
    svg(
      "marker",
      { id: "arrow", viewBox: "0 0 10 10", refX: 10, refY: 5, markerWidth: 6, markerHeight: 6, orient: "auto" },
      svg("path", { d: "M0 0L10 5L0 10z" }),
    ),
    edges.map(line),
    edges.map(caption),
    nodes.map(symbol),
  );
  const frame = h("div", { class: "graph" }, picture);
  const centre = nodes.find(({ chosen }) => chosen) ?? nodes[0];
  const centring = new ResizeObserver(() => {
    frame.scrollLeft = ((centre.x - left) / width) * frame.scrollWidth - frame.clientWidth / 2;
    if (frame.clientWidth > 0) centring.disconnect();
  });
  centring.observe(frame);
  return [
    frame,
    h(
      "p",
      { class: "muted small" },
      "Circles are people, and squares companies. An arrow is a stated relation, and a line a shared filing.",
    ),
  ];
}

function place(nodes, edges) {
  const { forceCollide, forceLink, forceManyBody, forceSimulation, forceX, forceY } = globalThis.d3;
  forceSimulation(nodes)
    .force(
      "links",
      forceLink(edges)
        .id(({ id }) => id)
        .distance(ROW),
    )
    .force("repulsion", forceManyBody().strength(-400))
    .force("room", forceCollide(ROOM).iterations(3))
    .force("x", forceX().strength(0.05))
    .force("y", forceY().strength(0.09))
    .stop()
    .tick(TICKS);
}

/** Where a line towards the other entity begins: clear of the symbol and of the name below it, so that an arrow's head shows. */
function lineEnd(node, other) {
  const length = Math.hypot(other.x - node.x, other.y - node.y);
  const [dx, dy] = [(other.x - node.x) / length, (other.y - node.y) / length];
  const belowName = (RADIUS + LINE_HEIGHT * lines(node.name).length + 7) / dy;
  const gap = dy > 0.6 ? Math.min(belowName, length / 2) : RADIUS + 4;
  return { x: node.x + gap * dx, y: node.y + gap * dy };
}

function line({ source, target, directed }) {
  const [from, to] = [lineEnd(source, target), lineEnd(target, source)];
  return svg("line", {
    x1: from.x,
    y1: from.y,
    x2: to.x,
    y2: to.y,
    class: directed && "directed",
    "marker-end": directed && "url(#arrow)",
  });
}

/** Nearer to its source, so that those of two opposite links lie apart, and so do those of links to one target. */
function caption({ source, target, caption: words }) {
  const [from, to] = [lineEnd(source, target), lineEnd(target, source)];
  const at = (axis) => 0.66 * from[axis] + 0.34 * to[axis];
  return words && svg("text", { class: "caption", x: at("x"), y: at("y") + 4 }, shortened(words));
}

function symbol({ id, name, type, chosen, x, y }) {
  const shape =
    type === "company"
      ? svg("rect", { x: x - RADIUS, y: y - RADIUS, width: 2 * RADIUS, height: 2 * RADIUS, rx: 3 })
      : svg("circle", { cx: x, cy: y, r: RADIUS });
  const label = lines(name).map((words, i) => svg("text", { x, y: y + RADIUS + LINE_HEIGHT * (i + 1) }, words));
  return svg(
    "a",
    { href: address("entity", { id }), class: `${type} ${chosen ? "chosen" : ""}`, "aria-label": name },
    svg("title", {}, name),
    shape,
    label,
  );
}

function lines(name) {
  const space = name.length > LINE_CHARACTERS ? name.lastIndexOf(" ", LINE_CHARACTERS) : -1;
  return (space > 0 ? [name.slice(0, space), name.slice(space + 1)] : [name]).map(shortened);
}

function shortened(words) {
  const characters = [...words];
  return characters.length > LINE_CHARACTERS ? `${characters.slice(0, LINE_CHARACTERS - 1).join("")}…` : words;
}
