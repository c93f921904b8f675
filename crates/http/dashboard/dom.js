// The page is built afresh from each status, and then copied onto the one on screen. Elements that stay keep their
// focus and their transitions. Text only ever enters as text, so a node's name cannot become markup.

const SVG = new Set(["svg", "path", "line"]);

/** `h("td.number", {title}, ...children)`. Attributes are optional, and a child that is false or null is left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value != null) set(element, name, value);
  }
  element.append(...children.flat().filter((child) => child !== false && child != null));
  return element;
}

/** Children are matched by their `data-key`, or else by their place. */
export function patch(shown, wanted) {
  if (shown.nodeType === Node.TEXT_NODE) {
    if (shown.data !== wanted.data) shown.data = wanted.data;
    return;
  }
  shown
    .getAttributeNames()
    .filter((name) => !wanted.hasAttribute(name))
    .forEach((name) => shown.removeAttribute(name));
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) set(shown, name, value);
  }

  const keyOf = (node, place) => `${node.nodeName} ${node.dataset?.key ?? `#${place}`}`;
  const keyed = (parent) => new Map([...parent.childNodes].map((node, place) => [keyOf(node, place), node]));
  const [old, fresh] = [keyed(shown), keyed(wanted)];
  old.forEach((node, key) => fresh.has(key) || node.remove());
  let next = shown.firstChild;
  for (const [key, node] of fresh) {
    const kept = old.get(key);
    if (kept) patch(kept, node);
    if (kept === next) next = next.nextSibling;
    else shown.insertBefore(kept ?? node, next);
  }
}

// The page's security policy forbids a style attribute, but not this.
function set(element, name, value) {
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

export function card(name, title, aside, ...body) {
  return h(`section.card.${name}`, h("header", h("h2", title), aside), ...body);
}

/** One named value in a `dl`. */
export const fact = (name, ...value) => h("div", h("dt", name), h("dd", ...value));

/** A heading that starts with ">" is over a column of numbers. On a narrow screen each cell shows its own heading. */
export function table(headings, rows) {
  for (const row of rows) {
    [...row.cells].forEach((cell, place) => (cell.dataset.heading = headings[place].replace(">", "")));
  }
  const heading = (text) => (text.startsWith(">") ? h("th.number", text.slice(1)) : h("th", text));
  return h("div.scroll", h("table", h("thead", h("tr", headings.map(heading))), h("tbody", rows)));
}
