// What a round of figures means for viewers. Both pages put it in their header.

import { $, mbps, number, percent } from "./page.js";

const POLL_MS = 2000;
const SOURCES = { peer: "peers", central: "central", fallback: "the fallback" };
const MOST_EMPTY_POLLS = 5;
const SHORTAGES = ["no_capacity", "too_slow"];
const OTHER_CAUSES = { unavailable: ": origins lack it, or cannot read it", revoked: ": a sampled home is revoked" };
export const BUDGET_MS = 30;

/** In a large sample, somebody is always switching a box off. */
const MOST_LOST = 0.05;

const total = (f, metric) =>
  Object.keys(f).filter((key) => key.startsWith(`${metric}.`)).reduce((sum, key) => sum + f[key], 0);

/** A gateway that knows of its revocation refuses before any fetch begins. */
export const refusals = (f, reason) =>
  (reason === "revoked" && f.gateway_revoked > 0 ? f.gateway_revoked : f[`viewer_refusals.${reason}`]);

/** Of the sampled homes' requests that have ended. In a shortage a gateway refuses its player long before its own fetch ends. */
export function refusedShare(f) {
  const served = Math.max(0, f.viewer_requests - total(f, "viewer_refusals"));
  const refused = Math.max(total(f, "viewer_refusals"), f.gateway_unavailable ?? 0);
  return refused > 0 ? refused / (refused + served) : served > 0 || total(f, "viewer_bytes") > 0 ? 0 : NaN;
}

/** Of the sampled homes' requests, those that got a lower rung or steered a player to one. */
export const loweredShare = (f) => Math.min(1, (f.home_downgraded + f.gateway_steered_down) / f.viewer_requests);

/** As in the alert. */
export const MOST_LOWERED = 0.05;

/** The bytes a second played from one source. The sample is prompter than all homes' reports, which may be minutes apart. */
export const played = (f, source) => f[`${total(f, "viewer_bytes") > 0 ? "viewer_bytes" : "scheduler_played_bytes"}.${source}`] ?? 0;

/** Of what had to come from outside the home. */
export const shareFrom = (f, source) => played(f, source) / (played(f, "peer") + played(f, "central") + played(f, "fallback"));

/** All that servers send homes, in bytes a second. It is not known just after the cap has been lowered. */
export const egress = (all) => all.origin_egress_bytes + (all.directory_egress_bytes ?? 0) + (all.reserved_egress_bytes ?? 0);
export const capUsed = (all) => (all.cap_bytes_per_second > 0 ? egress(all) / all.cap_bytes_per_second : NaN);

/** Origins can be full below the cap, since parts of it are kept for other servers, and for origins that are down. */
const originsLoad = (all) =>
  all.origin_cap_bytes_per_second === 0 ? 1 : (all.origin_egress_bytes + (all.origin_placement_bytes_per_second ?? 0)) / all.origin_cap_bytes_per_second;
export const capWords = (all) => `${number(mbps(all.cap_bytes_per_second))} Mbps`;

/** Whether the cap has just been raised and is not full again. Figures then still show a shortage that it no longer causes. */
export const isCapEased = (all) => all.cap_lately_raised > 0 && !strains(all, all).cap;

export const lagMs = (f) => (f.ledger_groups_stopped > 0 ? NaN : f.ledger_lag_seconds * 1e3);

/** A home that has had no answer lately reports 0. */
export const decisionMs = (f, percentile) => 1e3 * f[`viewer_decision_seconds.${percentile}`] || NaN;

/** What makes a tile amber, and so the header. */
export const strains = (all, f) => ({
  cap: originsLoad(all) > 0.9,
  // Under a hundred asks in its 10 s, a p99 is one answer's time, and a process's first is always slow.
  decision: decisionMs(f, "p99") > (f.scheduler_asks_first >= 10 ? 1 : 10) * BUDGET_MS,
  ledger: lagMs(all) > 1e3,
});

/** To boxes behind one kind of router, or to all, as schedulers were told. */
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
  const areAwaited = f.scheduler_uploads_resuming > 0 && !(f.scheduler_boxes_overdue > 0);
  if (f.scheduler_boxes === 0) return areAwaited ? ["warn", "none back yet"] : ["bad", "no boxes"];
  if (carriesNothing(f) && !(f.scheduler_uploads_resuming > 0)) return ["bad", "carries nothing"];
  return f.scheduler_shortage > 0 ? ["warn", "short"] : ["good", "enough"];
}

