// A plot of some series over time. Its axis starts at zero, and a line has a gap where nothing is known.

import { html, svg } from "./draw.js";

const [WIDTH, HEIGHT, LEFT, MARGIN] = [440, 170, 66, 22];
const [PERIOD_MS, LEAST_SPAN_MS] = [10e3, 120e3];

// `series` maps each name to what gives its value at a point.
export function plot(points, title, show, series) {
  const lines = Object.entries(series);
  const top = Math.max(0, ...lines.flatMap(([, value]) => points.map(value))) || 1;
  const end = points.at(-1)?.time_ms ?? Date.now();
  const start = Math.min(points[0]?.time_ms ?? end, end - LEAST_SPAN_MS);
  const x = (time) => LEFT + ((WIDTH - LEFT - MARGIN) * (time - start)) / (end - start);
  const y = (value) => HEIGHT - MARGIN - ((HEIGHT - 1.5 * MARGIN) * value) / top;

  const levels = [0, top / 2, top].flatMap((level) => [
    svg("path", { class: "level", d: `M${LEFT},${y(level)} H${x(end)}` }),
    svg("text", { x: LEFT - 6, y: y(level) + 4, "text-anchor": "end" }, level ? show(level) : "0"),
  ]);
  const times = Object.entries({ start, end }).map(([anchor, time]) =>
    svg("text", { x: x(time), y: HEIGHT - 6, "text-anchor": anchor }, new Date(time).toLocaleTimeString([], { timeStyle: "short" })),
  );
  const paths = lines.map(([, value], nth) => {
    const known = points.filter((point) => value(point) != null);
    const move = (point, at) => `${point.time_ms - known[at - 1]?.time_ms <= PERIOD_MS ? "L" : "M"}${x(point.time_ms)},${y(value(point))} h0`;
    return svg("path", { class: `series series-${nth}`, d: known.map(move).join(" ") });
  });
  const latest = (value) => show(points.length ? value(points.at(-1)) : null);
  const legend = lines.map(([name, value], nth) => html("li", { class: `series-${nth}` }, `${name} ${latest(value)}`));
  return html(
    "section",
    { class: "card plot" },
    html("div", { class: "heading" }, html("h2", {}, title), html("ul", { class: "legend" }, legend)),
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title }, levels, times, paths),
  );
}
