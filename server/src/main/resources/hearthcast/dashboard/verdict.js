// What a round of figures means for viewers. Both pages put it in their header.

import { $, number, percent } from "./page.js";

const POLL_MS = 2000;

const total = (f, metric) =>
  Object.keys(f).filter((key) => key.startsWith(`${metric}.`)).reduce((sum, key) => sum + f[key], 0);

/** Of the sampled homes' requests. A request is counted when it starts and a refusal when it ends, so the two can differ. */
export function refusedShare(f) {
  const refused = total(f, "viewer_refusals");
  if (total(f, "viewer_bytes") === 0) return refused > 0 ? 1 : NaN;
  return Math.min(1, refused / f.home_requests);
}

/** Of the bytes that the sampled homes fetched. A scheduler cannot know it, since viewers choose their own sources. */
export const peerShare = (f) => f["viewer_bytes.peer"] / (f["viewer_bytes.peer"] + f["viewer_bytes.central"]);

/** Of the sampled homes' requests, those that got a lower rung or steered a player to one. */
export const loweredShare = (f) => Math.min(1, (f.home_downgraded + f.gateway_steered_down) / f.home_requests);

/** As in the alert. */
export const MOST_LOWERED = 0.05;

/** To boxes behind one kind of router, or to all. */
export function connections(f, router) {
  const count = (outcome) => {
    const key = `scheduler_recent_connections.${outcome}`;
    return router ? f[`${key}.${router}`] : total(f, key);
  };
  const tried = count("connected") + count("unreachable");
  return { tried, success: count("connected") / tried };
}

/** As `hearthcast status` judges it. */
function carriesNothing(f) {
  const { tried, success } = connections(f);
  const [granted, asks] = [f.scheduler_recent_segments_granted, f.scheduler_recent_asks_first];
  return (tried >= 20 && success < 0.25)
    || (granted === 0 && f.scheduler_boxes_reachable === 0)
    || (asks >= 100 && granted < 0.05 * asks);
}

/** A tone and a few words. */
export function supply(f) {
  if (f.scheduler_boxes === undefined) return ["bad", "no scheduler"];
  if (f.scheduler_uploads_off > 0) return ["warn", "uploads off"];
  if (f.scheduler_boxes === 0) return ["bad", "no boxes"];
  if (carriesNothing(f)) return ["bad", "carries nothing"];
  return f.scheduler_shortage > 0 ? ["warn", "short"] : ["good", "enough"];
}

/** Each is a tone and a sentence. Those that viewers feel come first, the worst at the top. */
function alarms(view, { all, regions }) {
  const where = (test) => view.regions.filter((name) => test(regions[name] ?? {})).join(", ");
  const supplied = (words) => where((f) => supply(f)[1] === words);
  const [unscheduled, boxless, idle] = ["no scheduler", "no boxes", "carries nothing"].map(supplied);
  const strangers = all.scheduler_homes_other_version;
  const unmet = where((f) => f.scheduler_asks_unmet_last_resort > 0);
  const lowered = where((f) => f.scheduler_answers_lowered > 0 || loweredShare(f) > MOST_LOWERED);
  const short = supplied("short");
  const refused = refusedShare(all);
  const noOrigin = all.origin_cap_bytes_per_second === undefined;
  const unwell = view.servers.filter(({ state }) => state === "down" || state === "unhealthy").length;
  const raised = (...rows) => rows.filter(([when]) => when).map(([, ...alarm]) => alarm);
  return {
    felt: raised(
      [refused === 1, "bad", "Every sampled request is refused"],
      [refused > 0 && refused < 1, "bad", `${percent(refused)} of sampled requests are refused`],
      [unscheduled, "bad", `Viewers in ${unscheduled} cannot start: no scheduler answers`],
      [noOrigin && all.scheduler_boxes === 0, "bad", "Viewers have no source: no box and no origin"],
      [unmet, "bad", `Some viewers in ${unmet} find no source`],
      [all.origin_rescues_refused > 0, "bad", "Central is full, and turns away viewers who are about to stall"],
      [boxless, "bad", `Viewers in ${boxless} have no boxes, and depend on central or other regions`],
      [idle, "bad", `Boxes in ${idle} carry next to nothing: viewers cannot reach them, or what they hold`],
      [strangers > 0, "warn", `Up to ${number(strangers)} homes speak another version of the protocol, and get no service`],
      [all.scheduler_uploads_off > 0, "warn", "Uploads are off: viewers get only what central can send"],
      [all.home_requests > 0 && Number.isNaN(refused), "warn", "Sampled viewers are waiting, and have got nothing yet"],
      [lowered, "warn", `Some viewers in ${lowered} get a lower bit rate`],
      [short, "warn", `Most viewers in ${short} find no box, and depend on central`]),
    unfelt: raised(
      [all.ledger_groups_stopped > 0, "bad", "The ledger has stopped: boxes are not being credited"],
      [noOrigin, "bad", "No origin answers: only what boxes hold can play"],
      [unwell, "warn", `${unwell} of ${view.servers.length} servers need${unwell === 1 ? "s" : ""} attention`]),
  };
}

function showHealth(tone, text) {
  $("#health").className = `pill ${tone}`;
  if ($("#health").textContent !== text) $("#health").textContent = text;
}

/** Says in the header what viewers get, never in green while anything is wrong. Returns the alarms that it leaves out. */
function judge(view, frame) {
  const { felt, unfelt } = alarms(view, frame);
  if (felt.length) {
    showHealth(...felt.shift());
  } else {
    const { all } = frame;
    const busy = all.scheduler_asks_first > 0 || total(all, "viewer_bytes") > 0;
    const text = busy ? "Viewers are being served" : all.scheduler_asks_first === 0 ? "Nobody is asking for video" : "Measuring";
    showHealth(unfelt.length ? "warn" : busy ? "good" : "", text + (unfelt.length ? ", but servers need attention" : ""));
  }
  return [...felt, ...unfelt];
}

/** Keeps the header true, and hands each answer with new frames to `onView`, with the other alarms. */
export async function follow(onView = () => {}, afterMs = 0) {
  let view;
  try {
    const response = await fetch(`dashboard.json?after=${afterMs}`, { signal: AbortSignal.timeout(5000) });
    view = await response.json();
  } catch {
    showHealth("bad", "The dashboard does not answer; these figures are old");
  }
  document.body.classList.toggle("stale", !view);
  const now = view?.frames.at(-1);
  setTimeout(follow, POLL_MS, onView, now?.atMs ?? afterMs);
  if (now) onView(view, judge(view, now));
}
