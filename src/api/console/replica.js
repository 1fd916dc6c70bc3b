// Calls to the replica that served this page.

const timeoutMs = 15000;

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

async function open(path, signal) {
  const response = await fetch(path, { headers: { Authorization: `Bearer ${token.get()}` }, signal });
  if (!response.ok) {
    throw new Refusal(response.status, await response.json());
  }
  return response;
}

/** Snapshot IDs come as BigInt, since a number is exact only up to 2^53. */
export async function get(path) {
  const text = await (await open(path, AbortSignal.timeout(timeoutMs))).text();
  return JSON.parse(text.replace(/"snapshot":(\d+)/g, '"snapshot":"$1"'),
    (key, value) => (key === "snapshot" && value !== null ? BigInt(value) : value));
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
