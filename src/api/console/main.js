// Signs in, and keeps the page up to date.

import "./access.js";
import { oldAfterS, showAlarms, staleAfterS } from "./alarms.js";
import { showCauses } from "./causes.js";
import { showConstraints } from "./constraints.js";
import { age, byId, clock, dateAndClock, html, some } from "./dom.js";
import { openOutageNamed, showFindings, showTiles } from "./findings.js";
import "./handover.js";
import { openHistory } from "./history.js";
import { soundAlarms, soundIfOld } from "./horn.js";
import { showMap } from "./map.js";
import { showMeasurements } from "./measurements.js";
import { ageOf, now, readLiveList, readTheRest, withAreas } from "./reading.js";
import { follow, get, getIfAny, learnSiblings, moveToASibling, Refusal, token } from "./replica.js";
import { showSnapshots } from "./snapshots.js";
import { showStudies } from "./studies.js";
import { extendTrend, openTrend } from "./trend.js";

// Outcomes arrive as events. Polling is for who is in reach, and for a stream that has silently died.
const pollMs = 3000;
/** A replica that is paused holds up the page for so long. */
const statusTimeoutMs = 6000;

/**
 * `latest` is the answer for the latest solution, with this center's `area` and the time `readAt`. `past` is that for a
 * solution which the operator has opened in its place, with its `list` of constraints. `live` is the live list.
 */
const view = { status: null, latest: null, past: null, live: null, problem: null, liveProblem: null };
/** The parameters of a link that is yet to be followed. */
let asked = null;
/** Since a solution was shown. It may be another federation's. */
let hasNewToken = false;

function upgradeNote({ active, next, held_back_by: replicas }) {
  if (next === null) {
    return "";
  }
  const state = replicas.length ? `is held back by ${some(replicas)}` : "begins with the next solution";
  return `The federation uses protocol ${active}. Protocol ${next} ${state}.`;
}

function tick() {
  const { status, latest } = view;
  const ageS = latest && ageOf(latest);
  const alarmed = showAlarms(view, ageS);
  if (status && view.live) {
    soundIfOld(ageOf(view.live) > oldAfterS(status));
  }
  document.body.classList.toggle("past", view.past !== null);
  if (view.past) {
    const { snapshot, measured_at: time } = view.past.solution;
    byId("solution").replaceChildren("Held at solution ", html("strong", {}, `${snapshot}`),
      `, measured ${dateAndClock(time)} UTC`);
  } else if (latest) {
    byId("solution").replaceChildren("Solution ", html("strong", {}, `${latest.solution.snapshot}`), ", measured ",
      html("strong", { class: ageS > staleAfterS(status) ? "alarm-text" : "" }, age(ageS)), " ago ",
      html("span", { class: "quiet" }, `at ${clock(latest.solution.measured_at)} UTC`));
  }
  if (status) {
    byId("center").textContent = status.center;
    byId("link").textContent = `replica ${status.replica} · ${view.problem ? "not updating" : view.past ? "held" : "live"}`;
    byId("upgrade").textContent = upgradeNote(status.protocol);
  }
  document.title = `${alarmed ? "⚠ " : ""}Tieline ${status?.center ?? ""}`;
}

/** After a restore, or with another federation at this address. Only a stale answer can go back in one history. */
function isOfAnotherHistory(latest, shown) {
  if (latest?.solution.snapshot === shown.snapshot) {
    return latest.solution.digest !== shown.digest;
  }
  return !latest || (latest.solution.snapshot < shown.snapshot && !latest.possibly_stale);
}

async function takeLatest(latest) {
  if (view.latest && (hasNewToken || isOfAnotherHistory(latest, view.latest.solution))) {
    location.reload(); // Nothing on the page can be kept, or compared with.
    return;
  }
  if (!latest || latest.solution.snapshot < view.latest?.solution.snapshot) {
    return;
  }
  const { snapshot } = latest.solution;
  latest.readAt = now();
  view.latest = snapshot === view.latest?.solution.snapshot ? { ...view.latest, ...latest }
    : await withAreas(latest, view.latest === null);
}

let drawn = null;

function draw() {
  const shown = view.past ?? view.latest;
  if (shown && shown.area !== drawn) {
    drawn = shown.area;
    showCauses(shown);
    showMeasurements(shown);
    showFindings(shown);
  }
  if (shown) {
    showTiles(shown, !view.past && view.live?.source === "estimate" ? view.live : null);
  }
  showConstraints(view.past ? view.past.list : view.live);
  if (view.status) {
    showMap(view);
  }
  tick();
}

let isCompleting = false;

async function complete() {
  const shown = view.past ?? view.latest;
  if (shown && !isCompleting) {
    isCompleting = true;
    const hasMore = await readTheRest(shown).catch(() => false); // The next poll tries again.
    isCompleting = false;
    if (hasMore && shown.area === drawn) {
      showFindings(shown);
    }
  }
}

