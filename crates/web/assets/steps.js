// @ts-check
// Where a query's time went: every operator of its profile, the slowest first.

import { bar, bytes, count, duration, h, table } from "./dom.js";

/**
 * @typedef {object} Operator
 * @property {string} title
 * @property {number} nodes
 * @property {number | null} rows
 * @property {number | null} bytes
 * @property {number | null} cpu_micros
 * @property {{ node: string, cpu_micros: number } | null} slowest
 * @property {Operator[]} inputs
 */
/** @typedef {{ jobs: { root: Operator }[] }} Stage */
/** @typedef {{ stage: number, operator: Operator, seconds: number }} Step */

/** @type {(operator: Operator) => Operator[]} */
const withInputs = (operator) => [operator, ...operator.inputs.flatMap(withInputs)];

/**
 * Nodes work side by side, so a query waits for an operator's busiest node and not for the sum of all.
 * A profile names that node only if it took 10 ms. Below that, the mean stands in.
 * @param {Operator} operator
 */
const secondsOf = ({ slowest, cpu_micros: micros, nodes }) => (slowest?.cpu_micros ?? (micros ?? 0) / Math.max(nodes, 1)) / 1e6;

/** @type {(stages: Stage[]) => Step[]} */
export const stepsOf = (stages) =>
  stages
    .flatMap((stage, at) => stage.jobs.flatMap((job) => withInputs(job.root)).map((operator) => ({ stage: at + 1, operator })))
    .map((step) => ({ ...step, seconds: secondsOf(step.operator) }))
    .sort((a, b) => b.seconds - a.seconds);

/** @type {(steps: Step[]) => Operator | undefined} */
export const slowestOf = (steps) => steps.find((step) => step.seconds > 0)?.operator;

/** @param {{ stages: Stage[] }} profile */
export function timeBySteps({ stages }) {
  // An operator has no times until its stage is done.
  const steps = stepsOf(stages).filter((step) => step.operator.cpu_micros != null);
  const slowest = slowestOf(steps);
  /** @type {[string, string, (step: Step) => unknown][]} */
  const columns = [
    ["Stage", "", (step) => step.stage],
    ["Step", "statement", ({ operator }) => h(operator === slowest ? "b.bad" : "span", { title: operator.title }, operator.title)],
    ["Busiest node", "number", (step) => duration(step.seconds)],
    ["", "share", (step) => bar(step.seconds / steps[0].seconds)],
    ["All nodes", "number", (step) => duration((step.operator.cpu_micros ?? 0) / 1e6)],
    ["Rows", "number", (step) => count(step.operator.rows)],
    ["Moved", "number", (step) => bytes(step.operator.bytes)],
  ];
  const heading = h("h2", "Steps", h("small", "by their own CPU time, the slowest first"));
  return steps.length > 0 && h("section.card.steps", heading, h("div.scroll", table(steps, columns)));
}
