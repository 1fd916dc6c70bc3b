// Calls to the replica that served this page.

const timeoutMs = 15000;

export class Refusal extends Error {
  constructor(status, body) {
    super(body.message);
    this.status = status;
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

export async function get(path) {
  return (await open(path, AbortSignal.timeout(timeoutMs))).json();
}

/** Calls `decided` after each outcome, until the stream breaks. EventSource would not send the token. */
export async function follow(decided) {
  const reader = (await open("/v1/events")).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    if (piece.value.includes("data:")) {
      decided();
    }
  }
}