async function openSolution(id) {
  const answer = id === "latest" ? null : await get(`/v1/solutions/${encodeURIComponent(id)}?allow_stale=true`);
  const list = answer && get(`/v1/solutions/${answer.solution.snapshot}/constraints?allow_stale=true`);
  view.past = answer && Object.assign(...await Promise.all([withAreas(answer), list.then((read) => ({ list: read }))]));
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  draw();
  complete();
}

function showSystem(isWanted) {
  byId("open-system").ariaPressed = isWanted;
  byId("system").hidden = !isWanted;
  byId("desk").hidden = isWanted;
}

/** Opens what the last link has asked for. */
async function obeyLink() {
  const { solution, outage, stage, page, branch, bus, numbered_as: numberedAs } = asked ?? {};
  asked = null;
  try {
    if (solution) {
      await openSolution(solution);
    }
    if (outage) {
      openOutageNamed(outage, stage === "settled");
    }
    if (page) {
      showSystem(page === "system");
    }
    if (branch || bus) {
      openTrend(branch ? "branch" : "bus", branch ?? bus, view, numberedAs);
    }
  } catch (error) {
    openHistory(`Solution ${solution} cannot be shown: ${error.message}.`);
  }
}

function askForToken(problem) {
  token.forget();
  hasNewToken = view.latest !== null;
  document.querySelectorAll("main, nav").forEach((part) => (part.hidden = true));
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  byId("sign-in").hidden = false;
  byId("sign-in-problem").textContent = problem;
  byId("token").focus();
}

/** A replica that does not serve still describes itself, and may have a solution. What it said of snapshots stays. */
async function readOneStatus() {
  try {
    return await get("/v1/status", statusTimeoutMs);
  } catch (error) {
    if (error.body?.centers) {
      const { pending, recent, refusal } = view.status ?? error.body;
      return { ...error.body, pending, recent, refusal };
    }
    throw error;
  }
}

/** Null if the page has moved to a sibling. */
async function readStatus() {
  try {
    const status = await readOneStatus();
    learnSiblings(status.consoles);
    return !status.healthy && await moveToASibling() ? null : status;
  } catch (error) {
    if ((error.status ?? 503) === 503 && await moveToASibling()) {
      return null;
    }
    throw error;
  }
}

/** One at a time. Whatever happens during it brings one more. */
function inTurn(task) {
  let [isRunning, isWanted] = [false, false];
  return async () => {
    isWanted = true;
    while (isWanted && !isRunning && token.get()) {
      [isWanted, isRunning] = [false, true];
      await task().finally(() => (isRunning = false));
    }
  };
}

/** An alarm waits for nothing else that the page reads. */
const refreshLiveList = inTurn(async () => {
  try {
    const list = await readLiveList(view.live);
    if (list?.constraints !== view.live?.constraints || !list) {
      soundAlarms(list);
    }
    [view.live, view.liveProblem] = [list, null];
  } catch (error) {
    view.liveProblem = error.message;
  }
  draw();
});

async function read() {
  try {
    const latest = getIfAny("/v1/solutions/latest?allow_stale=true");
    latest.catch(() => {}); // If the status fails too, that is the failure to show.
    const status = await readStatus();
    if (!status) {
      refresh();
      return;
    }
    view.status = status;
    showSnapshots(view.status);
    await takeLatest(await latest);
    view.problem = view.status.healthy ? null : `${view.status.message}.`;
  } catch (error) {
    if (error.status === 401) {
      askForToken("That token is not one of this center's.");
      return;
    }
    view.problem = error instanceof Refusal ? `${error.message}.`
      : "this replica does not answer, and no sibling serves.";
  }
  byId("sign-in").hidden = true;
  document.querySelectorAll("main, nav").forEach((part) => (part.hidden = false));
  draw();
  extendTrend(view.latest);
  showStudies(view.latest);
  obeyLink();
  complete();
}

let following = false;

const refreshTheRest = inTurn(async () => {
  await read();
  if (!following && !view.problem && token.get()) {
    following = true;
    follow(refresh).catch(() => {}).finally(() => (following = false)); // The next poll shows why it broke.
  }
});

function refresh() {
  refreshLiveList();
  refreshTheRest();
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
  asked = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const given = asked.token ?? token.get();
  history.replaceState(null, "", location.pathname);
  given ? signIn(given) : askForToken("");
}

byId("open-system").addEventListener("click", () => showSystem(byId("system").hidden));
addEventListener("acknowledged", refreshLiveList);
byId("open-history").addEventListener("click", () => openHistory());
byId("open-trend").addEventListener("click", () => openTrend("branch", "", view));

followLink();
addEventListener("hashchange", followLink);
setInterval(refresh, pollMs);
setInterval(tick, 500);
