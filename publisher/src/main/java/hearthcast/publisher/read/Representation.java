package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.client.index.MpdTemplates;
import hearthcast.client.index.Uris;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Locator.Found;
import hearthcast.publisher.read.Mpd.Period;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Grade;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** One representation in one period, with all that it inherits: which segments it has, and at what URLs. */
public final class Representation {
    static final String[] ADDRESSING = {"SegmentTemplate", "SegmentList", "SegmentBase"};

    /** More than an index has room for. */
    static final int MAX_SEGMENTS = 500_000;

    private static final int MOST_MIRRORS = 8;
    private static final Pattern FRACTION = Pattern.compile("[0-9]{1,9}\\.([0-9]*[1-9])0*");

    /** A browser can still count from 1970 in it. */
    private static final long FINEST_TIMESCALE = 1_000_000;

    private static final Pattern RANGE = Pattern.compile("([0-9]{1,15})-([0-9]{1,15})?");

    /**
     * A segment's place on the timeline, in the representation's timescale.
     *
     * @param url its SegmentURL, in a list
     */
    public record Slot(
            long number, long time, long duration, @Nullable Element url) {
        public long end() {
            return time + duration;
        }

        /** The one that would follow it, from this time on. */
        public Slot next(long start) {
            return new Slot(number + 1, start, duration, null);
        }
    }

    /**
     * Bytes as the manifest names them.
     *
     * @param uri relative to the manifest
     * @param range FIRST-LAST, FIRST- or empty
     */
    public record Address(String uri, String range) {}

    /** The number of a live list's segment with which its period starts, and that moment's media time. */
    private record Origin(long number, long time) {}

    private final Mpd mpd;
    private final Period period;

    /** Itself, then its adaptation set. */
    private final List<Element> described;

    private final int set;
    private final String id;

    /** The elements of the kind that addresses its segments, nearest first. */
    private final List<Element> addressing;

    /** How many of its ticks make one of the manifest's. */
    private final long finer;

    private final String base;
    private final String query;

    /** The file of those ranges in its list that name none, or empty. */
    private final String impliedFile;

    /** Whether its segments are encrypted whole (ISO/IEC 23009-4). */
    private final boolean isSealed;

    private @Nullable Origin origin;

    Representation(Mpd mpd, Period period, List<Element> described, int set, String id) {
        this.mpd = mpd;
        this.period = period;
        this.described = described;
        this.set = set;
        this.id = id;
        List<Element> all = levels().stream()
                .flatMap(level -> Xml.children(level, ADDRESSING).stream())
                .toList();
        addressing = all.stream()
                .filter(one -> Xml.name(one).equals(Xml.name(all.getFirst())))
                .toList();
        finer = finer();
        List<String> bases = bases();
        base = bases.size() == 1 ? bases.getFirst() : mpd.locator().chooseMirror(bases);
        URI url = mpd.locator().url();
        query = url == null ? "" : UrlQueries.of(levels(), url);
        impliedFile = base.isEmpty() ? mendList() : "";
        isSealed = described.stream()
                .flatMap(level -> Xml.children(level, "ContentProtection").stream())
                .anyMatch(one -> one.getAttribute("schemeIdUri").contains(":dash:sea"));
    }

    private Representation(Representation whole, Element list) {
        mpd = whole.mpd;
        period = whole.period;
        described = whole.described;
        set = whole.set;
        id = whole.id;
        addressing = List.of(list);
        finer = 1;
        base = whole.base;
        query = whole.query;
        impliedFile = "";
        isSealed = whole.isSealed;
    }

    boolean hasOtherHosts() {
        return bases().stream().anyMatch(Uris::isAbsolute);
    }

