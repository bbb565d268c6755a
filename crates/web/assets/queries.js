// The list of queries, and the page of one.

import { ask } from "./api.js";
import { badge, bar, bytes, clock, duration, figure, h, note, percent, show, table } from "./dom.js";
import { plan } from "./plan.js";
import { timeBySteps } from "./steps.js";

/** A node sends at most this many statements of one view. */
const FULL_LIST = 200;
/** The history is read from every node's disk. Unless a filter asks for it, it rests this long, and 50 times as long as it took. */
const HISTORY_REST = { leastMillis: 10_000, perWork: 50 };

export const isOver = (query) => query.state !== "running" && query.state !== "queued";

const oneLine = (sql) => sql.replace(/^(\s*--.*\n)+/, "").replace(/\s+/g, " ").trim();

function time(query) {
  const date = new Date(query.started_at * 1000);
  return date.toDateString() === new Date().toDateString() ? clock(date) : date.toLocaleString("en-GB");
}

/** Bytes are counted when a stage ends, so those of any other query than a finished one are lower bounds. */
const counted = (query, number) => `${query.state === "done" || number == null ? "" : "≥ "}${bytes(number)}`;

const cancelButton = (query) => !isOver(query) && h("button.cancel", { "data-query": query.id }, "Cancel");

export function listenForCancels(refresh) {
  const queryAt = (element) => element?.closest?.("button.cancel")?.dataset.query;
  let [pointer, pointedAt] = [null, null];
  document.addEventListener("pointermove", (event) => {
    [pointer, pointedAt] = [[event.clientX, event.clientY], queryAt(event.target)];
  });
  // Scrolling a button under the pointer is another way to point at it.
  document.addEventListener("scroll", () => {
    pointedAt = pointer && queryAt(document.elementFromPoint(...pointer));
  }, { capture: true });
  document.addEventListener("click", (event) => {
    const id = queryAt(event.target);
    if (!id) return;
    // The page can shift under a mouse that rests, and bring another query's button there.
    const isDoubtful = event.pointerType === "mouse" && id !== pointedAt;
    const text = event.target.closest("tr, section").querySelector("a, pre").textContent;
    if (isDoubtful && !confirm(`The page has moved under the pointer. Cancel this query?\n\n${text}`)) return;
    ask(`queries/${id}/cancel`, "POST").catch((error) => alert(error.message)).then(refresh);
  });
}

const read = (view, filter) => ask(`views/${view}?${new URLSearchParams({ filter })}`);

let remembered = { token: null, due: 0, queries: [] };

/** The latest of the history, read again only when that is due. If it fails, the list does without. */
async function latestHistory() {
  const [began, { token }] = [performance.now(), sessionStorage];
  if (token === remembered.token && began < remembered.due) return remembered.queries;
  const queries = await read("history", "").catch(() => []);
  const rest = Math.max(HISTORY_REST.leastMillis, HISTORY_REST.perWork * (performance.now() - began));
  remembered = { token, due: performance.now() + rest, queries };
  return queries;
}

/** Other users' statements push one's own out of the nodes' memory, so the history fills a short list. A filter always searches it. */
export async function findQueries(filter) {
  const recent = await read("queries", filter);
  const stored = filter.trim() ? await read("history", filter) : recent.length < FULL_LIST ? await latestHistory() : [];
  const older = stored.filter((old) => recent.every((query) => query.id !== old.id));
  const ended = [...recent.filter(isOver), ...older].sort((a, b) => b.started_at - a.started_at);
  return [...recent.filter((query) => !isOver(query)), ...ended];
}

function status(query) {
  if (query.error) return h("div.small.bad", { title: query.error }, query.error);
  if (query.waiting_for) return h("div.small", `waits for ${query.waiting_for}`);
  if (isOver(query)) return false;
  const facts = [query.progress != null && percent(query.progress), `stage ${query.stage}`, query.waves > 0 && `${query.waves} waves kept`];
  return h("div.progress.small", bar(query.progress), facts.filter(Boolean).join(", "));
}

/** Only the rows of `shardline.queries` have a stage, and the history drops the plans of quick statements. */
function whyNoPlan(query) {
  const isDropped = !("stage" in query) && query.state === "done" && query.seconds < 1;
  if (isDropped) return "Its plan was not kept. The history keeps plans only of statements that took a second, failed or were canceled.";
  return "There is no plan to show. The statement has none, has more than 300 steps, or reads a view whose tables you may not read.";
}

let listed = { filter: "", queries: [] };

/** While the reader points at the list or has the focus in it, its rows keep their places, and only their contents change. */
export function showQueries(fresh, filter) {
  const isInUse = document.querySelector("#queries table:hover, #queries :focus-visible") && filter === listed.filter;
  const latest = (old) => fresh.find((query) => query.id === old.id) ?? (isOver(old) ? old : { ...old, state: "unknown", waiting_for: null });
  const queries = isInUse ? listed.queries.map(latest) : fresh;
  listed = { filter, queries };
  const waiting = fresh.filter((query) => !queries.includes(query)).length;
  document.getElementById("queries-held").textContent = waiting ? `${waiting} more once you leave the list` : "";
  if (!queries.length) return show("queries", note(filter ? "No query matches." : "Nothing has run lately."));
  show("queries", h("div.scroll", table(queries, [
    ["State", "", (query) => badge(query.state)],
    ["Statement", "statement", (query) => [h("a", { href: `#query/${query.id}` }, oneLine(query.query)), status(query)]],
    ["User", "name", (query) => h("span", { title: query.username }, query.username)],
    ["Node", "name", (query) => h("span", { title: query.node }, query.node)],
    ["Started", "number", time],
    ["Took", "number", (query) => duration(query.seconds)],
    ["Moved", "number", (query) => counted(query, query.bytes_moved)],
    ["Spilled", "number", (query) => counted(query, query.bytes_spilled || null)],
    ["", "number.action", cancelButton],
  ])));
}

export function showQuery(query) {
  const back = h("a.back", { href: "#" }, "← Cluster");
  if (!query) return show("query", back, h("section.card", note("This query's node does not answer or no longer remembers it, or the query is another user's. This page keeps asking.")));
  const figures = [
    figure(duration(query.seconds), query.queued_seconds >= 0.1 ? `${duration(query.queued_seconds)} of it queued` : "in all"),
    figure(counted(query, query.bytes_moved), "moved"),
    figure(counted(query, query.bytes_spilled), "spilled"),
    figure(query.nodes, query.nodes === 1 ? "node" : "nodes"),
    query.attempts > 1 && figure(query.attempts, "attempts"),
    query.waves > 0 && figure(query.waves, "waves kept"),
    query.repeated_seconds > 0 && figure(duration(query.repeated_seconds), "done twice"),
  ];
  const profile = JSON.parse(query.profile);
  show("query", back,
    h("section.card",
      h("h2", "Query", h("small", `${query.id}, by ${query.username} on ${query.node} at ${time(query)}`), badge(query.state), cancelButton(query)),
      h("div.summary", h("pre", query.query.trim()), h("div.figures", figures)), status(query)),
    profile ? [plan(profile), timeBySteps(profile)] : h("section.card", note(whyNoPlan(query))));
}
