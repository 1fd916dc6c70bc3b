// The dialog that tells the next shift what was raised, for how long, and who acknowledged it.

import { doubts, peakText } from "./constraints.js";
import { age, byId, dateAndClock, html } from "./dom.js";
import { get } from "./replica.js";
import { Table } from "./table.js";

const shiftMs = 8 * 3600 * 1000;
const states = ["unacknowledged", "returned", "acknowledged", "ended"];
const since = byId("handover-since");

const said = (alarm) =>
  alarm.acknowledgements.map(({ by, time, note }) => `${by}, ${dateAndClock(time)}${note ? `: ${note}` : ""}`);
const stateOf = (alarm) =>
  [alarm.alarm, alarm.why && doubts[alarm.why], alarm.only_estimated && "raised by an estimate"].filter(Boolean).join("; ");

const table = new Table(byId("handover-list"), {
  title: "Alarms that stand, or have ended since then",
  columns: [
    { title: "Alarm", value: (alarm) => states.indexOf(alarm.alarm), cell: stateOf },
    { title: "Element", value: (alarm) => alarm.title },
    { title: "Since, UTC", number: true, value: (alarm) => alarm.since, cell: (alarm) => dateAndClock(alarm.since) },
    { title: "Open for", number: true, value: (alarm) => alarm.duration_s, cell: (alarm) => age(alarm.duration_s) },
    { title: "Raised", number: true, value: (alarm) => alarm.times_raised },
    { title: "At worst", value: (alarm) => peakText(alarm.peak_now ?? alarm.peak_after_outage),
      cell: (alarm) => [alarm.peak_now, alarm.peak_after_outage].filter(Boolean).map((peak) => html("div", {}, peakText(peak))) },
    { title: "Acknowledged", value: (alarm) => said(alarm).join(" "), cell: (alarm) => said(alarm).map((text) => html("div", {}, text)) },
  ],
  sortBy: 0, pageSize: 12, text: (alarm) => `${alarm.title} ${stateOf(alarm)} ${said(alarm).join(" ")}`, none: "None.",
  views: {
    "All alarms": (alarms) => alarms,
    "Raised since then": (alarms) => alarms.filter((alarm) => Date.parse(alarm.since) >= Date.parse(`${since.value}Z`)),
    "With a note": (alarms) => alarms.filter((alarm) => alarm.acknowledgements.some(({ note }) => note)),
  },
});

const gap = html("p", { id: "handover-gap", class: "caution-text" });
byId("handover-list").before(gap);

let opened = 0;

async function read() {
  const ticket = ++opened;
  table.show([], "Reading…");
  gap.hidden = true;
  const answer = await get(`/v1/constraints/handover?since=${new Date(`${since.value}Z`).toISOString()}`)
    .catch((error) => ({ alarms: [], problem: `It cannot be read: ${error.message}.` }));
  if (ticket === opened) {
    table.show(answer.alarms, answer.problem);
    gap.hidden = !answer.incomplete_until;
    gap.textContent = gap.hidden ? "" : `⚠ INCOMPLETE: alarms up to ${dateAndClock(answer.incomplete_until)} UTC may be missing.`;
  }
}

since.addEventListener("change", () => since.value && read());
byId("open-handover").addEventListener("click", () => {
  since.value ||= new Date(Date.now() - shiftMs).toISOString().slice(0, 16);
  byId("handover").showModal();
  read();
});