    /** Each place where the manifest says that its files are, those in the package first. */
    private List<String> bases() {
        List<String> bases = List.of("");
        for (Element level : levels().reversed()) {
            List<String> own = Xml.children(level, "BaseURL").stream()
                    .map(url -> url.getTextContent().strip())
                    .sorted(Comparator.comparing(Uris::isAbsolute))
                    .toList();
            bases = own.isEmpty()
                    ? bases
                    : bases.stream()
                            .flatMap(outer -> own.stream().map(inner -> Urls.join(outer, inner)))
                            .distinct()
                            .limit(MOST_MIRRORS)
                            .toList();
        }
        return bases;
    }

    public Period period() {
        return period;
    }

    Element element() {
        return described.getFirst();
    }

    /** Itself and all its ancestors. */
    List<Element> levels() {
        return List.of(described.getFirst(), described.getLast(), period.element(), mpd.root());
    }

    /** Unique in its period, and the same where the next period carries it on. */
    public String key() {
        return type() + "/" + id;
    }

    /** Such as video or audio. */
    public String type() {
        String mimeType = Objects.requireNonNullElse(Xml.attribute(described, "mimeType"), "");
        return Objects.requireNonNullElse(Xml.attribute(described, "contentType"), mimeType.split("/", 2)[0]);
    }

    /** Whether it is sound or pictures, and not subtitles or thumbnails. */
    public boolean isPlayed() {
        return role() != FileRole.SUBTITLES;
    }

    /** What its segments have to be. Thumbnails pass where subtitles do. */
    public FileRole role() {
        return type().matches("video|audio")
                ? FileRole.SOUND_OR_VIDEO
                : type().isEmpty() ? FileRole.SEGMENT : FileRole.SUBTITLES;
    }

    /** For its segments' names, by which the gateway tells their type. */
    public String extension() {
        return switch (Objects.requireNonNullElse(Xml.attribute(described, "mimeType"), "")) {
            case "image/jpeg" -> ".jpg";
            case "image/png" -> ".png";
            case "text/vtt" -> ".vtt";
            case "video/webm" -> ".webm";
            case "audio/webm" -> ".weba";
            case "video/mp2t" -> ".ts";
            default -> ".m4s";
        };
    }

    public long bandwidth() {
        return number(described, "bandwidth", 0);
    }

    /** All those of its period, itself among them. */
    public List<Representation> siblings() {
        return mpd.representations().stream()
                .filter(one -> one.period.equals(period))
                .toList();
    }

    /** Null unless it is what players adapt: a picture at normal speed or, where there is none, sound. */
    public @Nullable Grade grade() {
        boolean hasVideo =
                mpd.representations().stream().anyMatch(one -> one.type().equals("video"));
        if (!type().equals(hasVideo ? "video" : "audio") || Xml.attribute(described, "maxPlayoutRate") != null) {
            return null;
        }
        return Grade.of(
                bandwidth(),
                mpd.path() + " set " + set + " " + Ladder.codecFamilies(Xml.attribute(described, "codecs")));
    }

    public long timescale() {
        return Math.max(1, number(addressing, "timescale", 1)) * finer;
    }

    /** The schema has whole numbers, but some packagers write a fraction, which a finer timescale has to hold. */
    private long finer() {
        String duration = Xml.attribute(addressing, "duration");
        Matcher fraction = FRACTION.matcher(Objects.requireNonNullElse(duration, ""));
        if (!fraction.matches()
                || !inherited("SegmentTimeline").isEmpty()
                || String.valueOf(Xml.attribute(addressing, "media")).contains("$Time")) {
            return 1;
        }
        long timescale = Math.max(1, number(addressing, "timescale", 1));
        long times = 1;
        for (int i = 0; i < fraction.group(1).length() && timescale <= FINEST_TIMESCALE / (10 * times); i++) {
            times *= 10;
        }
        return times;
    }

    /** That of every segment, where there is no timeline, or 0. */
    private long duration() {
        return whole(exactDuration());
    }

    /** The same with the fraction that even the finest timescale leaves, and that adds up. A name's time has none. */
    private BigDecimal exactDuration() {
        long whole = number(addressing, "duration", 0);
        String text = Xml.attribute(addressing, "duration");
        return text == null
                        || String.valueOf(Xml.attribute(addressing, "media")).contains("$Time")
                ? BigDecimal.valueOf(whole)
                : new BigDecimal(text, MathContext.DECIMAL128).multiply(BigDecimal.valueOf(finer));
    }

