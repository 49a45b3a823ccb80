import { $, Chart, el, mbps, number, percent, stat } from "./page.js";
import {
  BUDGET_MS, MOST_LOWERED, capUsed, capWords, connections, decisionMs, egress, follow, lagMs, loweredShare, played, refusals,
  refusedShare, shareFrom, strains, supply,
} from "./verdict.js";
import { drawViewing } from "./viewing.js";

const LEAST_SPAN_S = 120;
const MOST_SPAN_S = 600;
const RUNG_COLOURS = ["peer", "cache", "mixed", "lowered", "central", "pink"];
const ROUTERS = ["open", "restricted", "port_restricted", "symmetric"];
const REASONS = {
  no_capacity: "bad", too_slow: "lowered", no_scheduler: "mixed",
  over_limit: "cache", not_published: "rival", unknown_title: "pink", unavailable: "central", revoked: "peer",
};

let view = { regions: [], servers: [], homes: 0 };
let frames = [];

const chart = (parent, title, unit, options) => new Chart($(parent), title, unit, { time: true, ...options });
const charts = {
  played: chart("#server-charts", "Played from", "Mbps, as all homes report", { stacked: true, least: 0.1 }),
  shortage: chart("#server-charts", "Asks not met in full", "asks/s"),
  cap: chart("#server-charts", "Central egress", "Mbps"),
  ledger: chart("#server-charts", "Ledger lag", "ms", { least: 10 }),
  sources: chart("#home-charts", "Played from", "Mbps", { stacked: true, least: 0.1 }),
  refusals: chart("#home-charts", "Refusals by reason", "requests/s", { stacked: true }),
  rungs: chart("#home-charts", "Rungs", "segments/s, by kbps", { stacked: true }),
  decision: chart("#home-charts", "Decision time", "ms, worst home"),
};

const regionLink = (name) => `#${new URLSearchParams({ region: name })}`;

function chosenRegion() {
  const name = new URLSearchParams(location.hash.slice(1)).get("region");
  return view.regions.includes(name) ? name : null;
}

const figuresOf = (frame, region) => (region === null ? frame.all : frame.regions[region] ?? {});
const commitMs = (f) => (1e3 * f.ledger_settle_seconds) / f.ledger_settled;
const tile = (label, value, note, tone) => stat(label, value, { note, tone: tone || "", className: "card" });

/** A viewer asks a scheduler only now and then, so the latest time that one took stands until the next. */
function decisionTile(region, isSlow) {
  const p99 = (frame) => decisionMs(figuresOf(frame, region), "p99");
  const isAnswering = figuresOf(frames.at(-1), region).scheduler_boxes !== undefined;
  const latest = isAnswering ? frames.findLast(p99) : null;
  const ageS = latest ? Math.round((frames.at(-1).atMs - latest.atMs) / 1e3) : 0;
  const note = `${ageS ? `${ageS} s ago` : "last 10 s"}; budget ${BUDGET_MS} ms`;
  return tile("Decision time, p99", number(latest && p99(latest), " ms"), note, isSlow && "warn");
}

function drawTiles(all, f, region) {
  const strained = strains(all, f);
  const cap = all.origin_cap_bytes_per_second === undefined ? "no origin answers"
    : all.cap_just_lowered > 0 ? `just lowered to ${capWords(all)}`
    : `of ${capWords(all)}${strained.cap && capUsed(all) <= 0.9 ? "; origins have no more" : ""}`;
  const lending = f.scheduler_boxes === undefined ? "no scheduler answers"
    : f.scheduler_uploads_off > 0 ? "with uploads off" : `with ${number(f.scheduler_boxes)} boxes lending`;
  const rest = ["central", "fallback"].filter((source) => played(f, source) > 0)
    .map((source) => `; ${percent(shareFrom(f, source))} ${source}`).join("");
  const told = view.viewing.find(({ cohort }) => (region === null ? cohort.kind === "ALL" : cohort.kind === "REGION" && cohort.name === region));
  const refused = view.homes > 0 ? refusedShare(f) : told?.figures.refused_ratio;
  $("#tiles").replaceChildren(
    tile("Played from peers", percent(shareFrom(f, "peer")), `last 30 s${rest}`),
    tile("Refused per 100,000", number(refused * 1e5), "last 30 s, sampled", refused > 0 && "bad"),
    tile("Cap in use", percent(capUsed(all)), cap, strained.cap && "warn"),
    tile("Asks a second", number(f.scheduler_asks_first), lending),
    decisionTile(region, strained.decision),
    all.ledger_groups_stopped > 0
      ? tile("Ledger lag", "Stopped", "too few replicas to commit", "bad")
      : tile("Ledger lag", number(lagMs(all), " ms"), `${number(all.ledger_receipts_credited)} receipts/s`, strained.ledger && "warn"));
}

