// How taps, switched shunts and schemes are shown.

import { fixed, html, withName, words } from "./dom.js";

export const deviceName = (row) => `${row.kind} ${withName(row.element, row)}`;

const moveText = (row) => (row.position === null ? "fires" : `${row.base_position} to ${row.position}`);
const reading = (row, value) => (value === null ? "–" : `${fixed(value, row.unit === "pu" ? 4 : 1)} ${row.unit}`);
const statusOrder = ["out_of_band", "held", "in_band"];

export const moveColumns = [
  { title: "Device", value: deviceName },
  { title: "Move", value: (row) => (row.hunting ? 0 : 1),
    cell: (row) => [moveText(row), ...(row.hunting ? [html("span", { class: "badge" }, "HUNTING")] : [])] },
];

export const deviceColumns = [
  { title: "Status", value: (row) => statusOrder.indexOf(row.status), cell: (row) => words(row.status) },
  { title: "Device", value: deviceName },
  { title: "Position", number: true, value: (row) => row.position ?? 0, cell: (row) => fixed(row.position, 0) },
  ...[["Reads", "value"], ["Low", "low"], ["High", "high"]].map(([title, field]) =>
    ({ title, number: true, value: (row) => row[field] ?? 0, cell: (row) => reading(row, row[field]) })),
];
