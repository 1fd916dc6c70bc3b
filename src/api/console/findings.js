// What the solution means for this center: the tiles, and the tables of violations, unsolved outages and lost load.

import { visitConstraints } from "./constraints.js";
import { deviceColumns, deviceName, moveColumns } from "./devices.js";
import { byId, count, fixed, html, redraw } from "./dom.js";
import { openOutage } from "./outage.js";
import { asSettled, lossesOf, stageNote, unconnectedOutages, unsolvedOutages } from "./stages.js";
import { Table } from "./table.js";
import { lossColumns, percent, verdict, weakBuses } from "./verdicts.js";
import { elementName, placeOf, violationColumns, worstOfEachOutage } from "./violations.js";

let reading = null;
let settledArea = null;
let names = new Map();
let keys = new Map();

const label = (row) =>
  row.contingency === null ? "base case" : (names.get(row.contingency) ?? `${row.center} ${row.contingency}`);
const isOwn = (row) => names.has(row.contingency);
const searchText = (row) => `${label(row)} ${row.contingency ?? ""} ${row.center ?? ""} ${row.id ?? ""}`;
const identity = (found) => `${found.contingency} ${found.kind} ${found.element} ${found.end} ${found.unit}`;
const isPresent = (found) => found.alarm === "new" || found.alarm === "standing";
const present = (violations) => violations.filter(isPresent);

function outageCell(row, text = label(row)) {
  if (row.contingency === null) {
    return html("span", { class: "alarm-text" }, "base case");
  }
  const onclick = () => openOutage(row.contingency, label(row), reading, row.isSettled);
  return html("button", { class: "link", "data-focus": identity(row), onclick }, text);
}

const outageColumn = { title: "Outage", value: label, cell: outageCell };
const stagedOutageColumn = { ...outageColumn, cell: (row) => [outageCell(row), stageNote(row)] };
const tables = {
  violations: new Table(byId("violations"), {
    title: "Every violation of the solution", columns: [...violationColumns, outageColumn], sortBy: 0, pageSize: 14,
    text: (found) => `${elementName(found)} ${found.name ?? ""} ${placeOf(found)} ${found.kind} ${searchText(found)}`,
    views: {
      All: present,
      Now: (rows) => present(rows).filter((found) => found.contingency === null),
      New: (rows) => rows.filter((found) => found.isNew),
      Gone: (rows) => rows.filter((found) => !isPresent(found)),
      "Per outage": (rows) => worstOfEachOutage(present(rows)),
    },
    none: "None in the base case or after any solved outage.",
  }),
  unsolved: new Table(byId("unsolved"), {
    title: "Outages without a solution",
    columns: [
      { ...outageColumn, cell: (row) => outageCell(row, names.get(row.contingency) ?? row.contingency) },
      { title: "Owner", value: (row) => (isOwn(row) ? "" : row.center),
        cell: (row) => (isOwn(row) ? html("strong", {}, "this center") : row.center) },
      { title: "Verdict", value: (row) => row.rank, cell: (row) => verdict(row) + stageNote(row) },
      { title: "Buses here that gave way", value: weakBuses },
    ],
    sortBy: 2, pageSize: 5,
    text: (row) => `${searchText(row)} ${row.reason} ${weakBuses(row, Infinity)}`,
    none: "Every outage of every center is solved.",
  }),
  losses: new Table(byId("losses"), {
    title: "Outages that darken buses here",
    columns: [stagedOutageColumn, ...lossColumns],
    sortBy: 1, pageSize: 5, text: searchText, none: "None.",
  }),
  unconnected: new Table(byId("unconnected"), {
    title: "Solved, but not connected to the base case: other legal states may exist",
    columns: [stagedOutageColumn, { title: "Owner", value: (row) => row.center }],
    sortBy: 0, pageSize: 5, text: searchText, none: "None.",
  }),
  moves: new Table(byId("moves"), {
    title: "Devices here that move after an outage", columns: [...moveColumns, outageColumn], sortBy: 1, pageSize: 8,
    text: (row) => `${deviceName(row)} ${searchText(row)}`, none: "None.",
  }),
  settled: new Table(byId("settled"), {
    title: "Violations here once settled", columns: [...violationColumns, outageColumn], sortBy: 0, pageSize: 8,
    text: (found) => `${elementName(found)} ${placeOf(found)} ${searchText(found)}`,
    views: { All: (rows) => rows, "Per outage": worstOfEachOutage }, none: "None after any solved outage.",
  }),
  devices: new Table(byId("devices"), {
    title: "Taps, shunts and schemes now", columns: deviceColumns, sortBy: 0, pageSize: 5, text: deviceName, none: "None.",
  }),
  own: new Table(byId("own"), {
    title: "This center's outages: look up a name or a key",
    // In the order of the list. To sort tens of thousands of names would hold up the page.
    columns: [{ ...outageColumn, value: (row) => row.rank }, { title: "Key", value: (row) => row.contingency }],
    sortBy: 0, pageSize: 5, text: searchText, none: "This center lists no outages.",
  }),
};

function anyTile(title, figure, level, note, onclick) {
  const heading = onclick ? html("button", { "data-focus": title, onclick }, title) : title;
  return html("div", { class: figure !== 0 ? level : "" },
    html("dt", {}, heading), html("dd", { class: "figure" }, count(figure)), html("dd", { class: "note" }, note));
}

let tiled = [];

