import { $, el, number, percent, stat } from "./page.js";
import { playlistLoader } from "./mpd.js";
import { capWords, follow, isCapEased } from "./verdict.js";

const ROWS = 10;
const MOST_CELLS = 60;
const RETRY_MS = 2000;
const STILL_S = 8;

/** The errors that are the title's own. hls.js also gives up for others, such as three stalls in a spell of refusals. */
const UNPLAYABLE = /Parsing|Codec|Decrypt|keySystem/;
const REASONS = {
  no_capacity: "no box or share of central is free",
  no_scheduler: "no scheduler answers",
  too_slow: "the sources were too slow",
  over_limit: "this home has asked too often",
  unavailable: "no box or origin could send it",
  revoked: "this home is revoked",
  not_published: "it is not published yet",
};

const video = $("video");

/** The latest requests, newest first. Each was either served, from a `source`, or refused, for a `reason`. */
const recent = [];

/** Where each segment came from, by sequence number. */
const sources = new Map();

/** The dashboard's latest figures. */
let cluster = {};
let player;
let retry;

/** Looks whether the name that is playing has come to mean something else. */
let lookForSuccessor = () => {};

/** The code of the refusal that is shown under the picture, if one is. */
let refusal;

function drawStrip(fragments, playing) {
  const at = Math.max(0, fragments.findIndex((fragment) => fragment.sn === playing));
  const from = Math.max(0, Math.min(at - MOST_CELLS / 2, fragments.length - MOST_CELLS));
  $("#strip").replaceChildren(...fragments.slice(from, from + MOST_CELLS).map(({ sn }) => el("li", {
    className: `${sources.get(sn) ?? ""} ${sn === playing ? "playing" : ""}`,
    title: `Segment ${sn}: ${sources.get(sn) ?? "not fetched"}`,
  })));
}

/** Of the table's rows alone, so that the figures tell the present. */
function drawTotals() {
  const served = recent.filter(({ source }) => source);
  const bytes = (rows) => rows.reduce((sum, row) => sum + row.bytes, 0);
  const fromPeers = bytes(served.filter(({ source }) => source === "peer")) / bytes(served);
  const refused = recent.length - served.length;
  const timesMs = served.map(({ tookMs }) => tookMs).sort((a, b) => a - b);
  const note = `of the last ${recent.length}`;
  $("#totals").replaceChildren(
    stat("From peers", percent(fromPeers), { note, tone: recent[0]?.source === "peer" ? "peer" : "" }),
    stat("Refused", number(refused), { note, tone: refused ? "bad" : "" }),
    stat("Median fetch", number(Math.round(timesMs[timesMs.length >> 1]), " ms"), { note }));
}

function list(playlist, url, request) {
  recent.unshift(request);
  recent.splice(ROWS);
  drawTotals();

  const { source, reason, bytes, tookMs } = request;
  const cells = source
    ? [el("td", {}, el("span", { className: `key ${source}` }, source)),
      el("td", {}, number(Math.ceil(bytes / 1e3), " kB")),
      el("td", {}, number(Math.round(tookMs), " ms"))]
    : [el("td", { colSpan: 3 }, el("span", { className: "key bad" }, `refused: ${reason}`))];
  const rows = $("#arrivals tbody");
  rows.prepend(el("tr", {}, el("td", {}, new URL(url).pathname.replace(new URL(".", playlist).pathname, "")), ...cells));
  rows.children[ROWS]?.remove();
}

