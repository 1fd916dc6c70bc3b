// The banners that say when the page is not to be trusted as the present state of the grid.

import { byId, fixed, html, words } from "./dom.js";
import { explain, presentFailure } from "./snapshots.js";
import { lostPower } from "./verdicts.js";

/** A solution is normally replaced when it is one cycle old, plus the time that the next one takes. */
export const staleAfterS = (status) => 1.5 * status.cycle_s;

function* islandAlarms({ solution: { islands }, area }) {
  const centers = (island) => island.centers.join(", ");
  if (islands.length > 1) {
    yield ["caution", `SPLIT into ${islands.length} islands: ${islands.map(centers).join(" | ")}.`];
  }
  for (const island of islands.filter(({ status }) => status !== "solved")) {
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

function* alarms({ status, latest, problem }, ageS) {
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
  if (latest) {
    yield* islandAlarms(latest);
  }
  if (latest?.area.unlisted) {
    yield ["alarm", `VIOLATIONS AFTER OUTAGES ARE NOT LISTED: ${latest.area.unlisted}.`];
  }
  const partial = latest?.solution.areas.filter((area) => area.partial).map((area) => area.center) ?? [];
  if (partial.length) {
    yield ["caution", `Partial snapshot from ${partial.join(", ")}: some values are the model's, not measured.`];
  }
  if (status.warnings.length) {
    yield ["caution", `Warning: ${status.warnings.join("; ")}.`];
  }
}

let shown = "";

export function showAlarms(view, ageS) {
  const all = [...alarms(view, ageS)];
  if (JSON.stringify(all) !== shown) { // A screen reader speaks at every change.
    shown = JSON.stringify(all);
    byId("alarms").replaceChildren(...all.map(([level, text]) => html("p", { class: level }, `⚠ ${text}`)));
  }
  return all.some(([level]) => level === "alarm");
}
