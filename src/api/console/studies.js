// Asks for studies, lists them, and points to the newest advisory one while snapshots are refused.

import { byId, clock, count, html, redraw, some, words } from "./dom.js";
import { get, send } from "./replica.js";
import { absenceText, showStudy } from "./study_result.js";
import { Table } from "./table.js";

const header = "table,element,field,value";
const dialog = byId("studies");
const fields = byId("study-form").elements;

let latestSnapshot = null;

/** Shows what goes wrong. The read token starts nothing, so a refusal of it asks for another. */
async function attempt(action) {
  byId("study-problem").textContent = "";
  try {
    await action();
  } catch (error) {
    byId("study-problem").textContent = `${error.message}.`;
    if (error.status === 403) {
      byId("study-token").hidden = false;
      fields.token.focus();
    }
  }
}

async function open(id) {
  await showStudy(id);
  await readList();
}

function kindOf(study) {
  if (study.advisory) {
    return `ADVISORY, without ${some(study.absent)}${study.has_changes ? ", with changes" : ""}`
      + (study.forecast_for ? ", look-ahead" : "");
  }
  return study.forecast_for ? "look-ahead" : "what-if";
}

const list = new Table(byId("study-list"), {
  title: "This center's studies",
  columns: [
    { title: "Asked, UTC", value: (study) => -Date.parse(study.asked_at),
      cell: (study) => html("button",
        { class: "link", "data-focus": study.study, onclick: () => attempt(() => open(study.study)) },
        clock(study.asked_at)) },
    { title: "Snapshot", number: true, value: (study) => study.snapshot, cell: (study) => `${study.snapshot}` },
    { title: "Kind", value: kindOf },
    { title: "Outages", value: (study) => (study.chosen_outages === null ? "all" : count(study.chosen_outages)) },
    { title: "State", value: (study) => study.state + (study.reason ? `: ${words(study.reason)}` : "") },
  ],
  sortBy: 0,
  pageSize: 5,
  none: "None yet.",
});

async function readList() {
  list.show((await get("/v1/studies")).studies);
}

function openDialog(id) {
  fields.snapshot.value = latestSnapshot ?? "";
  if (id) { // What was typed for another study would read as this one's.
    fields.changes.value = fields.outages.value = fields.absent.value = fields.ahead.value = "";
    fields.scope.value = "all";
    fields.scope.dispatchEvent(new Event("change"));
  }
  dialog.showModal();
  attempt(async () => {
    await (id ? open(id) : readList());
    fields.everyCycle.checked = (await get("/v1/advisory")).every_cycle;
    fields.everyCycle.disabled = false;
  });
}

const linesOf = (text, separator = "\n") => text.split(separator).map((line) => line.trim()).filter(Boolean);

/** The snapshot's ID goes as it was typed, since a number is exact only up to 2^53. */
function orderText() {
  const changes = fields.changes.value.trim();
  const order = {
    changes: !changes || /^\W*table\b/i.test(changes) ? changes : `${header}\n${changes}`,
    outages: { all: "all", chosen: linesOf(fields.outages.value), none: [] }[fields.scope.value],
    absent: linesOf(fields.absent.value, ","),
    forecast_for: fields.ahead.value ? new Date(`${fields.ahead.value}Z`).toISOString() : null,
  };
  return `{"snapshot":${BigInt(fields.snapshot.value)},${JSON.stringify(order).slice(1)}`;
}

byId("study-form").addEventListener("submit", (event) => {
  event.preventDefault();
  attempt(async () => open((await send("POST", "/v1/studies", orderText(), fields.token.value)).study));
});

fields.scope.addEventListener("change", () => {
  fields.outages.required = fields.scope.value === "chosen";
  fields.outages.hidden = !fields.outages.required;
});

fields.everyCycle.addEventListener("click", (event) => {
  const body = JSON.stringify({ every_cycle: fields.everyCycle.checked });
  event.preventDefault(); // The box shows only what the center has confirmed.
  attempt(async () => {
    const { next_rank: rank } = await send("GET", "/v1/advisory/rank", undefined, fields.token.value);
    fields.everyCycle.checked = (await send("PUT", `/v1/advisory?rank=${rank}`, body, fields.token.value)).every_cycle;
  });
});

byId("open-studies").addEventListener("click", () => openDialog());

/** After each read of the live state. */
export async function showStudies(latest) {
  latestSnapshot = latest?.solution.snapshot ?? null;
  const { studies } = await get("/v1/studies?advisory=true&limit=20").catch(() => ({ studies: [] }));
  // The age keeps a mistyped ID from staying the newest for ever.
  const isNewer = (study) => !latest || (study.snapshot > latestSnapshot && study.age_s < latest.age_s);
  const newest = studies.find((study) =>
    study.state === "done" && isNewer(study) && !study.has_changes && !study.forecast_for && study.chosen_outages === null);
  redraw(byId("advisory"), newest ? [
    html("strong", {}, "ADVISORY: "),
    `there is an estimate for snapshot ${newest.snapshot}, in which ${absenceText(newest)}. `,
    html("button", { class: "link", "data-focus": "advisory", onclick: () => openDialog(newest.study) }, "Open it"),
  ] : []);
}
