// Asks the node for an overview every few seconds, while the page can be seen, and shows it.

import { showCluster, showHealth } from "./cluster.js";
import { DETAILS, showSubscriptions } from "./details.js";
import { byId } from "./draw.js";
import { chooseView, showViews } from "./views.js";

const PAUSE_MS = 1500;
const PATIENCE_MS = 15000;

let page;

// The address is the name of a page, or #views/ID.
function route() {
  const [name, id] = location.hash.slice(1).split("/");
  page = byId(`${name}-page`) ? name : "views";
  for (const section of document.querySelectorAll(".page")) section.hidden = section.id !== `${page}-page`;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${page}` ? "page" : null;
  if (id) chooseView(Number(id));
  refreshDetails();
}

// If they cannot be had, the overview says why.
async function refreshDetails() {
  const [show, section] = [DETAILS[page], byId(`${page}-page`)];
  if (!show) return;
  const details = await ask(`details/${page}`).catch(() => null);
  section.classList.toggle("outdated", !details);
  if (details) show(details);
}

async function ask(path) {
  const reply = await fetch(new URL(`../api/${path}`, import.meta.url), { signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!reply.ok) throw new Error(`status ${reply.status}`);
  return reply.json();
}

async function refresh() {
  const overview = await ask("overview").catch((error) => {
    const problem = `this node does not answer (${error.message}), so the figures below are old`;
    showHealth("Unreachable", [problem], ["Open the dashboard of another node, or run `weir status`."]);
  });
  document.body.classList.toggle("old", !overview);
  if (!overview) return;
  showCluster(overview);
  showViews(overview.survey);
  showSubscriptions(overview.survey?.subscriptions ?? []);
  await refreshDetails();
}

addEventListener("hashchange", route);
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input")) return;
  event.preventDefault();
  byId(`${page}-page`).querySelector("input")?.focus();
});
route();
for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resume) => setTimeout(resume, PAUSE_MS));
}
