// Signs in, and keeps the page up to date.

import { showAlarms, staleAfterS } from "./alarms.js";
import { age, byId, html } from "./dom.js";
import { showFindings } from "./findings.js";
import { showMap } from "./map.js";
import { follow, get, Refusal, token } from "./replica.js";
import { showSnapshots } from "./snapshots.js";

// Outcomes arrive as events. Polling is for who is in reach, and for a stream that has silently died.
const pollMs = 3000;
const areaLists = "ties,contingencies,no_solution,unconnected,losses,unsolved_buses,devices,moves";

/** `latest` is the answer for the latest solution, with this center's `area` and the time `readAt`. */
const view = { status: null, latest: null, problem: null };
/** Since a solution was shown. It may be another federation's. */
let hasNewToken = false;

function upgradeNote({ active, next, held_back_by: replicas }) {
  if (next === null) {
    return "";
  }
  const state = replicas.length ? `is held back by ${replicas.join(", ")}` : "begins with the next solution";
  return `The federation uses protocol ${active}. Protocol ${next} ${state}.`;
}

function tick() {
  const { status, latest } = view;
  // Whichever clock says more: the monotonic one stops while the computer sleeps, and the other can be set back.
  const sinceMs = latest && Math.max(performance.now() - latest.readAt.steady, Date.now() - latest.readAt.wall);
  const ageS = latest && latest.age_s + sinceMs / 1000;
  const alarmed = showAlarms(view, ageS);
  if (latest) {
    byId("solution").replaceChildren("Solution ", html("strong", {}, `${latest.solution.snapshot}`), ", measured ",
      html("strong", { class: ageS > staleAfterS(status) ? "alarm-text" : "" }, age(ageS)), " ago ",
      html("span", { class: "quiet" }, `at ${new Date(latest.solution.measured_at).toISOString().slice(11, 19)} UTC`));
  }
  if (status) {
    byId("center").textContent = status.center;
    byId("link").textContent = `replica ${status.replica} · ${view.problem ? "not updating" : "live"}`;
    byId("upgrade").textContent = upgradeNote(status.protocol);
  }
  document.title = `${alarmed ? "⚠ " : ""}Tieline ${status?.center ?? ""}`;
}

/** Gives null where there is no such thing, or no longer. */
async function getIfAny(path) {
  try {
    return await get(path);
  } catch (error) {
    if ([404, 410].includes(error.status)) {
      return null;
    }
    throw error;
  }
}

/** If there are too many violations to list, it has the base case's alone, and the replica's words as `unlisted`. */
async function readArea(snapshot, stage = "") {
  const path = `/v1/solutions/${snapshot}/area?allow_stale=true${stage}&lists=${areaLists}`;
  try {
    return await get(`${path},violations`);
  } catch (error) {
    if (error.status !== 413) {
      throw error;
    }
    const area = await get(`${path},base_violations`);
    return { ...area, violations: area.base_violations, unlisted: error.message };
  }
}

/** It only marks what is new, so no failure to read it holds the latest solution back. */
async function previousArea(snapshot) {
  const before = view.status.recent.find((state) => state.state === "published" && state.snapshot < snapshot);
  if (!before || before.snapshot === view.latest?.area.snapshot) {
    return view.latest?.area.unlisted ? null : view.latest?.area ?? null;
  }
  return get(`/v1/solutions/${before.snapshot}/area?lists=violations&allow_stale=true`).catch(() => null);
}

/** After a restore, or with another federation at this address. Only a stale answer can go back in one history. */
function isOfAnotherHistory(latest, shown) {
  if (latest?.solution.snapshot === shown.snapshot) {
    return latest.solution.digest !== shown.digest;
  }
  return !latest || (latest.solution.snapshot < shown.snapshot && !latest.possibly_stale);
}

async function readLatest() {
  const latest = await getIfAny("/v1/solutions/latest?allow_stale=true");
  if (view.latest && (hasNewToken || isOfAnotherHistory(latest, view.latest.solution))) {
    location.reload(); // Nothing on the page can be kept, or compared with.
    return;
  }
  if (!latest || latest.solution.snapshot < view.latest?.solution.snapshot) {
    return;
  }
  const { snapshot } = latest.solution;
  latest.readAt = { steady: performance.now(), wall: Date.now() };
  if (snapshot === view.latest?.solution.snapshot) {
    latest.area = view.latest.area;
  } else {
    const [area, previous, settled] = await Promise.all([readArea(snapshot), previousArea(snapshot),
      latest.solution.settled ? readArea(snapshot, "&stage=settled") : null]);
    latest.area = area;
    showFindings(latest, previous, settled);
  }
  view.latest = latest;
}

function askForToken(problem) {
  token.forget();
  hasNewToken = view.latest !== null;
  document.querySelector("main").hidden = true;
  byId("sign-in").hidden = false;
  byId("sign-in-problem").textContent = problem;
  byId("token").focus();
}

/** A replica that does not serve still describes itself, and may have a solution. What it said of snapshots stays. */
async function readStatus() {
  try {
    return await get("/v1/status");
  } catch (error) {
    if (error.body?.centers) {
      const { pending, recent, refusal } = view.status ?? error.body;
      return { ...error.body, pending, recent, refusal };
    }
    throw error;
  }
}

async function read() {
  try {
    view.status = await readStatus();
    showSnapshots(view.status);
    await readLatest();
    view.problem = view.status.healthy ? null : `${view.status.message}.`;
  } catch (error) {
    if (error.status === 401) {
      askForToken("That token is not one of this center's.");
      return;
    }
    view.problem = error instanceof Refusal ? `${error.message}.`
      : "this replica does not answer. Open a sibling's console.";
  }
  if (view.status) {
    showMap(view);
  }
  byId("sign-in").hidden = true;
  document.querySelector("main").hidden = false;
  tick();
}

let reading = false;
let wanted = false;
let following = false;

/** One read at a time. Whatever happens during it brings one more. */
async function refresh() {
  wanted = true;
  while (wanted && !reading && token.get()) {
    [wanted, reading] = [false, true];
    await read().finally(() => (reading = false));
    if (!following && !view.problem && token.get()) {
      following = true;
      follow(refresh).catch(() => {}).finally(() => (following = false)); // The next poll shows why it broke.
    }
  }
}

function signIn(value) {
  if (/^\s*[!-~]+\s*$/.test(value)) {
    token.set(value);
    refresh();
  } else {
    askForToken("A token is one word of letters and digits.");
  }
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value);
  byId("token").value = "";
});

/** A link may carry the token after its #, which browsers never send. */
function followLink() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token") ?? token.get();
  history.replaceState(null, "", location.pathname);
  given ? signIn(given) : askForToken("");
}

followLink();
addEventListener("hashchange", followLink);
setInterval(refresh, pollMs);
setInterval(tick, 500);
