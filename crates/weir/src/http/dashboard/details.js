// The pages of queries, of sessions with their locks, and of the last hour; and the list of subscriptions.

import { byId, bytes, count, duration, html, percent, tag } from "./draw.js";
import { plot } from "./plot.js";
import { Table } from "./table.js";

const text = (title, field, show = (value) => value ?? "") => ({ title, value: (row) => row[field], show });
const number = (title, field, show) => ({ title, value: (row) => Number(row[field]), show, numeric: true });
const code = (sql) => sql && html("code", { class: "statement" }, sql);
const fine = (ms) => (ms != null && ms < 1 ? `${Math.round(ms * 1e3)} µs` : duration(ms));
const clock = (time) => (time ? new Date(`${time.replace(" ", "T")}:00`).toLocaleTimeString() : "");
const searchIn = (row) => Object.values(row).join(" ");

const queryTable = new Table(byId("query-list"), {
  columns: [
    text("Statement", "query", code),
    number("Total", "total_ms", duration),
    number("Calls", "calls", count),
    number("p99", "p99_ms", fine),
    number("Hits", "hit_ratio", percent),
    text("Served by", "view"),
    text("Suggestion", "suggestion", code),
  ],
  identify: (row) => `${row.database} ${row.query}`,
  sortBy: 1,
  search: byId("query-search"),
  searchIn,
});

const state = (row) => (row.wait_event_type === "Lock" ? "blocked" : row.state);
const sessionTable = new Table(byId("session-list"), {
  columns: [
    text("Pid", "pid"),
    { title: "State", value: state, show: (kind) => tag({ blocked: "bad", active: "good", idle: "" }[kind] ?? "poor", kind) },
    text("Role", "usename"),
    text("Application", "application_name"),
    text("Transaction began", "xact_start", clock),
    text("Statement", "query", code),
  ],
  identify: (row) => row.pid,
  sortBy: 1,
  search: byId("session-search"),
  searchIn,
});

const lockTable = new Table(byId("locks"), {
  columns: [
    text("Pid", "pid"),
    text("State", "granted", (granted) => (granted === "t" ? tag("good", "holds") : tag("bad", "waits"))),
    text("Kind", "locktype"),
    { title: "On", value: (row) => row.relation ?? row.objid ?? "" },
    text("Mode", "mode"),
  ],
  identify: searchIn,
  sortBy: 1,
  search: byId("session-search"),
  searchIn,
});

const subscriptionTable = new Table(byId("subscriptions"), {
  columns: [
    text("Name", "name"),
    text("State", "state", (state) => tag({ following: "good", retrying: "bad" }[state] ?? "poor", state)),
    text("Upstream", "upstream"),
    { title: "Lag", value: (row) => row.lag_ms && Number(row.lag_ms), show: duration, numeric: true },
    number("Tables", "tables", count),
    number("Stopped", "tables_stopped", count),
    text("Last error", "last_error", code),
  ],
  identify: (row) => row.name,
});

export function showSubscriptions(rows) {
  byId("subscriptions-card").hidden = !rows.length;
  subscriptionTable.show(rows);
}

const percentiles = (field) => ({ p99: (point) => point[field][1], median: (point) => point[field][0] });
const PLOTS = [
  ["Latency of reads", fine, percentiles("read_ms")],
  ["Latency of writes", fine, percentiles("write_ms")],
  ["Errors/s", count, { all: (point) => point.errors_per_second, "57P03 and 40003": (point) => point.refusals_per_second }],
  ["Processor", percent, { "busiest worker": (point) => point.busy[1], mean: (point) => point.busy[0] }],
  ["Disk", bytes, { "room on the fullest": (point) => point.least_room_bytes }],
];

// For each page, what shows its details.
export const DETAILS = {
  queries: ({ queries }) => queryTable.show(queries),
  sessions({ sessions, locks }) {
    sessionTable.show(sessions);
    lockTable.show(locks);
  },
  history: ({ history }) => byId("history-page").replaceChildren(...PLOTS.map((about) => plot(history, ...about))),
};
