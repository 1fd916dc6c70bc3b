// Sounds for each alarm, until it is acknowledged or the operator silences it in this tab. Silence must mean that all is
// well, so it also sounds for a caution of the present state, and when the list has grown old.

import { byId } from "./dom.js";

const repeatMs = 5000;
const button = byId("horn");
/** A browser lets a page sound only once somebody has touched it. */
let audio = null;
/** For each of the two causes, what is wrong with its count. `silenced` has the same form, and outlasts a reload. */
const waiting = { list: {}, age: {} };
let silenced = JSON.parse(sessionStorage.getItem("silenced")) ?? { list: {}, age: {} };

const isMuted = () => localStorage.getItem("muted") === "yes";
const exceeds = (counts, known) => Object.entries(counts).some(([name, count]) => count > (known[name] ?? 0));
const isSounding = () => exceeds(waiting.list, silenced.list) || exceeds(waiting.age, silenced.age);

function label() {
  const state = isMuted() ? "off" : isSounding() && audio ? "sounding" : audio ? "on" : "blocked";
  button.className = state;
  button.textContent = { off: "Sound is off", sounding: "Silence", on: "Sound is on", blocked: "Click to allow sound" }[state];
}

function sound() {
  label();
  if (!audio || isMuted() || !isSounding()) {
    return;
  }
  const volume = new GainNode(audio, { gain: 0.2 });
  volume.connect(audio.destination);
  for (const [turn, frequency] of [880, 660, 880, 660].entries()) {
    const tone = new OscillatorNode(audio, { type: "triangle", frequency });
    tone.connect(volume);
    tone.start(audio.currentTime + 0.2 * turn);
    tone.stop(audio.currentTime + 0.2 * turn + 0.18);
  }
}

/** What has gone is no longer silenced, so it sounds if it comes back. */
function soundFor(cause, counts) {
  const isNews = exceeds(counts, waiting[cause]) && exceeds(counts, silenced[cause]);
  waiting[cause] = counts;
  if (exceeds(silenced[cause], counts)) {
    const left = Object.entries(silenced[cause]).filter(([name]) => name in counts);
    silence({ [cause]: Object.fromEntries(left.map(([name, count]) => [name, Math.min(count, counts[name])])) });
  }
  isNews ? sound() : label();
}

function silence(causes) {
  silenced = { ...silenced, ...causes };
  sessionStorage.setItem("silenced", JSON.stringify(silenced));
}

export function soundAlarms(list) {
  const rows = (list?.constraints ?? []).filter(({ alarm }) => alarm && alarm !== "acknowledged");
  const cautions = (list?.cautions ?? []).filter(({ level }) => level === "alarm");
  soundFor("list", Object.fromEntries([...rows.map((row) => [`${row.id} ${row.since}`, row.times_raised]),
    ...cautions.map(({ kind, count }) => [kind, kind === "unlisted" ? 1 : count])]));
}

export const soundIfOld = (isOld) => soundFor("age", isOld ? { old: 1 } : {});

button.addEventListener("click", () => {
  if (button.className === "sounding") {
    silence(waiting);
  } else if (button.className !== "blocked") {
    localStorage.setItem("muted", isMuted() ? "no" : "yes");
  }
});
for (const gesture of ["click", "keyup"]) {
  addEventListener(gesture, () => {
    audio ??= navigator.userActivation.hasBeenActive ? new AudioContext() : null;
    label();
  });
}
setInterval(sound, repeatMs);
label();
