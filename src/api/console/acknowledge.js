// The dialog in which alarms are acknowledged.

import { byId, count, some } from "./dom.js";
import { sendAtAnyReplica } from "./replica.js";

const dialog = byId("acknowledge");
const fields = byId("acknowledge-form").elements;
/** What the operator had before them when the dialog opened. The list may move on behind it. */
let seen = null;

/** `all` are further rows to offer. */
export function askToAcknowledge({ snapshot, study, turn }, rows, all = rows) {
  seen = { snapshot, study, turn, rows, all };
  byId("acknowledge-subject").textContent =
    `${rows.length ? some(rows.map((row) => row.title + (row.note ? ` (${row.acknowledged_by}: ${row.note})` : "")), "; ")
      : "Nothing on this page"}, as in snapshot ${snapshot}.`;
  byId("acknowledge-all").hidden = all.length === rows.length;
  byId("acknowledge-all-count").textContent = count(all.length);
  byId("acknowledge-problem").textContent = "";
  fields.all.checked = fields.confirm.disabled = false;
  fields.note.value = "";
  dialog.showModal();
}

async function acknowledge() {
  const mostInACall = 10000;
  const { snapshot, study, turn, rows, all } = seen;
  const ids = (fields.all.checked ? all : rows).map((row) => row.id);
  const raised = [];
  for (let first = 0; first < ids.length; first += mostInACall) {
    const body = { snapshot: `${snapshot}`, study, turn, note: fields.note.value.trim(), constraints: ids.slice(first, first + mostInACall) };
    const answer = await sendAtAnyReplica("PUT", "/v1/constraints/acknowledgement", JSON.stringify(body), fields.token.value);
    raised.push(...answer.raised_since);
  }
  return all.filter((row) => raised.includes(row.id));
}

byId("acknowledge-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  fields.confirm.disabled = true;
  try {
    const raised = await acknowledge();
    if (raised.length) {
      byId("acknowledge-problem").textContent = "NOT ACKNOWLEDGED, since they have been raised again meanwhile: "
        + `${some(raised.map((row) => row.title), "; ")}. Look at them in the list.`;
    } else {
      dialog.close();
    }
  } catch (error) {
    const lacksToken = [401, 403].includes(error.status);
    byId("acknowledge-problem").textContent = `NOT ${error.status < 500 ? "ACKNOWLEDGED" : "CONFIRMED"}: ${error.message}.`;
    byId("acknowledge-token").hidden &&= !lacksToken;
    fields.confirm.disabled = false;
    (lacksToken ? fields.token : fields.confirm).focus();
  }
  dispatchEvent(new Event("acknowledged"));
});
