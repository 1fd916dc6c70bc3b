// Draws a trend's two curves against time.

import { clock, dateAndClock, svg } from "./dom.js";

const edge = { left: 78, right: 36, top: 10, bottom: 24 };
const mostMarks = 40;

/** Round values from at or below `low` to at or above `high`. */
function ticks(low, high) {
  const rough = Math.max(high - low, Math.abs(high) / 100, 0.004) / 4;
  const decade = 10 ** Math.floor(Math.log10(rough));
  const step = decade * [1, 2, 5, 10].find((factor) => factor * decade >= rough);
  const first = Math.floor(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 2 }, (_, index) => (first + index) * step);
}

/** `points` come newest first. `limit` gets a line of its own, unless it is null. */
export function drawChart(canvas, points, { amount, limit }) {
  const { width, height } = canvas.viewBox.baseVal;
  const values = [limit, ...points.flatMap((point) => [point.value, point.after_outage])].filter((each) => each !== null);
  const levels = values.length ? ticks(Math.min(...values), Math.max(...values)) : [0, 1];
  const times = points.map((point) => Date.parse(point.measured_at));
  const [start, end] = [Math.min(...times), Math.max(...times)];
  const x = (time) => edge.left + (width - edge.left - edge.right) * (end > start ? (time - start) / (end - start) : 0.5);
  const y = (value) => edge.top + ((height - edge.top - edge.bottom) * (levels.at(-1) - value)) / (levels.at(-1) - levels[0]);
  const rule = (value, kind) => svg("line", { class: kind, x1: edge.left, x2: width - edge.right, y1: y(value), y2: y(value) });
  // A line across a time without solutions would show values that nobody computed.
  const steps = times.slice(1).map((time, index) => times[index] - time);
  const longestStep = Math.max(10000, 3 * steps.toSorted((a, b) => a - b)[Math.floor((steps.length - 1) / 2)]);
  const curve = (field) => {
    const follows = (index) => index > 0 && points[index - 1][field] !== null && steps[index - 1] <= longestStep;
    const known = points.map((point, index) => ({ point, index, x: x(times[index]), y: y(point[field]) }))
      .filter(({ point }) => point[field] !== null);
    const marked = known.length <= mostMarks ? known : known.filter(({ index }) => !follows(index));
    return svg("g", { class: field },
      svg("path", { d: known.map((at) => `${follows(at.index) ? "L" : "M"}${at.x} ${at.y}`).join("") }),
      ...marked.map((at) => svg("circle", { cx: at.x, cy: at.y, r: 2.5 },
        svg("title", {}, `Solution ${at.point.snapshot}, ${dateAndClock(at.point.measured_at)}: ${amount(at.point[field])}`))));
  };
  const moments = new Set([0, 0.25, 0.5, 0.75, 1].map((part) => start + part * (end - start)));
  canvas.replaceChildren(
    ...levels.flatMap((level) =>
      [rule(level, "rule"), svg("text", { x: edge.left - 8, y: y(level) + 4, "text-anchor": "end" }, amount(level))]),
    ...[...moments].map((time) => svg("text", { x: x(time), y: height - 5, "text-anchor": "middle" }, clock(time))),
    ...(limit === null ? [] : [rule(limit, "limit"), svg("text", { x: width - edge.right + 4, y: y(limit) + 4 }, "limit")]),
    curve("value"), curve("after_outage"));
}
