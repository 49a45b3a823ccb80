import { $, Chart, colour, el, mbps, number, onThemeChange, stat } from "./page.js";

const SECONDS_PER_SECOND = 10;
const PER_DOT = 10;
const DOTS_IN_ROW = 50;

/** Each viewer asks once in this many seconds, so a window of that length holds every viewer once. */
const SEGMENT_S = 4;

const POLICIES = {
  hearthcast: { name: "Hearthcast", colour: "peer" },
  tracker: { name: "Tracker", colour: "rival" },
};

const slider = $("#clock input");
const buttons = [...$("#storms").children];
const charts = {
  refused: new Chart($("#storm-charts"), "Refused", "% of requests"),
  downgraded: new Chart($("#storm-charts"), "Downgraded", "% of requests"),
  central: new Chart($("#storm-charts"), "Central egress", "Mbps"),
};
let runs = [];
let timer;

/** The rows of series.csv. The bundled regions' names need no quoting. */
function parse(csv) {
  const [header, ...lines] = csv.trim().split("\n").map((line) => line.split(","));
  return lines.map((cells) =>
    Object.fromEntries(header.map((name, at) => [name, name === "region" ? cells[at] : Number(cells[at])])));
}

const sum = (rows, column) => rows.reduce((total, row) => total + row[column], 0);
const recent = (rows, second) => rows.filter((row) => row.second <= second && row.second > second - SEGMENT_S);

/** Draws counts as dots, in an order that is fixed but looks scattered. A count above zero gets at least one. */
function drawDots(canvas, most, counts) {
  const slots = Math.ceil(most / PER_DOT);
  const pitch = (canvas.clientWidth * devicePixelRatio) / DOTS_IN_ROW;
  canvas.width = DOTS_IN_ROW * pitch;
  canvas.height = Math.ceil(slots / DOTS_IN_ROW) * pitch;
  const pen = canvas.getContext("2d");
  const fills = counts.flatMap(([name, count]) => Array(Math.ceil(count / PER_DOT)).fill(colour(name)));
  const empty = colour("rule");
  const noise = (slot) => Math.abs(Math.sin(slot * 12.9898) * 43758.5453) % 1;
  [...Array(slots).keys()].sort((a, b) => noise(a) - noise(b)).forEach((slot, at) => {
    pen.fillStyle = fills[at] ?? empty;
    pen.beginPath();
    pen.arc(((slot % DOTS_IN_ROW) + 0.5) * pitch, (Math.floor(slot / DOTS_IN_ROW) + 0.5) * pitch, pitch * 0.38, 0, 7);
    pen.fill();
  });
}

/** One region of one run: its boxes and its viewers. */
function regionPanel(name, rows) {
  const title = name[0].toUpperCase() + name.slice(1);
  const [boxes, viewers] = [el("canvas", {}), el("canvas", {})];
  const [boxLabel, viewerLabel] = [el("p", { className: "note" }), el("p", { className: "note" })];
  const mostBoxes = Math.max(...rows.map((row) => row.boxes_online));
  const mostViewers = Math.max(...rows.map((row) => sum(recent(rows, row.second), "requests")));
  return {
    element: el("div", {}, boxLabel, boxes, viewerLabel, viewers),
    show(second) {
      const window = recent(rows, second);
      const online = window.at(-1).boxes_online;
      const [asked, refused, lowered] = ["requests", "refused", "downgraded"].map((column) => sum(window, column));
      boxLabel.textContent = `${title}: ${number(online)} boxes`;
      viewerLabel.textContent = `${title}: ${number(asked)} viewers`;
      drawDots(boxes, mostBoxes, [["cache", online]]);
      drawDots(viewers, mostViewers, [["bad", refused], ["lowered", lowered], ["peer", asked - refused - lowered]]);
    },
  };
}

function verdict({ leased, promises }) {
  if (!leased) return "";
  const broken = Object.keys(promises).filter((promise) => !promises[promise]);
  return el("span", { className: `pill ${broken.length ? "bad" : "good"}` },
    broken.length ? `Broken: ${broken.join(", ")}` : "All five promises kept");
}

