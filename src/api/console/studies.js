// Asks for studies and reliefs, and lists them. Points to those that others share, and to the newest advisory one while
// snapshots are refused.

import { byId, clock, count, html, redraw, some, words } from "./dom.js";
import { get, send } from "./replica.js";
import { absenceText, hideStudy, showStudy } from "./study_result.js";
import { Table } from "./table.js";
import { elementName } from "./violations.js";

const header = "table,element,field,value";
const dialog = byId("studies");
const fields = byId("study-form").elements;

/** A banner points to a study that another center has shared for so long, or until it is opened in this tab. */
const pointedToMs = 3600e3;

let latestSnapshot = null;
/** What the form is to relieve, or null. */
let relieving = null;
/** Studies that other centers have shared. */
let shared = [];
const opened = new Set(JSON.parse(sessionStorage.getItem("opened studies")));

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

function setScope(scope) {
  fields.scope.value = scope;
  fields.scope.dispatchEvent(new Event("change"));
}

/** `wanted` is the request's `relieve`, and `words` say it. */
function setRelieving(wanted = null, words = "") {
  relieving = wanted;
  fields.scope.options[0].textContent = wanted ? "Only that state" : "Every center's outages";
  byId("study-relieves").replaceChildren(...(wanted ? [html("strong", {}, `Relieve ${words} `),
    html("a", { href: "#", onclick: (event) => (event.preventDefault(), setRelieving()) }, "Make it a plain study")] : []));
}

/** What was typed for another study would read as this one's. */
function clearForm(snapshot) {
  for (const name of ["changes", "outages", "absent", "ahead", "with", "share"]) {
    fields[name].value = "";
  }
  fields.snapshot.value = snapshot ?? "";
  setScope("all");
  setRelieving();
}

function nextSteps(study) {
  const step = (words, focus, prepare) => html("button", { onclick: () => {
    clearForm(study.snapshot);
    fields.ahead.value = study.forecast_for?.slice(0, -1) ?? "";
    prepare();
    dialog.scrollTop = 0;
    focus.focus();
  } }, words);
  const takePlan = () => {
    fields.changes.value = study.relief.plan.changes;
    fields.with.value = study.with ?? "";
  };
  const askForHelp = () => {
    const { kind, element, contingency, stage } = study.relief;
    takePlan();
    setRelieving({ kind, element, contingency, stage, plan: false }, `${elementName(study.relief)}, after these changes.`);
  };
  return [
    study.relief?.plan?.moves.length && step("Study the plan against every outage", fields.changes, takePlan),
    study.relief?.plan && !study.relief.cured && step("Ask the neighbours for help", fields.share, askForHelp),
    study.title !== null && step("Add our changes to it", fields.changes, () => (fields.with.value = study.study)),
  ].filter(Boolean);
}

async function open(id) {
  opened.add(id);
  sessionStorage.setItem("opened studies", JSON.stringify([...opened].slice(-1000)));
  pointToShared();
  const study = await showStudy(id);
  if (study) {
    byId("study-actions").replaceChildren(...nextSteps(study));
  }
  await readList();
}

function kindOf(study) {
  if (study.advisory) {
    return `ADVISORY, without ${some(study.absent)}${study.has_changes ? ", with changes" : ""}`
      + (study.forecast_for ? ", look-ahead" : "");
  }
  return study.has_relief ? "relief" : study.forecast_for ? "look-ahead" : "what-if";
}

const titleOf = (study) => html("bdi", { class: "title" }, study.title);

const list = new Table(byId("study-list"), {
  title: "This center's studies, and shared ones",
  columns: [
    { title: "Asked, UTC", value: (study) => -Date.parse(study.asked_at),
      cell: (study) => html("button",
        { class: "link", "data-focus": study.study, onclick: () => attempt(() => open(study.study)) },
        clock(study.asked_at)) },
    { title: "Snapshot", number: true, value: (study) => study.snapshot, cell: (study) => `${study.snapshot}` },
    { title: "Kind", value: kindOf },
    { title: "Outages", value: (study) => (study.chosen_outages === null ? "all" : count(study.chosen_outages)) },
    { title: "State", value: (study) => study.state + (study.reason ? `: ${words(study.reason)}` : "") },
    { title: "Shared", value: (study) => study.title ?? "",
      cell: (study) => (study.title === null ? "" : [`by ${study.asker}: `, titleOf(study)]) },
  ],
  sortBy: 0,
  pageSize: 5,
  none: "None yet.",
});

