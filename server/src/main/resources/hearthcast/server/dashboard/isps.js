import { $, el, mbps, number, percent, size } from "./page.js";

const RATE = "scheduler_isp_bytes";
const TOTAL = `total_${RATE}`;

const sum = (pairs, field) => pairs.reduce((total, pair) => total + pair[field], 0);

/** A table of the bytes that the boxes of each ISP have sent to the homes of each, with the busiest first. */
export function drawIsps(figures) {
  const pairs = Object.keys(figures).map((key) => key.split("\t")).filter(([name]) => name === TOTAL)
    .map(([, from, to]) =>
      ({ from, to, bytes: figures[`${TOTAL}\t${from}\t${to}`], rate: figures[`${RATE}\t${from}\t${to}`] ?? 0 }));
  const weights = new Map();
  for (const { from, to, bytes } of pairs) {
    [from, to].forEach((isp) => weights.set(isp, (weights.get(isp) ?? 0) + bytes));
  }
  const isps = [...weights.keys()].sort((a, b) => weights.get(b) - weights.get(a));
  const cell = (pair) => (pair
    ? el("td", {}, size(pair.bytes), el("p", { className: "note" }, number(mbps(pair.rate), " Mbps")))
    : el("td", { className: "note" }, "none"));
  const row = (from, sent) => el("tr", {}, el("th", { scope: "row" }, from),
    ...isps.map((to) => cell(sent.find((pair) => pair.to === to))));
  const crossing = pairs.filter(({ from, to }) => from !== to);

  $("#isps").hidden = pairs.length === 0;
  $("#isps > p").textContent = `Of the bytes between homes, ${percent(sum(crossing, "bytes") / sum(pairs, "bytes"))} have crossed. ` +
    "As boxes have told the schedulers since those started, copies included, with the rates of the last 30 s.";
  $("#isps thead").replaceChildren(el("tr", {}, el("th", {}, "From"), ...isps.map((to) => el("th", {}, `To ${to}`))));
  $("#isps tbody").replaceChildren(...isps.map((from) => row(from, pairs.filter((pair) => pair.from === from))));
}
