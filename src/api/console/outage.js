// The dialog for one outage: this center before and after it.

import { cautionBanners } from "./alarms.js";
import { moveColumns } from "./devices.js";
import { byId, count, fixed, signed, withName } from "./dom.js";
import { get } from "./replica.js";
import { Table } from "./table.js";
import { lostPower, meaning, percent } from "./verdicts.js";
import { violationColumns } from "./violations.js";

const dialog = byId("outage");
const sections = {
  gaveWay: byId("outage-gave-way"), violations: byId("outage-violations"), moves: byId("outage-moves"),
  ties: byId("outage-ties"),
};
byId("outage-close").addEventListener("click", () => dialog.close());

const megawatts = (title, value, format = fixed) =>
  ({ title, number: true, value, cell: (tie) => format(value(tie), 1) });
const violations = new Table(sections.violations, {
  title: "Violations here", columns: violationColumns, sortBy: 0, pageSize: 8,
  none: "None in this center. Other centers may have some, which only they can see.",
});
const moves = new Table(sections.moves, {
  title: "Devices here that move", columns: moveColumns, sortBy: 1, pageSize: 8, none: "None in this center.",
});
const perUnit = (title, value) => ({ title, number: true, value, cell: (weak) => `${fixed(value(weak), 3)} pu` });
const gaveWay = new Table(sections.gaveWay, {
  title: "Buses here that gave way, the fastest first",
  columns: [
    { title: "Bus", value: (weak) => weak.rank, cell: (weak) => withName(weak.bus, weak) },
    perUnit("Base case", (weak) => weak.base_vm_pu),
    perUnit("Last state that held", (weak) => weak.vm_pu),
  ],
  sortBy: 0, pageSize: 8, none: "None: the collapse is in another center.",
});
const ties = new Table(sections.ties, {
  title: "This center's ties, by change in export",
  columns: [
    { title: "Tie", value: (tie) => withName(tie.id, tie) },
    { title: "To", value: (tie) => tie.peer },
    megawatts("Before MW", (tie) => tie.before.p_mw),
    megawatts("After MW", (tie) => tie.p_mw),
    { title: "Change MW", number: true, value: (tie) => Math.abs(tie.change), cell: (tie) => signed(tie.change, 1) },
    megawatts("Change MVAr", (tie) => tie.q_mvar - tie.before.q_mvar, signed),
  ],
  sortBy: 4, pageSize: 8, none: "This center has no ties.",
});

let opened = 0;

function showTies(after, { solution, area }) {
  const before = new Map(area.ties.map((tie) => [tie.id, tie]));
  const peers =
    new Map(solution.ties.map((tie) => [tie.id, tie.from_center === area.center ? tie.to_center : tie.from_center]));
  const unsolved = new Set(solution.ties.filter((tie) => tie.unsolved).map((tie) => tie.id));
  const rows = after.ties.filter((tie) => !unsolved.has(tie.id))
    .map((tie) => ({ ...tie, peer: peers.get(tie.id) ?? "–", before: before.get(tie.id) }));
  const asExport = (end) => ({ ...end, id: `DC ${end.line}`, p_mw: -end.p_mw, q_mvar: -end.q_mvar });
  const dcLines = after.dc_terminals.map((end, index) => ({ ...asExport(end), before: asExport(area.dc_terminals[index]) }))
    .filter((end, index) => end.peer && area.dc_terminals[index].p_mw !== null);
  ties.show([...rows, ...dcLines].map((tie) => ({ ...tie, change: tie.p_mw - tie.before.p_mw })));
}

function showState(after, reading) {
  showTies(after, reading);
  violations.show(after.violations);
  moves.show(after.moves);
  const loss = after.losses[0];
  const lost = loss
    ? `It ${loss.dark_buses ? `darkens ${count(loss.dark_buses)} of this center's buses, with` : "takes"} ${lostPower(loss)}.`
    : "No bus of this center goes dark.";
  const moved = signed(after.slack_mw - reading.area.slack_mw, 1);
  const doubt = after.connected === false
    ? "NOT CONNECTED to the base case: this state is legal, but other legal states may exist. " : "";
  return `${doubt}${lost} This center's units move by ${moved} MW to share the imbalance.`;
}

/** `reading` is the solution and area that were on the page, so that before and after belong to one snapshot. */
export async function openOutage(key, label, reading, isSettled = false) {
  const ticket = ++opened;
  const snapshot = reading.solution.snapshot;
  const summary = byId("outage-summary");
  const otherStage = byId("outage-stage");
  otherStage.hidden = !reading.settled || reading.area.no_solution.some((entry) => entry.contingency === key);
  otherStage.textContent = isSettled ? "Show it before devices move" : "Show it once settled";
  otherStage.onclick = () => openOutage(key, label, reading, !isSettled);
  byId("outage-cautions").replaceChildren();
  byId("outage-title").textContent = `Outage ${label}${isSettled ? ", settled" : ""}`;
  const unsolved = (isSettled ? reading.settled : reading.area).no_solution.find((entry) => entry.contingency === key);
  const finding = unsolved ? `NO SOLUTION (${unsolved.reason}): ${meaning(unsolved)}. ` : "";
  const collapses = unsolved?.reason === "collapse";
  const say = (text, ...shown) => {
    summary.textContent = `Solution ${snapshot}, key ${key}. ${finding}${text}`;
    Object.values(sections).forEach((section) => (section.hidden = !shown.includes(section)));
    sections.gaveWay.hidden = !collapses;
  };
  gaveWay.show(unsolved?.gave_way.map((weak, rank) => ({ ...weak, rank })) ?? []);
  dialog.showModal();
  if (unsolved && !collapses) {
    say("");
    return;
  }
  say("Reading…");
  try {
    const wanted = collapses ? "last_state=true&lists=ties,dc_terminals" : "lists=ties,dc_terminals,violations,losses,moves";
    const stage = isSettled ? "&stage=settled" : "";
    const state = await get(`/v1/solutions/${snapshot}/area?contingency=${encodeURIComponent(key)}&${wanted}${stage}`);
    if (ticket !== opened) {
      return;
    }
    byId("outage-cautions").replaceChildren(...cautionBanners(state.cautions));
    if (collapses) {
      showTies(state, reading);
      say(`Below is the last state that held, with ${percent(state.share)} of the outage.`, sections.ties);
    } else {
      say(showState(state, reading), sections.violations, sections.ties, state.moves.length > 0 && sections.moves);
    }
  } catch (error) {
    if (ticket === opened) {
      say(`Its state cannot be shown: ${error.message}.`);
    }
  }
}
