// The map of the centers, and the table of ties that goes with it.

import { byId, count, fixed, html, redraw, svg } from "./dom.js";
import { layOut } from "./layout.js";
import { presentFailure } from "./snapshots.js";
import { Table } from "./table.js";

const canvas = byId("map").querySelector("svg");
const margin = { x: 50, y: 26 };
const box = { width: 82, height: 36 };
const room = { width: 150, height: 105 }; // Enough for a flow's arrow and label between two boxes.
/** That the map has room for. A larger federation is shown around one center. */
const mostCenters = 20;
const mostNeighbours = 12;
let chosen = null;

/** Percent of the public rating at the worse end, or of this center's own limit. It is -1 if neither is known. */
function loading(tie) {
  const mva = Math.max(Math.hypot(tie.p_from_mw, tie.q_from_mvar), Math.hypot(tie.p_to_mw, tie.q_to_mvar));
  const rated = tie.base_limit_mva === null || tie.unsolved ? -1 : (100 * mva) / tie.base_limit_mva;
  return Math.max(rated, tie.own?.loading_percent ?? -1);
}

const withoutLoading = (isOwn) => (isOwn ? "unrated" : "not public");

/** This center's have their row of its area as `own`. */
function tiesOf({ solution, area }) {
  const own = new Map(area.ties.map((tie) => [tie.id, tie]));
  return solution.ties.map((tie) => ({ ...tie, own: own.get(tie.id) }));
}

/** This center's, in the form of ties. */
function dcLinesOf({ area }) {
  return area.dc_terminals.filter((end) => end.peer).map((end) => ({
    isDc: true, own: end, from_center: area.center, to_center: end.peer, p_from_mw: -end.p_mw, p_to_mw: end.p_mw,
    base_limit_mva: null, unsolved: end.p_mw === null,
  }));
}

const levelOf = (percent) => (percent > 100 ? "alarm" : percent >= 90 ? "caution" : "");
const breakers = (tie) => ["open", "open at one end", "closed"][tie.from_closed + tie.to_closed];

const table = new Table(byId("ties"), {
  title: "Ties",
  columns: [
    {
      title: "Loading", number: true, value: loading,
      cell: (tie) => html("span", { class: `${levelOf(loading(tie))}-text` },
        tie.unsolved ? "unsolved" : loading(tie) < 0 ? withoutLoading(tie.own) : `${fixed(loading(tie), 1)}%`),
    },
    { title: "Tie", value: (tie) => `${tie.id}` },
    { title: "From", value: (tie) => tie.from_center },
    { title: "To", value: (tie) => tie.to_center },
    { title: "MW", number: true, value: (tie) => tie.p_from_mw, cell: (tie) => fixed(tie.p_from_mw, 1) },
    { title: "MVAr", number: true, value: (tie) => tie.q_from_mvar, cell: (tie) => fixed(tie.q_from_mvar, 1) },
    { title: "Breakers", value: breakers },
  ],
  sortBy: 0, pageSize: 10, text: (tie) => `${tie.id} ${tie.from_center} ${tie.to_center} ${breakers(tie)}`,
  none: "None.",
});

function choose(center, view) {
  chosen = center;
  showMap(view);
  table.find(center);
}

const roster = new Table(byId("centers"), {
  title: "All centers, those in trouble first",
  columns: [
    {
      title: "Center", value: (row) => row.center,
      cell: ({ center, view }) => html("button", { class: "link", "data-focus": center, onclick() {
        choose(center, view);
        canvas.scrollIntoView({ block: "center" });
      } }, center),
    },
    {
      title: "Replicas", value: ({ health: [level] }) => ["alarm", "caution", ""].indexOf(level),
      cell: ({ health: [level, text] }) => html("span", { class: `${level}-text` }, text),
    },
  ],
  sortBy: 1, pageSize: 8, text: (row) => `${row.center} ${row.health[1]}`, none: "None.",
});

/** All ties between each two centers, with the net flow from `ends[0]` to `ends[1]`. */
function corridorsOf(ties, names) {
  const corridors = new Map();
  for (const tie of ties) {
    const [from, to] = [names.indexOf(tie.from_center), names.indexOf(tie.to_center)];
    if (from >= 0 && to >= 0) {
      const ends = from < to ? [from, to] : [to, from];
      const corridor = corridors.get(`${ends}`) ?? { ends, mw: 0, loading: -1, ties: 0, unsolved: 0, own: tie.own };
      const mw = ((from < to ? 1 : -1) * (tie.p_from_mw - tie.p_to_mw)) / 2;
      corridor.mw += mw;
      corridor.dcMw = tie.isDc ? (corridor.dcMw ?? 0) + mw : corridor.dcMw;
      corridor.loading = Math.max(corridor.loading, loading(tie));
      corridor.ties += 1;
      corridor.unsolved += tie.unsolved ? 1 : 0;
      corridors.set(`${ends}`, corridor);
    }
  }
  return [...corridors.values()];
}

/** The place along a line, as near its middle as may be, that has room for a label. It joins those `taken`. */
function freePlace(from, to, taken) {
  const clearance = (place) => Math.min(44, ...taken.map(({ x, y }) => Math.hypot(x - place.x, y - place.y)));
  const best = [0.5, 0.42, 0.58, 0.34, 0.66]
    .map((part) => ({ x: from.x + part * (to.x - from.x), y: from.y + part * (to.y - from.y) }))
    .reduce((kept, place) => (clearance(place) > clearance(kept) ? place : kept));
  taken.push(best);
  return best;
}