    private static long whole(BigDecimal ticks) {
        return ticks.setScale(0, RoundingMode.HALF_UP).longValue();
    }

    private static long count(long ticks, BigDecimal duration, RoundingMode rounding) {
        return BigDecimal.valueOf(ticks).divide(duration, 0, rounding).longValue();
    }

    /** How far into the period its segments go by their last number, or {@link Mpd#ENDLESS}. */
    long numberedMs() {
        long last = number(addressing, "endNumber", -1);
        long count = last + 1 - number(addressing, "startNumber", 1);
        return last < 0 || duration() <= 0
                ? Mpd.ENDLESS
                : Math.min(
                        Mpd.ENDLESS,
                        Math.round(exactDuration().doubleValue() * (double) count * 1000 / (double) timescale()));
    }

    /** The media time at which the period starts. */
    public long timeOffset() {
        return origin != null ? origin.time : number(addressing, "presentationTimeOffset", 0) * finer;
    }

    /** Where the part of the segment that is in its period starts on the manifest's timeline. */
    public long startMs(Slot slot) {
        long startMs = millisInPeriod(slot.time);
        return period.startMs() + (millisInPeriod(slot.end()) > 0 ? Math.max(0, startMs) : startMs);
    }

    /** Where that part ends. */
    public long endMs(Slot slot) {
        return Math.min(period.startMs() + millisInPeriod(slot.end()), period.endMs());
    }

    public int durationMs(Slot slot) {
        return Math.clamp(millisInPeriod(slot.end()) - millisInPeriod(slot.time), 0, Integer.MAX_VALUE);
    }

    /**
     * A live list without a timeline slides by raising startNumber. Some packagers leave the period's start where it is,
     * but ffmpeg raises that too, and names no media time. A period that follows another has not slid yet.
     *
     * @param earlier itself in the last update, if its period had the same start
     */
    void placeList(@Nullable Representation earlier) {
        long duration = duration();
        if (inherited("SegmentURL").isEmpty() || !inherited("SegmentTimeline").isEmpty() || duration <= 0) {
            return;
        }
        long number = number(addressing, "startNumber", 1);
        long slid = Math.max(0, number - 1) * duration;
        if (earlier != null) {
            origin = earlier.origin;
        } else if (!period.isFirst()) {
            origin = new Origin(number, timeOffset());
        } else if (period.startMs() > 0 && ticks(period.startMs()) - timeOffset() > slid / 2) {
            origin = new Origin(
                    number, Xml.attribute(addressing, "presentationTimeOffset") == null ? slid : timeOffset());
        }
    }

    /**
     * Shaka Packager's live periods go on in the first one's media times, and name no offset. One that begins anew, as an ad
     * that another server has put in does, is left as it is.
     */
    void keepManifestsTime() {
        long start = ticks(period.startMs());
        if (Xml.attribute(addressing, "presentationTimeOffset") == null
                && !runs().isEmpty()
                && number(runs().subList(0, 1), "t", 0) > start / 2) {
            origin = new Origin(number(addressing, "startNumber", 1), start);
        }
    }

