// Who must act: the owners of the outages that endanger this center, and the notice for each.

import { byId, count, fixed, html } from "./dom.js";
import { link } from "./links.js";
import { get } from "./replica.js";
import { stageNote } from "./stages.js";
import { Table } from "./table.js";
import { percent } from "./verdicts.js";
import { elementName, excessText } from "./violations.js";

const notice = byId("notice-text");
/** The solution and the owner that the open notice is about. */
let subject = null;

async function writeNotice() {
  const asked = (subject = { ...subject });
  const query = `allow_stale=true&limit=0&center=${encodeURIComponent(asked.center)}&names=${byId("notice-names").checked}`;
  notice.value = "";
  byId("notice-state").textContent = "";
  try {
    const { causes } = await get(`/v1/solutions/${asked.snapshot}/causes?${query}&stage=${asked.isSettled ? "settled" : "instant"}`);
    notice.value = asked === subject ? causes[0].notice : notice.value;
  } catch (error) {
    byId("notice-state").textContent = `It cannot be written: ${error.message}.`;
  }
}

function openNotice(cause) {
  subject = cause;
  byId("notice-title").textContent = `Notice to ${cause.center}`;
  byId("notice-names").checked = false;
  byId("notice").showModal();
  writeNotice();
}

function gravest({ effects: [{ margin, worst, lost_load_mw: lostMw }] }) {
  if (margin !== null) {
    return `collapse at ${percent(margin)}`;
  }
  return worst ? `${excessText(worst)} at ${elementName(worst)}` : `${fixed(lostMw, 1)} MW of load lost`;
}

const table = new Table(byId("causes"), {
  title: "Who must act: the owners of the outages that endanger this center",
  columns: [
    { title: "Owner", value: (cause) => cause.center,
      cell: (cause) => (cause.notice ? cause.center : html("strong", {}, "this center")) },
    { title: "Outages", number: true, value: (cause) => cause.outages, cell: (cause) => count(cause.outages) },
    { title: "Violations here", number: true, value: (cause) => cause.violations, cell: (cause) => count(cause.violations) },
    { title: "The gravest", value: (cause) => cause.rank,
      cell: (cause) => link(gravest(cause) + stageNote(cause), { outage: cause.effects[0].contingency }) },
    { title: "Tell them", value: (cause) => (cause.notice ? 0 : 1),
      cell: (cause) => (cause.notice
        ? html("button", { class: "link", "data-focus": cause.center, onclick: () => openNotice(cause) }, "Write a notice")
        : "") },
  ],
  sortBy: 3, pageSize: 5, text: (cause) => cause.center, none: "No outage is known to endanger this center.",
});

/** `causes` is null if they could not be read. */
export function showCauses({ solution: { snapshot, contingencies, settled }, causes }) {
  const unsolved = (settled ?? contingencies).no_solution;
  const none = unsolved ? `None is listed, but NOTHING IS KNOWN of ${count(unsolved)} outages without a solution.` : undefined;
  table.show(causes?.map((cause, rank) => ({ ...cause, rank, snapshot })) ?? [], causes ? none : "NOT LISTED.");
}

table.show([], "No solution has been read yet.");
byId("notice-names").addEventListener("change", writeNotice);
byId("notice-copy").addEventListener("click", async () => {
  notice.select();
  await navigator.clipboard.writeText(notice.value);
  byId("notice-state").textContent = "Copied.";
});
byId("find-outage").addEventListener("submit", (event) => {
  event.preventDefault();
  link("", { outage: event.target.elements.outage.value.trim() }).click();
});