/** Each is a tone and a sentence. Those that viewers feel come first, the worst at the top. */
function alarms(view, { all, regions }) {
  const where = (test) => view.regions.filter((name) => test(regions[name] ?? {}, name)).join(", ");
  const supplied = (words) => where((f) => supply(f)[1] === words);
  const [rejoining, boxless, idle] = ["none back yet", "no boxes", "carries nothing"].map(supplied);
  const mayBorrow = (name) => view.borrowers.includes(name) && all.scheduler_boxes > 0;
  const unscheduled = where((f, name) => f.scheduler_boxes === undefined && !mayBorrow(name));
  const borrowing = where((f, name) => f.scheduler_boxes === undefined && mayBorrow(name));
  const isFallingBack = all.gateway_cut_off > 0;
  const strangers = all.scheduler_homes_other_version;
  const unmet = where((f) => f.scheduler_asks_unmet_last_resort > 0);
  const lowered = where((f) => f.scheduler_answers_lowered > 0 || loweredShare(f) > MOST_LOWERED);
  const short = supplied("short");
  const refused = refusedShare(all);
  const noOrigin = all.origin_cap_bytes_per_second === undefined;
  const reasons = [...new Set(["revoked", ...Object.keys(all).filter((key) => key.startsWith("viewer_refusals.")).map((key) => key.split(".")[1])])]
    .filter((reason) => refusals(all, reason) > 0);
  const isShort = !unscheduled && reasons.every((reason) => SHORTAGES.includes(reason));
  const isEased = isCapEased(all);
  const isOver = (all.now_viewer_requests > 0 && all.now_viewer_refusals === 0) || (isEased && isShort);
  const since = isEased && isShort ? `; central's cap has since been raised to ${capWords(all)}` : "";
  const cap = noOrigin || isEased ? "" : `: boxes cannot send it, and central's cap is ${capWords(all)}`;
  const why = isShort ? cap : (reasons.length === 1 && OTHER_CAUSES[reasons[0]]) || "";
  const strained = strains(all, all);
  const drained = view.servers.filter(({ state }) => state === "drained").map(({ name }) => name).join(", ");
  const unwell = view.servers.filter(({ state }) => state === "down" || state === "unhealthy").length;
  const raised = (...rows) => rows.filter(([when]) => when).map(([, ...alarm]) => alarm);
  return {
    felt: raised(
      ...view.complaints.filter(({ isOfViewers }) => !isOfViewers).map(({ sentence }) => [true, "bad", sentence]),
      [refused > 0.999 && !isOver, "bad", `Every sampled request is refused${why}`],
      [refused > 0 && refused <= 0.999 && !isOver, "bad", `${percent(refused)} of sampled requests are refused${why}`],
      ...view.complaints.filter(({ isOfViewers }) => isOfViewers && !(refused > 0 && !isOver)).map(({ sentence }) => [true, "bad", sentence]),
      [unscheduled, "bad", `Viewers in ${unscheduled} ${isFallingBack ? "are sent to the fallback" : "cannot start"}: no scheduler answers`],
      [all.origin_frozen_channels > 0, "bad", "A live stream has stopped; the status command names it"],
      [noOrigin && all.scheduler_boxes === 0, "bad", "Viewers have no source: no box and no origin"],
      [unmet && !isEased, "bad", `Some viewers in ${unmet} find no source${cap}`],
      [all.origin_rescues_refused > 0 && !isEased, "bad", "Central is full, and turns away viewers who are about to stall"],
      [boxless, "bad", `Viewers in ${boxless} have no boxes, and depend on central or other regions`],
      [idle, "bad", `Boxes in ${idle} carry next to nothing: viewers cannot reach them, or what they hold`],
      [noOrigin, "bad", "No origin answers: only what boxes hold can play"],
      ...view.viewComplaints.map(({ sentence, isAlarm }) => [true, isAlarm ? "bad" : "warn", sentence]),
      [all.homes_lost > MOST_LOST * all.homes_playing, "warn",
        `${number(all.homes_lost)} of ${number(all.homes_playing)} sampled homes that were playing stopped answering`],
      [refused > 0 && isOver, "warn", `${percent(refused)} of sampled requests were refused in the last 30 s${since}`],
      [borrowing, "warn", `No scheduler answers in ${borrowing}: viewers there get only what other regions' boxes can send`],
      [isFallingBack && !unscheduled, "warn", "Some viewers reach no scheduler, and are sent to the fallback"],
      [rejoining, "warn", `Uploads are on again, but no box in ${rejoining} has come back yet`],
      [strangers > 0, "warn", `Up to ${number(strangers)} homes speak another version of the protocol, and get no service`],
      [all.scheduler_uploads_off > 0, "warn", "Uploads are off: viewers get only what central can send"],
      [all.viewer_requests_open > 0 && Number.isNaN(refused) && !isFallingBack, "warn", "Sampled viewers are waiting, and have got nothing yet"],
      [lowered, "warn", `Some viewers in ${lowered} get a lower bit rate`],
      [short, "warn", `Most viewers in ${short} find no box, and depend on central`]),
    unfelt: raised(
      [all.ledger_groups_stopped > 0, "bad", "The ledger has stopped: boxes are not being credited"],
      [unwell, "warn", `${unwell} of ${view.servers.length} servers need${unwell === 1 ? "s" : ""} attention`],
      [drained, "warn", `Drained: ${drained}`],
      [strained.cap, "warn", `Central is at its cap of ${capWords(all)}`],
      [strained.decision, "warn", `Schedulers take up to ${number(decisionMs(all, "p99"), " ms")} to answer`],
      [strained.ledger, "warn", `The ledger lags by ${number(all.ledger_lag_seconds, " s")}`]),
  };
}

