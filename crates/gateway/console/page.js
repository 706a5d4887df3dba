// Building the page. Text only ever becomes text nodes, because other members wrote much of it.

export const byId = (id) => document.getElementById(id);

/** An attribute whose name starts with "on" is a listener. */
export function element(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node.addEventListener(name.slice(2), value);
    else node.setAttribute(name, value);
  }
  node.append(...children);
  return node;
}

export function notice(look, headline, ...children) {
  return element("div", { class: "notice", "data-look": look }, element("b", {}, headline), ...children);
}

export function list(lines) {
  return element("ul", {}, ...lines.map((line) => element("li", {}, line)));
}

export const plural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

export const dateAndTime = (time) => `${time.slice(0, 10)} at ${time.slice(11, 19)} UTC`;

export const shortenIds = (text) => text.replace(/\b([0-9a-f]{8})[0-9a-f]{56}\b/g, "$1");

/** The upper median, or undefined if there are none. */
export const median = (numbers) => numbers.toSorted((a, b) => a - b)[numbers.length >> 1];
