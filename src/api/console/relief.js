// A relief: the asker's plan, and any center's own factors.

import { byId, fixed, html, withName } from "./dom.js";
import { Table } from "./table.js";
import { elementName } from "./violations.js";

const pageSize = 8;
/** Factors compare only within one of these. */
const kinds = [
  { title: "Units", fields: ["pg"], unit: "MW", decimals: 1 },
  { title: "Setpoints", fields: ["vg"], unit: "pu", decimals: 4 },
  { title: "Shunts", fields: ["bs", "b"], unit: "MVAr", decimals: 1 },
  { title: "Taps", fields: ["tap"], unit: "pu", decimals: 4 },
  { title: "Shifters", fields: ["shift"], unit: "°", decimals: 2 },
  { title: "Loads", fields: ["pd", "p"], unit: "MW", decimals: 1 },
];
const kindOf = (row) => kinds.find((kind) => kind.fields.includes(row.field)) ?? { unit: "steps", decimals: 0 };
const amount = (value, unit) => (value === null ? "none" : `${fixed(value, unit === "pu" ? 4 : 1)} ${unit}`);

/** Of the element that is relieved. Other centers are not told. */
let unit = null;

const controlColumn = { title: "Control", value: (row) => `${row.table} ${withName(row.element, row)}` };
const settingColumn = (title, name) => ({ title, number: true, value: (row) => row[name] ?? Infinity,
  cell: (row) => (row[name] === null ? "no range" : `${fixed(row[name], kindOf(row).decimals)} ${kindOf(row).unit}`) });
const factorColumn = (per) => ({ title: "Factor", number: true, value: (row) => Math.abs(row.factor),
  cell: (row) => [`${row.factor > 0 ? "+" : ""}${+row.factor.toPrecision(3)}`,
    html("span", { class: "quiet" }, ` ${unit ?? ""}/${per(row)}`)] });

const plan = new Table(byId("relief-plan"), {
  title: "Plan",
  columns: [controlColumn, { title: "Field", value: (row) => row.field }, settingColumn("From", "from"), settingColumn("To", "to"),
    { title: "Move", number: true, value: (row) => Math.abs(row.to - row.from),
      cell: (row) => `${row.to > row.from ? "▲" : "▼"} ${fixed(Math.abs(row.to - row.from), kindOf(row).decimals)} ${kindOf(row).unit}` }],
  sortBy: 4,
  pageSize,
});

const caused = new Table(byId("relief-violations"), {
  title: "Other limits here, with the plan",
  columns: [{ title: "It is", value: (row) => row.rank, cell: (row) => html("span", { class: row.rank ? "" : "badge" }, row.words) },
    { title: "Element", value: elementName },
    { title: "State", value: (row) => (row.contingency ? "after the outage" : "base case") },
    ...[["Value", "value"], ["Limit", "limit"]].map(([title, name]) =>
      ({ title, number: true, value: (row) => row[name], cell: (row) => amount(row[name], row.unit ?? "pu") }))],
  sortBy: 0,
  pageSize,
});

const factors = new Table(byId("relief-factors"), {
  title: "Our controls",
  columns: [{ title: "#", value: (row) => row.rank, cell: (row) => `${row.rank + 1}` }, controlColumn,
    factorColumn((row) => kindOf(row).unit), settingColumn("Now", "value"), settingColumn("Room down", "down"),
    settingColumn("Room up", "up")],
  sortBy: 0,
  pageSize,
  none: "None of this center's controls moves it.",
  views: Object.fromEntries(kinds.map((kind) =>
    [kind.title, (rows) => rows.filter((row) => kindOf(row) === kind).map((row, rank) => ({ ...row, rank }))])),
});

const ties = new Table(byId("relief-ties"), {
  title: "A MW at the border",
  columns: [{ title: "Branch", value: (row) => withName(row.element, row) }, { title: "To", value: (row) => row.peer }, factorColumn(() => "MW")],
  sortBy: 2,
  pageSize,
  none: "No live tie.",
});

const setbacks = {
  no_solution: "A larger plan had no solution. ",
  lost_load: "A larger plan lost more load. ",
  other_stage: "A larger plan made it worse in the outage's other stage. ",
  search_ended: "The search ended there, and another plan may do more. ",
};

function endOf(plan) {
  const unused = new Set((plan.unused ?? []).map((field) => kindOf({ field }).title));
  return (setbacks[plan.setback] ?? "") + (unused.size ? `These would help, and the plan does not move them: ${[...unused].join(", ")}. ` : "");
}

function verdictOn(relief) {
  const after = amount(relief.after, unit);
  if (!relief.plan.moves.length) {
    return relief.cured ? "It needs no plan."
      : setbacks[relief.plan.setback] ? "NOT CURED: no plan was found. Share it to ask a neighbour."
      : "NOT CURED: no plan helps that keeps this center's balance. Share it to ask a neighbour.";
  }
  return relief.cured
    ? `CURED: an AC solve with this plan gives ${after}, and no new violation here in the base case or after that outage. `
      + "Other outages and other centers are not assessed."
    : `NOT CURED: an AC solve with this plan gives ${after}`
      + `${relief.new_violations.length ? ", and new violations" : ""}. Share it to ask a neighbour.`;
}

/** `outageName(key, center)` is what this center calls an outage. */
export function showRelief(relief, outageName) {
  byId("study-relief").hidden = !relief;
  if (!relief) {
    return;
  }
  byId("relief-factors").parentElement.hidden = Boolean(relief.lack);
  if (relief.lack) {
    byId("relief-plan").hidden = byId("relief-violations").hidden = true;
    byId("relief-verdict").replaceChildren(html("strong", { class: "alarm-text" }, `Nothing can be relieved: ${relief.lack}.`));
    return;
  }
  unit = relief.unit;
  const limits = [["new_violations", "NEWLY VIOLATED"], ["worsened", "violated, and worse"], ["obstacles", "in the way"]]
    .flatMap(([list, words], rank) => (relief[list] ?? []).map((row) => ({ ...row, rank, words })));
  const state = relief.contingency ? `after ${outageName(relief.contingency, relief.center)}${relief.stage === "settled" ? ", once settled" : ""}`
    : "in the base case";
  byId("relief-verdict").replaceChildren(relief.element === null
    ? `${relief.asker} seeks to relieve an element of its own ${state}. Raising a control here with a negative factor lowers its value.`
    : `Relief of ${elementName(relief)} ${state}: ${amount(relief.value, unit)}, limit ${amount(relief.limit, unit)}.`,
  ...(relief.plan ? [html("strong", { class: relief.cured ? "" : "alarm-text" }, verdictOn(relief))] : []),
  ...(relief.plan?.setback ? [html("span", {}, endOf(relief.plan))] : []),
  ...(relief.plan?.moves.length ? [html("span", { class: "quiet" }, `The plan moves ${fixed(relief.plan.mw, 1)} MW up and as much down. `
    + "The factors, and all lists after them, are without it.")] : []));
  for (const [table, section, rows] of [[plan, "relief-plan", relief.plan?.moves], [caused, "relief-violations", limits]]) {
    table.show(rows ?? []);
    byId(section).hidden = !rows?.length;
  }
  factors.view = (kinds.find((kind) => relief.factors.some((row) => kindOf(row) === kind)) ?? kinds[0]).title;
  factors.show(relief.factors);
  ties.show(relief.ties);
}
