// The main table: one line for each element that is near or past a limit, and one for each pocket of buses.

import { askToAcknowledge } from "./acknowledge.js";
import { byId, clock, count, dateAndClock, fixed, html } from "./dom.js";
import { link } from "./links.js";
import { relieve } from "./studies.js";
import { Table } from "./table.js";

/** The answer that is shown: the live list, or a past solution's, which has no `alarms`. */
let list = null;
const unfolded = new Set();

const awaits = (row) => row.alarm === "unacknowledged" || row.alarm === "returned";
const isViolated = (row) => row.level !== "warning";
/** What is not known to be within its limits comes before what is. */
const groupOf = (row) => (isViolated(row) ? 0 : row.why ? 1 : row.alarm ? 2 : 3);

/** The value, limit and unit of the member that is furthest past its limit in that state, or nearest to it. */
function worstOf(members, state) {
  const sign = members[0].pocket?.endsWith("-low") ? -1 : 1;
  const past = (row) => (row[`${state}_value`] === null ? -Infinity : sign * (row[`${state}_value`] - row[`${state}_limit`]));
  const worst = members.reduce((one, other) => (past(other) > past(one) ? other : one));
  return Object.fromEntries(["value", "limit", "unit"].map((name) => [`${state}_${name}`, worst[`${state}_${name}`]]));
}

/** A line has `members` of one level, of which the first is the worst at that level. Each figure is the worst of all. */
function linesOf(rows) {
  const lines = new Map();
  for (const row of rows.toSorted((a, b) => groupOf(a) - groupOf(b))) {
    const key = row.pocket && !unfolded.has(row.pocket) ? `${row.pocket} ${row.level} ${groupOf(row)} ${row.why ?? ""}` : row.id;
    if (!lines.has(key)) {
      lines.set(key, []);
    }
    lines.get(key).push(row);
  }
  return [...lines.values()].map((members, rank) => ({
    ...members[0], ...worstOf(members, members[0].level === "now" ? "worst" : "base"), rank, members,
    outages: members.reduce((most, { outages }) => (most === null || outages === null ? null : Math.max(most, outages)), 0),
  }));
}

export function stressText({ value, limit, unit }) {
  if (value === null) {
    return "–";
  }
  return unit === "pu" ? `${fixed(value, 4)} pu` : limit === null ? `${fixed(value, 1)} ${unit}` : `${fixed((100 * value) / limit, 1)}%`;
}

export const outageTitle = (row) => (row.contingency_title ?? `${row.center} ${row.contingency}`)
  + (row.stage === "settled" ? ", once settled" : "");
export const peakText = (peak) =>
  (peak ? stressText(peak) + (peak.contingency ? ` after ${outageTitle(peak)}` : "") : "–");
export const doubts = {
  no_solution: "an outage that violated it has no solution",
  not_solved_here: "it is dark or unsolved",
  darkens_buses: "an outage that violated it darkens more buses, or may darken it",
  in_base_case: "the base case passes its limit for outages",
  switched_out: "it is switched out",
  outage_removed: "an outage that violated it has left the list",
  limit_removed: "it no longer has the limit that it passed",
  element_removed: "the model no longer has it",
  not_solved_since: "only a solution can show that it is gone",
};

function stressColumn(title, state, toneOf) {
  const stressOf = (line) => ({ value: line[`${state}_value`], limit: line[`${state}_limit`], unit: line[`${state}_unit`] });
  const cell = (line) => {
    const { value, limit, unit } = stressOf(line);
    const against = limit === null ? "" : unit === "pu" ? `/ ${+limit.toFixed(4)}` : `of ${+limit.toPrecision(4)} ${unit}`;
    return [html("span", { class: toneOf(line), title: value === null ? "" : `${+value.toPrecision(6)} ${unit}` },
      stressText(stressOf(line))), html("span", { class: "quiet limit" }, value === null ? "" : against)];
  };
  const share = ({ value, limit, unit }) =>
    (value === null || limit === null ? -1 : unit === "pu" ? Math.abs(value - 1) / Math.abs(limit - 1) : value / limit);
  return { title, number: true, value: (line) => share(stressOf(line)), cell };
}

function stateCell(line) {
  const words = { now: "NOW", after_outage: "after outage", warning: line.why ? "NOT KNOWN" : line.alarm ? "within" : "warning" };
  return html("span", { class: `state ${line.why ? "unknown" : line.level}` }, words[line.level]);
}

function alarmCell(line) {
  const waiting = line.members.filter(awaits);
  if (!line.members.some((row) => row.alarm)) {
    return "";
  }
  const state = waiting.some((row) => row.alarm === "unacknowledged") ? "unacknowledged" : waiting.length ? "returned" : "acknowledged";
  const words = { unacknowledged: "● Acknowledge", returned: "○ Returned", acknowledged: "✓ Acknowledged" };
  const onclick = () => askToAcknowledge(list, line.members.filter((row) => row.alarm));
  return html("button", { class: `latch ${state}`, "data-focus": `${line.id} alarm`, onclick }, words[state]);
}

