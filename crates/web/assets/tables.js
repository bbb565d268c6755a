// Tables, and the advice on how to distribute them.

import { bar, bytes, count, h, note, plural, show, table } from "./dom.js";

/** The fullest node has this many times the mean, and every scan waits for it. */
const HIGH_SKEW = 1.5;

const name = (row) => (row.schema === "public" ? row.name : `${row.schema}.${row.name}`);

function skew(row) {
  if (row.node_skew == null) return "–";
  const title = `The fullest node has ${row.node_skew.toFixed(2)} times the mean, and the fullest shard ${row.shard_skew?.toFixed(2)}.`;
  return h(row.node_skew >= HIGH_SKEW ? "b.warn" : "span", { title }, `${row.node_skew.toFixed(2)}×`);
}

export function showTables(tables) {
  show("tables", tables.length === 0 ? note("There are no tables yet.") : h("div.scroll", table(tables, [
    ["Name", "name", (row) => h("b", { title: name(row) }, name(row))],
    ["Distribution", "name", (row) => h("span.small", { title: row.distribution }, row.distribution)],
    ["Rows", "number", (row) => count(row.rows)],
    ["Size", "number", (row) => bytes(row.bytes)],
    ["", "wide", (row) => bar(row.bytes / tables[0].bytes)],
    ["Skew", "number", skew],
  ])));
}

export function showAdvice(advice) {
  const item = (row) => h("div.advice",
    h("p", row.advice),
    h("pre", row.statement),
    h("p.small", `Over ${plural(row.queries, "query", "queries")}. The change moves ${bytes(row.bytes_to_change)}, once.`));
  show("advice", advice.length === 0 ? note("No change of distribution would have saved much.") : advice.map(item));
}