    /** Itself with a list of the segments in the index of its one file. */
    Representation listed(SegmentIndexBox.Index index) {
        Element list = Xml.add(element(), "SegmentList");
        double scale = (double) index.timescale() / (double) timescale();
        list.setAttribute("timescale", Long.toString(index.timescale()));
        list.setAttribute("presentationTimeOffset", Long.toString(Math.round((double) timeOffset() * scale)));
        Matcher indexRange = RANGE.matcher(Objects.requireNonNull(index()).range);
        if (!inherited("Initialization").isEmpty()) {
            list.appendChild(inherited("Initialization").getFirst().cloneNode(true));
        } else if (indexRange.matches() && Long.parseLong(indexRange.group(1)) > 0) {
            Xml.add(list, "Initialization").setAttribute("range", "0-" + (Long.parseLong(indexRange.group(1)) - 1));
        }
        Element timeline = Xml.add(list, "SegmentTimeline");
        long time = index.time();
        for (int i = 0; i < index.segments().size(); i++) {
            Reference bytes = Objects.requireNonNull(index.segments().get(i).reference());
            Element run = Xml.add(timeline, "S");
            run.setAttribute("t", Long.toString(time));
            run.setAttribute("d", Long.toString(Math.max(1, index.durations().get(i))));
            time += index.durations().get(i);
            Xml.add(list, "SegmentURL")
                    .setAttribute("mediaRange", bytes.offset() + "-" + (bytes.offset() + bytes.length() - 1));
        }
        Xml.remove(element(), "SegmentBase");
        return new Representation(this, list);
    }

    /** How far into the period this media time is. */
    public long millisInPeriod(long time) {
        return Math.round((double) (time - timeOffset()) * 1000 / (double) timescale());
    }

    /** The template for its segments' URLs, relative to the manifest, if it has one. */
    public @Nullable String template() {
        String media = is("SegmentTemplate") ? Xml.attribute(addressing, "media") : null;
        return media == null ? null : Urls.join(base.replace("$", "$$"), media);
    }

    /** Whether the template gives each segment a URL of its own. */
    static boolean varies(@Nullable String template) {
        return template != null && (template.contains("$Number") || template.contains("$Time"));
    }

    private boolean is(String kind) {
        return !addressing.isEmpty() && Xml.name(addressing.getFirst()).equals(kind);
    }

    /** Whether it is one file, which may have an index of its segments. */
    public boolean isOneFile() {
        return template() == null && inherited("SegmentURL").isEmpty();
    }

    /** Whether only the period's length, or the clock, says how many segments it has. */
    public boolean isOpenEnded() {
        List<Element> runs = runs();
        return template() != null
                && (inherited("SegmentTimeline").isEmpty() || (!runs.isEmpty() && repeats(runs.getLast()) < 0));
    }

    /** Whether its files appear before they are whole, as for low latency, and no listing tells when they are. */
    public boolean hasOpenFiles() {
        return mpd.isDynamic() && availability("availabilityTimeComplete").matches("false|0") && isOpenEnded();
    }

    /** Whether its sound or pictures can be read while they are made (DASH-IF's low-latency modes). */
    public boolean isChunked() {
        String complete = availability("availabilityTimeComplete");
        boolean isEarly = complete.isEmpty() ? availabilityOffsetS() > 0 : complete.matches("false|0");
        return isEarly && mpd.isDynamic() && varies(template()) && isPlayed() && !isSealed;
    }

    /** How long before its end a segment may be asked for; 0 unless the manifest gives a finite time. */
    public double availabilityOffsetS() {
        double seconds = PlaylistReader.number(availability("availabilityTimeOffset"));
        return Double.isNaN(seconds) ? 0 : seconds;
    }

    private String availability(String name) {
        List<Element> stating = Stream.concat(
                        addressing.stream(),
                        levels().stream().flatMap(level -> Xml.children(level, "BaseURL").stream()))
                .toList();
        return Objects.toString(Xml.attribute(stating, name), "");
    }

    /** The files that its template gives segments. Unlike the manifest's elements, any thread may use the result. */
    public Function<Slot, Reference> names() {
        String template = Objects.requireNonNull(template());
        String ownId = element().getAttribute("id");
        long bandwidth = bandwidth();
        Locator locator = mpd.locator();
        return slot -> {
            String uri = MpdTemplates.fill(template, ownId, () -> bandwidth, slot.number, slot.time);
            Found file = locator.locate(query.isEmpty() ? uri : Uris.withQuery(uri, query), Kind.SEGMENT, false);
            return Reference.whole(Kind.SEGMENT, file.path(), file.url(), "").as(FileRole.SEGMENT);
        };
    }

    public Address file() {
        return new Address(base, "");
    }