/** hls.js tries again by itself and does not say why, so the page watches each answer. */
function watchForRefusal(playlist, url, xhr) {
  xhr.addEventListener("readystatechange", () => {
    if (xhr.readyState !== XMLHttpRequest.DONE || xhr.status !== 503) return;
    const body = typeof xhr.response === "string" ? xhr.response : new TextDecoder().decode(xhr.response);
    const code = body.replace("not available now: ", "").replace(/\(.*/, "").trim().toLowerCase();
    list(playlist, url, { reason: code.replaceAll("_", " ") });
    sayRefused(code);
  });
}

/** Said again with each round of figures, since the cap may change while the player waits. */
function sayRefused(code) {
  const isShort = /no_capacity|too_slow|in time/.test(code) && cluster.origin_cap_bytes_per_second >= 0;
  const cap = isShort ? `Central's cap ${isCapEased(cluster) ? "has just been raised to" : "is"} ${capWords(cluster)}. ` : "";
  say(`The last request was refused: ${REASONS[code] ?? code.replaceAll("_", " ")}. ${cap}The player keeps trying.`);
  refusal = code;
}

/** Under the picture. No text takes it away. */
function say(text = "", tone = "bad") {
  refusal = undefined;
  Object.assign($("#trouble"), { textContent: text, className: `pill ${tone}`, hidden: !text });
}

/** Returns what there is to say about a live stream, given each playlist that the player loads. */
function liveWatcher() {
  let newest;
  let movedMs;
  return ({ live, fragments, targetduration }) => {
    if (!live) return movedMs ? ["The stream has ended.", ""] : [];
    const last = fragments.at(-1)?.url.split("?")[0];
    if (last !== newest) [newest, movedMs] = [last, Date.now()];
    const stillS = Math.round((Date.now() - movedMs) / 1e3);
    return stillS > Math.max(STILL_S, 3 * targetduration)
      ? [`The stream has stopped: nothing new for ${stillS} s. The player waits for it.`] : [];
  };
}

/** The editions and live programmes that a URL or a playlist names. */
const marksOf = (text) => text.match(/hearthcast-(edition|programme)=[\w.-]+/g) ?? [];

/** Whether a top playlist leads to other video than that which has these marks. */
function isSuccessor(text, marks) {
  const own = marksOf(text);
  return marks.size > 0 && own.length > 0 && !own.some((mark) => marks.has(mark));
}

/** What a playlist's URL gives now. If the title has no such file any more, its folder leads to its top playlist. */
async function askForTop(url) {
  const answer = await fetch(url, { cache: "no-store" });
  const folder = new URL(`/${url.pathname.split("/")[1]}/${url.search}`, url);
  if (answer.status === 404 && folder.pathname !== url.pathname) return askForTop(folder);
  return { url, top: `${answer.url} ${await answer.text()}` };
}

/**
 * `startPosition` is in seconds; hls.js takes -1 for the start, or for the live edge. It holds only in the video that has
 * been played so far, whose `marks` these are.
 */
function play(playlist, startPosition = -1, marks = new Set()) {
  clearTimeout(retry);
  player?.destroy();
  if (!Hls.isSupported()) {
    video.src = playlist;
    say("This browser plays HLS by itself, so the page cannot see where segments come from.");
    return;
  }
  // Short buffers, and going round the browser's cache, keep segments arriving however often it loops.
  const xhrSetup = (xhr, url) => {
    const fresh = new URL(url);
    fresh.searchParams.set("t", Date.now());
    xhr.open("GET", fresh);
    marksOf(url).forEach((mark) => marks.add(mark));
    watchForRefusal(playlist, url, xhr);
  };
  const cannotPlay = (why) => say(`This page cannot play it (${why}).`);
  const pLoader = playlistLoader(cannotPlay);
  const hls = new Hls({ maxBufferLength: 10, maxMaxBufferLength: 10, backBufferLength: 6, autoStartLoad: false, xhrSetup, pLoader });
  const watchLive = liveWatcher();
  let playing;
  let news = [];
  let replacement = [];
  const sayNews = () => say(...(news.length ? news : replacement));
  player = hls;
  video.loop = true;
  video.onended = null;
  lookForSuccessor = async () => {
    const { url, top } = await askForTop(playlist).catch(() => ({ top: "" }));
    if (player !== hls || !isSuccessor(top, marks)) return;
    video.loop = false;
    video.onended = () => play(url, -1, marks);
    replacement = ["This title has been replaced. The new one plays after the end.", "warn"];
    if (video.ended) video.onended();
    else sayNews();
  };
  hls.on(Hls.Events.MANIFEST_LOADED, (_, { networkDetails }) => {
    const top = `${networkDetails.responseURL} ${networkDetails.response}`;
    if (isSuccessor(top, marks)) {
      startPosition = -1;
      marks.clear();
      sources.clear();
      replacement = ["The title was replaced, and this is the new one.", ""];
      sayNews();
    }
    marksOf(top).forEach((mark) => marks.add(mark));
    hls.startLoad(startPosition);
  });
  const redraw = () => drawStrip(hls.levels[hls.loadLevel]?.details?.fragments ?? [], playing);
  hls.on(Hls.Events.LEVEL_LOADED, (_, { details }) => {
    const hadNews = news.length;
    news = watchLive(details);
    video.loop &&= !details.live;
    if (news.length || hadNews) sayNews();
  });
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag, networkDetails }) => {
    const isOurs = new URL(networkDetails.responseURL).origin === playlist.origin;
    const source = isOurs ? networkDetails.getResponseHeader("Hearthcast-Source") : "fallback";
    if (frag.type === "main") sources.set(frag.sn, source);
    const { loaded, loading } = frag.stats;
    list(playlist, frag.url, { source, bytes: loaded, tookMs: loading.end - loading.start });
    sayNews();
    redraw();
  });
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
    playing = frag.sn;
    redraw();
  });
  hls.on(Hls.Events.ERROR, (_, { fatal, type, details, response }) => {
    if (!fatal) return;
    if (UNPLAYABLE.test(details)) return cannotPlay(details);
    if (type !== Hls.ErrorTypes.NETWORK_ERROR) say(`The player has stopped (${details}), and starts again.`, "warn");
    else if (response?.code === 404 && hls.levels.length) say("What was playing has been replaced or unpublished.", "warn");
    else if (response?.code === 404) say(`Nothing is published at ${playlist.pathname}. The player keeps trying.`);
    else if (response?.code !== 503) say("The gateway does not answer. Is the demo still running? The player keeps trying.");
    // Having given up, hls.js holds its errors against every rung, so a new one takes over.
    const live = hls.levels.some((level) => level.details?.live);
    clearTimeout(retry);
    retry = setTimeout(() => play(playlist, live ? -1 : video.currentTime || startPosition, marks), RETRY_MS);
  });
  // Browsers pause an `autoplay` video that is scrolled out of view. One that refuses to play still has its controls.
  hls.on(Hls.Events.MANIFEST_PARSED, () => video.play().catch(() => {}));
  hls.loadSource(playlist.href);
  hls.attachMedia(video);
}

