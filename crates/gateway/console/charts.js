// Rates and latency over time, with the changes shaded.

import { $, key, make, show, time } from "./page.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [330, 120, 36, 10, 102];

function draw(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export function showCharts(windows, { changes }) {
  const { step_seconds: step, ended_seconds_ago: ended, uploads, reads } = windows[$("window").selectedIndex];
  const span = 120 * step;
  const x = (ago) => WIDTH - (WIDTH - LEFT) * Math.min(Math.max(ago / span, 0), 1);

  const shades = changes.map((change, at) => {
    const began = change.began_seconds_ago;
    const superseded = changes[at + 1]?.began_seconds_ago ?? 0;
    return { epoch: change.epoch, began, ended: change.took_seconds === null ? superseded : began - change.took_seconds };
  }).filter((shade) => shade.ended < span);

  function chart(title, samples, ...series) {
    const values = series.flatMap(([, , of]) => samples.map(of));
    const top = roundUp(Math.max(1, ...values));
    const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / top;
    const path = ([colour, , of]) => {
      const points = samples.map((sample, at) => [ended + (samples.length - at - 0.5) * step, of(sample)]);
      const known = points.filter(([, value]) => value !== null);
      const d = known.map(([ago, value], at) => `${at ? "L" : "M"}${x(ago)} ${y(value)}h0`).join("");
      return draw("path", { class: colour, d });
    };
    const label = (x, y, anchor, text) => draw("text", { x, y, "text-anchor": anchor }, text);
    return make("figure",
      make("figcaption", make("span", title), series.map(([colour, name]) => key(colour, name))),
      draw("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
        ...[0, top / 2, top].flatMap((value) => [
          draw("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
          label(LEFT - 4, y(value) + 3, "end", value.toLocaleString("en", { notation: "compact" })),
        ]),
        ...shades.map(({ epoch, began, ended }) => draw("rect",
          { x: x(began), width: Math.max(x(ended) - x(began), 1), y: TOP, height: BOTTOM - TOP },
          draw("title", {}, `The change to epoch ${epoch}`))),
        label(LEFT, HEIGHT - 4, "start", `${time(span)} ago`),
        label(WIDTH, HEIGHT - 4, "end", "now"),
        ...series.toReversed().map(path)));
  }

  const rate = (field) => (sample) => (sample[field] * 60) / step;
  const millis = (field) => (sample) => sample[field] && 1000 * sample[field];
  const rates = [["accent", "served", rate("served")], ["dead", "refused", rate("refused")]];
  const latencies = [["accent", "p50", millis("p50_seconds")], ["healing", "p99", millis("p99_seconds")]];
  show("charts",
    chart("Uploads a minute", uploads, ...rates),
    chart("To a certificate, ms", uploads, ...latencies),
    chart("Reads a minute", reads, ...rates),
    chart("To the first bytes, ms", reads, ...latencies));
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((multiple) => multiple * power >= value);
}
