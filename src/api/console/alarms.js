// The banners that say when the page is not to be trusted as the present state of the grid.

import { byId, count, fixed, html, some, words } from "./dom.js";
import { link } from "./links.js";
import { explain, presentFailure } from "./snapshots.js";
import { lostPower } from "./verdicts.js";

/** A solution is normally replaced when it is one cycle old, plus the time that the next one takes. */
export const staleAfterS = (status) => 1.5 * status.cycle_s;

/** That get a banner each. */
const mostIslands = 3;

function* islandAlarms({ solution: { islands }, area }) {
  const centers = (island) => some(island.centers);
  if (islands.length > 1) {
    yield ["caution", `SPLIT into ${islands.length} islands: ${some(islands.map(centers), " | ")}.`];
  }
  const unsolved = islands.filter(({ status }) => status !== "solved");
  if (unsolved.length > mostIslands) {
    yield ["alarm", `NOT ASSESSED: ${unsolved.length} islands, of ${some(unsolved.map(centers), " | ")}.`];
  }
  for (const island of unsolved.length > mostIslands ? [] : unsolved) {
    const fate = island.status === "de_energised" ? "is de-energised" : `has no solution (${words(island.reason)})`;
    yield ["alarm", `NOT ASSESSED: an island of ${centers(island)} ${fate}.`];
  }
  if (area.lost_load_mw || area.lost_generation_mw) {
    yield ["alarm", `DE-ENERGISED HERE: buses with ${lostPower(area)}.`];
  }
  if (area.unsolved_buses.length) {
    const load = `${fixed(area.unsolved_load_mw, 1)} MW`;
    yield ["alarm", `NOT ASSESSED HERE: ${area.unsolved_buses.length} buses, with ${load} of load, have no solution.`];
  }
}

/** What the map shows anyway must not push out a warning about this replica's disk or keys. */
const ownFirst = (a, b) => a.includes("replicas in reach") - b.includes("replicas in reach");

function* alarms({ status, latest, past, problem }, ageS) {
  if (problem) {
    yield ["alarm", `NOT UPDATING: ${problem}`];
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
  if (latest?.possibly_stale) {
    yield ["alarm", "POSSIBLY STALE: this replica cannot reach its siblings, so a newer solution may exist."];
  }
  if (past) {
    const now = latest?.area.alarms.base_case;
    const present = now ? ` The latest is ${latest.solution.snapshot}; violations now: ${now.new + now.standing}.` : "";
    yield ["held", `NOT LIVE: this page is held at solution ${past.solution.snapshot}.${present}`];
  }
  const shown = past ?? latest;
  if (shown) {
    yield* islandAlarms(shown);
  }
  if (shown?.area.fit.warning) {
    const { status: verdict, warning } = shown.area.fit;
    yield [verdict === "unbalanced" ? "alarm" : "caution", `DATA DO NOT FIT: ${warning}.`];
  }
  if (shown?.area.unlisted) {
    yield ["alarm", `VIOLATIONS AFTER OUTAGES ARE NOT LISTED: there are ${count(shown.area.unlisted)}. `
      + "Check the units of the ratings and voltage limits."];
  }
  const partial = shown?.solution.areas.filter((area) => area.partial).map((area) => area.center) ?? [];
  if (partial.length) {
    yield ["caution", `Partial snapshot from ${some(partial)}: some values are the model's, not measured.`];
  }
  if (status.warnings.length) {
    yield ["caution", `Warning: ${some(status.warnings.toSorted(ownFirst), "; ")}.`];
  }
}

let banners = "";

export function showAlarms(view, ageS) {
  const all = [...alarms(view, ageS)];
  if (JSON.stringify(all) !== banners) { // A screen reader speaks at every change.
    banners = JSON.stringify(all);
    byId("alarms").replaceChildren(...all.map(([level, text]) => html("p", { class: level }, `⚠ ${text}`,
      ...(level === "held" ? [" ", link("Back to live", { solution: "latest" })] : []))));
  }
  return all.some(([level]) => level === "alarm");
}
