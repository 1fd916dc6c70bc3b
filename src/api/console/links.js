// Links within the console. What follows the # says what to open, so a link can also be sent to a colleague.

import { html } from "./dom.js";

export function link(text, parameters) {
  const href = `#${new URLSearchParams(parameters)}`;
  const onclick = (event) => {
    event.preventDefault();
    location.replace(href);
  };
  return html("a", { href, onclick, "data-focus": href }, text);
}

export const solutionLink = (snapshot) => link(`${snapshot}`, { solution: snapshot });
