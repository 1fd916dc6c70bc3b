// Building elements and wording numbers. Text only ever becomes text nodes, so a name cannot become markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) {
      element.addEventListener(name.slice(2), value);
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children);
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Replaces the children, and moves the keyboard's focus to the new element with the same data-focus. */
export function redraw(parent, children) {
  const focused = parent.contains(document.activeElement) ? document.activeElement.dataset.focus : undefined;
  parent.replaceChildren(...children);
  if (focused !== undefined) {
    parent.querySelector(`[data-focus="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  }
}

export const count = new Intl.NumberFormat("en-US").format;
export const fixed = (number, decimals) =>
  (number === null ? "–" : number.toFixed(decimals).replace(/^-([0.]+)$/, "$1"));
export const signed = (number, decimals) => (fixed(number, decimals) > 0 ? "+" : "") + fixed(number, decimals);
export const words = (code) => code.replaceAll("_", " ");

export function age(seconds) {
  if (seconds < 120) {
    return `${Math.floor(seconds)} s`;
  }
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Null for an identifier that only programs can read, such as a UUID. */
export const readable = (name = null) => (/(?:[\da-f]-?){20}/i.test(name) ? null : name);

/** Equipment's number, with its label or else its identifier. A label that is a number is the owner's own, and stands alone. */
export const withName = (number, row) =>
  (/^\d+$/.test(row.label) ? row.label : [number, row.label ?? readable(row.name) ?? []].flat().join(" "));

export const clock = (time) => new Date(time).toISOString().slice(11, 19);
export const dateAndClock = (time) => `${new Date(time).toISOString().slice(0, 10)} ${clock(time)}`;

/** The first few of a list, which among hundreds of centers would fill the page. */
export function some(texts, separator = ", ", most = 6) {
  const rest = texts.length - most;
  return rest > 1 ? `${texts.slice(0, most).join(separator)}${separator}and ${count(rest)} more` : texts.join(separator);
}
