// Lets hls.js play DASH, by showing it each MPD as the playlists that name the same segments.

const child = (element, name) => [...element.children].find((each) => each.localName === name);
const children = (element, name) => [...(element?.children ?? [])].filter((each) => each.localName === name);

function seconds(duration) {
  const [days, hours, minutes, rest] = (/(?:(\d+)D)?T(?:([\d.]+)H)?(?:([\d.]+)M)?(?:([\d.]+)S)?/.exec(duration) ?? [])
    .slice(1).map((part) => Number(part ?? 0));
  return ((days * 24 + hours) * 60 + minutes) * 60 + rest;
}

/** A representation with all that it inherits. Nearer levels come first. */
function describe(levels, url) {
  const addressing = levels.flatMap((level) => ["SegmentTemplate", "SegmentList", "SegmentBase"].flatMap((name) => children(level, name)));
  const of = (elements) => (name) => elements.find((each) => each.hasAttribute(name))?.getAttribute(name);
  const attribute = of(levels.slice(0, 2));
  return {
    attribute,
    kind: (attribute("mimeType") ?? attribute("contentType") ?? "").split("/")[0],
    addressed: of(addressing),
    parts: (name) => addressing.map((each) => children(each, name)).find((found) => found.length) ?? [],
    base: levels.reduceRight((base, level) => new URL(child(level, "BaseURL")?.textContent.trim() ?? "", base), url),
  };
}

function periodsOf(mpd, url) {
  const elements = children(mpd, "Period");
  let endS = 0;
  return elements.map((period, at) => {
    const startS = seconds(period.getAttribute("start")) || endS;
    endS = startS + seconds(period.getAttribute("duration"))
      || seconds(elements[at + 1]?.getAttribute("start") ?? mpd.getAttribute("mediaPresentationDuration"));
    const all = children(period, "AdaptationSet").flatMap((set) =>
      children(set, "Representation").map((one) => describe([one, set, period, mpd], url)));
    const [video, audio] = ["video", "audio"].map((kind) => all.filter((one) => one.kind === kind));
    return { startS, lengthS: endS - startS, video, audio };
  });
}

/** The segments of one indexed file: ISO/IEC 14496-12, section 8.16.3. */
async function indexed(url, range) {
  const box = new DataView(await (await fetch(url, { headers: { Range: `bytes=${range}` } })).arrayBuffer());
  const table = box.getUint8(8) ? 40 : 32;
  let offset = Number(range.split("-")[0]) + box.getUint32(0) + box.getUint32(table - 8);
  return Array.from({ length: box.getUint16(table - 2) }, (_, at) => {
    const from = offset;
    offset += box.getUint32(table + 12 * at);
    return { url, range: `${from}-${offset - 1}`, lengthS: box.getUint32(table + 12 * at + 4) / box.getUint32(16) };
  });
}

async function segmentsOf({ attribute, addressed, parts, base }, periodS) {
  const scale = Number(addressed("timescale") ?? 1);
  const origin = Number(addressed("presentationTimeOffset") ?? 0);
  const locate = (template, values) => new URL((template ?? "").replace(/\$(\w*)(?:%0(\d+)d)?\$/g, (_, name, width) =>
    String({ "": "$", RepresentationID: attribute("id"), Bandwidth: attribute("bandwidth"), ...values }[name]).padStart(width, "0")), base);
  const [header] = parts("Initialization");
  const init = { url: locate(addressed("initialization") ?? header?.getAttribute("sourceURL")), range: header?.getAttribute("range") };
  const listed = parts("SegmentURL");
  if (!addressed("media") && !listed.length) {
    const range = addressed("indexRange");
    if (!range) throw new Error("it is one file with no index");
    return (await indexed(base, range)).map((one) => ({ ...one, init: { ...init, range: init.range ?? `0-${range.split("-")[0] - 1}` } }));
  }
  const runs = children(parts("SegmentTimeline")[0], "S").map((run) => ["t", "d", "r"].map((name) => run.getAttribute(name)));
  const segments = [];
  let time = origin;
  (runs.length ? runs : [[null, addressed("duration"), -1]]).forEach(([start, length, repeats], at) => {
    time = Number(start ?? time);
    const until = runs[at + 1]?.[0] ?? origin + periodS * scale;
    for (let left = repeats < 0 ? Math.ceil((until - time) / length - 0.01) : Number(repeats) + 1; left > 0; left--) {
      const entry = listed[segments.length];
      const values = { Time: time, Number: Number(addressed("startNumber") ?? 1) + segments.length };
      const url = locate(entry ? entry.getAttribute("media") : addressed("media"), values);
      segments.push({ url, range: entry?.getAttribute("mediaRange"), startS: (time - origin) / scale, lengthS: length / scale, init });
      time += Number(length);
    }
  });
  return listed.length ? segments.slice(0, listed.length) : segments;
}

