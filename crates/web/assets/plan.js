// A profile as a picture. Rows flow downwards. An operator is a box, and an exchange is an edge as thick as its bytes.

import { bytes, count, duration, h } from "./dom.js";
import { slowestOf, stepsOf } from "./steps.js";

const BOX = { width: 264, height: 72 };
const COLUMN = BOX.width + 24;
/** Between two boxes. An exchange needs room for its label. */
const GAP = { local: 20, exchange: 84 };
/** One scale holds for all stages of a query. */
const EDGE = { thinnest: 2, thickest: 56 };

/** The labels of the outermost edges reach this far beyond their boxes. */
const MARGIN = 36;
/** What the page's padding and a stage's caption leave of the window. A wider picture shrinks, and then scrolls. */
const room = () => Math.min(innerWidth, 1280) - 200;
/** The smallest text then still has more than 10 pixels. */
const LEAST_ZOOM = 0.9;

const carried = (exchange) => exchange.bytes ?? exchange.expected_bytes ?? 0;
const amount = (exchange) => `${exchange.bytes == null ? "about " : ""}${bytes(carried(exchange))}`;
const rowCount = (rows) => `${count(rows)} ${rows === 1 ? "row" : "rows"}`;
const all = (box) => [box, ...box.inputs.flatMap(all)];

export function plan({ stages }) {
  const steps = stepsOf(stages);
  const [operators, slowest] = [steps.map((step) => step.operator), slowestOf(steps)];
  const mostBytes = Math.max(1, ...operators.filter((it) => it.kind === "exchange").map(carried));
  const key = h("small.key", h("i.moved"), "between nodes, as thick as its bytes", h("i"), "within a node");
  const summary = slowest && h("p.note.one-line", `The slowest step took ${duration(steps[0].seconds)} on its busiest node: ${slowest.title}`);
  return h("section.card", h("h2", "Plan", key), summary, stages.flatMap((stage, at) => [
    stage.replan && h("div.replan", h("b", "Planned again"), h("span", stage.replan.change),
      stage.replan.saved_bytes > 0 && h("b", `saves about ${bytes(stage.replan.saved_bytes)}`)),
    h("div.stage",
      h("div.caption", h("b", `Stage ${at + 1}`), h("span.small", stage.done ? duration(stage.millis / 1000) : "not finished"),
        stage.stopped && h("b.warn", "stopped"),
        stage.spilled_bytes > 0 && h("span.small", `${bytes(stage.spilled_bytes)} spilled`)),
      h("div.jobs", stage.jobs.map((job) => picture(job, mostBytes, slowest)))),
  ]).filter(Boolean));
}

/** A box with what feeds it. An edge needs a box at each end, so of two exchanges in a row the earlier is a box. */
function box(operator) {
  const inputs = operator.inputs.map((input) => (input.kind === "exchange" ? { ...box(input.inputs[0]), exchange: input } : box(input)));
  return { operator, inputs };
}

/** Gives each box its centre, and its distance from the bottom. Returns the next free column. */
function place(box, column, rise) {
  const gap = box.inputs.some((input) => input.exchange) ? GAP.exchange : GAP.local * Math.min(box.inputs.length, 2);
  const next = box.inputs.reduce((free, input) => place(input, free, rise + BOX.height + gap), column);
  box.rise = rise;
  box.x = box.inputs.length ? (box.inputs[0].x + box.inputs.at(-1).x) / 2 : MARGIN + (column + 0.5) * COLUMN;
  return Math.max(next, column + 1);
}

function sink(job) {
  const titles = { hold: `Hold #${job.held} and measure it`, sample: "Measure a sample", answer: "Answer", write: "Write" };
  const { expected_rows, measured_rows: rows } = job;
  return { kind: `sink.${job.sink}`, title: titles[job.sink] ?? job.sink, expected_rows, rows: rows ?? job.root.rows, inputs: [job.root] };
}

function rows({ rows, expected_rows: expected, kind }) {
  if (rows == null) return `expected ${rowCount(expected)}`;
  const isSurprise = kind !== "sink.answer" && Math.max(rows, expected) > 4 * Math.min(rows, expected) + 100;
  return isSurprise ? h("b.warn", `found ${rowCount(rows)}, expected ${count(expected)}`) : `${rowCount(rows)}, expected ${count(expected)}`;
}

function cpu({ cpu_micros: micros, slowest = null, nodes = 1 }) {
  if (micros == null) return "";
  const longest = slowest && nodes > 1 ? `, most on ${slowest.node}: ${duration(slowest.cpu_micros / 1e6)}` : "";
  return `CPU ${duration(micros / 1e6)}${longest}`;
}

function picture(job, mostBytes, slowest) {
  const mark = (operator) => (operator === slowest ? "slowest" : "");
  const root = box(sink(job));
  const width = place(root, 0, 0) * COLUMN + 2 * MARGIN;
  const zoom = Math.max(LEAST_ZOOM, Math.min(1, room() / width));
  const boxes = all(root);
  const height = Math.max(...boxes.map((it) => it.rise)) + BOX.height;
  const top = (it) => height - it.rise - BOX.height;
  const at = (x, y) => ({ left: `${x}px`, top: `${y}px` });

  const [edges, labels] = [[], []];
  for (const to of boxes) {
    to.inputs.forEach((from, position) => {
      const { exchange } = from;
      const port = to.x + BOX.width * ((position + 0.5) / to.inputs.length - 0.5);
      const [start, end] = [top(from) + BOX.height, top(to)];
      const middle = (start + end) / 2;
      const thickness = Math.max(EDGE.thinnest, exchange ? (EDGE.thickest * carried(exchange)) / mostBytes : 0);
      // A band keeps its width from side to side, where a thick line would bulge in a sharp bend.
      const [half, x] = [thickness / 2, from.x];
      const band = `M${x - half},${start} C${x - half},${middle} ${port - half},${middle} ${port - half},${end} h${thickness}
        C${port + half},${middle} ${x + half},${middle} ${x + half},${start} z`;
      const kind = exchange ? (exchange.bytes == null ? "expected" : "moved") : "";
      edges.push(h(`path.${kind}`, { d: band, "data-bytes": exchange?.bytes }));
      if (!exchange) return;
      // On the outside of the bend, where no other edge is.
      const [side, beside] = x < port - 1 ? ["left", -half - 8] : ["right", half + 8];
      labels.push(h(`div.label.${side}.${mark(exchange)}`, { style: at((3 * x + port) / 4 + beside, middle + 6), title: `${exchange.title}\n${cpu(exchange)}` },
        h("b", amount(exchange)), h("span", `${exchange.title.match(/^\w+/)[0].toLowerCase()}, ${rowCount(exchange.rows ?? exchange.expected_rows)}`),
        h("span", cpu({ cpu_micros: exchange.cpu_micros }))));
    });
  }
  const drawn = boxes.map((it) => {
    const style = { ...at(it.x - BOX.width / 2, top(it)), width: `${BOX.width}px`, height: `${BOX.height}px` };
    const { operator } = it;
    return h(`div.operator.${operator.kind}.${mark(operator)}`, { style, title: operator.title }, h("div.title", operator.title),
      h("div.small", operator.kind === "exchange" && [h("b", amount(operator)), ", "], rows(operator)), h("div.small", cpu(operator)));
  });
  return h("div.picture", { style: { width: `${width}px`, height: `${height}px`, zoom } }, h("svg", { width, height }, edges), drawn, labels);
}