function elementCell(line) {
  const trend = { [line.kind === "flow" ? "branch" : "bus"]: line.element };
  const name = line.element === null ? line.title : link(line.title, trend);
  const toggle = () => {
    unfolded.delete(line.pocket) || unfolded.add(line.pocket);
    table.show(list.constraints);
  };
  const words = unfolded.has(line.pocket) ? "fold" : line.members.length > 1 ? `+${count(line.members.length - 1)} more` : "";
  return html("div", { class: "element" }, html("span", { title: line.title }, name),
    words && html("button", { class: "link", "data-focus": `${line.id} pocket`, onclick: toggle }, words));
}

/** An estimate's row has no solution to start from, and a pocket is relieved at its worst bus. */
function reliefCell(line) {
  const onclick = () => relieve(list.snapshot, line, outageTitle(line));
  return list.source === "estimate" || line.element === null ? ""
    : html("button", { class: "relieve", "data-focus": `${line.id} relief`, onclick }, "Relieve");
}

function remarkOn(line) {
  const peak = line.peak_now ?? line.peak_after_outage;
  return [line.why && doubts[line.why], line.only_estimated && "raised by an estimate",
    peak && !isViolated(line) && `was ${peakText(peak)}`,
    line.acknowledged_by && (line.note ? `${line.note} (${line.acknowledged_by})` : `by ${line.acknowledged_by}`)].filter(Boolean).join("; ");
}

const whole = (text) => html("span", { title: text }, text);
const sinceOf = (line) => line.members.map((row) => row.since).filter(Boolean).sort()[0] ?? "";
const only = (keeps) => (rows) => linesOf(rows.filter(keeps));

const table = new Table(byId("constraints"), {
  title: "Constraints",
  columns: [
    { title: "Level", value: (line) => line.rank, cell: stateCell },
    { title: "Alarm", value: (line) => (line.members.some(awaits) ? 0 : line.alarm ? 1 : 2), cell: alarmCell },
    { title: "Element", value: (line) => line.title, cell: elementCell },
    { title: "kV", number: true, value: (line) => line.kv ?? 0, cell: (line) => (line.kv === null ? "" : `${+line.kv.toFixed(1)}`) },
    { title: "Where", value: (line) => line.place, cell: (line) => whole(line.place) },
    stressColumn("At present", "base", (line) => (line.level === "now" ? "alarm-text" : "")),
    stressColumn("At worst", "worst", (line) => (line.outages === 0 ? "" : "caution-text")),
    { title: "After the outage of", value: (line) => (line.contingency ? outageTitle(line) : ""),
      cell: (line) => (line.contingency === null ? "" : html("span", { title: outageTitle(line) }, list.source === "estimate"
        ? outageTitle(line) : link(outageTitle(line), { outage: line.contingency, stage: line.stage }))) },
    { title: "Outages", number: true, value: (line) => line.outages ?? Infinity,
      cell: (line) => (line.outages === null ? "many" : line.outages ? count(line.outages) : "") },
    { title: "Since", number: true, value: sinceOf,
      cell: (line) => sinceOf(line) && html("span", { title: `${dateAndClock(sinceOf(line))} UTC` }, clock(sinceOf(line)).slice(0, 5)) },
    { title: "Remarks", value: remarkOn, cell: (line) => whole(remarkOn(line)) },
    { title: "Relief", value: (line) => line.rank, cell: reliefCell },
  ],
  sortBy: 0, pageSize: 20,
  text: (line) => line.members.map((row) => `${row.title} ${row.name ?? ""} ${row.place} ${row.kv} ${row.kind} ${row.note ?? ""}`)
    .join(" ") + (line.contingency ? ` ${outageTitle(line)} ${line.contingency}` : ""),
  views: {
    Everything: linesOf,
    Unacknowledged: only(awaits),
    Warnings: only((row) => !isViolated(row)),
  },
  none: "No element is near a limit, now or after any solved outage.",
});

const waitingIn = (lines) => lines.flatMap((line) => line.members).filter(awaits);
const summary = html("span", { id: "constraints-summary", role: "status" });
const acknowledgePage = html("button", {
  id: "acknowledge-page",
  onclick: () => askToAcknowledge(list, waitingIn(table.page), waitingIn(table.found)),
}, "Acknowledge page");
byId("constraints").querySelector("h2").after(summary, byId("horn"), acknowledgePage);

function summaryOf({ source, levels, alarms }) {
  const waiting = alarms ? alarms.unacknowledged + alarms.returned : 0;
  return [
    ...(source === "estimate" ? [html("span", { class: "badge" }, "ESTIMATE"), " "] : []),
    html("span", { class: levels.now ? "alarm-text" : "" }, `${count(levels.now)} now`),
    `, ${count(levels.after_outage)} after outages`,
    ...(waiting ? [", ", html("span", { class: "alarm-text" }, `${count(waiting)} to acknowledge`)] : []),
  ];
}

export function showConstraints(answer) {
  if (answer?.constraints === list?.constraints) {
    return;
  }
  list = answer;
  summary.replaceChildren(...(list ? summaryOf(list) : []));
  acknowledgePage.hidden = !list?.constraints.some(awaits);
  table.show(list?.constraints ?? [], list ? undefined : "No solution has been read yet.");
}

export const visitConstraints = () => table.visit("Everything");

// An empty table must not read as a secure grid.
acknowledgePage.hidden = true;
table.show([], "No solution has been read yet.");