function showHealth(tone, text) {
  $("#health").className = `pill ${tone}`;
  if ($("#health").textContent !== text) $("#health").textContent = text;
}

function serving(all) {
  const [[source, words]] = Object.entries(SOURCES).sort(([a], [b]) => played(all, b) - played(all, a));
  const share = shareFrom(all, source);
  if (share > 0) return `Viewers are being served, ${share < 0.9 ? "mostly " : ""}from ${words}`;
  if (all.gateway_left_out > 0) return "Viewers outside the pilot are sent to the fallback";
  if (played(all, "cache") > 0) return "Viewers are being served, from their own caches";
  return all.scheduler_asks_first > 0 ? "Viewers are being served" : "";
}

/** Says in the header what viewers get, never in green while anything is wrong. Returns the alarms that it leaves out. */
function judge(view, frame) {
  const { felt, unfelt } = alarms(view, frame);
  const served = serving(frame.all);
  const calm = served || (frame.all.scheduler_asks_first === 0 ? "Nobody is asking for video" : "Measuring");
  const [worst, ...others] = [...felt, ...unfelt];
  if (worst) {
    const more = others.length ? ` (and ${others.length} more)` : "";
    const isBad = [worst, ...others].some(([tone]) => tone === "bad");
    showHealth(isBad ? "bad" : "warn", `${felt.length ? "" : `${calm}. `}${worst[1]}${more}`);
  } else {
    showHealth(served ? "good" : "", calm);
  }
  return others;
}

/** Keeps the header true, and hands each answer with new frames to `onView`, with the other alarms. */
export async function follow(onView = () => {}, afterMs = 0, emptyPolls = 0) {
  let view;
  try {
    const response = await fetch(`dashboard.json?after=${afterMs}`, { signal: AbortSignal.timeout(5000) });
    view = await response.json();
  } catch {
    showHealth("bad", "The dashboard does not answer; these figures are old");
  }
  const now = view?.frames.at(-1);
  const isStuck = view && !now && emptyPolls >= MOST_EMPTY_POLLS;
  if (isStuck) showHealth("bad", "The dashboard has stopped measuring; these figures are old");
  document.body.classList.toggle("stale", !view || isStuck);
  setTimeout(follow, POLL_MS, onView, now?.atMs ?? afterMs, now ? 0 : emptyPolls + 1);
  if (now) onView(view, judge(view, now));
}
