// For operators: whether all is well, the nodes, and where an epoch's time and bytes went.

import { get, path } from "./api.js";
import { address, h } from "./dom.js";
import { bytes, count, duration, number, percent, signed, withoutJava } from "./format.js";
import { showOutOfReach } from "./freshness.js";
import { badge, card, code, heading, notice, table } from "./parts.js";

const RELOAD_MILLIS = 3000;

export async function operations({ epoch }) {
  const status = await get("status");
  const newest = status.snapshot.epoch;
  const asked = await get(path`snapshots/${epoch ?? newest}`).catch((problem) => {
    if (problem.status !== 410 || !epoch) throw problem;
  });
  const shown = asked ?? (await get(path`snapshots/${newest}`));
  const step = (caption, to) =>
    h("a", { id: caption, class: "button small", href: address("operations", { epoch: to }) }, caption);
  const content = [
    heading("Operations", "Kept up to date every few seconds."),
    findings(status).map(([tone, words]) => notice(tone, typeof words === "string" ? withoutJava(words) : words)),
    tiles(status),
    status.nodes && card(count(status.nodes.length, "node"), nodeTable(status)),
    !asked && notice("plain", `Epoch ${epoch} is no longer kept, so the newest is shown.`),
    card(
      [
        `The rounds of epoch ${number(shown.epoch)}`,
        h(
          "span",
          { class: "actions" },
          shown.epoch > 1 && step("Earlier", shown.epoch - 1),
          epoch && step("Newest", null),
        ),
      ],
      roundTable(shown.report),
    ),
    card(
      `Its stages: ${duration(shown.report.millis)} in all, and ${bytes(shown.report.bytes_written)} written`,
      stageTable(shown.report),
    ),
  ];
  const readAt = new Date();
  return {
    title: "Operations",
    epoch: newest,
    content,
    reloadMillis: RELOAD_MILLIS,
    overdue: () => markOutdated(readAt),
  };
}

/** The next reload that succeeds replaces all of this. */
function markOutdated(readAt) {
  const view = document.getElementById("view");
  const top = view.querySelector(".heading");
  const time = readAt.toLocaleTimeString("en-GB");
  for (const allIsWell of view.querySelectorAll(".notice.good")) allIsWell.remove();
  for (const state of view.querySelectorAll(".badge.good")) state.replaceWith(badge("plain", "unknown"));
  top.querySelector("p").textContent = `As of ${time}.`;
  top.after(
    notice(
      "danger",
      `This node has not answered since ${time}, so what follows may no longer hold. Open this page at another node, or run coref status.`,
    ),
  );
  showOutOfReach();
}

/** What an operator should know first. docs/operations.md says what to do about each. */
function findings(status) {
  const { snapshot, epochs, lost, nodes, storage, distributor, warnings, backup, purge_waiting_for: unpurged } = status;
  const found = [];
  const note = (applies, tone, words) => applies && found.push([tone, words]);
  note(lost.advice, "danger", lost.advice);
  note(
    epochs.failing && !lost.needs_salvage,
    epochs.running ? "warning" : "danger",
    `Epoch ${number(epochs.next)} is ${epochs.running ? "being built again" : "failing"} ` +
      `(${count(epochs.failures, "failed attempt")} so far): ${epochs.error}`,
  );
  note(epochs.stalled, "danger", `Epoch ${number(epochs.next)} has stalled: work waits, and nothing moves.`);
  note(!epochs.failing && distributor?.last_error, "danger", `Epochs cannot run: ${distributor?.last_error}`);
  note(
    snapshot.quarantined,
    "warning",
    `${count(snapshot.quarantined, "mention")} in quarantine, since epochs failed on them: see /v1/quarantine.`,
  );
  if (nodes) {
    const down = nodes.filter(({ live, draining }) => !live && !draining).map(({ id }) => id);
    const unwritable = nodes.filter((node) => lacksBookie(node, storage)).map(({ id }) => id);
    const canWrite = storage.bookies.length >= 3;
    const up = nodes.filter(({ live }) => live).length;
    const ifGone =
      " If one is gone for good, add a new node, and remove the old one with: coref cluster drain --dir DIR --id NAME";
    note(
      down.length,
      canWrite && !status.writes_wait ? "warning" : "danger",
      `Down: ${down.join(", ")}. Read the end of node.log there, and start the node again.${status.writes_wait ? "" : ifGone}`,
    );
    note(status.writes_wait, "danger", status.writes_wait);
    note(
      !canWrite,
      "danger",
      "Fewer than three bookies can write: ingest and decisions are refused, and epochs wait. Queries go on.",
    );
    note(
      !distributor && canWrite && !status.writes_wait,
      "danger",
      "No distributor is elected: epochs wait. Ingest and queries go on.",
    );
    note(unwritable.length, "warning", `Bookie down or full: ${unwritable.join(", ")}.`);
    note(
      storage.short_of_copies,
      "warning",
      `${number(storage.short_of_copies)} ledgers and shards lack a copy. ` +
        (canWrite ? "Take no node down until they are rebuilt." : "Rebuilding them takes a third node that can write."),
    );
    note(unpurged.length, "warning", `A purge waits for: ${unpurged.join(", ")}.`);
    note(storage.refilling.length, "warning", `Refilling: ${storage.refilling.join(", ")}.`);
    for (const warning of warnings) note(warning !== status.writes_wait, "warning", warning);
    note(storage.voters.length < Math.min(5, up), "warning", `Only ${count(storage.voters.length, "voter")}.`);
    note(found.length === 0, "good", `The cluster is fully replicated: ${up} nodes are up, and no copy is missing.`);
  } else {
    note(true, "plain", "This is one process, with one fsynced copy of the data. A cluster keeps three.");
  }
  note(backup?.failing, "warning", "A backup cannot be brought up to date: see coref backup --list.");
  note(
    backup?.age_seconds != null,
    backup?.overdue_seconds > 3600 ? "warning" : "plain",
    `The newest backup is ${count(Math.round(backup?.age_seconds / 60), "minute")} old.`,
  );
  note(
    snapshot.contradicted,
    "warning",
    h(
      "a",
      { href: address("decisions", { status: "contradicted" }) },
      `${number(snapshot.contradicted)} decisions are contradicted.`,
    ),
  );
  note(
    snapshot.conflicts,
    "plain",
    `${count(snapshot.conflicts, "body", "bodies")} lost to another with the same id: see /v1/conflicts.`,
  );
  return found;
}

