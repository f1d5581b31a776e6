// A line chart of the latest samples.

import { createElement, formatNumber } from "./page.js";

// The time axis starts short, and grows with the samples.
const [MIN_WINDOW_SECONDS, MAX_WINDOW_SECONDS] = [20, 120];
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [400, 130, 42, 8, 114];

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value`. */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= value);
}

export class Chart {
  #samples = [];
  #seriesNames;
  #emptyText;
  #legend = createElement("div", "legend");
  #plot = createShape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}` });

  constructor(figureId, seriesNames, emptyText = "") {
    this.#emptyText = emptyText;
    this.#seriesNames = seriesNames;
    document.getElementById(figureId).append(this.#legend, this.#plot);
  }

  /** Adds one value for each series at `seconds`; NaN leaves a gap. `hasTakeover` draws a marker. */
  addSample(seconds, values, hasTakeover) {
    this.#samples = this.#samples.filter((sample) => sample.seconds > seconds - MAX_WINDOW_SECONDS);
    this.#samples.push({ seconds, values, hasTakeover });
    const windowSeconds = Math.max(MIN_WINDOW_SECONDS, Math.ceil(seconds - this.#samples[0].seconds));
    const allValues = this.#samples.flatMap((sample) => sample.values).filter(Number.isFinite);
    const maximum = roundUpAxis(Math.max(0.1, ...allValues));
    const getX = (time) => WIDTH - ((seconds - time) / windowSeconds) * (WIDTH - LEFT);
    const getY = (value) => BOTTOM - (value / maximum) * (BOTTOM - TOP);

    const grid = [0, maximum / 2, maximum].flatMap((value) => [
      createShape("line", { x1: LEFT, x2: WIDTH, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: LEFT - 5, y: getY(value) + 3, "text-anchor": "end" }, formatNumber(value)),
    ]);
    grid.push(
      createShape("text", { x: LEFT, y: HEIGHT - 2 }, `${windowSeconds} s ago`),
      createShape("text", { x: WIDTH, y: HEIGHT - 2, "text-anchor": "end" }, "now"),
    );
    for (const sample of this.#samples.filter((sample) => sample.hasTakeover)) {
      const x = getX(sample.seconds);
      const tooltip = createShape("title", {}, "takeover");
      grid.push(createShape("line", { class: "marker", x1: x, x2: x, y1: TOP, y2: BOTTOM }, tooltip));
    }
    if (allValues.length === 0) {
      grid.push(createShape("text", { x: (LEFT + WIDTH) / 2, y: HEIGHT / 3, "text-anchor": "middle" }, this.#emptyText));
    }
    const lines = this.#seriesNames.map((_, series) => {
      const commands = this.#samples.map((sample, index) => {
        const value = sample.values[series];
        const command = Number.isFinite(this.#samples[index - 1]?.values[series]) ? "L" : "M";
        return Number.isFinite(value) ? `${command}${getX(sample.seconds)} ${getY(value)}` : "";
      });
      return createShape("path", { class: `series-${series}`, d: commands.join("") });
    });
    this.#plot.replaceChildren(...grid, ...lines);
    this.#legend.replaceChildren(
      ...this.#seriesNames.map((name, series) => {
        const text = Number.isFinite(values[series]) ? formatNumber(values[series]) : "–";
        return createElement("span", `series-${series}`, `${name} ${text}`);
      }),
    );
  }
}
