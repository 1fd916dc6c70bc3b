// How violations are ranked and shown.

import { fixed, html, readable, signed, withName } from "./dom.js";
import { link } from "./links.js";

const isFlow = (found) => found.kind === "flow";
const amount = (found, value) => (isFlow(found) ? `${fixed(value, 1)} ${found.unit}` : `${fixed(value, 4)} pu`);

export const elementName = (found) => `${isFlow(found) ? "branch" : "bus"} ${withName(found.element, found)}`;

/** Where it is: a branch's ends, or a bus's substation. */
export function placeOf(found) {
  const end = (bus, name) => (bus === null ? "the border" : (readable(name) ?? bus));
  return isFlow(found) ? `${end(found.from_bus, found.from_name)} to ${end(found.to_bus, found.to_name)}`
    : (found.substation ?? found.voltage_level ?? "");
}

function limitText(found) {
  if (found.end === undefined) {
    return amount(found, found.limit);
  }
  const name = found.limit_label ?? readable(found.limit_name) ?? `limit ${found.limit_element}`;
  return `${amount(found, found.limit)} (${name}, ${found.end} end; ${fixed(found.allowed_s, 0)} s allowed)`;
}

/** How far past its limit, in the steps by which a violation counts as worse: 2% of a rating, or 0.005 pu. */
function severity(found) {
  const excess = Math.abs(found.value - found.limit);
  return isFlow(found) ? excess / found.limit / 0.02 : excess / 0.005;
}

/** One outage can cause hundreds, which would hide all the others. */
export function worstOfEachOutage(violations) {
  const worst = new Map();
  for (const found of violations) {
    if (!worst.has(found.contingency) || severity(found) > severity(worst.get(found.contingency))) {
      worst.set(found.contingency, found);
    }
  }
  return [...worst.values()];
}

export function excessText(found) {
  return isFlow(found) ? `${signed(100 * (found.value / found.limit - 1), 1)}%`
    : `${signed(found.value - found.limit, 4)} pu`;
}

const doubts = {
  no_solution: "the outage has no solution",
  outage_removed: "the outage has left the list",
  not_solved_here: "it is dark or unsolved",
  in_base_case: "it is violated in the base case",
  darkens_buses: "the outage darkens buses",
  too_many: "too many to list",
  element_removed: "the model no longer has it",
  limit_removed: "it no longer has that limit",
  estimated: "an estimate cannot show that",
};

export const violationColumns = [
  { title: "Past limit", number: true, value: severity, cell: (found) => html("strong", {}, excessText(found)) },
  {
    title: "Element",
    value: elementName,
    cell: (found) => [
      link(elementName(found), { [isFlow(found) ? "branch" : "bus"]: found.element,
        ...(found.numberedAs && { numbered_as: found.numberedAs }) }),
      ...(found.isNew ? [html("span", { class: "badge" }, "NEW")] : []),
      ...(found.alarm === "cleared" ? [html("span", { class: "quiet" }, " (cleared)")] : []),
      ...(found.why ? [html("span", { class: "caution-text" }, ` (not known: ${doubts[found.why]})`)] : []),
      ...(found.standing ? [html("span", { class: "quiet" }, " (standing)")] : []),
    ],
  },
  { title: "Before", number: true, value: (found) => found.base_value,
    cell: (found) => amount(found, found.base_value) },
  { title: "After", number: true, value: (found) => found.value,
    cell: (found) => (found.contingency ? amount(found, found.value) : "–") },
  { title: "Limit", number: true, value: (found) => found.limit, cell: limitText },
  { title: "Where", value: placeOf },
];
