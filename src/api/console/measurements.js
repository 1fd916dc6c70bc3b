// The snapshot's measurements against the base case.

import { byId, fixed, html, signed, withName } from "./dom.js";
import { link } from "./links.js";
import { Table } from "./table.js";

const elementName = (row) => `${row.table} ${withName(row.element, row)}`;
const amount = (row, value, format = fixed) => `${format(value, row.unit === "pu" ? 4 : 1)} ${row.unit}`;
const figure = (title, field) => ({ title, number: true, value: (row) => row[field], cell: (row) => amount(row, row[field]) });

const table = new Table(byId("measurements"), {
  title: "The solution against this center's measurements",
  columns: [
    { title: "Difference", number: true, value: (row) => -row.rank, cell: (row) => amount(row, row.difference, signed) },
    { title: "Fits", value: (row) => Number(row.fits),
      cell: (row) => (row.fits ? "yes" : html("span", { class: "caution-text" }, "NO")) },
    { title: "Element", value: elementName,
      cell: (row) => [link(elementName(row), { [row.table]: row.element }), row.field.includes("_to_") ? ", to end" : ""] },
    figure("Measured", "measured"),
    figure("Solved", "solved"),
    figure("Tolerance", "tolerance"),
  ],
  sortBy: 0, pageSize: 5, text: (row) => `${elementName(row)} ${row.unit}`, none: "None.",
});

export function showMeasurements({ area }) {
  byId("measurements").hidden = area.measurements.length === 0;
  table.show(area.measurements.map((row, rank) => ({ ...row, rank }))); // The furthest come first.
}
