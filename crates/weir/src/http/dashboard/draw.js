// Small makers of elements and of readable numbers. Data only ever becomes a text node or an attribute,
// never markup, so nothing needs escaping and nothing can be left unescaped.

export const byId = (id) => document.getElementById(id);

export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export const sum = (items, value) => items.reduce((total, item) => total + (value(item) ?? 0), 0);

const UNKNOWN = "–";
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export function count(n) {
  if (n == null) return UNKNOWN;
  return compact.format(n < 10 ? Math.round(n * 10) / 10 : Math.round(n));
}

export const percent = (part) => (part == null ? UNKNOWN : `${(part * 100).toFixed(1)}%`);

export function bytes(n) {
  if (n == null) return UNKNOWN;
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  const scaled = n / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 100 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(ms) {
  if (ms == null) return UNKNOWN;
  if (ms < 1) return "<1 ms";
  if (ms < 1e3) return `${Math.round(ms)} ms`;
  return ms < 120e3 ? `${(ms / 1e3).toFixed(1)} s` : `${Math.round(ms / 60e3)} min`;
}

export const tag = (kind, text = kind) => html("span", { class: `tag ${kind}` }, text);

// A bar that is `part` full, or that only shows activity if the part is unknown.
export const bar = (part) => html("progress", part == null ? {} : { value: part });

export function figure(label, value, below) {
  return html("div", { class: "figure" }, html("h3", {}, label), html("strong", {}, value), below);
}

// The latest values of some series, which are kept only while the page is open.
export class History {
  static LENGTH = 90;
  #series = new Map();

  add(name, value) {
    if (value == null) return;
    this.#series.set(name, [...(this.#series.get(name) ?? []), value].slice(-History.LENGTH));
  }

  // A line whose axis starts at zero, so that a steady value looks steady.
  line(name) {
    const values = this.#series.get(name) ?? [];
    const top = Math.max(...values) || 1;
    const points = values.map((value, at) => `${(100 * at) / (values.length - 1)},${29 - (26 * value) / top}`);
    return svg(
      "svg",
      { class: "trend", viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true },
      values.length > 1 && [
        svg("polygon", { points: `0,30 ${points.join(" ")} 100,30` }),
        svg("polyline", { points: points.join(" ") }),
      ],
    );
  }
}
