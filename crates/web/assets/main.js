// Which page is shown, and when it is read again.

import { LoginNeeded, ask, logIn, logOut } from "./api.js";
import { showMoves, showNodes, showUnknown, showVerdict } from "./cluster.js";
import { h, note, show } from "./dom.js";
import { isOver, showQueries, showQuery } from "./queries.js";
import { showAdvice, showTables } from "./tables.js";

// A reading asks every node, so a larger cluster is read less often: 400 nodes every 14 seconds. A hidden tab reads nothing.
const REST_MILLIS = 2000;
const REST_MILLIS_PER_NODE = 30;
const TABLES_EVERY_ROUNDS = 5;
// Advice plans the recent queries again for each change that it weighs.
const ADVICE_EVERY_ROUNDS = 30;

const element = (id) => document.getElementById(id);
let [nodeCount, round, turn, timer, queries] = [0, 0, 0, null, []];

function open(page) {
  for (const main of document.querySelectorAll("main")) main.hidden = main.id !== page;
  element("log-out").hidden = page === "login" || !sessionStorage.token;
}

/** Reads one view into its section. One that fails leaves the others standing. */
async function fill(id, draw) {
  try {
    draw(await ask(`views/${id}`));
  } catch (error) {
    if (error instanceof LoginNeeded) throw error;
    show(id, note(error.message));
  }
}

async function readOverview() {
  const nodes = await ask("views/nodes");
  const [replicas, moves] = [await ask("views/replicas"), await ask("views/moves")];
  nodeCount = nodes.length;
  showVerdict(nodes, replicas, moves);
  showNodes(nodes);
  showMoves(moves);
  await fill("queries", (rows) => showQueries((queries = rows), refresh));
  if (round % TABLES_EVERY_ROUNDS === 0) await fill("tables", showTables);
  if (round++ % ADVICE_EVERY_ROUNDS === 0) await fill("advice", showAdvice);
  return true;
}

/** Says whether it may still change. */
async function readQuery(id, isWanted) {
  const [query] = await ask(`queries/${id}`);
  if (isWanted()) showQuery(query, refresh);
  return query && !isOver(query);
}

async function refresh() {
  clearTimeout(timer);
  const [mine, id] = [++turn, location.hash.match(/^#query\/(\d+)$/)?.[1]];
  let mayChange = true;
  try {
    const { node, user } = await ask("me");
    element("whereabouts").textContent = `${user} on ${node}`;
    if (mine === turn) open(id ? "query" : "overview");
    mayChange = await (id ? readQuery(id, () => mine === turn) : readOverview());
    element("overview").classList.remove("stale");
    element("freshness").textContent = `as of ${new Date().toLocaleTimeString("en-GB")}`;
  } catch (error) {
    if (error instanceof LoginNeeded) return open("login");
    if (mine === turn) open(id ? "query" : "overview");
    element("overview").classList.add("stale");
    showUnknown(error.message);
    show("query", h("section.card", note(error.message)));
  }
  if (mayChange && mine === turn) {
    timer = setTimeout(() => document.hidden || refresh(), REST_MILLIS + REST_MILLIS_PER_NODE * nodeCount);
  }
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
element("filter").addEventListener("input", () => showQueries(queries, refresh));
document.addEventListener("visibilitychange", () => document.hidden || refresh());
window.addEventListener("hashchange", navigate);
navigate();