    /** The bytes of its one file that hold the index. */
    public @Nullable Address index() {
        String range = Xml.attribute(addressing, "indexRange");
        return range == null ? null : new Address(base, range);
    }

    public @Nullable Address initialization() {
        String template = Xml.attribute(addressing, "initialization");
        return template != null
                ? new Address(Urls.join(base, fill(template, 0, 0)), "")
                : inherited("Initialization").stream()
                        .map(element -> address(element, "sourceURL", "range"))
                        .findFirst()
                        .orElse(null);
    }

    /** Enough of its URIs to show their tokens. A template's is for its first number. */
    Stream<String> someUris() {
        List<String> uris = new ArrayList<>();
        Address first = isOneFile() ? file() : initialization();
        String template = template();
        if (first != null) {
            uris.add(first.uri);
        }
        inherited("SegmentURL").forEach(url -> uris.add(address(url, "media", "mediaRange").uri));
        if (template != null) {
            uris.add(fill(template, number(addressing, "startNumber", 1), number(runs(), "t", 0)));
        }
        return uris.stream().map(uri -> query.isEmpty() ? uri : Uris.withQuery(uri, query));
    }

    /** The files beside the segments that its elements name. */
    public List<Address> sideFiles() {
        return Stream.of("RepresentationIndex", "BitstreamSwitching")
                .flatMap(name -> inherited(name).stream())
                .map(element -> address(element, "sourceURL", "range"))
                .toList();
    }

    public Address address(Slot slot) {
        return slot.url != null
                ? address(slot.url, "media", "mediaRange")
                : new Address(fill(Objects.requireNonNull(template()), slot.number, slot.time), "");
    }

    /**
     * Its segments, in order.
     *
     * @param fromMs those that end sooner in the period are left out
     * @param untilMs where it is open-ended, so are those that start later
     */
    public List<Slot> slots(long fromMs, long untilMs) {
        return slots(fromMs, untilMs, false);
    }

    /** The same, but only those since its timeline last stepped back, as it does when timestamps wrap. */
    public List<Slot> liveSlots(long fromMs, long untilMs) {
        return slots(fromMs, untilMs, true);
    }

    public boolean stepsBack() {
        return slots(Long.MIN_VALUE, 0).size() != liveSlots(Long.MIN_VALUE, 0).size();
    }

    private List<Slot> slots(long fromMs, long untilMs, boolean sinceStepBack) {
        List<Element> urls = inherited("SegmentURL");
        List<Element> runs = runs();
        long number = number(addressing, "startNumber", 1);
        Listing listing = new Listing(urls, number, ticks(fromMs));
        if (inherited("SegmentTimeline").isEmpty()) {
            long duration = duration();
            if (duration <= 0 && urls.size() != 1 && varies(template())) {
                if (mpd.isDynamic()) {
                    return List.of(); // Shaka Packager writes the timeline with the first segment.
                }
                throw bad("it has neither a duration nor a SegmentTimeline");
            }
            long slid = urls.isEmpty() ? 0 : Math.max(0, number - (origin == null ? 1 : origin.number));
            long first = timeOffset() + slid * duration;
            long left = ticks(untilMs) - first;
            BigDecimal each = duration > 0 && urls.isEmpty()
                    ? exactDuration()
                    : BigDecimal.valueOf(duration > 0 ? duration : left);
            long count = !urls.isEmpty() ? urls.size() : duration <= 0 ? 1 : count(left, each, RoundingMode.CEILING);
            long last = number(addressing, "endNumber", Long.MAX_VALUE);
            listing.add(first, each, Math.min(count - 1, last - number) + 1);
            return listing.slots;
        }
        long time = 0;
        long lastStart = Long.MIN_VALUE;
        for (int i = 0; i < runs.size(); i++) {
            List<Element> run = runs.subList(i, i + 1);
            time = number(run, "t", time);
            long duration = number(run, "d", 0);
            if (duration <= 0) {
                throw bad("an S element has no duration");
            }
            long until = number(runs.subList(i + 1, Math.min(runs.size(), i + 2)), "t", ticks(untilMs));
            long count = repeats(runs.get(i)) < 0 ? Math.ceilDiv(until - time, duration) : repeats(runs.get(i)) + 1;
            if (sinceStepBack && time < lastStart) {
                listing.slots.clear();
            }
            listing.firstNumber = number(run, "n", listing.firstNumber + listing.index) - listing.index;
            listing.add(time, BigDecimal.valueOf(duration), count);
            time += Math.max(0, count) * duration;
            lastStart = time - duration;
        }
        return listing.slots;
    }