/** `estimate` is the live list, if that is newer than the solution. Its violations then stand in the solution's place. */
export function showTiles({ solution, area, settled }, estimate) {
  if (tiled[0] === area && tiled[1] === estimate?.constraints) {
    return;
  }
  tiled = [area, estimate?.constraints];
  const [unsolved, losses] = [unsolvedOutages(area, settled), lossesOf(area, settled)];
  const estimated = (title, figure, level) =>
    anyTile(title, figure, level, `Elements, ESTIMATED for snapshot ${estimate.snapshot}`, visitConstraints);
  const tile = (title, figure, level, note, onclick) =>
    anyTile(title, figure, level, estimate ? `NOT CURRENT: in solution ${solution.snapshot}` : note, onclick);
  const { base_case: now, after_outages: after, compared_with: earlier } = area.alarms;
  const fresh = earlier === null ? "No earlier solution to compare with"
    : `${count(after.new)} new since solution ${earlier}, ${count(after.cleared)} cleared`
      + (after.unknown ? `, ${count(after.unknown)} not known` : "");
  // In a solution of version 0.6.0 or earlier, the figure is net of negative load, and can be below zero.
  const shedding = losses.filter((loss) => loss.contingency !== null && loss.lost_load_mw !== 0);
  const worstMw = shedding.reduce((worst, loss) => Math.max(worst, Math.abs(loss.lost_load_mw)), 0);
  const counts = solution.contingencies;
  const marginNote = (share = null) => (share === null ? "" : `; smallest margin ${percent(share)}`);
  const margin = marginNote(solution.smallest_margin);
  const settledMargin = marginNote(unsolved.find((row) => row.isSettled)?.margin);
  redraw(byId("tiles"), [
    estimate ? estimated("Violated now", estimate.levels.now, "alarm") : tile("Violations now", now.new + now.standing, "alarm",
      `${count(area.unrated_branches)} branches have no rating`, () => tables.violations.visit("Now")),
    tile("Load lost now, MW", Math.round(10 * area.lost_load_mw) / 10, "alarm",
      `Slack taken here: ${fixed(area.slack_mw, 1)} MW`),
    ...(area.lost_generation_mw
      ? [tile("Generation lost now, MW", Math.round(10 * area.lost_generation_mw) / 10, "alarm", "At dark buses")] : []),
    estimate ? estimated("Violated after outages", estimate.levels.after_outage, "caution")
      : tile("Violations after an outage", after.new + after.standing, "caution", fresh, () => tables.violations.visit("All")),
    tile("Outages without a solution", counts.no_solution, "alarm",
      `${count(area.no_solution.filter(isOwn).length)} here; ${count(counts.total)} listed in all centers${margin}`,
      () => tables.unsolved.visit()),
    ...(solution.settled
      ? [tile("Without a solution once settled", solution.settled.no_solution - counts.no_solution, "alarm",
        `${count(solution.settled.moving)} outages move a device${settledMargin}`, () => tables.unsolved.visit())] : []),
    tile("Outages that lose load here", new Set(shedding.map((loss) => loss.contingency)).size, "caution",
      `At worst ${fixed(worstMw, 1)} MW${earlier === null ? "" : `; ${count(area.alarms.new_losses)} new`}`,
      () => tables.losses.visit()),
  ]);
}

function showDevices(area) {
  tables.devices.show(area.devices);
  byId("devices").hidden = area.devices.length === 0;
  byId("settling").hidden = !settledArea;
  if (settledArea) {
    tables.moves.show(settledArea.moves.map(asSettled));
    tables.settled.show(present(settledArea.violations).filter((found) => found.contingency !== null).map(asSettled),
      settledArea.unlisted ? "Too many to list." : undefined);
  }
}

/** `shown` is a solution's answer with its areas. */
export function showFindings(shown) {
  const { area, settled } = shown;
  reading = shown;
  settledArea = settled;
  names = new Map(area.contingencies.map((own) => [own.key, own.title ?? own.id]));
  keys = new Map(area.contingencies.map((own) => [own.id, own.key]));
  for (const found of area.violations) {
    found.isNew = area.alarms.compared_with !== null && found.alarm === "new";
    found.numberedAs = isPresent(found) ? undefined : area.alarms.compared_with;
  }
  const [unsolved, losses, unconnected] = [unsolvedOutages, lossesOf, unconnectedOutages].map((list) => list(area, settled));
  const elsewhere = area.cautions.find(({ kind }) => kind === "unlisted" || kind === "settled_violation");
  tables.violations.show(area.violations, elsewhere && `None in this list. ${elsewhere.message}.`);
  byId("violations").classList.toggle("partial", area.mayHaveMore);
  tables.unsolved.show(unsolved);
  tables.losses.show(losses);
  showDevices(area);
  tables.unconnected.show(unconnected);
  byId("unconnected").hidden = unconnected.length === 0;
  tables.own.show(area.contingencies.map((own, rank) => ({ contingency: own.key, center: area.center, id: own.id, rank })));
}

export const outageName = (key) => names.get(key) ?? key;

/** By any center's key, or by this center's name for it. */
export function openOutageNamed(text, isSettled = false) {
  const key = keys.get(text) ?? [...names].find(([, name]) => name === text)?.[0] ?? text.toLowerCase();
  if (reading) {
    openOutage(key, outageName(key), reading, isSettled);
  }
}

// An empty table must not read as a secure grid.
Object.values(tables).forEach((table) => table.show([], "No solution has been read yet."));
