// One study's results, against the published ones.

import { cautionBanners } from "./alarms.js";
import { age, byId, count, dateAndClock, fixed, html, some, withName } from "./dom.js";
import { showRelief } from "./relief.js";
import { get } from "./replica.js";
import { bothStages, lossesOf, stageNote, unconnectedOutages, unsolvedOutages } from "./stages.js";
import { Table } from "./table.js";
import { lossColumns, verdict } from "./verdicts.js";
import { elementName, violationColumns } from "./violations.js";

const mostRows = 1000;
const pageSize = 8;

/** This center's outages' names, by key. */
let names = new Map();
const outageName = (key, center) => (key === null ? "base case" : (names.get(key) ?? `${key} of ${center}`));
const outageColumn = { title: "Outage", value: (row) => outageName(row.contingency, row.center) + stageNote(row) };
const reasonText = (row) => verdict({ ...row, margin: null });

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
  none: "None here in the cases that have a solution. Other centers are not assessed.",
  views: { "In the study": changed("new", "standing"), New: changed("new"), Gone: changed("cleared", "unknown") },
});

const unsolved = new Table(byId("study-unsolved"), {
  title: "Outages without a solution",
  columns: [
    outageColumn,
    { title: "Reason", value: reasonText,
      cell: (row) => [reasonText(row), ...(row.isNew ? [html("span", { class: "badge" }, "NEW")] : [])] },
    { title: "Margin", number: true, value: (row) => -(row.margin ?? 2), cell: (row) => fixed(row.margin, 2) },
  ],
  sortBy: 2,
  pageSize,
  none: "None.",
});

const unconnected = new Table(byId("study-unconnected"), {
  title: "Solved, but not connected to the base case: other legal states may exist",
  columns: [outageColumn],
  sortBy: 0,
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

function* summary(study, differences) {
  const { contingencies: counts } = study;
  const status = study.advisory ? "estimated" : "solved";
  if (study.title !== null) {
    yield html("span", {}, `Shared by ${study.asker} as study ${study.study}: `, html("bdi", { class: "title" }, study.title));
  }
  yield `Measured ${dateAndClock(study.measured_at)} UTC. Outages: ${count(counts[status])} ${status}, `
    + `${count(counts.no_solution)} without a solution. `
    + (study.settled ? `Once settled: ${count(study.settled.no_solution)} without a solution. ` : "")
    + (differences.compared_with ? `Compared with solution ${differences.compared_with}.` : "No solution to compare with.");
  if (study.changes) {
    yield `Changes: ${some(study.changes.trim().split("\n").slice(1), "; ")}.`;
  }
  if (study.changed_by.length && (study.with || !study.changes)) {
    yield `It has the changes of ${some(study.changed_by)}, which stay with their centers.`;
  }
  if (study.outages_beyond_bound) {
    yield `NOT SHOWN: ${count(study.outages_beyond_bound)} outages, which with these changes move the shared slack too far.`;
  }
  if (study.forecast_for) {
    const without = study.without_forecast.length ? `, with NO FORECAST from ${some(study.without_forecast)}` : "";
    yield `It looks ahead to ${dateAndClock(study.forecast_for)} UTC${without}.`;
  }
  if (differences.same_settings === false) {
    yield "That solution was solved under OTHER SETTINGS of the slack or the reactive limits, which may cause all changes.";
  }
  if (["new", ...Object.keys(changeWords)].some((kind) => differences.violation_counts?.[kind] > mostRows)) {
    yield `Only the worst ${count(mostRows)} violations of each kind are listed.`;
  }
}

async function readDifferences(path, stage) {
  try {
    return await get(`${path}/differences?stage=${stage}&limit=${mostRows}`);
  } catch (error) {
    if (![404, 410].includes(error.status)) {
      throw error;
    }
    const area = await get(`${path}/area?stage=${stage}&lists=violations`);
    return { violations: area.violations.map((row) => ({ ...row, change: "new" })), outages: [] };
  }
}

/** There is none if that state has no solution, or the element is out. */
const readRelief = (path) => get(`${path}/relief`).catch((error) => (error.status === 409 ? { lack: error.message } : Promise.reject(error)));

const readStage = (path, stage) => Promise.all(
  [get(`${path}/area?stage=${stage}&lists=contingencies,losses,no_solution,unconnected`), readDifferences(path, stage)]);

function showIfAny(table, section, rows) {
  table.show(rows);
  byId(section).hidden = rows.length === 0;
}

let shownId = null;
let markTimer = null;

function showMark(study, readAt = Date.now()) {
  const sinceS = (Date.now() - readAt) / 1000;
  clearTimeout(markTimer);
  markTimer = study.advisory && setTimeout(showMark, 1000, study, readAt);
  const kind = study.advisory ? "ADVISORY STUDY" : "STUDY";
  const absence = study.advisory ? ` ${absenceText(study, sinceS)}. Absent centers' outages are not studied.` : "";
  byId("study-mark").textContent = `${kind} of snapshot ${study.snapshot}, NOT A SOLUTION.${absence} ${study.scope}`;
}

export function hideStudy() {
  shownId = null;
  clearTimeout(markTimer);
  byId("study-result").hidden = true;
  byId("study-mark").textContent = byId("study-summary").textContent = "";
}

/** Follows it until it ends, or until another is opened. If it is then shown as done, gives it with its `relief`. */
export async function showStudy(id) {
  hideStudy();
  shownId = id;
  const path = `/v1/studies/${encodeURIComponent(id)}`;
  let study = await get(path);
  while (study.state === "pending" && shownId === id) {
    showMark(study);
    byId("study-summary").textContent = "It is being solved. Live snapshots go first.";
    study = await get(`${path}?wait=5`);
  }
  const [[area, differences], [settled, settledDifferences], relief] = await Promise.all(
    [study.state === "done" ? readStage(path, "instant") : [], study.settled ? readStage(path, "settled") : [],
      study.state === "done" && study.has_relief ? readRelief(path) : null]);
  if (shownId !== id) {
    return null;
  }
  showMark(study);
  if (!area) {
    byId("study-summary").replaceChildren(html("span", { class: "alarm-text" }, `It has failed: ${study.message}.`));
    return null;
  }
  names = new Map(area.contingencies.map((outage) => [outage.key, outage.id]));
  const newlyUnsolved = new Set([...differences.outages, ...(settledDifferences?.outages ?? [])].map((outage) => outage.key));
  const incomparable = differences.same_model ? undefined : "There is no solution of the same model to compare with.";
  byId("study-summary").replaceChildren(...[...summary(study, differences)].flatMap((line) => [line, "\n"]));
  showRelief(relief, outageName);
  byId("study-cautions").replaceChildren(...cautionBanners(area.cautions));
  violations.show(bothStages(differences.violations, settledDifferences?.violations, (a, b) => a.value === b.value,
    (row) => `${row.contingency} ${row.kind} ${row.element} ${row.end} ${row.unit} ${row.change}`));
  showIfAny(unsolved, "study-unsolved",
    unsolvedOutages(area, settled).map((row) => ({ ...row, isNew: newlyUnsolved.has(row.contingency) })));
  showIfAny(unconnected, "study-unconnected", unconnectedOutages(area, settled));
  showIfAny(losses, "study-losses", lossesOf(area, settled));
  branches.show(differences.branches ?? [], incomparable);
  buses.show(differences.buses ?? [], incomparable);
  byId("study-branches").parentElement.hidden = Boolean(relief) && !study.has_changes && !study.forecast_for;
  byId("study-result").hidden = false;
  return { ...study, relief };
}