const byteRange = (range) => range.replace(/(\d+)-(\d+)/, (_, from, to) => `${to - from + 1}@${from}`);

/** `numbers` has each segment's place in the playlist that was made last, so that a live one's stay the same. */
async function mediaPlaylist(mpd, periods, kind, rank, numbers) {
  const segments = (await Promise.all(periods.map(async (period, at) => {
    const one = period[kind][rank] ?? period[kind][0];
    return (one ? await segmentsOf(one, period.lengthS) : []).map((segment) => ({ ...segment, period: at }));
  }))).flat();
  const name = (segment) => segment.url.pathname;
  const [sequence, breaks] = numbers.get(name(segments[0])) ?? [...numbers.values()].at(-1)?.map((last, at) => last + 1 - at) ?? [0, 0];
  const isLive = mpd.getAttribute("type") === "dynamic";
  const epochMs = Date.parse(mpd.getAttribute("availabilityStartTime"));
  numbers.clear();
  const lines = segments.flatMap((segment, at) => {
    const { url, range, init, period, startS, lengthS } = segment;
    const isFirst = period !== segments[at - 1]?.period;
    if (isLive) numbers.set(name(segment), [sequence + at, breaks + period]);
    return [
      isFirst && at > 0 && "#EXT-X-DISCONTINUITY",
      isFirst && `#EXT-X-MAP:URI="${init.url}"${init.range ? `,BYTERANGE="${byteRange(init.range)}"` : ""}`,
      isLive && `#EXT-X-PROGRAM-DATE-TIME:${new Date(epochMs + 1e3 * (periods[period].startS + startS)).toISOString()}`,
      range && `#EXT-X-BYTERANGE:${byteRange(range)}`,
      `#EXTINF:${lengthS},`, url];
  });
  const longestS = Math.ceil(segments.reduce((most, { lengthS }) => Math.max(most, lengthS), 1));
  return [`#EXT-X-TARGETDURATION:${longestS}`, `#EXT-X-MEDIA-SEQUENCE:${sequence}`, `#EXT-X-DISCONTINUITY-SEQUENCE:${breaks}`,
    ...lines, !isLive && "#EXT-X-ENDLIST"];
}

/** A media playlist's URL is the MPD's, with the representation in its fragment. */
function masterPlaylist({ video, audio }, url) {
  const sound = video.length ? audio[0] : null;
  const kind = video.length ? "video" : "audio";
  return [
    sound && `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="sound",DEFAULT=YES,URI="${url}#audio-0"`,
    ...(video.length ? video : audio).flatMap(({ attribute }, rank) => {
      if (attribute("mimeType")?.endsWith("webm")) throw new Error("this page plays DASH only in MP4");
      const codecs = [attribute("codecs"), sound?.attribute("codecs")].filter(Boolean).join();
      return [`#EXT-X-STREAM-INF:BANDWIDTH=${attribute("bandwidth")},CODECS="${codecs}"${sound ? ',AUDIO="sound"' : ""}`, `${url}#${kind}-${rank}`];
    })];
}

/** A loader of playlists for one Hls. `onUnplayable` is told why an MPD cannot be shown as playlists. */
export function playlistLoader(onUnplayable) {
  const numbers = {};
  async function translate(text, url, asked) {
    const mpd = new DOMParser().parseFromString(text, "application/xml").documentElement;
    const periods = periodsOf(mpd, url);
    const [own, fragment] = asked.split("#");
    const updates = mpd.querySelector(":scope > Location")?.textContent;
    // hls.js loads a rung's playlist when it first needs it, and by then the title's name may mean another video.
    const edition = /hearthcast-edition=[\w.-]+/.exec(text);
    const again = updates ? new URL(updates, url).href : edition ? `${own}${own.includes("?") ? "&" : "?"}${edition}` : own;
    const lines = fragment ? await mediaPlaylist(mpd, periods, ...fragment.split("-"), numbers[fragment] ??= new Map())
      : masterPlaylist(periods.at(-1), again);
    return ["#EXTM3U", ...lines.filter(Boolean)].join("\n");
  }
  return class extends Hls.DefaultConfig.loader {
    load(context, config, callbacks) {
      const onSuccess = async (response, ...rest) => {
        try {
          if (response.data.startsWith("<")) response.data = await translate(response.data, response.url, context.url);
        } catch (problem) {
          return onUnplayable(problem.message);
        }
        if (!this.stats.aborted) callbacks.onSuccess(response, ...rest);
      };
      super.load(context, config, { ...callbacks, onSuccess });
    }
  };
}
