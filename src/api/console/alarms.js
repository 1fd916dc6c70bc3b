// The banners that say when the page is not to be trusted as the present state of the grid.

import { byId, count, html, some } from "./dom.js";
import { link } from "./links.js";
import { ageOf } from "./reading.js";
import { explain, presentFailure } from "./snapshots.js";

/** A solution is normally replaced when it is one cycle old, plus the time that the next one takes. */
export const staleAfterS = (status) => 1.5 * status.cycle_s;

/** An estimate may come only once its snapshot has been refused. */
export const oldAfterS = (status) => staleAfterS(status) + status.deadline_s;

export const cautionBanners = (cautions) =>
  cautions.map(({ level, message }) => html("p", { class: level }, `⚠ ${message}.`));

/** What the map shows anyway must not push out a warning about this replica's disk or keys. */
const ownFirst = (a, b) => a.includes("replicas in reach") - b.includes("replicas in reach");

/** The present state first, then what outages do here, and then what they do anywhere. */
function cautionsOf({ latest, past, live }) {
  const list = past ? past.list : live;
  const isBehind = !past && list?.source !== "estimate" && latest?.solution.snapshot > (list?.snapshot ?? 0);
  const cautions = (isBehind ? latest.area : list)?.cautions ?? [];
  const ofLevel = (wanted) => cautions.filter(({ level }) => level === wanted);
  return [...ofLevel("alarm"), ...(list?.risks ?? []), ...ofLevel("caution")];
}

function* alarms(view, ageS) {
  const { status, latest, past, live, problem, liveProblem } = view;
  if (problem) {
    yield ["alarm", `NOT UPDATING: ${problem}`];
  } else if (liveProblem) {
    yield ["alarm", `THE CONSTRAINTS ARE NOT UPDATING: ${liveProblem}.`];
  }
  if (!status) {
    return;
  }
  if (!latest) {
    yield ["alarm", "NO SOLUTION has been read yet."];
  } else if (ageS > staleAfterS(status)) {
    yield ["alarm", `STALE: solution ${latest.solution.snapshot} is over ${staleAfterS(status)} s old.`];
  }
  const failed = presentFailure({ status, latest });
  if (failed) {
    const fate = failed.state === "pending" ? "IS OVERDUE" : "WAS REFUSED";
    yield ["alarm", `SNAPSHOT ${failed.snapshot} ${fate}: ${explain(failed)}.`];
    if (failed.where_to_look) {
      yield ["alarm", `LOOK IN THIS CENTER'S DATA: ${failed.where_to_look.message}.`];
    }
  }
  if (live?.source === "estimate" && !past) {
    const old = ageOf(live) > oldAfterS(status) ? ` It is over ${oldAfterS(status)} s old.` : "";
    yield ["alarm", `ESTIMATE: the constraints are of snapshot ${live.snapshot}, without ${some(live.absent)} and its outages. It may miss a collapse.${old}`];
  }
  if (latest?.possibly_stale || (live?.possibly_stale && !problem)) {
    yield ["alarm", "POSSIBLY STALE: this replica cannot reach its siblings, so a newer solution may exist."];
  }
  if (past) {
    const now = latest?.area.alarms.base_case;
    const present = now ? ` The latest is ${latest.solution.snapshot}; violations now: ${now.new + now.standing}.` : "";
    yield ["held", `NOT LIVE: this page is held at solution ${past.solution.snapshot}.${present}`];
  }
  for (const { level, message } of cautionsOf(view)) {
    yield [level, `${message}.`];
  }
}

function showWarnings(warnings) {
  byId("open-system").textContent = warnings.length ? `System ⚠ ${count(warnings.length)}` : "System";
  byId("open-system").classList.toggle("caution-text", warnings.length > 0);
  byId("warnings").replaceChildren(...(warnings.length
    ? [html("p", { class: "caution" }, `⚠ Warning: ${some(warnings.toSorted(ownFirst), "; ")}.`)] : []));
}

let banners = "";

export function showAlarms(view, ageS) {
  const all = [...alarms(view, ageS)];
  const warnings = view.status?.warnings ?? [];
  if (JSON.stringify([all, warnings]) !== banners) { // A screen reader speaks at every change.
    banners = JSON.stringify([all, warnings]);
    showWarnings(warnings);
    byId("alarms").replaceChildren(...all.map(([level, text]) => html("p", { class: level }, `⚠ ${text}`,
      ...(level === "held" ? [" ", link("Back to live", { solution: "latest" })] : []))));
  }
  return all.some(([level]) => level === "alarm");
}
