// The dialog that lists past solutions.

import { byId, count, dateAndClock, html, words } from "./dom.js";
import { solutionLink } from "./links.js";
import { pages } from "./replica.js";
import { Table } from "./table.js";
import { percent } from "./verdicts.js";

const pageSize = 12;
const both = ({ base_case: now, after_outages: after }, state) => now[state] + after[state];

const measured = (row) => dateAndClock(row.measured_at) + (row.alarms ? "" : " (not readable)");
const cautionWords = (row) => row.alarms?.cautions.map(({ kind }) => words(kind)).join(", ") ?? "";

function figure(title, read, format = count) {
  const value = (row) => (row.alarms ? read(row.alarms) : null);
  return { title, number: true, value, cell: (row) => (value(row) === null ? "–" : format(value(row))) };
}

const table = new Table(byId("history-list"), {
  title: "This center in each",
  columns: [
    { title: "Solution", number: true, value: (row) => row.snapshot, cell: (row) => solutionLink(row.snapshot) },
    { title: "Measured, UTC", value: measured,
      cell: (row) => [measured(row), html("div", { class: "caution-text" }, cautionWords(row))] },
    figure("Violations then", ({ base_case: now }) => now.new + now.standing),
    figure("After an outage", ({ after_outages: after }) => after.new + after.standing),
    figure("New", (alarms) => both(alarms, "new")),
    figure("Cleared", (alarms) => both(alarms, "cleared")),
    figure("Own unsolved", (alarms) => alarms.no_solution),
    figure("Margin", (alarms) => alarms.smallest_margin, percent),
    { title: "Data", value: (row) => row.alarms?.fit.status ?? "" },
    figure("Not known", (alarms) => both(alarms, "unknown")),
  ],
  sortBy: 0, pageSize, none: "None.",
});

let opened = 0;
let next = null;

async function list(parameters) {
  const ticket = ++opened;
  const rows = [];
  table.show(rows, "Reading…");
  try {
    for await (const page of pages("/v1/solutions", "solutions", pageSize, { ...parameters, alarms: true })) {
      if (ticket !== opened) {
        return;
      }
      rows.push(...page.solutions);
      next = page.next;
      byId("history-older").ariaDisabled = next === null;
      table.show(rows);
    }
  } catch (error) {
    byId("history-problem").textContent = `The list cannot be read: ${error.message}.`;
  }
}

export function openHistory(problem = "") {
  byId("history-problem").textContent = problem;
  byId("history").showModal();
  list({});
}

byId("history-older").addEventListener("click", () => next === null || list({ before: next }));
byId("history-until").addEventListener("change", ({ target: { value } }) =>
  list(value ? { until: new Date(Date.parse(`${value}Z`) + 999).toISOString() } : {})); // To that second's end.
byId("history-form").addEventListener("submit", (event) => {
  event.preventDefault();
  solutionLink(byId("history-id").value.trim()).click();
});
