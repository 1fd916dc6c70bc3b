// Sounds for each alarm that is raised, until it is acknowledged or the operator silences it. Silence must mean that
// all is well, so it also sounds when the list has grown old.

import { byId } from "./dom.js";

const repeatMs = 5000;
const button = byId("horn");
/** A browser lets a page sound only once somebody has touched it. */
let audio = null;
let waiting = [];
/** Null until the first list, whose alarms are not news. */
let heard = null;
let isOld = null;
let hasGrownOld = false;

const isMuted = () => localStorage.getItem("muted") === "yes";
const isSounding = () => hasGrownOld || waiting.some((raising) => !heard.has(raising));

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

export function soundNewAlarms(rows) {
  const earlier = new Set(waiting);
  waiting = rows.filter(({ alarm }) => alarm && alarm !== "acknowledged").map((row) => `${row.id} ${row.since} ${row.times_raised}`);
  heard = new Set(waiting.filter((raising) => heard?.has(raising) ?? true));
  waiting.some((raising) => !heard.has(raising) && !earlier.has(raising)) ? sound() : label();
}

export function soundIfOld(isOldNow) {
  hasGrownOld = isOldNow && (hasGrownOld || isOld === false);
  isOld = isOldNow;
}

button.addEventListener("click", () => {
  if (button.className === "sounding") {
    [heard, hasGrownOld] = [new Set(waiting), false];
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
