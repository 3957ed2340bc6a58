// Draws a view's materializations and steps as a graph: tables at the top, and rows flowing down to the view.

import { svg } from "./draw.js";

const [WIDTH, HEIGHT, GAP_X, GAP_Y, MARGIN] = [190, 40, 22, 19, 10];
// A shared operator is drawn as a stack, with a second outline this far behind.
const STACK = 3;
const [TITLE_LETTERS, DETAIL_LETTERS] = [26, 30];
// A wide graph shrinks to fit, but only while it can be read. After that it scrolls.
const LEAST_SCALE = 0.75;

// `operators` each come after their inputs. `point(operator)` is told which one is being looked at.
export function graph(operators, viewName, point) {
  const end = { title: viewName, detail: "read by clients", inputs: [operators.length - 1], isView: true };
  const boxes = arrange([...operators, end]);
  const width = Math.max(...boxes.map((box) => box.x)) + WIDTH + MARGIN;
  const height = Math.max(...boxes.map((box) => box.y)) + HEIGHT + MARGIN;
  const edges = boxes.flatMap((box) => box.inputs.map((input, at) => edge(boxes[input], box, at)));
  const size = { width, viewBox: `0 0 ${width} ${height}`, "aria-label": `The plan of ${viewName}` };
  const drawing = svg("svg", size, edges, boxes.map((box) => vertex(box, point)));
  drawing.style.minWidth = `${width * LEAST_SCALE}px`;
  return drawing;
}

// An operator is one level above the highest of those that read it. It is straight above the first of
// them, or else in the next column that is free, so a chain of joins is a spine with its tables beside it.
function arrange(operators) {
  const boxes = operators.map((operator) => ({ ...operator, depth: 0 }));
  for (const box of boxes.toReversed()) {
    for (const input of box.inputs) boxes[input].depth = Math.max(boxes[input].depth, box.depth + 1);
  }
  const deepest = Math.max(...boxes.map((box) => box.depth));
  const firstFree = Array(deepest + 1).fill(0);
  const place = (box, wanted) => {
    if ("x" in box) return;
    const column = Math.max(wanted, firstFree[box.depth]);
    firstFree[box.depth] = column + 1;
    box.x = MARGIN + column * (WIDTH + GAP_X);
    box.y = MARGIN + (deepest - box.depth) * (HEIGHT + GAP_Y);
    box.inputs.forEach((input) => place(boxes[input], column));
  };
  place(boxes.at(-1), 0);
  return boxes;
}

function edge(from, to, port) {
  const [x1, y1] = [from.x + WIDTH / 2, from.y + HEIGHT];
  const [x2, y2] = [to.x + (WIDTH / 2) * (1 + port / to.inputs.length), to.y - (to.shared_with?.length ? STACK : 0)];
  const arrow = "m-3,-3.5 l3,3.5 l3,-3.5";
  return svg("path", { class: "edge", d: `M${x1},${y1} C${x1},${y2 - 4} ${x2},${y1 - 2} ${x2},${y2 - 5} v4 ${arrow}` });
}

function vertex(box, point) {
  const sharers = box.shared_with?.length ?? 0;
  const kind = box.isView ? "end" : box.whole ? "whole" : "partial";
  const outline = (offset) => svg("rect", { x: offset, y: -offset, width: WIDTH, height: HEIGHT, rx: 8 });
  const group = svg(
    "g",
    { class: `operator ${kind}${sharers ? " shared" : ""}`, transform: `translate(${box.x},${box.y})` },
    sharers > 0 && outline(STACK),
    outline(0),
    svg("text", { class: "title", x: 10, y: box.detail ? 17 : 24 }, shorten(box.title, TITLE_LETTERS)),
    svg("text", { class: "detail", x: 10, y: 32 }, shorten(withoutKind(box), DETAIL_LETTERS)),
    sharers > 0 && badge(`+${sharers}`),
  );
  if (!box.isView) {
    group.setAttribute("tabindex", 0);
    group.onpointerenter = group.onfocus = () => point(box);
  }
  return group;
}

function badge(text) {
  const width = 10 + 6 * text.length;
  return svg(
    "g",
    { class: "badge", transform: `translate(${WIDTH + 7 - width},-9)` },
    svg("rect", { width, height: 15, rx: 7.5 }),
    svg("text", { x: width / 2, y: 11 }, text),
  );
}

// A materialization's name begins with what its box's title says, and would leave no room for what it holds.
const withoutKind = ({ whole, detail }) => (whole ? detail.replace(/^materialization_/, "") : detail);
const shorten = (text, letters) => (text.length > letters ? `${text.slice(0, letters - 1)}…` : text);
