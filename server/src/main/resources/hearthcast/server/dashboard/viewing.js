// The table of what viewers get: all of them, and the worst and busiest cohorts of each kind, the worst first.

import { $, el, mbps, number, percent } from "./page.js";
import { MOST_LOWERED } from "./verdict.js";

const KINDS = { ALL: "All viewers", REGION: "Regions", ISP: "ISPs", RELEASE: "Releases", TITLE: "Titles" };
const COLUMNS = ["", "Viewers", "Stalled", "Stalls an hour", "Refused per 100,000", "Shortfall", "Downgraded", "Mean rung", "Start", "Behind live", "Networks in trouble"];
const FIRST_SHOWN = 3;

/** As control judges it. */
const NOTABLE = 0.05;

const expanded = new Set();

function row({ cohort, figures: v }) {
  const cell = (text, tone) => el("td", { className: tone || "" }, text);
  const grave = (share) => share >= NOTABLE && (v.alarm > 0 ? "bad" : "warn");
  return el("tr", {},
    el("th", { scope: "row", className: grave(v.trouble_ratio) || "" }, cohort.name || KINDS[cohort.kind]),
    cell(number(v.viewers > 0 ? Math.max(1, Math.round(v.viewers)) : 0)),
    cell(percent(v.stalled_ratio), grave(v.stalled_ratio)),
    cell(number(3600 * v.stalls_per_second)),
    cell(number(1e5 * v.refused_ratio), grave(v.refused_ratio)),
    cell(percent(v.shortfall_ratio), grave(v.shortfall_ratio)),
    cell(percent(v.downgraded_ratio), v.downgraded_ratio > MOST_LOWERED && "warn"),
    cell(number(mbps(v.rung_bytes_per_second), " Mbps")),
    cell(number(v.start_seconds, " s")),
    cell(number(v.behind_live_seconds, " s")),
    cell(`${number(v.troubled_networks)} of ${number(v.networks)}`, grave(v.trouble_ratio)));
}

function group(kind, rows, redraw) {
  const isWhole = expanded.has(kind) || rows.length <= FIRST_SHOWN;
  const toggle = el("button", { id: `more-${kind}`, onclick: () => {
    if (!expanded.delete(kind)) expanded.add(kind);
    redraw();
  } }, isWhole ? "Show fewer" : `Show ${rows.length - FIRST_SHOWN} more`);
  const heading = el("tr", {},
    el("th", { scope: "rowgroup", colSpan: COLUMNS.length, className: "note" }, KINDS[kind], ...(rows.length > FIRST_SHOWN ? [toggle] : [])));
  return el("tbody", {}, ...(kind === "ALL" ? [] : [heading]), ...rows.slice(0, isWhole ? rows.length : FIRST_SHOWN).map(row));
}

export function drawViewing(rows) {
  const isWatched = rows.some(({ figures }) => figures.networks > 0);
  const focused = document.activeElement?.id;
  $("#viewing").hidden = !isWatched;
  $("#viewing").replaceChildren(el("table", {},
    el("thead", {}, el("tr", {}, ...COLUMNS.map((name) => el("th", {}, name)))),
    ...[...Map.groupBy(rows, ({ cohort }) => cohort.kind)].map(([kind, some]) => group(kind, some, () => drawViewing(rows)))));
  if (focused?.startsWith("more-")) $(`#${focused}`)?.focus({ preventScroll: true });
  const isTroubled = rows.some(({ figures }) => figures.troubled_networks > 0);
  $("#about-viewing").replaceChildren(...(rows.length === 0 ? ["Control's leader works this out, and none answers."]
    : !isWatched ? ["No home has told of a viewer in the last 25 s."]
    : ["As homes told of the last 25 s, the worst first. Each network has one vote. ",
      ...(isTroubled ? [el("code", {}, "hearthcast explain --homes"), " lists the homes that fare worst."] : [])]));
}