    public String fill(String template, long number, long time) {
        return MpdTemplates.fill(template, element().getAttribute("id"), this::bandwidth, number, time);
    }

    /** Changes its template as {@code rename} changes the URL of any one segment. */
    String renamedTemplate(UnaryOperator<String> rename) {
        List<String> held = new ArrayList<>();
        String written = Objects.requireNonNull(template());
        String mark = Stream.iterate("~", more -> more + "x")
                .filter(one ->
                        !Pattern.compile(one + "[0-9]+~").matcher(written).find())
                .findFirst()
                .orElseThrow();
        String plain = MpdTemplates.IDENTIFIER.matcher(written).replaceAll(found -> {
            if (!"Number".equals(found.group(1)) && !"Time".equals(found.group(1))) {
                return Matcher.quoteReplacement(fill(found.group(), 0, 0));
            }
            held.add(found.group());
            return mark + held.size() + "~";
        });
        String renamed = rename.apply(plain).replace("$", "$$");
        for (int i = 0; i < held.size(); i++) {
            renamed = renamed.replace(mark + (i + 1) + "~", held.get(i));
        }
        return renamed;
    }

    Found locate(Address address, Kind kind) {
        if (address.uri.isEmpty()) {
            throw bad("it lists bytes of no file, which would be the MPD's own; give it a BaseURL");
        }
        try {
            String uri = query.isEmpty() ? address.uri : Uris.withQuery(address.uri, query);
            return mpd.locator().locate(uri, kind, !address.range.isEmpty() || isOneFile());
        } catch (BadInput e) {
            throw bad(String.valueOf(e.getMessage()));
        }
    }

    public Reference reference(Address address, Kind kind) {
        return reference(locate(address, kind), address, kind);
    }

    Reference reference(Found file, Address address, Kind kind) {
        Reference clear = Reference.whole(kind, file.path(), file.url(), where());
        Reference whole = isSealed ? clear.sealed() : clear;
        if (address.range.isEmpty()) {
            return whole;
        }
        Matcher range = RANGE.matcher(address.range);
        if (!range.matches()) {
            throw bad("the range " + address.range + " is not FIRST-LAST");
        }
        long first = Long.parseLong(range.group(1));
        long end = range.group(2) == null ? mpd.locator().sizeOf(whole) : Long.parseLong(range.group(2)) + 1;
        if (end <= first) {
            throw bad("the range " + address.range
                    + (range.group(2) == null ? " begins past its file's end" : " is not FIRST-LAST"));
        }
        return whole.narrow(first, end - first, where());
    }