function lacksBookie(node, storage) {
  return node.live && !node.draining && !storage.bookies.includes(node.address);
}

function tiles({ snapshot, epochs, waiting, distributor }) {
  const search = snapshot.settled ? "settled" : "the search has work left";
  const tile = (caption, value, detail) =>
    h("div", { class: "card" }, h("dt", {}, caption), h("dd", {}, value, h("small", {}, detail)));
  return h(
    "dl",
    { class: "tiles" },
    tile("Mentions", number(snapshot.mentions), `in ${count(snapshot.shards, "shard")}`),
    tile("Entities", number(snapshot.entities), epochs.failing ? "out of date: epochs are failing" : search),
    tile(
      "Score",
      number(snapshot.score),
      `model ${snapshot.model ?? "not fitted yet"}${snapshot.refitting ? ", being refitted" : ""}`,
    ),
    tile("Backlog", number(waiting), "mentions sent to this node"),
    distributor &&
      tile(
        "Distributor",
        distributor.stage ?? (distributor.working ? "Working" : snapshot.refitting ? "Refitting" : "Idle"),
        distributor.stage ? `with ${count(distributor.backlog, "new mention")}` : `on ${distributor.leader}`,
      ),
  );
}

/** Those in trouble come first. */
function nodeTable({ nodes, storage, distributor }) {
  const state = (node) => {
    if (!node.live) return ["danger", "down"];
    if (node.draining) return ["warning", "draining"];
    if (storage.refilling.includes(node.address)) return ["warning", "refilling"];
    if (lacksBookie(node, storage)) return ["warning", "bookie down or full"];
    return distributor?.slow.includes(node.id) ? ["warning", "slow"] : ["good", "up"];
  };
  const roles = (node) => [
    distributor?.leader === node.id && badge("accent", "distributor"),
    distributor?.executors.includes(node.id) && badge("plain", "worker"),
    storage.bookies.includes(node.address) && badge("plain", "bookie"),
    node.voter && badge("plain", storage.zookeeper_leader === node.address ? "leading voter" : "voter"),
  ];
  const isWell = (node) => Number(state(node)[0] === "good");
  const sorted = [...nodes].sort((a, b) => isWell(a) - isWell(b) || a.id.localeCompare(b.id, "en", { numeric: true }));
  return table(
    ["Node", "Address", "State", "Roles", "#Shards"],
    sorted.map((node) => [
      h("strong", {}, node.id),
      code(node.address),
      badge(...state(node)),
      roles(node),
      number(node.shards),
    ]),
  );
}

function roundTable({ rounds, stages }) {
  const most = Math.max(...rounds.map(({ gain = 0 }) => gain));
  function row(counts, round) {
    const { gain = 0, proposals = 0, accepted = 0, moved_mentions: moved = 0 } = counts;
    const worst = stages[counts.slowest_stage];
    return [
      round === 0 ? "First sampling" : `Round ${round}`,
      signed(gain),
      meter(0, gain, most),
      [percent(accepted, proposals), h("small", {}, `of ${number(proposals)}`)],
      number(moved),
      bytes(counts.bytes_sent),
      duration(counts.millis),
      [slowest(worst), h("small", {}, `in ${worst.name}`)],
    ];
  }
  return table(
    ["Round", "#Score gained", "", "#Accepted", "#Mentions moved", "#Bytes moved", "#Time", "Slowest worker"],
    rounds.map(row),
  );
}

function stageTable({ stages }) {
  const whole = stages.reduce((total, { millis }) => total + millis, 0);
  let elapsed = 0;
  const row = (stage) => [
    stage.name.replaceAll("+", " + "),
    meter(elapsed, (elapsed += stage.millis), whole),
    duration(stage.millis),
    duration(stage.task_millis),
    bytes(stage.bytes_sent),
    slowest(stage),
  ];
  return h(
    "div",
    { class: "dense" },
    table(["Stage", "", "#Time", "#All tasks", "#Bytes sent", "Slowest worker"], stages.map(row)),
  );
}

function slowest({ slowest_shard: shard, slowest_node: node, slowest_millis: millis }) {
  return `shard ${shard}${node ? ` on ${node}` : ""}, ${duration(millis)}`;
}

function meter(from, to, whole) {
  const share = (value) => `${(100 * Math.max(0, value)) / Math.max(1, whole)}%`;
  return h(
    "div",
    { class: "meter", "aria-hidden": "true" },
    h("span", { style: { left: share(from), width: share(to - from) } }),
  );
}
