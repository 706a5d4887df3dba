// Throughput and latency, as the gateway has measured them. The figures are the last second's.

import { byId } from "./page.js";

const SECONDS = 90;
const AXIS_WIDTH = 36;
const TOP = 6;

export function showActivity({ seconds }) {
  const last = seconds.at(-1) ?? { saved: 0, unsaved: 0, median_ms: null, p99_ms: null };
  const ms = (value) => value.toFixed(value < 100 ? 1 : 0);
  const unsaved = seconds.reduce((sum, second) => sum + second.unsaved, 0);
  byId("throughput").textContent = last.saved.toLocaleString("en");
  byId("unsaved").textContent = unsaved ? `(${unsaved} not saved)` : "";
  byId("median").textContent = last.saved ? ms(last.median_ms) : "–";
  byId("p99").textContent = last.saved ? `${ms(last.p99_ms)} ms at the 99th percentile` : "";

  const series = (field, style) => ({ style, values: seconds.map((second) => second[field]) });
  draw(byId("throughput-chart"), [series("saved", "area"), series("saved", "")]);
  draw(byId("latency-chart"), [series("p99_ms", "slowest"), series("median_ms", "")]);
}

function draw(chart, lines) {
  const { width, height } = chart.getBoundingClientRect();
  const ceiling = roundUp(Math.max(1, ...lines.flatMap((line) => line.values)));
  const y = (value) => height - 1 - (value / ceiling) * (height - 1 - TOP);
  const x = (age) => width - 1 - (age / (SECONDS - 1)) * (width - AXIS_WIDTH);

  const path = ({ style, values }) => {
    // A second with no measurement is a gap, and not a zero.
    const point = (value, index) => {
      const at = `${x(values.length - 1 - index)} ${y(value)}`;
      return value === null ? "" : (values[index - 1] ?? null) === null ? `M${at}h0` : `L${at}`;
    };
    const floor = style === "area" && values.length ? `V${y(0)}H${x(values.length - 1)}Z` : "";
    return shape("path", { class: style, d: values.map(point).join("") + floor });
  };
  const rule = (value) => shape("line", { x1: AXIS_WIDTH, x2: width, y1: y(value), y2: y(value) });
  const label = (value, baseline) =>
    shape("text", { x: AXIS_WIDTH - 6, y: baseline, "text-anchor": "end" }, value);
  chart.replaceChildren(
    rule(0), rule(ceiling), label(0, y(0)), label(ceiling, TOP + 4), ...lines.map(path),
  );
}

function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 5, 10].map((step) => step * unit).find((round) => round >= value);
}

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
