// Everything on the page is built here, from text nodes. No string is ever read as HTML.

/** `h("td.number", {title: "..."}, children...)`. `style` holds CSS properties. */
export function h(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const isSvg = tag === "svg" || tag === "path";
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [key, value] of Object.entries(attributes)) {
    if (key === "style") Object.assign(element.style, value);
    else if (value != null) element.setAttribute(key, value);
  }
  element.append(...present(children));
  return element;
}

export function show(id, ...children) {
  patch(document.getElementById(id), present(children));
}

/** Changes only what differs, so that a click, the focus, a selection and a scroll position outlast a redrawing. */
function patch(parent, fresh) {
  const kind = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const unused = [...parent.childNodes];
  const kept = fresh.map((node) => {
    const at = unused.findIndex((old) => kind(old) === kind(node));
    return at < 0 ? node : unused.splice(at, 1)[0];
  });
  for (const old of unused) old.remove();
  kept.forEach((node, at) => {
    if (parent.childNodes[at] !== node) parent.insertBefore(node, parent.childNodes[at] ?? null);
    if (!node.isEqualNode(fresh[at])) assimilate(node, fresh[at]);
  });
}

function assimilate(old, fresh) {
  old.nodeValue = fresh.nodeValue;
  if (old.nodeType !== Node.ELEMENT_NODE) return;
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    // The page's policy forbids the attribute, but not the property.
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  patch(old, [...fresh.childNodes]);
}

function present(children) {
  return children.flat().filter((child) => child != null && child !== false);
}

/** Each column is a heading, a class, and a function from a row to its cell. A row with an `id` keeps its element. */
export function table(rows, columns) {
  const head = h("tr", columns.map(([heading, kind]) => h(`th.${kind}`, heading)));
  const body = rows.map((row) => h("tr", { "data-key": row.id }, columns.map(([, kind, cell]) => h(`td.${kind}`, cell(row)))));
  return h("table", h("thead", head), h("tbody", body));
}

export const note = (text) => h("p.note", text);
export const badge = (state) => h(`span.badge.${state}`, state);
export const percent = (share) => `${(100 * Math.min(share || 0, 1)).toFixed(1)}%`;
export const bar = (share, kind = "") => h(`div.bar.${kind}`, h("i", { style: { width: percent(share) } }));
export const figure = (value, label) => h("div.figure", h("b", value), h("span", label));
export const plural = (number, word, words = `${word}s`) => `${number.toLocaleString("en")} ${number === 1 ? word : words}`;

export const count = (rows) => scaled(rows, 1000, ["", "K", "M", "G", "T"]);
export const bytes = (number) => scaled(number, 1000, [" B", " KB", " MB", " GB", " TB"]);
export const memory = (number) => scaled(number, 1024, [" B", " KiB", " MiB", " GiB", " TiB"]);

export function duration(seconds) {
  if (seconds < 0.00995) return `${(seconds * 1000).toFixed(1)} ms`;
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  return seconds < 120 ? `${seconds.toFixed(1)} s` : `${Math.round(seconds / 60)} min`;
}

function scaled(value, step, units) {
  if (value == null) return "–";
  let unit = 0;
  while (value >= 999.5 && unit + 1 < units.length) [value, unit] = [value / step, unit + 1];
  return value.toFixed(unit > 0 && value < 99.95 ? 1 : 0) + units[unit];
}

export const clock = (date = new Date()) => date.toLocaleTimeString("en-GB");
