// Calls to the replica that served this page, or to a sibling once that has failed.

const timeoutMs = 15000;
/** A replica that has lost its siblings says so within two seconds. */
const healthTimeoutMs = 3000;

/** Empty for the one that served this page. */
let replica = "";
let consoles = [];
/** Ends the calls to a replica that the page leaves. */
let stay = new AbortController();

export function learnSiblings(urls = []) {
  consoles = urls;
}

/** Says whether it has found one that serves. */
export async function moveToASibling() {
  const from = replica;
  const ifHealthy = async (url) => {
    const response = await fetch(`${url}/v1/health`, { signal: AbortSignal.timeout(healthTimeoutMs) });
    return response.ok ? url : Promise.reject(new Error("it does not serve"));
  };
  const found = await Promise.any(consoles.filter((url) => url !== (from || location.origin)).map(ifHealthy)).catch(() => null);
  if (found && replica === from) {
    replica = found;
    stay.abort(new Error("the page has moved to another replica"));
    stay = new AbortController();
  }
  return replica !== from;
}

export class Refusal extends Error {
  constructor(status, body) {
    super(body.message);
    this.status = status;
    this.body = body;
  }
}

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value.trim()),
  forget: () => sessionStorage.removeItem("token"),
};

async function open(path, patienceMs, { bearer, ...request } = {}) {
  const headers = { Authorization: `Bearer ${bearer || token.get()}` };
  const signal = AbortSignal.any([stay.signal, ...(patienceMs ? [AbortSignal.timeout(patienceMs)] : [])]);
  const response = await fetch(replica + path, { headers, signal, ...request });
  if (!response.ok) {
    throw new Refusal(response.status, await response.json());
  }
  return response;
}

const idNames = ["snapshot", "compared_with", "next"];
const idPattern = new RegExp(`"(${idNames.join("|")})":(\\d{16,})(?=[,}])`, "g");
/** Their keys are centers' names, which may be any word. */
const byCenter = ["equivalent_age_s", "forecast_given_at"];

/** A reviver would take several times as long as the parsing. */
function reviveIds(value) {
  for (const name of idNames.filter((each) => (value[each] ?? null) !== null)) {
    value[name] = BigInt(value[name]);
  }
  for (const name in value) {
    const part = value[name];
    if (part !== null && typeof part === "object" && !byCenter.includes(name)) {
      reviveIds(part);
    }
  }
  return value;
}

/** Snapshot IDs come as BigInt, since a number is exact only up to 2^53. */
export async function get(path, patienceMs = timeoutMs) {
  const text = await (await open(path, patienceMs)).text();
  return reviveIds(JSON.parse(text.replace(idPattern, '"$1":"$2"')));
}

/** Gives null where there is no such thing, or no longer. */
export async function getIfAny(path) {
  try {
    return await get(path);
  } catch (error) {
    if ([404, 410].includes(error.status)) {
      return null;
    }
    throw error;
  }
}

/** `bearer` may be another token than the page's. */
export async function send(method, path, body, bearer = "") {
  return (await open(path, timeoutMs, { method, body, bearer: bearer.trim() })).json();
}

/** For a call that is harmless to repeat. If its replica fails, it is sent to the sibling that the page moves to. */
export async function sendAtAnyReplica(...call) {
  const first = replica;
  try {
    return await send(...call);
  } catch (error) {
    if ((error.status ?? 503) !== 503 || (replica === first && !(await moveToASibling()))) {
      throw error;
    }
    return send(...call);
  }
}

/** The pages of a list of solutions, until they have `count` rows. */
export async function* pages(path, list, count, parameters) {
  const query = new URLSearchParams({ ...parameters, allow_stale: true });
  for (let left = count; left > 0;) {
    query.set("limit", Math.min(left, 1000));
    const page = await get(`${path}?${query}`);
    yield page;
    left = page.next === null ? 0 : left - page[list].length;
    query.set("before", page.next);
  }
}

const otherTabs = new BroadcastChannel("outcomes");

/** EventSource would not send the token. */
async function readStream(decided) {
  const reader = (await open("/v1/events")).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    if (piece.value.includes("data:")) {
      decided();
      otherTabs.postMessage(null);
    }
  }
}

/**
 * Calls `decided` after each outcome, until the stream breaks. A browser opens only six connections to a replica, so
 * one tab holds the stream and tells the others.
 */
export function follow(decided) {
  otherTabs.onmessage = decided;
  return navigator.locks.request("outcomes", () => readStream(decided));
}
