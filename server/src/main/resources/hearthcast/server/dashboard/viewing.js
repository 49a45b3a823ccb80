// The tables of what viewers see, by region and by title.

import { $, el, number, percent } from "./page.js";

const MOST_TITLES = 20;
const LOW_SHARE = 0.9;
const CAUSES = {
  starting: "viewers are starting", no_holder: "no box has it", unreachable: "boxes are out of reach", busy: "boxes are busy or slow",
};
const COLUMNS = [
  "Viewers", "Refused per 100,000", "Downgraded per 100,000", "Start", "Stalls per viewer-hour", "Behind live", "From peers", "Why not more",
];

const key = (tally, title) => `viewing_${tally}_per_second.${title}`;

/** An empty title stands for all. */
function row(name, figures, title) {
  const of = (tally) => figures[key(tally, title)];
  const central = (cause) => of(`central_${cause}_bytes`);
  const causes = Object.keys(CAUSES).sort((a, b) => central(b) - central(a));
  const share = of("peer_bytes") / causes.reduce((sum, cause) => sum + central(cause), of("peer_bytes"));
  const cell = (text, tone) => el("td", { className: tone || "" }, text);
  return el("tr", {},
    el("th", { scope: "row" }, name),
    cell(number(of("watched_seconds"))),
    cell(number((1e5 * of("refused")) / of("requests")), of("refused") > 0 && "bad"),
    cell(number((1e5 * of("downgraded")) / of("requests"))),
    cell(number(of("start_seconds") / of("starts"), " s")),
    cell(number((3600 * of("stalls")) / of("watched_seconds")), of("stalls") > 0 && "warn"),
    cell(number(of("behind_live_seconds") / of("live_segments"), " s")),
    cell(percent(share), share < LOW_SHARE && "warn"),
    cell(!(share < LOW_SHARE) ? "" : figures.scheduler_uploads_off > 0 ? "uploads are off" : CAUSES[causes[0]], "note"));
}

const table = (first, rows) => el("table", {},
  el("thead", {}, el("tr", {}, ...[first, ...COLUMNS].map((name) => el("th", {}, name)))), el("tbody", {}, ...rows));

/** `regions` are pairs of a name and its figures. Titles are listed by the figures of the `chosen` one. */
export function drawViewing(regions, chosen) {
  const watched = key("watched_seconds", "");
  const titles = Object.keys(chosen).filter((name) => name.startsWith(watched) && name !== watched)
    .sort((a, b) => chosen[b] - chosen[a]).slice(0, MOST_TITLES).map((name) => name.slice(watched.length));
  $("#viewing-regions").replaceChildren(table("Region", regions.map(([name, figures]) => row(name, figures, ""))));
  $("#viewing-titles").replaceChildren(table("Title", titles.map((title) => row(title, chosen, title))));
  $("#viewing-titles").hidden = titles.length === 0;
}
