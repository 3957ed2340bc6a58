// The cluster as a whole: its health, its totals, the work that is under way, and its nodes.

import { History, bar, byId, bytes, count, duration, figure, html, percent, sum, tag } from "./draw.js";
import { Table } from "./table.js";

const PROBLEMS_SHOWN = 6;

const history = new History();
let before = { at: 0, workers: new Map() };

const state = (worker) =>
  worker.cut_off ? "isolated" : !worker.up ? "down" : worker.draining ? "draining" : worker.copying ? "copying" : worker.fresh === false ? "stale" : "up";
const number = (title, field, show = count) => ({ title, value: (row) => row[field], show, numeric: true });
const address = { title: "Address", value: (node) => node.address };
const exact = (n) => n.toLocaleString("en");

const workerTable = new Table(byId("workers"), {
  columns: [
    address,
    { title: "State", value: state, show: (kind) => tag(kind) },
    { title: "Zone", value: (worker) => worker.zone },
    number("Reads/s", "readRate"),
    number("Writes/s", "writeRate"),
    number("Views", "view_bytes", bytes),
    number("Shards", "serving"),
    number("Copying", "copying"),
    number("Entries behind", "behind"),
  ],
  identify: address.value,
  search: byId("worker-search"),
  searchIn: (worker) => `${worker.address} ${worker.zone} ${state(worker)}`,
});

const voterTable = new Table(byId("voters"), {
  columns: [
    address,
    { title: "State", value: (voter) => voter.role, show: (role) => tag(role) },
    number("Term", "term", exact),
    number("Committed", "position", exact),
  ],
  identify: address.value,
});

export function showCluster({ node, status, survey }) {
  const heard = withRates(survey?.workers ?? []);
  const workers = (status.cluster?.workers ?? []).map((worker) => ({
    ...worker,
    ...heard.get(worker.address),
    behind: Math.max(status.cluster.position - worker.applied, 0),
  }));
  byId("node").textContent = `as seen from ${node}`;
  showHealth(status.healthy ? "Healthy" : status.leader ? "Degraded" : "No leader", status.problems, status.advice);
  showFigures([...heard.values()], workers, survey?.views ?? []);
  showWork(status.cluster, survey?.migrations ?? []);
  workerTable.show(workers);
  voterTable.show(status.voters);
}

export function showHealth(verdict, problems, advice) {
  const severity = { Healthy: "good", Degraded: "poor" }[verdict] ?? "bad";
  Object.assign(byId("health"), { textContent: verdict, className: `status ${severity}` });
  document.title = problems.length ? `${verdict} · Weir` : "Weir";
  const more = problems.length > PROBLEMS_SHOWN ? [`and ${problems.length - PROBLEMS_SHOWN} more`] : [];
  const list = (title, lines) => html("div", {}, html("h3", {}, title), html("ul", {}, lines.map((line) => html("li", {}, line))));
  Object.assign(byId("trouble"), { hidden: !problems.length, className: `card ${severity}` });
  byId("trouble").replaceChildren(list("What is wrong", [...problems.slice(0, PROBLEMS_SHOWN), ...more]), list("What to do", advice));
}

// Workers give running counts. One whose count fell has restarted, and has no rate this time.
function withRates(workers) {
  const at = performance.now();
  const rate = (worker, field) => {
    const gain = worker[field] - before.workers.get(worker.address)?.[field];
    return gain >= 0 ? (gain * 1e3) / (at - before.at) : null;
  };
  const rated = workers.map((worker) => ({ ...worker, readRate: rate(worker, "reads"), writeRate: rate(worker, "writes") }));
  before = { at, workers: new Map(rated.map((worker) => [worker.address, worker])) };
  return before.workers;
}

function showFigures(heard, workers, views) {
  const total = (field) => (heard.some((worker) => worker[field] != null) ? sum(heard, (worker) => worker[field]) : null);
  const partial = views.filter((view) => view.hit_ratio != null);
  const hits = sum(partial, (view) => view.hit_ratio * view.reads_per_second);
  const trend = (label, value, show) => {
    history.add(label, value);
    return figure(label, show(value), history.line(label));
  };
  const dots = workers.map((worker) => html("i", { class: state(worker), title: `${worker.address}: ${state(worker)}` }));
  const up = workers.length ? `${sum(workers, (worker) => worker.up)} of ${workers.length}` : count(null);
  byId("figures").replaceChildren(
    trend("Reads/s", total("readRate"), count),
    trend("Writes/s", total("writeRate"), count),
    trend("Hit ratio", partial.length ? hits / sum(partial, (view) => view.reads_per_second) : null, percent),
    trend("Worst lag", views.length ? Math.max(...views.map((view) => view.lag_ms)) : null, duration),
    trend("Cached answers", total("view_bytes"), bytes),
    figure("Workers up", up, html("a", { class: dots.length > 24 ? "dots many" : "dots", href: "#nodes" }, dots)),
  );
}

function showWork(cluster, migrations) {
  const job = (title, phase, part, detail) =>
    html("div", { class: "job" }, html("span", {}, tag("building", phase), title), bar(part), html("span", { class: "quiet" }, detail));
  const jobs = migrations.map(({ id, objects, phase, rows_done: done, rows_expected: all, rows_per_second: rate, seconds_left: left }) => {
    const details = [
      `migration ${id}`,
      done != null && `${count(done)}${all ? ` of ${count(all)}` : ""} rows`,
      rate && `${count(rate)}/s`,
      left && `${duration(left * 1e3)} left`,
    ];
    return job(objects, phase, phase === "backfilling" && all ? done / all : null, details.filter(Boolean).join(" · "));
  });
  const copying = sum(cluster?.workers ?? [], (worker) => worker.up && worker.copying);
  if (copying > 0) {
    const { replicas, replicas_wanted: wanted } = cluster;
    jobs.push(
      replicas < wanted
        ? job("Shards", "rebuilding", replicas / wanted, `${replicas} of ${wanted} replicas · ${copying} being copied`)
        : job("Shards", "moving", null, `all replicas are sound · ${copying} being copied`),
    );
  }
  byId("work").hidden = !jobs.length;
  byId("work").replaceChildren(...jobs);
}
