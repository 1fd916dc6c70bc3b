// The recent snapshots, and where their time went.

import { byId, fixed, html, some, words } from "./dom.js";
import { solutionLink } from "./links.js";
import { Table } from "./table.js";

const reasons = {
  unreachable: "a center did not answer",
  late: "not done by its deadline",
  diverged: "the base case has no solution",
  shortfall: "the running units cannot cover the load",
  tie_disagreement: "the owners of a tie declare it differently",
  measurements_apart: "the centers' measurement times are over a cycle apart",
  superseded: "a later snapshot took its place",
};

/** A snapshot that is newer than the solution shown, if it was refused or is overdue. */
export function presentFailure({ status, latest }) {
  const failures = [status.refusal, ...status.pending.filter((state) => state.state === "incomplete" || state.overdue)];
  return failures.findLast((state) => state && !(state.snapshot <= latest?.solution.snapshot));
}

export function explain(state) {
  if (state.provisional) {
    const lacked = state.missing_areas.length ? `; it lacks ${some(state.missing_areas)}` : "";
    return `${reasons[state.reason]} (provisional); so says this center alone, which may be the one cut off${lacked}`;
  }
  const parts = [];
  if (state.reason) {
    parts.push(reasons[state.reason] ?? words(state.reason));
  }
  if (state.unfinished) {
    const { stage, areas } = state.unfinished;
    parts.push(`unfinished: ${words(stage)}${areas.length ? ` at ${some(areas)}` : ""}`);
  }
  if (state.suspect_areas.length) {
    parts.push(`suspect: the data of ${some(state.suspect_areas)}`);
  }
  if (state.missing_areas.length) {
    parts.push(`${state.state === "pending" ? "waiting for" : "missing"} ${some(state.missing_areas)}`);
  }
  if (state.disputed_ties.length) {
    parts.push(`tie ${some(state.disputed_ties)}`);
  }
  if (state.disputed_dc_lines.length) {
    parts.push(`DC line ${state.disputed_dc_lines.join(", ")}`);
  }
  return parts.join("; ") || "being solved";
}

const total = (state) => state.timeline?.at(-1)?.at_s ?? -1;
let slowest = 0;

function timeline(state) {
  const spans = state.timeline.map(({ phase, at_s }, index) => ({
    phase: words(phase), seconds: Math.max(0, at_s - (state.timeline[index - 1]?.at_s ?? 0)),
  }));
  const text = (span) => `${span.phase} ${fixed(span.seconds, 2)}`;
  const bar = html("div", { class: "timeline", role: "img", "aria-label": spans.map(text).join(", ") });
  for (const span of spans) {
    bar.appendChild(html("span", { title: `${text(span)} s` })).style.width = `${(100 * span.seconds) / slowest}%`;
  }
  const longest = [...spans].sort((a, b) => b.seconds - a.seconds).slice(0, 3);
  return [bar, html("div", { class: "note" }, spans.filter((span) => longest.includes(span)).map(text).join(" · "))];
}

function detail(state) {
  if (state.state !== "published") {
    return explain(state);
  }
  return state.timeline.length ? timeline(state) : html("span", { class: "quiet" }, "not timed at this replica");
}

function outcome(state) {
  if (state.state === "incomplete") {
    return html("span", { class: "alarm-text" }, "✕ refused");
  }
  return state.overdue ? html("span", { class: "caution-text" }, "overdue") : state.state;
}

const table = new Table(byId("snapshots"), {
  title: "Recent snapshots",
  columns: [
    { title: "ID", number: true, value: (state) => state.snapshot,
      cell: (state) => (state.state === "published" ? solutionLink(state.snapshot) : state.snapshot) },
    { title: "Outcome", value: (state) => state.state, cell: outcome },
    { title: "Combiner", value: ({ combiner }) => (combiner ? `${combiner.center}/${combiner.replica}` : "–") },
    { title: "Seconds", number: true, value: total,
      cell: (state) => (total(state) < 0 ? "–" : fixed(total(state), 2)) },
    { title: "Where the time went", value: explain, cell: detail },
  ],
  sortBy: 0, pageSize: 7, none: "None has been submitted yet.",
});

export function showSnapshots(status) {
  slowest = Math.max(0.001, ...status.recent.filter((state) => state.state === "published").map(total));
  table.show([...status.pending, ...status.recent], status.healthy ? undefined : "This replica cannot say now.");
}