function drawCorridor(corridor, { points, names, heaviestMw, taken }) {
  const ends = corridor.mw >= 0 ? corridor.ends : [...corridor.ends].reverse();
  const [from, to] = ends.map((index) => points[index]);
  const angle = Math.atan2(to.y - from.y, to.x - from.x);
  const mw = corridor.unsolved ? "unsolved" : count(Math.round(Math.abs(corridor.mw)));
  const flow = corridor.unsolved ? `${corridor.unsolved} unsolved of` : `${mw} MW over`;
  const route = ends.map((index) => names[index]).join(" to ");
  const level = levelOf(corridor.loading);
  const worst = corridor.loading < 0 ? withoutLoading(corridor.own) : `${fixed(corridor.loading, 0)}%`;
  const byDc = corridor.dcMw === undefined ? "" : `; ${fixed(corridor.mw >= 0 ? corridor.dcMw : -corridor.dcMw, 0)} MW by DC`;
  const arrow = freePlace(from, to, taken);
  const turn = `translate(${arrow.x} ${arrow.y}) rotate(${(angle * 180) / Math.PI})`;
  const beside = (text, side) => {
    const upward = Math.cos(angle) < 0 ? -side : side;
    const reach = { x: 9 + 3.5 * text.length, y: 14 };
    return svg("text",
      { x: arrow.x + upward * reach.x * Math.sin(angle), y: arrow.y - upward * reach.y * Math.cos(angle) }, text);
  };
  return {
    line: svg("g", { class: `corridor ${level}` },
      svg("title", {}, `${route}: ${flow} ${corridor.ties} ties, the most loaded ${worst}${byDc}`),
      svg("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y,
        "stroke-width": 1 + (3.5 * Math.abs(corridor.mw)) / heaviestMw }),
      svg("polygon", { points: corridor.unsolved ? "" : "7,0 -5,6 -5,-6", transform: turn })),
    label: svg("g", { class: `corridor ${level}` }, beside(mw, 1), beside(level ? worst : "", -1)),
  };
}

/** A level and its words. A replica that does not answer has said nothing about the present. */
function healthOf(center, { status, latest, problem }) {
  const connected = center.replicas_connected.filter(Boolean).length;
  const all = center.replicas_connected.length;
  if (problem) {
    return ["", "unknown"];
  }
  if (!center.reachable) {
    return ["alarm", "CUT OFF"];
  }
  if (presentFailure({ status, latest })?.missing_areas.includes(center.center)) {
    return ["alarm", "MISSING"];
  }
  return [connected < all ? "caution" : "", `${connected} of ${all} up`];
}

function drawCenter(center, point, view) {
  const own = center.center === view.status.center;
  const [level, health] = healthOf(center, view);
  const listTies = (event) => {
    if (event.type === "click" || event.key === "Enter" || event.key === " ") {
      event.preventDefault();
      choose(center.center, view);
      table.search.focus();
    }
  };
  return svg("g", {
    class: `center ${level} ${own ? "own" : ""}`, transform: `translate(${point.x} ${point.y})`,
    role: "button", tabindex: 0,
    "aria-label": `${center.center}, ${health}: list its ties`, "data-focus": center.center,
    onclick: listTies, onkeydown: listTies,
  },
  svg("rect", { x: -box.width / 2, y: -box.height / 2, ...box, rx: own ? box.height / 2 : 5 }),
  svg("text", { y: -6, class: "name" }, center.center),
  svg("text", { y: 9, class: "health" }, health));
}

/** The chosen center, and those of its neighbours whose ties to it are the most loaded. */
function neighbourhood(status, ties) {
  const middle = status.centers.find(({ center }) => center === chosen)?.center ?? status.center;
  const own = ties.filter((tie) => tie.from_center === middle || tie.to_center === middle)
    .sort((a, b) => loading(b) - loading(a));
  const all = [...new Set([middle, ...own.flatMap((tie) => [tie.from_center, tie.to_center])])];
  const names = all.slice(0, 1 + mostNeighbours);
  byId("map-part").textContent = `Of ${count(status.centers.length)} centers, this shows ${middle} and `
    + `${names.length < all.length ? `${names.length - 1} of its ${all.length - 1}` : "its"} neighbours.`;
  return { centers: status.centers.filter(({ center }) => names.includes(center)), ties: own };
}

export function showMap(view) {
  const { status } = view;
  const shown = view.past ?? view.latest;
  const ties = shown ? tiesOf(shown) : [];
  const links = shown ? [...ties, ...dcLinesOf(shown)] : [];
  const isLarge = status.centers.length > mostCenters;
  const part = isLarge ? neighbourhood(status, links) : { centers: status.centers, ties: links };
  const names = part.centers.map((center) => center.center);
  const corridors = corridorsOf(part.ties, names);
  byId("centers").hidden = !isLarge;
  roster.show(isLarge ? status.centers.map((center) => ({ ...center, view, health: healthOf(center, view) })) : []);
  const { width, height } = canvas.viewBox.baseVal;
  const frame = { width: width - 2 * margin.x, height: height - 2 * margin.y };
  const points = layOut(names.length, corridors.map((corridor) => corridor.ends), frame, room)
    .map(({ x, y }) => ({ x: margin.x + x, y: margin.y + y }));
  const heaviestMw = Math.max(1, ...corridors.map((corridor) => Math.abs(corridor.mw)));
  const sheet = { points, names, heaviestMw, taken: [...points] };
  const drawn = corridors.map((corridor) => drawCorridor(corridor, sheet));
  redraw(canvas, [
    ...drawn.map(({ line }) => line),
    ...drawn.map(({ label }) => label),
    ...part.centers.map((center, index) => drawCenter(center, points[index], view)),
  ]);
  table.show(ties, view.latest ? undefined : "No solution has been read yet.");
}
