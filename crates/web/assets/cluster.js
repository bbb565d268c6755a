// Is the data safe, and how full is each node?

import { badge, bar, bytes, figure, h, memory, note, percent, plural, show, table } from "./dom.js";

const REPLICAS = 3;
/** Beyond this many, nodes are small tiles, and only those that need a look get a card. */
const MOST_CARDS = 12;
const CARDS_IN_A_ROW = 4;
const MOVES_SHOWN = 6;
/** From here on a node admits no new statements. */
const HIGH_SHARE = 0.8;

const sum = (rows, of) => rows.reduce((total, row) => total + of(row), 0);
const share = (node) => node.resident_bytes / node.budget_bytes || 0;
const isMember = (node) => node.state !== "replaced" && node.state !== "drained";
const isAway = (node) => isMember(node) && node.state !== "up" && node.state !== "draining";

/** A row of `replicas` counts the `shards` that have so many `ready` replicas, which are complete and on a node that is up. */
function judge(nodes, replicas, moves) {
  const members = nodes.filter(isMember);
  const [away, wanted] = [members.filter(isAway), Math.min(REPLICAS, members.length)];
  const shards = (holds) => sum(replicas.filter((row) => holds(row.ready)), (row) => row.shards);
  const have = (number) => `${plural(number, "shard has", "shards have")}`;
  const names = away.length <= 3 ? away.map((node) => node.node).join(", ") : `${away.length} nodes`;
  const down = away.length ? `${names} ${away.length === 1 ? "is" : "are"} down. ` : "";
  const [none, one, few] = [shards((it) => it === 0), shards((it) => it === 1), shards((it) => it < wanted)];
  const repairs = sum(moves.filter((move) => move.kind === "repair"), (move) => move.tasks);
  const damaged = sum(replicas, (row) => row.damaged);

  if (damaged) return ["bad", "Some data is lost", `${down}${have(damaged)} files that no node has. shardline.replication names the tables.`];
  if (none) return ["bad", "Some data is out of reach", `${down}${have(none)} no replica that is up. Queries that need them fail.`];
  if (one && wanted > 1) return ["bad", "Some data is down to one replica", `${down}${have(one)} one replica left, and cannot be written.`];
  if (few) return ["warn", "The data is safe, with less to spare", `${down}${have(few)} 2 of 3 replicas. Queries and writes go on.`];
  if (repairs) return ["warn", "The data is safe, and replicas are catching up", `${down}${plural(repairs, "replica lacks", "replicas lack")} recent writes.`];
  if (wanted === 1) return ["warn", "The data has one replica", `${down}A cluster needs three nodes to keep three.`];
  const domains = new Set(members.map((node) => node.domain)).size;
  const caveat = domains === 1 ? " All nodes are in one failure domain." : "";
  return [away.length ? "warn" : "good", "The data is safe", `${down}Every shard has ${wanted} replicas.${caveat}`];
}

function verdict(level, headline, reason, figures = []) {
  const sign = h("span.sign", level === "good" ? "✓" : "!");
  show("verdict", h(`div.verdict.${level}`, sign, h("div.words", h("h1", headline), h("p", reason)), figures));
}

export function showVerdict(nodes, replicas, moves) {
  const up = (nodes) => `${nodes.filter((node) => !isAway(node)).length} / ${nodes.length}`;
  const members = nodes.filter(isMember);
  verdict(...judge(nodes, replicas, moves), [
    figure(up(members), "nodes up"),
    figure(up(members.filter((node) => node.is_voter)), "voters up"),
    figure(sum(replicas, (row) => row.shards).toLocaleString("en"), "shards"),
    figure(sum(moves, (move) => move.tasks).toLocaleString("en"), "moves"),
  ]);
}

export function showUnknown(reason) {
  verdict("bad.unknown", "The cluster cannot be seen from here", reason);
}

function usage(node) {
  if (node.reserved_bytes == null) return "no answer";
  return node.budget_bytes == null ? `${memory(node.reserved_bytes)} reserved` : `${memory(node.resident_bytes)} of ${memory(node.budget_bytes)}`;
}

const level = (node) => (isAway(node) ? "away" : node.reserved_bytes == null ? "silent" : share(node) >= HIGH_SHARE ? "high" : "");

function card(node) {
  const spill = node.spill_bytes > 0 && `${bytes(node.spill_bytes)} spilled`;
  const facts = [plural(node.replicas, "replica"), node.is_voter && "voter", spill].filter(Boolean);
  return h(`div.node.${level(node)}`, { title: `${node.address} in ${node.domain}` },
    h("div.line", h("b", node.node), badge(node.state)),
    node.reason && h("div.line.small", node.reason),
    bar(share(node), level(node)),
    h("div.line.small", h("span", usage(node)), h("span", facts.join(" · "))));
}

function tile(node) {
  const title = `${node.node}: ${node.state}, ${usage(node)}, ${plural(node.replicas, "replica")}`;
  return h(`div.tile.${level(node)}`, { title }, h("i", { style: { height: percent(share(node)) } }));
}

export function showNodes(all) {
  const nodes = all.filter((node) => node.state !== "replaced");
  if (nodes.length <= MOST_CARDS) return show("nodes", h("div.nodes", nodes.map(card)));
  const isOdd = (node) => node.state !== "up" || level(node) === "silent";
  const fullest = nodes.filter((node) => !isOdd(node)).sort((a, b) => share(b) - share(a));
  const odd = nodes.filter(isOdd);
  const cards = odd.slice(0, MOST_CARDS - 1);
  cards.push(...fullest.slice(0, CARDS_IN_A_ROW - (cards.length % CARDS_IN_A_ROW)));
  const median = fullest.length ? ` The median node holds ${usage(fullest[fullest.length >> 1])}.` : "";
  const those = odd.length ? "those that are not well, and the fullest" : "the fullest";
  show("nodes", h("div.tiles", nodes.map(tile)),
    note(`Each tile is a node, filled as far as its memory is.${median} Below are ${those}.`), h("div.nodes", cards.map(card)));
}

/** A shard that is done leaves the view, and a small one is done in one step. So a bar counts from the most that was left. */
let mostLeft = new Map();

export function showMoves(moves) {
  document.getElementById("moves-card").hidden = moves.length === 0;
  const kinds = { copy: "New replicas on", repair: "Missed writes for", split: "Splits" };
  const what = (move) => `${kinds[move.kind]} ${move.to_node ?? ""}`;
  const left = (move) => move.bytes_total - move.bytes_done;
  mostLeft = new Map(moves.map((move) => [what(move), Math.max(move.bytes_total, mostLeft.get(what(move)) ?? 0)]));
  show("moves", table(moves.slice(0, MOVES_SHOWN), [
    ["What", "", what],
    ["Shards", "number", (move) => move.tasks],
    ["Progress", "wide", (move) => bar(1 - left(move) / mostLeft.get(what(move)))],
    ["Left", "number", (move) => bytes(left(move))],
  ]), moves.length > MOVES_SHOWN && note(`And ${bytes(sum(moves.slice(MOVES_SHOWN), left))} for ${plural(moves.length - MOVES_SHOWN, "more node")}.`));
}
