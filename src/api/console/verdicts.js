// What was shown about an outage without a solution, in words.

import { fixed, words, withName } from "./dom.js";

export const percent = (share) => `${fixed(100 * share, 0)}%`;

export function verdict({ reason, margin, unstudied, hurried }) {
  if (unstudied) return `not studied: ${words(unstudied)}`;
  return words(reason) + (hurried ? ", out of time" : "") + (margin === null ? "" : ` at ${percent(margin)}`);
}

export function meaning({ reason, margin, unstudied, hurried }) {
  const meanings = {
    collapse: `the network carries about ${percent(margin)} of this outage, and then its voltages give way`,
    shortfall: "the running units lack the headroom to make up for this outage",
    undetermined: "the search found neither a solution nor a collapse. A solution may exist",
    hurried: "the deadline ended its search. With more time it may have a solution",
    de_energised: "it lies in a part that is dark, so it was not studied",
    island_unsolved: "it lies in an island whose base case has no solution, so it was not studied",
  };
  return meanings[hurried ? "hurried" : (unstudied ?? reason)] ?? "the grid is not known to survive this outage";
}

export const lostPower = ({ lost_load_mw: load, lost_generation_mw: generation }) =>
  `${fixed(load, 1)} MW of load${generation ? ` and ${fixed(generation, 1)} MW of generation` : ""}`;

export const lossColumns = [
  { title: "Lost load", number: true, value: (row) => row.lost_load_mw,
    cell: (row) => `${fixed(row.lost_load_mw, 1)} MW` },
  { title: "Lost generation", number: true, value: (row) => row.lost_generation_mw ?? 0,
    cell: (row) => (row.lost_generation_mw === null ? "" : `${fixed(row.lost_generation_mw, 1)} MW`) },
  { title: "Dark buses", number: true, value: (row) => row.dark_buses },
];

export function weakBuses({ gave_way }, most = 3) {
  const named = gave_way.slice(0, most).map((weak) => withName(weak.bus, weak)).join(", ");
  return gave_way.length > most ? `${named}, …` : named || "–";
}