    /** The children of this name of the nearest addressing element that has any. */
    List<Element> inherited(String name) {
        return addressing.stream()
                .map(element -> Xml.children(element, name))
                .filter(children -> !children.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    /** One new element that says all that its addressing elements do. */
    Element mergedAddressing() {
        Element merged = (Element) addressing.getFirst().cloneNode(false);
        for (Element level : addressing) {
            for (int i = 0; i < level.getAttributes().getLength(); i++) {
                String name = level.getAttributes().item(i).getNodeName();
                merged.setAttribute(name, Xml.attribute(addressing, name));
            }
        }
        Stream.of("Initialization", "RepresentationIndex", "SegmentTimeline", "BitstreamSwitching", "SegmentURL")
                .flatMap(name -> inherited(name).stream())
                .forEach(child -> merged.appendChild(child.cloneNode(true)));
        return merged;
    }

    boolean hasAddressing() {
        return !addressing.isEmpty();
    }

    Address address(Element element, String url, String range) {
        String uri = element.getAttribute(url).strip();
        return new Address(
                Urls.join(base, uri.isEmpty() ? impliedFile : uri),
                element.getAttribute(range).strip());
    }

    boolean impliesFile() {
        return !impliedFile.isEmpty();
    }

    /**
     * In later periods of subtitles, Shaka Packager writes the file as a SegmentURL and not as the BaseURL, so that the ranges
     * beside it would be those of the MPD. Returns that file. If the list has it whole, its ranges only repeat it and go.
     */
    private String mendList() {
        Map<Boolean, List<Element>> byNaming =
                inherited("SegmentURL").stream().collect(Collectors.partitioningBy(one -> one.hasAttribute("media")));
        List<Element> named = byNaming.getOrDefault(true, List.of());
        List<Element> ranges = byNaming.getOrDefault(false, List.of());
        boolean lacksFile = !ranges.isEmpty()
                || inherited("Initialization").stream()
                        .anyMatch(one -> one.hasAttribute("range") && !one.hasAttribute("sourceURL"));
        if (!lacksFile
                || named.stream()
                                .map(one -> one.getAttribute("media"))
                                .distinct()
                                .count()
                        != 1) {
            return "";
        }
        if (!named.getFirst().hasAttribute("mediaRange")) {
            ranges.forEach(one -> one.getParentNode().removeChild(one));
        }
        return named.getFirst().getAttribute("media").strip();
    }

    public BadInput bad(String cause) {
        return PackageFiles.bad(where(), cause, null);
    }

    private String where() {
        return mpd.path() + " (Representation " + id + ")";
    }

    private List<Element> runs() {
        return inherited("SegmentTimeline").stream()
                .flatMap(timeline -> Xml.children(timeline, "S").stream())
                .toList();
    }

    private long repeats(Element run) {
        return number(List.of(run), "r", 0);
    }

    private long ticks(long millisInPeriod) {
        return timeOffset()
                + Math.max(Long.MIN_VALUE / 2, Math.round((double) millisInPeriod * (double) timescale() / 1000));
    }

    private long number(List<Element> elements, String name, long absent) {
        String text = Xml.attribute(elements, name);
        if (text != null && !text.matches("[-+]?[0-9]{1,18}(\\.[0-9]*)?")) {
            throw bad(name + "=\"" + text + "\" is not a whole number");
        }
        return text == null ? absent : Long.parseLong(text.split("\\.", 2)[0]);
    }

    /** Collects runs of equal segments, in time that does not depend on how many are left out. */
    private final class Listing {
        private final List<Slot> slots = new ArrayList<>();
        private final List<Element> urls;
        private long firstNumber;
        private final long from;
        private long index;

        Listing(List<Element> urls, long firstNumber, long from) {
            this.urls = urls;
            this.firstNumber = firstNumber;
            this.from = from;
        }

        void add(long time, BigDecimal duration, long wanted) {
            long count = Math.max(0, urls.isEmpty() ? wanted : Math.min(wanted, urls.size() - index));
            long skipped = duration.signum() <= 0 || from <= time
                    ? 0
                    : Math.min(count(from - time, duration, RoundingMode.FLOOR), count);
            if (count - skipped > MAX_SEGMENTS - slots.size()) {
                throw bad("it has more than " + MAX_SEGMENTS + " segments");
            }
            for (long i = skipped; i < count; i++) {
                Element url = urls.isEmpty() ? null : urls.get((int) (index + i));
                long start = whole(duration.multiply(BigDecimal.valueOf(i)));
                long end = whole(duration.multiply(BigDecimal.valueOf(i + 1)));
                slots.add(new Slot(firstNumber + index + i, time + start, end - start, url));
            }
            index += count;
        }
    }

    public static void removeAddressing(Element level) {
        Xml.remove(level, ADDRESSING);
    }
}
