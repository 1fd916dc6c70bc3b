// The instant and the settled stage in one list, for a solution or a study. `settled` is null if there is none.

export const asSettled = (row) => ({ ...row, isSettled: true });
export const stageNote = (row) => (row.isSettled ? ", once settled" : "");

/** The instant stage's rows, and the settled ones that `isSame` as none of them. */
export function bothStages(rows, settledRows = [], isSame = () => true, key = (row) => row.contingency) {
  const instant = new Map(rows.map((row) => [key(row), row]));
  const differs = (row) => !instant.has(key(row)) || !isSame(instant.get(key(row)), row);
  return [...rows, ...settledRows.filter(differs).map(asSettled)];
}

/** The smallest margin first. */
export const unsolvedOutages = (area, settled) => bothStages(area.no_solution, settled?.no_solution)
  .sort((a, b) => (a.margin ?? 2) - (b.margin ?? 2)).map((row, rank) => ({ ...row, rank }));

export const lossesOf = (area, settled) => bothStages(area.losses, settled?.losses,
  (a, b) => Math.abs(a.lost_load_mw - b.lost_load_mw) < 0.05 && a.dark_buses === b.dark_buses);

export const unconnectedOutages = (area, settled) => bothStages(area.unconnected, settled?.unconnected);
