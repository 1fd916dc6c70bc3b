// The dialog for who did what and, with an admin token, for who may.

import { byId, dateAndClock, html } from "./dom.js";
import { get, send } from "./replica.js";
import { Table } from "./table.js";

const form = byId("token-form").elements;
const pathOf = (name) => `/v1/tokens/${encodeURIComponent(name)}`;

function resultOf({ status, result }) {
  if (status === 0) {
    return "unknown";
  }
  return status < 300 ? result || "done" : html("span", { class: "alarm-text" }, `✕ ${status} ${result}`.trim());
}

async function readLog(subject) {
  const entries = [];
  for (let after = ""; ;) {
    const page = await get(`/v1/audit?${new URLSearchParams({ limit: 1000 - entries.length, subject, after })}`);
    entries.push(...page.entries);
    if (!page.resume) {
      return { entries, complete: page.complete };
    }
    after = page.resume;
  }
}

const log = new Table(byId("audit-list"), {
  title: "The last 1,000 calls within a month",
  columns: [
    { title: "Time, UTC", number: true, value: (entry) => entry.time, cell: (entry) => dateAndClock(entry.time) },
    { title: "Who", value: (entry) => entry.name },
    { title: "Call", value: (entry) => entry.call,
      cell: ({ call }) => html("span", { title: call }, call.replace(/\?measured_at=[^&]*$/, "")) },
    { title: "Result", value: (entry) => entry.status,
      cell: resultOf },
  ],
  sortBy: 0, pageSize: 10, text: (entry) => `${entry.name} ${entry.call} ${entry.result}`, none: "None.",
});

const tokens = new Table(byId("token-list"), {
  title: "Named tokens",
  columns: [
    { title: "Name", value: (token) => token.name },
    { title: "Role", value: (token) => token.role },
    { title: "Added, UTC", value: (token) => dateAndClock(token.added_at) },
    { title: "Withdrawn", value: (token) => token.withdrawn_at ?? "",
      cell: ({ name, id, withdrawn_at: time }) => (time ? dateAndClock(time)
        : html("button", { class: "link", onclick: () => withdraw(name, id) }, "Withdraw")) },
  ],
  sortBy: 3, pageSize: 5, text: (token) => token.name, none: "None.",
});

/** `action` gives what to say of it. */
async function show(action = () => "") {
  const state = byId("access-state");
  state.textContent = "";
  try {
    state.textContent = await action();
    const { entries, complete } = await readLog(byId("audit-subject").value);
    log.show(entries);
    state.append(complete ? "" : " Too few of this center's replicas answer, so the log may have more.");
    tokens.show((await get("/v1/tokens")).tokens);
    byId("tokens").hidden = false;
  } catch (error) {
    byId("tokens").hidden ||= error.status === 403;
    state.append(error.status === 403 ? "" : ` That failed: ${error.message}.`);
  }
}

function withdraw(name, id) {
  if (confirm(`End the token of ${name} for good?`)) {
    show(() => send("DELETE", `${pathOf(name)}?only=${id}`).then(() => `The token of ${name} is withdrawn.`));
  }
}

byId("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const name = form.name.value.trim();
  const secret = Array.from(crypto.getRandomValues(new Uint8Array(32)), (byte) => byte.toString(16).padStart(2, "0")).join("");
  show(() => send("PUT", `${pathOf(name)}?role=${form.role.value}`, secret)
    .then(() => `The token of ${name}, which cannot be shown again: ${secret}`));
});
byId("audit-subject").addEventListener("change", () => show());
byId("open-access").addEventListener("click", () => {
  byId("access").showModal();
  show();
});
byId("access").addEventListener("close", () => (byId("access-state").textContent = ""));
log.show([], "Reading…");
