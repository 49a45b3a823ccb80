import { $, el, number, percent, stat } from "./page.js";

const ROWS = 10;
const MOST_CELLS = 60;

const video = $("video");
const bytes = { all: 0, peer: 0 };
const timesMs = [];
let segments = 0;

/** Where each segment came from, by sequence number. */
const sources = new Map();

function drawStrip(fragments, playing) {
  const at = Math.max(0, fragments.findIndex((fragment) => fragment.sn === playing));
  const from = Math.max(0, Math.min(at - MOST_CELLS / 2, fragments.length - MOST_CELLS));
  $("#strip").replaceChildren(...fragments.slice(from, from + MOST_CELLS).map(({ sn }) => el("li", {
    className: `${sources.get(sn) ?? ""} ${sn === playing ? "playing" : ""}`,
    title: `Segment ${sn}: ${sources.get(sn) ?? "not fetched"}`,
  })));
}

function drawTotals() {
  const sorted = timesMs.toSorted((a, b) => a - b);
  $("#totals").replaceChildren(
    stat("From peers", percent(bytes.peer / bytes.all), { tone: "peer" }),
    stat("Segments", number(segments)),
    stat("Median fetch", number(Math.round(sorted[sorted.length >> 1]), " ms")));
}

function onArrival(playlist, fragment, source) {
  const { loaded, loading } = fragment.stats;
  const tookMs = loading.end - loading.start;
  segments++;
  bytes.all += loaded;
  bytes.peer += source === "peer" ? loaded : 0;
  timesMs.unshift(tookMs);
  timesMs.splice(1000);
  drawTotals();

  const folder = new URL(".", playlist).pathname;
  const rows = $("#arrivals tbody");
  rows.prepend(el("tr", {},
    el("td", {}, new URL(fragment.url).pathname.replace(folder, "")),
    el("td", {}, el("span", { className: `key ${source}` }, source)),
    el("td", {}, number(Math.ceil(loaded / 1e3), " kB")),
    el("td", {}, number(Math.round(tookMs), " ms"))));
  rows.children[ROWS]?.remove();
}

function complain(text) {
  Object.assign($("#trouble"), { textContent: text, hidden: false });
}

function play(playlist) {
  if (!Hls.isSupported()) {
    video.src = playlist;
    complain("This browser plays HLS by itself, so the page cannot see where segments come from.");
    return;
  }
  // Short buffers, and going round the browser's cache, keep segments arriving however often it loops.
  const xhrSetup = (xhr, url) => {
    const fresh = new URL(url);
    fresh.searchParams.set("t", Date.now());
    xhr.open("GET", fresh);
  };
  const hls = new Hls({ maxBufferLength: 10, maxMaxBufferLength: 10, backBufferLength: 6, xhrSetup });
  let playing;
  const redraw = () => drawStrip(hls.levels[hls.loadLevel]?.details?.fragments ?? [], playing);
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag, networkDetails }) => {
    const source = networkDetails.getResponseHeader("Hearthcast-Source");
    if (frag.type === "main") sources.set(frag.sn, source);
    onArrival(playlist, frag, source);
    redraw();
  });
  hls.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
    playing = frag.sn;
    redraw();
  });
  hls.on(Hls.Events.ERROR, (_, { fatal, details, response }) => {
    if (!fatal) return;
    complain(response?.code === 404
      ? `Nothing is published at ${playlist.pathname}.`
      : `Playback stopped (${details}). Is the demo still running?`);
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

drawTotals();
const sample = new URL((await (await fetch("sample.json")).json()).url);
const chosen = new URLSearchParams(location.search).get("play");
$("form input").value = chosen ?? "";
play(chosen ? locate(chosen, sample.origin) : sample);