function fleetCard(storm, { report, series }) {
  const rows = parse(series);
  const regions = [...new Set(rows.map((row) => row.region))]
    .map((name) => regionPanel(name, rows.filter((row) => row.region === name)));
  const totals = el("div", { className: "grid" });
  const link = el("a", { className: "note", href: `storm/report?name=${storm}&policy=${report.policy}`, target: "_blank" }, "Full report");
  return {
    report,
    rows,
    element: el("div", { className: "card fleet" },
      el("div", { className: "heading" }, el("h3", {}, POLICIES[report.policy].name), verdict(report)),
      totals, ...regions.map((region) => region.element), link),
    show(second) {
      const scored = rows.filter((row) => row.second >= report.warmup_s && row.second <= second);
      const per100k = (column) => (1e5 * sum(scored, column)) / sum(scored, "requests");
      const kbps = scored.reduce((total, row) => total + row.mean_kbps * row.requests, 0) / sum(scored, "requests");
      totals.replaceChildren(
        stat("Refused", number(per100k("refused")), { note: "per 100,000", tone: per100k("refused") > 0 ? "bad" : "" }),
        stat("Downgraded", number(per100k("downgraded")), { note: "per 100,000" }),
        stat("Mean rate", number(kbps), { note: "kbps" }));
      regions.forEach((region) => region.show(second));
    },
  };
}

function show() {
  if (!runs.length) return;
  const now = slider.valueAsNumber;
  $("#clock output").value = `${now + 1} s`;
  runs.forEach((run) => run.show(now));

  const seconds = [...Array(now + 1).keys()];
  const range = [0, Number(slider.max) + 1];
  const lines = (value) => runs.map(({ report, rows }) => ({
    label: POLICIES[report.policy].name,
    colour: POLICIES[report.policy].colour,
    values: seconds.map((second) => value(recent(rows, second))),
  }));
  for (const column of ["refused", "downgraded"]) {
    charts[column].draw(seconds, lines((rows) => (100 * sum(rows, column)) / sum(rows, "requests")), range);
  }
  charts.central.draw(seconds, [
    ...lines((rows) => mbps(rows.at(-1).origin_bytes_all_regions)),
    { label: "cap", colour: "bad", dashed: true, values: seconds.map(() => runs[0].report.cap_mbps) },
  ], range);
}

function replay(storm, results) {
  runs = results.map((result) => fleetCard(storm, result));
  $("#fleets").replaceChildren(...runs.map((run) => run.element));
  $("#storm-command").textContent = `hearthcast sim scenarios/town-${storm}.toml --out out/${storm}`;
  $("#replay").hidden = false;
  slider.min = runs[0].report.warmup_s;
  slider.max = runs[0].rows.at(-1).second;
  const still = matchMedia("(prefers-reduced-motion: reduce)").matches;
  slider.value = still ? slider.max : slider.min;
  show();
  $("#replay").scrollIntoView({ behavior: still ? "auto" : "smooth", block: "nearest" });
  timer = setInterval(() => {
    if (slider.value === slider.max) clearInterval(timer);
    slider.stepUp();
    show();
  }, 1000 / SECONDS_PER_SECOND);
}

async function setOff(button) {
  clearInterval(timer);
  for (const each of buttons) Object.assign(each, { disabled: true, ariaPressed: String(each === button) });
  $("#replay").hidden = true;
  $("#storm-status").textContent = "Simulating two minutes of the evening under each design. This takes a few seconds…";
  try {
    const response = await fetch(`storm?name=${button.value}`, { method: "POST" });
    if (!response.ok) throw new Error(await response.text());
    const results = await response.json();
    $("#storm-status").textContent = "";
    replay(button.value, results);
  } catch (problem) {
    $("#storm-status").textContent = `The storm did not run: ${problem.message}`;
  } finally {
    for (const each of buttons) each.disabled = false;
  }
}

buttons.forEach((button) => button.addEventListener("click", () => setOff(button)));
slider.addEventListener("input", () => {
  clearInterval(timer);
  show();
});
addEventListener("resize", show);
onThemeChange(show);
