// The list of queries, and the page of one.

import { ask } from "./api.js";
import { badge, bar, bytes, duration, figure, h, note, show, table } from "./dom.js";
import { plan } from "./plan.js";

export const isOver = (query) => query.state !== "running" && query.state !== "queued";

const time = (query) => new Date(query.started_at * 1000).toLocaleTimeString("en-GB");
const oneLine = (sql) => sql.replace(/^(\s*--.*\n)+/, "").replace(/\s+/g, " ").trim();

function cancelButton(query, refresh) {
  const cancel = () => ask(`queries/${query.id}/cancel`, "POST").catch((error) => alert(error.message)).then(refresh);
  return !isOver(query) && h("button.cancel", { onclick: cancel, "data-query": query.id }, "Cancel");
}

function status(query) {
  if (query.error) return h("div.small.bad", query.error);
  if (query.waiting_for) return h("div.small", `waits for ${query.waiting_for}`);
  return !isOver(query) && h("div.progress.small", bar(query.progress), `stage ${query.stage}`);
}

export function showQueries(all, refresh) {
  const wanted = document.getElementById("filter").value.toLowerCase();
  const matches = (query) => [query.query, query.username, query.node, query.state, query.id].join(" ").toLowerCase().includes(wanted);
  const queries = all.filter(matches);
  if (!queries.length) return show("queries", note(all.length ? "No query matches." : "Nothing has run lately."));
  const top = document.querySelector("#queries .scroll")?.scrollTop ?? 0;
  show("queries", h("div.scroll", table(queries, [
    ["State", "", (query) => badge(query.state)],
    ["Statement", "statement", (query) => [h("a", { href: `#query/${query.id}` }, oneLine(query.query)), status(query)]],
    ["User", "", (query) => query.username],
    ["Node", "", (query) => query.node],
    ["Started", "number", time],
    ["Took", "number", (query) => duration(query.seconds)],
    ["Moved", "number", (query) => bytes(query.bytes_moved)],
    ["Spilled", "number", (query) => bytes(query.bytes_spilled || null)],
    ["", "number", (query) => cancelButton(query, refresh)],
  ])));
  document.querySelector("#queries .scroll").scrollTop = top;
}

export function showQuery(query, refresh) {
  const back = h("a.back", { href: "#" }, "← Cluster");
  if (!query) return show("query", back, h("section.card", note("No node remembers this query. Each keeps only its latest.")));
  const figures = [
    figure(duration(query.seconds), query.queued_seconds >= 0.1 ? `${duration(query.queued_seconds)} of it queued` : "in all"),
    figure(bytes(query.bytes_moved), "moved"),
    figure(bytes(query.bytes_spilled), "spilled"),
    figure(query.nodes, query.nodes === 1 ? "node" : "nodes"),
    query.attempts > 1 && figure(query.attempts, "attempts"),
  ];
  show("query", back,
    h("section.card",
      h("h2", "Query", h("small", `${query.id}, by ${query.username} on ${query.node} at ${time(query)}`), badge(query.state), cancelButton(query, refresh)),
      h("div.summary", h("pre", query.query.trim()), h("div.figures", figures)), status(query)),
    query.profile ? plan(JSON.parse(query.profile)) : h("section.card", note("This statement has no plan to show.")));
}