async function readList() {
  list.show((await get("/v1/studies")).studies);
}

function openDialog(begin) {
  dialog.showModal();
  attempt(async () => {
    await readList();
    fields.everyCycle.checked = (await get("/v1/advisory")).every_cycle;
    fields.everyCycle.disabled = false;
    await begin?.();
  });
}

function openStudy(id) {
  clearForm(latestSnapshot);
  openDialog(() => open(id));
}

/** `row` is a constraint of that snapshot's solution. It is relieved in the state that violates it. */
export function relieve(snapshot, row, outageTitle) {
  const contingency = row.level === "now" ? null : row.contingency;
  clearForm(snapshot);
  hideStudy();
  setRelieving({ kind: row.kind, element: row.element, contingency, stage: contingency && row.stage },
    `${row.title} ${contingency ? `after the outage of ${outageTitle}` : "in the base case"}.`);
  openDialog(start);
}

const linesOf = (text, separator = "\n") => text.split(separator).map((line) => line.trim()).filter(Boolean);

/** The snapshot's ID goes as it was typed, since a number is exact only up to 2^53. */
function orderText() {
  const changes = fields.changes.value.trim();
  const order = {
    changes: !changes || /^\W*table\b/i.test(changes) ? changes : `${header}\n${changes}`,
    outages: { all: relieving ? null : "all", chosen: linesOf(fields.outages.value), none: [] }[fields.scope.value],
    absent: linesOf(fields.absent.value, ","),
    forecast_for: fields.ahead.value ? new Date(`${fields.ahead.value}Z`).toISOString() : null,
    relieve: relieving,
    with: fields.with.value.trim() || null,
    share: fields.share.value.trim() || null,
  };
  return `{"snapshot":${BigInt(fields.snapshot.value)},${JSON.stringify(order).slice(1)}`;
}

async function start() {
  await open((await send("POST", "/v1/studies", orderText(), fields.token.value)).study);
}

byId("study-form").addEventListener("submit", (event) => {
  event.preventDefault();
  attempt(start);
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

byId("open-studies").addEventListener("click", () => {
  fields.snapshot.value = (!fields.with.value && !relieving && latestSnapshot) || fields.snapshot.value;
  openDialog();
});

function pointToShared() {
  const [newest, ...others] = shared.filter((study) => !opened.has(study.study) && Date.now() - Date.parse(study.asked_at) < pointedToMs);
  redraw(byId("shared"), newest ? [
    html("strong", {}, "SHARED STUDY "), `by ${newest.asker}: `, titleOf(newest), " ",
    html("button", { class: "link", "data-focus": "shared", onclick: () => openStudy(newest.study) }, "See what it does here"),
    others.length ? ` (${count(others.length)} more)` : "",
  ] : []);
}

/** After each read of the live state. */
export async function showStudies(latest) {
  latestSnapshot = latest?.solution.snapshot ?? null;
  const listed = async (kind) => (await get(`/v1/studies?${kind}=true&limit=20`).catch(() => ({ studies: [] }))).studies;
  const [studies, titled] = await Promise.all([listed("advisory"), listed("shared")]);
  shared = titled.filter((study) => study.state === "done" && study.not_assessed.includes(study.asker));
  pointToShared();
  // The age keeps a mistyped ID from staying the newest for ever.
  const isNewer = (study) => !latest || (study.snapshot > latestSnapshot && study.age_s < latest.age_s);
  const newest = studies.find((study) =>
    study.state === "done" && isNewer(study) && !study.has_changes && !study.forecast_for && study.chosen_outages === null);
  redraw(byId("advisory"), newest ? [
    html("strong", {}, "ADVISORY: "),
    `there is an estimate for snapshot ${newest.snapshot}, in which ${absenceText(newest)}. `,
    html("button", { class: "link", "data-focus": "advisory", onclick: () => openStudy(newest.study) }, "Open it"),
  ] : []);
}
