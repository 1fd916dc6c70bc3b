// The banners that say when the page is not to be trusted as the present state of the grid.

import { byId, html, some } from "./dom.js";
import { link } from "./links.js";
import { explain, presentFailure } from "./snapshots.js";

/** A solution is normally replaced when it is one cycle old, plus the time that the next one takes. */
export const staleAfterS = (status) => 1.5 * status.cycle_s;

export const cautionBanners = (cautions) =>
  cautions.map(({ level, message }) => html("p", { class: level }, `⚠ ${message}.`));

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
  for (const { level, message } of (past ?? latest)?.area.cautions ?? []) {
    yield [level, `${message}.`];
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
