// What the dashboard and the demo's page share. Text from a cluster only ever becomes a text node.

export const $ = (selector) => document.querySelector(selector);

export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

export function onThemeChange(redraw) {
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redraw);
}

const plain = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const small = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compact = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });

/** A figure that nobody reported, or a share of nothing, shows as a dash. */
export function number(value, unit = "") {
  if (!Number.isFinite(value)) return "–";
  if (value > 0 && value < 0.001) return `<0.001${unit}`;
  return (value >= 1e6 ? compact : value >= 1e3 ? whole : value < 1 ? small : plain).format(value) + unit;
}

/** Never rounds up to 100%. */
export const percent = (share) => number(share > 0.999 && share < 1 ? 99.9 : share * 100, "%");

export const mbps = (bytesPerS) => bytesPerS * 8e-6;

export function stat(label, value, { note, tone = "", className = "" } = {}) {
  return el("dl", { className: `stat ${className}` },
    el("dt", {}, label),
    el("dd", { className: `value ${tone}` }, value),
    ...(note ? [el("dd", { className: "note" }, note)] : []));
}

/** A time series in a card. Its keys show the newest values, or those under the pointer. */
export class Chart {
  #keys = el("div", { className: "keys" });
  #box = el("div", { className: "plot" });
  #options;
  #lines = [];
  #range;
  #shape;
  #plot;

  /** Options: `time` for an axis of dates, `stacked`, and `least`, the lowest that the top of the axis may be. */
  constructor(parent, title, unit, options = {}) {
    this.#options = options;
    parent.append(el("figure", { className: "card" },
      el("figcaption", {}, title, el("span", {}, unit)), this.#keys, this.#box));
    new ResizeObserver(() => this.#plot?.setSize(this.#size())).observe(this.#box);
    onThemeChange(() => this.#plot && this.#create(this.#plot.data));
  }

  /** Each line is `{ label, colour, values, dashed, sparse }`. What is not a number leaves a gap; a sparse line gets dots. */
  draw(xs, lines, range) {
    this.#lines = lines;
    this.#range = range;
    let below = [];
    const data = [xs, ...lines.map(({ values }) => {
      const tops = values.map((value, at) => (Number.isFinite(value) ? value + (below[at] ?? 0) : null));
      if (this.#options.stacked) below = tops.map((top, at) => top ?? below[at]);
      return tops;
    })];
    const shape = lines.map((line) => line.label).join();
    if (shape === this.#shape) this.#plot.setData(data);
    else this.#create(data);
    this.#shape = shape;
    this.#showKeys();
  }

  #size() {
    return { width: this.#box.clientWidth, height: 132 };
  }

  #create(data) {
    const { time = false, stacked = false, least = 1 } = this.#options;
    const axis = { stroke: colour("soft"), font: "11px system-ui, sans-serif", ticks: { show: false }, gap: 6 };
    const clock = (s) => new Date(s * 1000).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit" });
    this.#plot?.destroy();
    this.#plot = new uPlot({
      ...this.#size(),
      padding: [8, 18, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, points: { show: false }, sync: { key: "page" } },
      scales: {
        x: { time, range: () => this.#range },
        y: { range: (_, __, most) => [0, Math.max(least, (most ?? 0) * 1.1)] },
      },
      axes: [
        { ...axis, size: 22, space: 56, grid: { show: false }, incrs: [30, 60, 120, 300].slice(time ? 1 : 0),
          values: (_, ticks) => ticks.map(time ? clock : (s) => `${s} s`) },
        { ...axis, size: 44, space: 26, grid: { stroke: colour("rule"), width: 1 },
          values: (_, ticks) => ticks.map((tick) => (tick < 1e4 ? plain : compact).format(tick)) },
      ],
      series: [{}, ...this.#lines.map((line, at) => ({
        stroke: colour(line.colour),
        width: stacked && at > 0 ? 0 : 1.75,
        dash: line.dashed ? [5, 4] : [],
        fill: at === 0 || stacked ? `color-mix(in srgb, ${colour(line.colour)} ${stacked ? 55 : 12}%, transparent)` : undefined,
        points: { show: line.sparse ?? false, size: 4, width: 0, fill: colour(line.colour) },
      }))],
      bands: stacked ? this.#lines.slice(1).map((_, at) => ({ series: [at + 2, at + 1] })) : [],
      hooks: { setCursor: [() => this.#showKeys()] },
    }, data, this.#box);
  }

  #showKeys() {
    const at = this.#plot?.cursor.idx ?? -1;
    this.#keys.replaceChildren(...this.#lines.map((line) => {
      const key = el("span", { className: "key" }, line.label, el("b", {}, number(line.values.at(at))));
      key.style.setProperty("--tone", `var(--${line.colour})`);
      return key;
    }));
  }
}
