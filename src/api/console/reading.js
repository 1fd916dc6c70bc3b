// Reads what the page shows of one solution.

import { get, getIfAny } from "./replica.js";
import { bothStages } from "./stages.js";

const areaLists = "ties,dc_terminals,contingencies,no_solution,unconnected,losses,devices,moves,measurements";
/** Of each kind of alarm. When somebody waits, the worst are shown at once, and the rest follow. */
const firstRows = 500;

export const now = () => ({ steady: performance.now(), wall: Date.now() });

/** By whichever clock says more: the monotonic one stops while the computer sleeps, and the other can be set back. */
export const ageOf = ({ age_s: ageS, readAt }) =>
  ageS + Math.max(performance.now() - readAt.steady, Date.now() - readAt.wall) / 1000;

const alarmsPath = (snapshot, stage) => `/v1/solutions/${snapshot}/alarms?allow_stale=true&stage=${stage}`;

async function readArea(snapshot, stage, isHurried) {
  const [area, { alarms, violations, unlisted }] = await Promise.all([
    get(`/v1/solutions/${snapshot}/area?allow_stale=true&stage=${stage}&lists=${areaLists}`),
    get(alarmsPath(snapshot, stage) + (isHurried ? `&limit=${firstRows}` : "")),
  ]);
  return { ...area, alarms, violations, unlisted, mayHaveMore: isHurried && violations.length >= firstRows };
}

/** Null if there are too many violations to list. */
async function readCauses(snapshot, hasSettled) {
  const read = async (stage) => (await get(`/v1/solutions/${snapshot}/causes?allow_stale=true&limit=1&stage=${stage}`)).causes;
  const figures = ({ outages, violations, effects }) => JSON.stringify([outages, violations, effects]);
  const margin = (cause) => cause.effects[0].margin ?? 2;
  try {
    const [instant, settled] = await Promise.all([read("instant"), hasSettled ? read("settled") : []]);
    return bothStages(instant, settled, (a, b) => figures(a) === figures(b), (cause) => cause.center)
      .sort((a, b) => margin(a) - margin(b));
  } catch (error) {
    if (error.status === 413) {
      return null;
    }
    throw error;
  }
}

/** It reads the rows only if they differ from those of `shown`. Null while there is no solution. */
export async function readLiveList(shown) {
  const path = "/v1/constraints?allow_stale=true";
  const head = shown && await getIfAny(`${path}&limit=0`);
  const isSame = head && head.revision === shown.revision && head.snapshot === shown.snapshot;
  const list = isSame ? { ...head, constraints: shown.constraints } : await getIfAny(path);
  return list && { ...list, readAt: now() };
}

/** Adds this center's `area` and `causes` to a solution's answer, and `settled`: that of the settled stage, or null. */
export async function withAreas(answer, isHurried = true) {
  const { snapshot, settled: hasSettled } = answer.solution;
  const [area, settled, causes] = await Promise.all([readArea(snapshot, "instant", isHurried),
    hasSettled ? readArea(snapshot, "settled", isHurried) : null, readCauses(snapshot, hasSettled)]);
  return { ...answer, area, settled, causes };
}

/** Reads the violations that were left for later, and says whether there were any. */
export async function readTheRest({ area, settled }) {
  const partial = [area, settled].filter((each) => each?.mayHaveMore);
  for (const each of partial) {
    const { violations } = await get(alarmsPath(each.snapshot, each.stage));
    Object.assign(each, { violations, mayHaveMore: false });
  }
  return partial.length > 0;
}
