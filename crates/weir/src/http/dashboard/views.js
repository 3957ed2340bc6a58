// The list of views, and the one that is chosen: its figures, its graph, its query and its hottest keys.

import { History, bar, byId, bytes, count, duration, figure, html, percent, tag } from "./draw.js";
import { graph } from "./graph.js";
import { Table } from "./table.js";

const SLOW_MS = 500;
const NAMES_SHOWN = 6;
const KEYS_SHOWN = 10;
const TRENDS = [
  ["Reads/s", "reads_per_second", count],
  ["Hit ratio", "hit_ratio", percent],
  ["Lag", "lag_ms", duration],
  ["Write cost", "write_cost", count],
  ["Memory", "memory_bytes", bytes],
];
const HINT = "Point at an operator to see all of it.";

const history = new History();
let views = [];
let chosenId = null;
let drawnId = null;

const keeping = (view) => (view.condition !== "serving" ? view.condition : view.whole ? "whole" : "partial");
const link = (name, view) => html("a", { href: `#views/${view.id}`, title: `${name} (${view.key || "no key"})` }, name);
const lag = (ms) => html("span", { class: ms > SLOW_MS ? "slow" : "" }, duration(ms));

const table = new Table(byId("views"), {
  columns: [
    { title: "Name", value: (view) => view.name, show: link },
    { title: "Kept", value: keeping, show: (kind) => tag(kind) },
    { title: "Reads/s", value: (view) => view.reads_per_second, show: count, numeric: true },
    { title: "Hits", value: (view) => view.hit_ratio, show: percent, numeric: true },
    { title: "Lag", value: (view) => view.lag_ms, show: lag, numeric: true },
    { title: "Write cost", value: (view) => view.write_cost, show: count, numeric: true },
    { title: "Memory", value: (view) => view.memory_bytes, show: bytes, numeric: true },
    { title: "Indexes", value: (view) => view.index_bytes, show: bytes, numeric: true },
  ],
  identify: (view) => view.id,
  sortBy: 2,
  search: byId("view-search"),
  searchIn: (view) => `${view.name} ${view.key} ${keeping(view)}`,
  decorate: (view) => (view.id === chosenId ? "chosen" : ""),
});
table.body.onclick = (event) => event.target.closest("a") || event.target.closest("tr")?.querySelector("a").click();

const keyTable = new Table(byId("hottest"), {
  columns: [
    { title: "Key", value: (hot) => hot.key, show: (key) => html("code", { title: key }, key) },
    { title: "View", value: (hot) => hot.view.name, show: (name, hot) => link(name, hot.view) },
    { title: "Reads/s", value: (hot) => hot.rate, show: count, numeric: true },
  ],
  identify: (hot) => `${hot.view.id} ${hot.key}`,
  sortBy: 2,
});

export function showViews(survey) {
  views = (survey?.views ?? []).map((view) => ({ memory_bytes: view.bytes, ...view, ...view.costs }));
  for (const view of views) {
    for (const [, field] of TRENDS) history.add(`${view.id} ${field}`, view[field]);
  }
  const keys = views.filter((view) => view.key).flatMap((view) => view.hot_keys.map(([key, rate]) => ({ view, key, rate })));
  keyTable.show(keys.sort((a, b) => b.rate - a.rate).slice(0, KEYS_SHOWN));
  byId("hottest-card").hidden = !keys.length;
  byId("view-count").textContent = views.length || "";
  byId("no-views").hidden = views.length > 0;
  byId("no-views").textContent = survey ? "None yet. CREATE MATERIALIZED VIEW makes one." : "No worker answers.";
  draw();
}

export function chooseView(id) {
  chosenId = id;
  draw();
}

function draw() {
  const busiest = () => views.toSorted((a, b) => b.reads_per_second - a.reads_per_second)[0];
  const view = views.find(({ id }) => id === chosenId) ?? busiest();
  chosenId = view?.id ?? chosenId;
  table.show(views);
  byId("view").hidden = !view;
  if (!view) return;

  const about = `${view.key ? `by ${view.key}` : "no key"} · ${count(view.keys)} answers cached`;
  byId("view-heading").replaceChildren(html("h2", {}, view.name, tag(keeping(view))), html("span", { class: "quiet" }, about));
  const trend = ([label, field, show]) => figure(label, show(view[field]), history.line(`${view.id} ${field}`));
  byId("view-figures").replaceChildren(...TRENDS.map(trend));
  byId("hot-keys").replaceChildren(...hotKeys(view));
  define(view);
}

function hotKeys(view) {
  if (!view.hot_keys.length) return [html("p", { class: "quiet" }, view.key ? "None read lately." : "It has no key.")];
  const [[, hottest]] = view.hot_keys;
  return view.hot_keys.map(([key, rate]) =>
    html("div", { class: "key" }, html("code", { title: key }, key), bar(rate / hottest), html("span", {}, `${count(rate)}/s`)),
  );
}

// A view's graph is fetched again when the set of views changes, since that changes what it shares.
async function define(view) {
  const wanted = `${view.id} among ${views.map(({ id }) => id)}`;
  if (drawnId === wanted) return;
  drawnId = wanted;
  const reply = await fetch(new URL(`../api/views/${view.id}`, import.meta.url)).catch(() => null);
  const definition = reply?.ok ? await reply.json().catch(() => null) : null;
  if (drawnId !== wanted) return;
  if (!definition) drawnId = null;
  byId("graph").replaceChildren(definition ? graph(definition.operators, view.name, describe) : "");
  byId("sql").textContent = breakLines(definition?.sql ?? "");
  byId("operator").textContent = definition ? HINT : "The graph could not be fetched.";
}

// Starts a line at each clause. Quoted text is matched too, so as to be passed over.
function breakLines(sql) {
  const pattern = /'[^']*'|"[^"]*"| (FROM|(?:LEFT |RIGHT |FULL |CROSS )?JOIN|WHERE|GROUP BY|HAVING|ORDER BY|UNION)(?= )/g;
  return sql.replace(pattern, (text, clause) => (clause ? `\n${clause}` : text));
}

function describe({ title, detail, shared_with: sharers }) {
  const more = sharers.length > NAMES_SHOWN ? ` and ${sharers.length - NAMES_SHOWN} more` : "";
  const sharing = sharers.length ? ` Shared with ${sharers.slice(0, NAMES_SHOWN).join(", ")}${more}.` : "";
  byId("operator").replaceChildren(html("code", {}, `${title} ${detail}`), sharing);
}