/** The URL for what a person typed: a title's name, as it is spelt, with or without a path; or a URL that they pasted. */
function locate(typed, gateway) {
  const text = typed.trim();
  if (/^https?:\/\//i.test(text) && URL.canParse(text)) {
    const { pathname, search, hash } = new URL(text);
    return new URL(`${gateway}${pathname}${hash.replaceAll("#", "%23")}${search}`);
  }
  if (text.startsWith("/")) return new URL(`${gateway}${text.replaceAll("#", "%23")}`);
  const [title, ...path] = text.split("/");
  return new URL(`${gateway}/${encodeURIComponent(title)}/${path.join("/").replaceAll("#", "%23")}`);
}

/** Plays what the page's address names, afresh. */
function playChosen() {
  const chosen = new URLSearchParams(location.search).get("play");
  $("form input").value = chosen ?? "";
  recent.length = 0;
  sources.clear();
  $("#arrivals tbody").replaceChildren();
  drawStrip([]);
  drawTotals();
  say();
  play(chosen ? locate(chosen, sample.origin) : sample);
}

follow(({ frames }) => {
  // Asking for a top playlist costs an ask of a scheduler, so the page does so only when homes have had news.
  if (frames.at(-1).all.total_directory_version !== cluster.total_directory_version) lookForSuccessor();
  cluster = frames.at(-1).all;
  if (refusal) sayRefused(refusal);
});
const sample = new URL((await (await fetch("sample.json")).json()).url);
// Left to itself, a form does nothing if its address differs from the page's only by a fragment.
$("form").addEventListener("submit", (event) => {
  event.preventDefault();
  history.replaceState(null, "", `?${new URLSearchParams(new FormData(event.target))}`);
  playChosen();
});
playChosen();
