// Draws each pipeline as a graph, with a column for each depth.

import { duration, element, money, records, shape } from "./elements.js";
import { moment, stepButtons } from "./work.js";

const [WIDTH, HEIGHT, GAP_X, GAP_Y] = [270, 112, 56, 16];

/** The steps that an AFTER joins, each with those that it follows and those that follow it. */
function link(schedules, dependencies) {
  const steps = new Map(schedules.map((row) => [row.name, { row, above: [], below: [] }]));
  for (const { name, follows } of dependencies) {
    const [lower, upper] = [steps.get(name), steps.get(follows)];
    // The two lists may be a commit apart.
    if (lower && upper) {
      lower.above.push(upper);
      upper.below.push(lower);
    }
  }
  return [...steps.values()].filter((step) => step.above.length + step.below.length > 0);
}

function connected(steps) {
  const left = new Set(steps);
  const pipelines = [];
  for (const first of left) {
    const found = new Set([first]);
    for (const step of found) {
      left.delete(step);
      [...step.above, ...step.below].forEach((other) => found.add(other));
    }
    pipelines.push([...found]);
  }
  return pipelines;
}

/** Gives each step a place to the right of all that it follows. */
function place(steps) {
  const heights = [];
  const depth = (step) => (step.depth ??= Math.max(-1, ...step.above.map(depth)) + 1);
  for (const step of steps) {
    const row = heights[depth(step)] ?? 0;
    heights[step.depth] = row + 1;
    [step.x, step.y] = [step.depth * (WIDTH + GAP_X), row * (HEIGHT + GAP_Y)];
  }
}

/** One that skips a column runs along the gap below its row, and not behind the steps there. */
function arrow(from, to) {
  const [x1, y1, x2, y2] = [from.x + WIDTH, from.y + HEIGHT / 2, to.x, to.y + HEIGHT / 2];
  const lane = to.depth - from.depth > 1 ? from.y + HEIGHT + GAP_Y / 2 : y2;
  return shape("path", { d: `M${x1},${y1} h${GAP_X / 2} V${lane} H${x2 - GAP_X / 2} V${y2} H${x2} m-7,-4 l7,4 l-7,4` });
}

function card({ row, x, y }, act) {
  const line = (className, text) => element("div", { className, title: text }, text);
  const state = row.state === "paused" ? "paused" : (row.last_state ?? "not run yet");
  const figures = row.last_state ? `${moment(row.last)}, ${duration(Number(row.seconds))}, cost ${money(row.cost)}` : "";
  const next = row.waiting_for ? `waits for ${row.waiting_for}` : row.next ? `next at ${moment(row.next)}` : "";
  const node = element(
    "div",
    { className: "step" },
    element("div", { title: row.name }, element("strong", {}, row.name), element("span", { className: state }, state)),
    line("", figures),
    line("quiet", next),
    stepButtons(row, "pipelines", act),
  );
  node.dataset.name = row.name;
  return shape("foreignObject", { x, y, width: WIDTH, height: HEIGHT }, node);
}

export function pipelineGraphs(schedules, dependencies, act) {
  return connected(link(records(schedules), records(dependencies))).map((steps) => {
    place(steps);
    const extent = (axis, size) => Math.max(...steps.map((step) => step[axis])) + size;
    return shape(
      "svg",
      { class: "pipeline", width: extent("x", WIDTH), height: extent("y", HEIGHT + GAP_Y) },
      ...steps.flatMap((step) => step.below.map((lower) => arrow(step, lower))),
      ...steps.map((step) => card(step, act)),
    );
  });
}
