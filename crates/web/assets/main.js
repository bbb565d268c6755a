// Which page is shown, and when it is read again.

import { LoginNeeded, ask, logIn, logOut } from "./api.js";
import { showMoves, showNodes, showUnknown, showVerdict } from "./cluster.js";
import { clock, h, note, show } from "./dom.js";
import { findQueries, isOver, listenForCancels, showQueries, showQuery } from "./queries.js";
import { showAdvice, showTables } from "./tables.js";

// A reading asks every node, so a larger cluster is read less often: 400 nodes every 14 seconds. A hidden tab reads nothing.
const REST_MILLIS = 2000;
const REST_MILLIS_PER_NODE = 30;
const TABLES_EVERY_ROUNDS = 5;
// Advice plans the recent queries again for each change that it weighs. So it rests this many times as long as it took.
const REST_PER_WORK = 50;
// A reading that takes longer greys the figures of the last one.
const LATE_MILLIS = 4000;
const TYPING_MILLIS = 250;

const element = (id) => document.getElementById(id);
const rest = () => REST_MILLIS + REST_MILLIS_PER_NODE * nodeCount;
const due = { tables: 0, advice: 0 };
let [nodeCount, turn, timer, lateness, typing] = [0, 0, null, null, null];

function open(page) {
  for (const main of document.querySelectorAll("main")) main.hidden = main.id !== page;
  element("log-out").hidden = page === "login" || !sessionStorage.token;
}

/** Reads a costly view into its section, if it is due. Nothing waits for it, and its failure leaves the others standing. */
async function fill(id, draw) {
  const began = performance.now();
  if (began < due[id]) return;
  due[id] = Infinity;
  try {
    draw(await ask(`views/${id}`));
    element(`${id}-time`).textContent = `as of ${clock()}`;
    const least = TABLES_EVERY_ROUNDS * rest();
    due[id] = performance.now() + Math.min(Math.max(least, REST_PER_WORK * (performance.now() - began)), 6 * least);
  } catch (error) {
    show(id, note(error.message));
    due[id] = 0;
  }
}

async function readQueries() {
  const filter = element("filter").value;
  try {
    const queries = await findQueries(filter);
    if (filter === element("filter").value) showQueries(queries, filter);
  } catch (error) {
    show("queries", note(error.message));
  }
}

async function readOverview(isWanted) {
  const nodes = await ask("views/nodes");
  const [replicas, moves] = [await ask("views/replicas"), await ask("views/moves")];
  if (!isWanted()) return false;
  nodeCount = nodes.length;
  showVerdict(nodes, replicas, moves);
  showNodes(nodes);
  showMoves(moves);
  await readQueries();
  fill("tables", showTables).then(() => fill("advice", showAdvice));
  return true;
}

/** Says whether it may still change. */
async function readQuery(id, isWanted) {
  const query = (await ask(`queries/${id}`))[0] ?? (await ask(`history/${id}`))[0];
  if (isWanted()) showQuery(query);
  return !query || !isOver(query);
}

async function refresh() {
  clearTimeout(timer);
  const [mine, id] = [++turn, location.hash.match(/^#query\/(\d+)$/)?.[1]];
  const isWanted = () => mine === turn;
  let mayChange = true;
  try {
    const { node, user } = await ask("me");
    element("whereabouts").textContent = `${user} on ${node}`;
    if (isWanted()) open(id ? "query" : "overview");
    mayChange = await (id ? readQuery(id, isWanted) : readOverview(isWanted));
    if (!isWanted()) return;
    document.body.classList.remove("stale");
    element("freshness").textContent = `as of ${clock()}`;
    clearTimeout(lateness);
    if (mayChange) lateness = setTimeout(() => document.body.classList.add("stale"), rest() + LATE_MILLIS);
  } catch (error) {
    if (!isWanted()) return;
    document.body.classList.add("stale");
    if (error instanceof LoginNeeded) return forget();
    open(id ? "query" : "overview");
    showUnknown(error.message);
    show("query", h("section.card", note(error.message)));
  }
  if (mayChange) timer = setTimeout(() => document.hidden || refresh(), rest());
}

/** Whoever logs in next may have other rights. */
function forget() {
  for (const id of ["verdict", "tables", "advice", "query"]) show(id);
  showQueries([], null);
  due.tables = due.advice = 0;
  open("login");
}

async function enter(user, password) {
  element("login-error").textContent = await logIn(user, password).then(() => "", (error) => error.message);
}

/** The demo's link carries the password after the #, which a browser sends to nobody. */
async function navigate() {
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.has("password")) {
    history.replaceState(null, "", location.pathname);
    await enter(link.get("user"), link.get("password"));
  }
  show("query");
  await refresh();
}

document.forms[0].addEventListener("submit", async (event) => {
  event.preventDefault();
  const { user, password } = event.target.elements;
  await enter(user.value, password.value);
  password.value = "";
  await refresh();
});
element("log-out").addEventListener("click", () => logOut().finally(() => location.reload()));
element("filter").addEventListener("input", () => {
  clearTimeout(typing);
  show("queries", note("Searching…"));
  typing = setTimeout(readQueries, TYPING_MILLIS);
});
listenForCancels(refresh);
document.addEventListener("visibilitychange", () => document.hidden || refresh());
window.addEventListener("hashchange", navigate);
navigate();