function drawSavings(all, f) {
  const bytes = (source) => f[`total_scheduler_played_bytes.${source}`];
  const size = (amount) => (amount >= 1e9 ? number(amount / 1e9, " GB") : number(amount / 1e6, " MB"));
  const share = (source) => `${percent(bytes(source) / (bytes("peer") + bytes("central") + bytes("fallback")))} of the three`;
  const unconfirmed = (source) => f[`total_scheduler_played_bytes_unconfirmed.${source}`];
  const from = (label, source, note = share(source)) => tile(label, size(bytes(source)),
    unconfirmed(source) > 0 ? `${note}; up to ${size(bytes(source) + unconfirmed(source))} with unconfirmed reports` : note);
  const saved = ["peer", "central", "cache"].reduce((sum, source) => sum + (all[`total_scheduler_played_bytes.${source}`] ?? 0), 0) - all.total_origin_egress_bytes;
  const net = Number.isNaN(saved) ? "" : saved > 0 ? `; ${size(saved)} saved, net of filling` : `; origins sent ${size(-saved)} more than was played`;
  const handovers = f.total_scheduler_fallback_handovers;
  $("#savings").replaceChildren(
    from("From peers", "peer"),
    from("From central", "central"),
    from("From the fallback", "fallback",
      handovers > 0 ? `and whatever followed ${number(handovers)} manifests sent there` : share("fallback")),
    tile("All that servers sent", size(all.total_origin_egress_bytes + (all.total_directory_egress_bytes ?? 0) + (all.total_reserved_egress_bytes ?? 0)),
      `with filling caches, placement and the directory, since they started${net}`));
}

/** Schedulers hear of a good connection late, or never. Until they do, the sampled homes' own counts stand in. */
function connected(f) {
  const told = connections(f);
  const tried = f.total_home_sources_connected + f.total_home_sources_unreachable;
  return told.tried > 0 ? told : { tried, success: f.total_home_sources_connected / tried };
}

function regionRow(region, f) {
  const link = el("a", { href: region === null ? "#all" : regionLink(region) }, region ?? "All regions");
  if (region === chosenRegion()) link.ariaCurrent = "true";
  const used = f.scheduler_leased_slots / f.scheduler_slots;
  const bar = el("i", {});
  bar.style.width = `${100 * (used || 0)}%`;
  const [tone, words] = supply(f);
  const alarm = (value, className) => el("td", { className: value > 0 ? className : "" }, number(value));
  return el("tr", {},
    el("th", { scope: "row" }, link),
    el("td", {}, el("span", { className: `pill ${tone}` }, words)),
    el("td", {}, number(f.scheduler_asks_first)),
    el("td", {}, percent(shareFrom(f, "peer"))),
    el("td", { className: loweredShare(f) > MOST_LOWERED ? "warn" : "" }, percent(loweredShare(f))),
    alarm(f.scheduler_asks_unmet_last_resort, "bad"),
    el("td", {}, number(f.scheduler_boxes)),
    el("td", {}, percent(f.scheduler_boxes_reachable / f.scheduler_boxes)),
    el("td", {}, percent(connected(f).success)),
    el("td", {}, el("span", { className: "meter" }, bar), el("span", {}, percent(used))));
}

/** One for each kind of router that there is, and one for all. */
function routerRows(f) {
  const row = (name, boxes, { tried, success }) => el("tr", {}, el("th", { scope: "row" }, name),
    ...[number(boxes), percent(boxes / f.scheduler_boxes)].map((text) => el("td", {}, text)),
    ...(tried > 0 ? [el("td", {}, number(tried)), el("td", {}, percent(success))]
      : [el("td", { colSpan: 2, className: "note" }, "none reported")]));
  const kinds = ROUTERS.map((router) => [router.replace("_", "-"), f[`scheduler_router_boxes.${router}`], connections(f, router)])
    .filter(([, boxes, { tried }]) => boxes > 0 || tried > 0);
  return kinds.length === 1 ? [row(kinds[0][0], kinds[0][1], connected(f))]
    : [...kinds.map((kind) => row(...kind)), row("all", f.scheduler_boxes, connected(f))];
}

