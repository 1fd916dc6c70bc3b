// The dialog that plots one element over past solutions.

import { drawChart } from "./chart.js";
import { byId, count, dateAndClock, fixed } from "./dom.js";
import { outageName } from "./findings.js";
import { link, solutionLink } from "./links.js";
import { pages } from "./replica.js";
import { Table } from "./table.js";

const highestId = 2n ** 63n - 1n;
const dialog = byId("trend");
const form = byId("trend-form").elements;
/** What is plotted: the `kind` and `element`, the `points`, newest first, and the `past` solution at which it ends. */
let trend = { points: [] };

const amount = (value) => (value === null ? "–" : trend.kind === "bus" ? `${fixed(value, 4)} pu` : `${fixed(value, 1)}%`);
const table = new Table(byId("trend-list"), {
  title: "The same as figures",
  columns: [
    { title: "Solution", number: true, value: (point) => point.snapshot, cell: (point) => solutionLink(point.snapshot) },
    { title: "Measured, UTC", value: (point) => dateAndClock(point.measured_at) },
    { title: "Base case", number: true, value: (point) => point.value,
      cell: (point) => (point.read ? amount(point.value) : "not readable") },
    { title: "Worst violation after an outage", number: true, value: (point) => point.after_outage,
      cell: (point) => amount(point.after_outage) },
    { title: "Outage", value: (point) => point.contingency ?? "",
      cell: ({ snapshot, contingency: key, stage }) =>
        (key ? link(outageName(key) + (stage === "settled" ? ", once settled" : ""), { solution: snapshot, outage: key }) : "") },
  ],
  sortBy: 0, pageSize: 5, none: "None.",
});

function show(state) {
  byId("trend-state").textContent = state;
  byId("trend-plot").hidden = trend.points.length === 0;
  table.show(trend.points);
  if (trend.points.length) {
    drawChart(dialog.querySelector("svg"), trend.points, { amount, limit: trend.kind === "bus" ? null : 100 });
  }
}

/** Draws each page as it comes, and ends at the points that it has already. */
async function fill(own) {
  const known = own.points;
  const fresh = [];
  const end = own.past?.solution.snapshot < highestId ? { before: own.past.solution.snapshot + 1n } : {};
  const numbering = own.numberedAs ? { numbered_as: own.numberedAs } : {};
  own.isReading = true;
  try {
    for await (const page of pages("/v1/trend", "points", own.span, { [own.kind]: own.element, ...end, ...numbering })) {
      if (own !== trend || !dialog.open) {
        return;
      }
      const newer = page.points.filter((point) => !(point.snapshot <= known[0]?.snapshot));
      fresh.push(...newer);
      own.points = [...fresh, ...known].slice(0, own.span);
      show(`Reading… ${count(own.points.length)} solutions so far.`);
      if (newer.length < page.points.length) {
        break;
      }
    }
    const span = `in ${count(own.points.length)} solutions`;
    show(own.points.some((point) => point.value !== null) ? `${own.kind === "bus" ? "Voltage" : "Loading"} ${span}.`
      : `No value ${span}: it is unrated, not live, or not this center's.`);
  } catch (error) {
    if (own === trend) {
      show(`The trend cannot be read: ${error.message}.`);
    }
  }
  own.isReading = false;
}

function plot() {
  const [kind, element] = [form.kind.value, form.element.value.trim()];
  trend = { kind, element, span: Number(form.span.value), past: trend.past, numberedAs: trend.numberedAs, points: [] };
  byId("trend-title").textContent = element ? `Trend of ${kind} ${element}` : "Trend";
  show(element ? "Reading…" : "Give a number or a name.");
  if (element) {
    fill(trend);
  }
}

/** A number is that of the solution `numberedAs`, whatever the models before and after it call the element. */
export function openTrend(kind, element, { past, latest }, numberedAs = (past ?? latest)?.solution.snapshot) {
  trend.numberedAs = numberedAs;
  [form.kind.value, form.element.value, trend.past] = [kind, element, past];
  dialog.showModal();
  plot();
}

export function extendTrend(latest) {
  if (dialog.open && !trend.past && !trend.isReading && latest?.solution.snapshot > trend.points[0]?.snapshot) {
    fill(trend);
  }
}

form.span.addEventListener("change", plot);
byId("trend-form").addEventListener("submit", (event) => {
  event.preventDefault();
  plot();
});
