// One study's results, against the published ones.

import { age, byId, count, dateAndClock, fixed, html, some, withName, words } from "./dom.js";
import { get } from "./replica.js";
import { Table } from "./table.js";
import { lossColumns, lostPower } from "./verdicts.js";
import { elementName, violationColumns } from "./violations.js";

const mostRows = 1000;
const pageSize = 8;

/** This center's outages' names, by key. */
let names = new Map();
const outageName = (key, center) => (key === null ? "base case" : (names.get(key) ?? `${key} of ${center}`));
const outageColumn = { title: "Outage", value: (row) => outageName(row.contingency, row.center) };

export function absenceText({ equivalent_age_s: ages }, sinceS = 0) {
  return some(Object.entries(ages).map(([center, seconds]) =>
    `${center} is absent${seconds === null ? "" : `, and its equivalent is ${age(seconds + sinceS)} old`}`), "; ");
}

function figures(title, name, decimals) {
  const published = `published_${name}`;
  return {
    title,
    number: true,
    value: (row) => Math.abs(row[name] - row[published]),
    cell: (row) => [html("span", { class: "quiet" }, `${fixed(row[published], decimals)} → `), fixed(row[name], decimals)],
  };
}

const changed = (...kinds) => (rows) => rows.filter((row) => kinds.includes(row.change));
const [excess, , ...amounts] = violationColumns;
const changeWords = { standing: "also published", cleared: "cleared", unknown: "not known" };

const violations = new Table(byId("study-violations"), {
  title: "Violations here",
  columns: [
    excess,
    { title: "Element", value: elementName },
    outageColumn,
    { title: "Change", value: (row) => row.change,
      cell: (row) => changeWords[row.change] ?? html("span", { class: "badge" }, "NEW") },
    ...amounts,
  ],
  sortBy: 0,
  pageSize,
  text: (row) => `${elementName(row)} ${outageName(row.contingency, row.center)}`,
  none: "None in the cases that have a solution.",
  views: { "In the study": changed("new", "standing"), New: changed("new"), Gone: changed("cleared", "unknown") },
});

const unsolved = new Table(byId("study-unsolved"), {
  title: "Outages without a solution",
  columns: [
    outageColumn,
    { title: "Reason", value: (row) => words(row.reason),
      cell: (row) => [words(row.reason), ...(row.isNew ? [html("span", { class: "badge" }, "NEW")] : [])] },
    { title: "Margin", number: true, value: (row) => -(row.margin ?? 2), cell: (row) => fixed(row.margin, 2) },
  ],
  sortBy: 2,
  pageSize,
  none: "None.",
});

const losses = new Table(byId("study-losses"), {
  title: "Outages that darken buses here",
  columns: [outageColumn, ...lossColumns],
  sortBy: 1,
  pageSize,
  none: "None.",
});

const branches = new Table(byId("study-branches"), {
  title: "Flows that change",
  columns: [{ title: "Branch", value: (row) => withName(row.element, row) }, figures("MW", "p_mw", 1),
    figures("Loading, %", "loading_percent", 1)],
  sortBy: 1,
  pageSize,
  none: "None.",
});

const buses = new Table(byId("study-buses"), {
  title: "Voltages that change",
  columns: [{ title: "Bus", value: (row) => withName(row.bus, row) }, figures("pu", "vm_pu", 4)],
  sortBy: 1,
  pageSize,
  none: "None.",
});

function* summary(study, area, differences) {
  const { contingencies: counts } = study;
  const status = study.advisory ? "estimated" : "solved";
  yield `Measured ${dateAndClock(study.measured_at)} UTC. Outages: ${count(counts[status])} ${status}, `
    + `${count(counts.no_solution)} without a solution. `
    + (differences.compared_with ? `Compared with solution ${differences.compared_with}.` : "No solution to compare with.");
  if (study.changes) {
    yield `Changes: ${some(study.changes.trim().split("\n").slice(1), "; ")}.`;
  }
  if (study.forecast_for) {
    const without = study.without_forecast.length ? `, with NO FORECAST from ${some(study.without_forecast)}` : "";
    yield `It looks ahead to ${dateAndClock(study.forecast_for)} UTC${without}.`;
  }
  if (area.lost_load_mw || area.lost_generation_mw) {
    yield `DE-ENERGISED HERE: buses with ${lostPower(area)}.`;
  }
  if (area.unsolved_buses.length) {
    yield `NOT ASSESSED HERE: ${count(area.unsolved_buses.length)} buses have no solution.`;
  }
  if (differences.unlisted) {
    yield `VIOLATIONS AFTER OUTAGES ARE NOT LISTED: there are ${count(differences.unlisted)}.`;
  } else if (["new", ...Object.keys(changeWords)].some((kind) => differences.violation_counts?.[kind] > mostRows)) {
    yield `Only the worst ${count(mostRows)} violations of each kind are listed.`;
  }
}

async function readDifferences(path) {
  try {
    return await get(`${path}/differences?limit=${mostRows}`);
  } catch (error) {
    if (![404, 410].includes(error.status)) {
      throw error;
    }
    const area = await get(`${path}/area?lists=violations`);
    return { violations: area.violations.map((row) => ({ ...row, change: "new" })), outages: [] };
  }
}

let shownId = null;
let markTimer = null;

function showMark(study, readAt = Date.now()) {
  const sinceS = (Date.now() - readAt) / 1000;
  clearTimeout(markTimer);
  markTimer = study.advisory && setTimeout(showMark, 1000, study, readAt);
  const kind = study.advisory ? "ADVISORY STUDY" : "STUDY";
  const absence = study.advisory ? ` ${absenceText(study, sinceS)}. Absent centers' outages are not studied.` : "";
  byId("study-mark").textContent = `${kind} of snapshot ${study.snapshot}, NOT A SOLUTION.${absence}`;
}

/** Follows it until it ends, or until another is opened. */
export async function showStudy(id) {
  shownId = id;
  clearTimeout(markTimer);
  const path = `/v1/studies/${encodeURIComponent(id)}`;
  byId("study-result").hidden = true;
  byId("study-mark").textContent = byId("study-summary").textContent = "";
  let study = await get(path);
  while (study.state === "pending" && shownId === id) {
    showMark(study);
    byId("study-summary").textContent = "It is being solved. Live snapshots go first.";
    study = await get(`${path}?wait=5`);
  }
  const areaPath = `${path}/area?lists=contingencies,losses,no_solution,unsolved_buses`;
  const [area, differences] = study.state === "done" ? await Promise.all([get(areaPath), readDifferences(path)]) : [];
  if (shownId !== id) {
    return;
  }
  showMark(study);
  if (!area) {
    byId("study-summary").replaceChildren(html("span", { class: "alarm-text" }, `It has failed: ${study.message}.`));
    return;
  }
  names = new Map(area.contingencies.map((outage) => [outage.key, outage.id]));
  const newlyUnsolved = new Set(differences.outages.map((outage) => outage.key));
  const incomparable = differences.same_model ? undefined : "There is no solution of the same model to compare with.";
  byId("study-summary").textContent = [...summary(study, area, differences)].join("\n");
  violations.show(differences.violations);
  unsolved.show(area.no_solution.map((row) => ({ ...row, isNew: newlyUnsolved.has(row.contingency) })));
  losses.show(area.losses);
  branches.show(differences.branches ?? [], incomparable);
  buses.show(differences.buses ?? [], incomparable);
  byId("study-unsolved").hidden = !area.no_solution.length;
  byId("study-losses").hidden = !area.losses.length;
  byId("study-result").hidden = false;
}