function drawCharts(region) {
  const times = frames.map((frame) => frame.atMs / 1e3);
  const range = [Math.min(times[0], times.at(-1) - LEAST_SPAN_S), times.at(-1)];
  const local = frames.map((frame) => figuresOf(frame, region));
  const whole = frames.map((frame) => frame.all);
  const line = (label, colour, rows, value, dashed) => ({ label, colour, dashed, values: rows.map(value) });
  const draw = (name, lines) => charts[name].draw(times, lines, range);

  draw("played", ["peer", "central", "fallback"].map((source) =>
    line(source, source, local, (f) => mbps(f[`scheduler_played_bytes.${source}`]))));
  draw("shortage", [
    line("lowered, for other regions", "lowered", local, (f) => f.scheduler_answers_lowered),
    line("no source", "bad", local, (f) => f.scheduler_asks_unmet_last_resort),
    line("over a home's limit", "cache", local, (f) => f.scheduler_asks_over_limit)]);
  draw("cap", [
    line("sent", "central", whole, (f) => mbps(egress(f))),
    line("cap", "bad", whole, (f) => mbps(f.cap_bytes_per_second), true)]);
  draw("ledger", [
    line("oldest uncommitted", "cache", whole, lagMs),
    { ...line("mean commit", "mixed", whole, commitMs), sparse: true }]);

  draw("sources", ["peer", "central", "fallback", "cache"].map((source) =>
    line(source, source, local, (f) => mbps(f[`viewer_bytes.${source}`]))));
  const met = Object.keys(REASONS).filter((reason, at) => at < 3 || local.some((f) => refusals(f, reason) > 0));
  draw("refusals", met.map((reason) =>
    line(reason.replace("_", " "), REASONS[reason], local, (f) => refusals(f, reason))));
  draw("rungs", rungLines(local));
  draw("decision", [
    line("p50", "cache", local, (f) => decisionMs(f, "p50")),
    line("p99", "mixed", local, (f) => decisionMs(f, "p99")),
    line("budget", "bad", local, () => BUDGET_MS, true)]);
}

/** The most played rungs, highest first, and one line for the rest. */
function rungLines(rows) {
  const totals = new Map();
  for (const [key, rate] of rows.flatMap(Object.entries)) {
    if (key.startsWith("viewer_segments.") && rate > 0) {
      totals.set(key, (totals.get(key) ?? 0) + rate);
    }
  }
  const keys = [...totals.keys()].sort((a, b) => totals.get(b) - totals.get(a));
  const kbps = (key) => Number(key.split(".")[1]);
  const shown = keys.filter(kbps).slice(0, RUNG_COLOURS.length).sort((a, b) => kbps(b) - kbps(a));
  const rest = keys.filter((key) => !shown.includes(key));
  const line = (label, colour, some) =>
    ({ label, colour, values: rows.map((f) => (f.home_info ? some.reduce((sum, key) => sum + (f[key] ?? 0), 0) : NaN)) });
  return [
    ...shown.map((key, at) => line(`${number(kbps(key))}k`, RUNG_COLOURS[at], [key])),
    ...(rest.length || !shown.length ? [line("other", "rival", rest)] : [])];
}

function drawServers() {
  $("#servers").replaceChildren(...["scheduler", "origin", "ledger", "control"].map((role) =>
    el("div", { className: "card" }, el("h3", {}, role),
      el("ul", {}, ...view.servers.filter((server) => server.role === role).map(({ name, address, state, detail }) =>
        el("li", { className: state, title: address },
          el("span", { className: "key" }, name), el("span", { className: "state" }, state),
          ...(detail ? [el("p", { className: "note" }, detail)] : [])))))));
}

function draw() {
  const now = frames.at(-1);
  if (!now) return;
  const region = chosenRegion();
  const figures = figuresOf(now, region);
  drawTiles(now.all, figures, region);
  drawViewing(view.viewing);
  drawSavings(now.all, figures);
  const rows = view.regions.length > 1 ? [null, ...view.regions] : view.regions;
  const focused = [...$("#regions").querySelectorAll("a")].indexOf(document.activeElement);
  $("#regions tbody").replaceChildren(...rows.map((name) => regionRow(name, figuresOf(now, name))));
  $("#regions").querySelectorAll("a")[focused]?.focus({ preventScroll: true });
  $("#routers tbody").replaceChildren(...routerRows(figures));
  drawCharts(region);
  drawServers();

  $("#about-servers").textContent = region === null
    ? "Counted by schedulers, origins and the ledger, for every viewer. One ask arranges a run of segments."
    : `Counted by the schedulers of ${region}, for every viewer there. Egress and the ledger are the whole cluster's.`;
  $("#home-charts").hidden = view.homes === 0;
  $("#about-homes").textContent = view.homes === 0
    ? "For these charts, start some boxes with --metrics, and give the dashboard their addresses with --homes."
    : `From a sample of ${number(view.homes)} homes, of which ${number(figures.home_info ?? 0)} ` +
      `answer${region === null ? "" : ` from ${region}`}.`;
}

function onView(latest, alarms) {
  view = latest;
  frames = [...frames.filter((frame) => frame.atMs < view.frames[0].atMs), ...view.frames];
  frames = frames.filter((frame) => frames.at(-1).atMs - frame.atMs <= MOST_SPAN_S * 1e3);
  $("#alarms").replaceChildren(...alarms.map(([tone, text]) => el("li", { className: `pill ${tone}` }, text)));
  draw();
}

// The demo's page shows this one in a frame, so that its video plays on.
$("#demo").hidden = location.pathname.endsWith("/");
if (frameElement) {
  $("#demo").addEventListener("click", (event) => {
    event.preventDefault();
    top.location.hash = "";
  });
}
addEventListener("hashchange", draw);
follow(onView);
