// The list of queries, and the page of one.

import { ask } from "./api.js";
import { badge, bar, bytes, clock, duration, figure, h, note, show, table } from "./dom.js";
import { plan } from "./plan.js";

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
  const target = (event) => event.target.closest?.("button.cancel")?.dataset.query;
  let pointedAt;
  document.addEventListener("pointermove", (event) => {
    pointedAt = target(event);
  });
  document.addEventListener("click", (event) => {
    const id = target(event);
    // The page can shift under a mouse that rests, and bring another query's button there.
    if (!id || (event.pointerType === "mouse" && id !== pointedAt)) return;
    ask(`queries/${id}/cancel`, "POST").catch((error) => alert(error.message)).then(refresh);
  });
}

/** A filter also searches the history, which has older statements. */
export async function findQueries(filter) {
  const read = (view) => ask(`views/${view}?${new URLSearchParams({ filter })}`);
  const recent = await read("queries");
  const older = filter.trim() ? (await read("history")).filter((old) => recent.every((query) => query.id !== old.id)) : [];
  const ended = [...recent.filter(isOver), ...older].sort((a, b) => b.started_at - a.started_at);
  return [...recent.filter((query) => !isOver(query)), ...ended];
}

function status(query) {
  if (query.error) return h("div.small.bad", query.error);
  if (query.waiting_for) return h("div.small", `waits for ${query.waiting_for}`);
  return !isOver(query) && h("div.progress.small", bar(query.progress), `stage ${query.stage}${query.waves ? `, ${query.waves} waves kept` : ""}`);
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
    ["User", "", (query) => query.username],
    ["Node", "", (query) => query.node],
    ["Started", "number", time],
    ["Took", "number", (query) => duration(query.seconds)],
    ["Moved", "number", (query) => counted(query, query.bytes_moved)],
    ["Spilled", "number", (query) => counted(query, query.bytes_spilled || null)],
    ["", "number.action", cancelButton],
  ])));
}

export function showQuery(query) {
  const back = h("a.back", { href: "#" }, "← Cluster");
  if (!query) return show("query", back, h("section.card", note("This query's node does not answer, or no longer remembers it. This page keeps asking.")));
  const figures = [
    figure(duration(query.seconds), query.queued_seconds >= 0.1 ? `${duration(query.queued_seconds)} of it queued` : "in all"),
    figure(counted(query, query.bytes_moved), "moved"),
    figure(counted(query, query.bytes_spilled), "spilled"),
    figure(query.nodes, query.nodes === 1 ? "node" : "nodes"),
    query.attempts > 1 && figure(query.attempts, "attempts"),
    query.waves > 0 && figure(query.waves, "waves kept"),
    query.repeated_seconds > 0 && figure(duration(query.repeated_seconds), "done twice"),
  ];
  show("query", back,
    h("section.card",
      h("h2", "Query", h("small", `${query.id}, by ${query.username} on ${query.node} at ${time(query)}`), badge(query.state), cancelButton(query)),
      h("div.summary", h("pre", query.query.trim()), h("div.figures", figures)), status(query)),
    query.profile ? plan(JSON.parse(query.profile)) : h("section.card", note("This statement has no plan to show.")));
}
