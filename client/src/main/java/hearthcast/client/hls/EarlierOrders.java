package hearthcast.client.hls;

import hearthcast.client.index.Dom;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.StatedStretch;
import hearthcast.client.index.StatedStretch.Bytes;
import hearthcast.client.index.StatedStretch.Segment;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/**
 * Works out from a title's manifests what an index before the third format does not state. It knows a segment by its file's
 * name, and by how often that has been played before.
 */
final class EarlierOrders {
    private static final Pattern RANGE = Pattern.compile(" *([0-9]{1,18})-([0-9]{1,18}) *");
    private static final Pattern COUNTER = Pattern.compile("\\$(?:Number|Time)(?:%0([0-9]{1,2})d)?\\$");
    private static final Pattern VARIABLE = Pattern.compile("\\$(\\w*)(?:%0([0-9]{1,2})d)?\\$");

    /** Among a level's attributes: how many segments its timeline has so far, and the time at which they end. */
    private static final String COUNT = " count";

    private static final String UNTIL = " until";

    /** A period's, each -1 if it states none. */
    private record Times(long startMs, long durationMs) {}

    /** A stretch of a file. One without an end stops where the file's media begins. */
    private record Place(String file, long from, long to) {
        static final Place NONE = new Place("", 0, 0);

        static Place startOf(String file) {
            return new Place(file, 0, Long.MAX_VALUE);
        }
    }

    private record Listed(Place segment, Place map) {}

    /** What one manifest says. */
    @FunctionalInterface
    private interface Manifest {
        /** Null if it does not name the segment. {@code nth} counts its earlier turns. */
        @Nullable
        Place initializationOf(Place segment, int nth);
    }

    /**
     * A representation in one period.
     *
     * @param media matches the names of its segments, with the number or time as its first group
     * @param first that of its first segment
     * @param end that after its last, or {@link Long#MAX_VALUE} if it is not known
     */
    private record Series(Pattern media, long first, long end, Place initialization) {
        boolean mayName(String file) {
            Matcher name = media.matcher(file);
            return name.matches()
                    && (name.groupCount() == 0 || (number(name.group(1)) >= first && number(name.group(1)) < end));
        }
    }

    /**
     * What an MPD says.
     *
     * @param listers by file, the places in {@code all} of those that have it in a list
     * @param repeatsWithin whether one representation may name the same bytes twice
     */
    private record Periods(List<Series> all, Map<String, Set<Integer>> listers, boolean repeatsWithin)
            implements Manifest {
        @Override
        public @Nullable Place initializationOf(Place segment, int nth) {
            return inTurn(inSeries(all, segment), nth);
        }

        boolean mayRepeat(Set<String> files) {
            return repeatsWithin || files.stream().anyMatch(file -> namersOf(file) > 1);
        }

        private long namersOf(String file) {
            Set<Integer> listing = listers.getOrDefault(file, Set.of());
            return IntStream.range(0, all.size())
                    .filter(at -> listing.contains(at) || all.get(at).mayName(file))
                    .count();
        }
    }

    private EarlierOrders() {}

    /** @param own the track's segments, each once */
    static List<StatedStretch> of(TitleIndex index, int track, List<Segment> own) throws IOException {
        String text = index.playlists().get(TitleIndex.EARLIER_ORDERS + track);
        List<Segment> order = text == null
                ? asListed(index, own)
                : text.lines()
                        .map(line -> line.split(" ", -1))
                        .map(words -> new Segment(Integer.parseInt(words[1]), Integer.parseInt(words[2])))
                        .toList();
        Map<Segment, Place> places = new HashMap<>();
        index.files()
                .forEach((file, pieces) -> pieces.forEach(
                        one -> places.putIfAbsent(Segment.of(one), new Place(file, one.offset(), one.end()))));
        List<Place> played =
                order.stream().map(one -> places.getOrDefault(one, Place.NONE)).toList();
        Manifest manifest = manifestOf(index, played);
        List<StatedStretch> stretches = new ArrayList<>();
        Map<Segment, Integer> turns = new HashMap<>();
        Place last = null;
        for (int i = 0; i < order.size(); i++) {
            // One that is not named goes on from the last: it is the rest of a long segment, or of a SegmentList. A
            // rendition that is one file has its initialisation at its start.
            Place place = Objects.requireNonNullElse(
                    manifest.initializationOf(played.get(i), turns.merge(order.get(i), 1, Integer::sum) - 1),
                    last != null ? last : Place.startOf(played.get(i).file));
            if (!place.equals(last)) {
                Bytes bytes = place.to == Long.MAX_VALUE
                        ? Bytes.beforeMedia(place.file, index.files().getOrDefault(place.file, List.of()))
                        : new Bytes(place.file, place.from, place.to);
                stretches.add(StatedStretch.untimed(bytes, new ArrayList<>()));
            }
            stretches.getLast().segments().add(order.get(i));
            last = place;
        }
        return stretches;
    }

    /** Whether {@link #of} leaves out no segment that the rendition of these repeats, or shares with another. */
    static boolean isSure(TitleIndex index, List<Segment> own) throws IOException {
        // 0.4.0 stated every order that was not the track's own. An index that states none may be older.
        if (own.isEmpty() || index.manifests().size() < index.playlists().size()) {
            return true;
        }
        List<List<Segment>> orders = listedOrders(index, own);
        if (!orders.isEmpty()) {
            return orders.size() == 1;
        }
        for (var text : index.playlists().entrySet()) {
            if (TitleIndex.isMpd(text.getValue())
                    && readMpd(text.getKey(), text.getValue())
                            .mayRepeat(index.files().keySet())) {
                return false;
            }
        }
        return true;
    }

    private static List<Segment> asListed(TitleIndex index, List<Segment> own) {
        List<List<Segment>> orders = listedOrders(index, own);
        return orders.size() == 1 ? orders.getFirst() : own;
    }

    /** Those of the playlists that have all of these segments. */
    private static List<List<Segment>> listedOrders(TitleIndex index, List<Segment> own) {
        return index.playlists().entrySet().stream()
                .filter(text ->
                        !TitleIndex.isMpd(text.getValue()) && !text.getValue().contains("#EXT-X-I-FRAMES-ONLY"))
                .map(text -> listings(text.getKey(), text.getValue()).stream()
                        .flatMap(one -> segmentsIn(one.segment, index))
                        .toList())
                .filter(order -> !own.isEmpty() && Set.copyOf(order).containsAll(own))
                .distinct()
                .toList();
    }

    private static Stream<Segment> segmentsIn(Place place, TitleIndex index) {
        return index.files().getOrDefault(place.file, List.of()).stream()
                .filter(piece -> piece.inline() == null && piece.track() >= TrackLayout.FIRST_MEDIA_TRACK)
                .filter(piece -> piece.offset() >= place.from && piece.end() <= place.to)
                .map(Segment::of);
    }

    /** The first that names the most of them. Another rendition's may name some, such as a logo. */
    private static Manifest manifestOf(TitleIndex index, List<Place> segments) throws IOException {
        Manifest best = (_, _) -> null;
        long most = 0;
        for (var text : index.playlists().entrySet()) {
            if (most == segments.size()) {
                break;
            }
            Manifest one = TitleIndex.isMpd(text.getValue())
                    ? readMpd(text.getKey(), text.getValue())
                    : readPlaylist(text.getKey(), text.getValue());
            long named = segments.stream()
                    .filter(segment -> one.initializationOf(segment, 0) != null)
                    .count();
            if (named > most) {
                best = one;
                most = named;
            }
        }
        return best;
    }

    private static Manifest readPlaylist(String path, String text) {
        Map<String, List<Place>> ofFiles = new HashMap<>();
        Map<String, List<Place>> ofRanges = new HashMap<>();
        for (Listed one : listings(path, text)) {
            boolean isRanged = one.segment.to != Long.MAX_VALUE;
            (isRanged ? ofRanges : ofFiles)
                    .computeIfAbsent(
                            (isRanged ? one.segment.from + " " : "") + one.segment.file, _ -> new ArrayList<>())
                    .add(one.map);
        }
        return (segment, nth) -> inTurn(
                ofRanges.getOrDefault(segment.from + " " + segment.file, ofFiles.getOrDefault(segment.file, List.of())),
                nth);
    }

    private static List<Listed> listings(String path, String text) {
        List<Listed> all = new ArrayList<>();
        Place map = Place.NONE;
        Place range = Place.NONE;
        boolean isRanged = false;
        for (PlaylistLine line : PlaylistLine.split(text)) {
            String uri = line.uri();
            if (uri != null && line.tag().equals("EXT-X-MAP")) {
                String bytes = line.attribute("BYTERANGE");
                map = bytes == null ? Place.startOf(resolve(path, uri)) : byteRange(resolve(path, uri), bytes, 0);
            } else if (line.tag().equals("EXT-X-BYTERANGE")) {
                range = byteRange("", line.value(), range.to);
                isRanged = true;
            } else if (uri != null && line.isUri()) {
                String file = resolve(path, uri);
                all.add(new Listed(isRanged ? new Place(file, range.from, range.to) : Place.startOf(file), map));
                isRanged = false;
            }
        }
        return all;
    }

    private static @Nullable Place inTurn(List<Place> listed, int nth) {
        return listed.isEmpty() ? null : listed.get(Math.min(nth, listed.size() - 1));
    }

    /** Periods may share a template. A segment is then of those that start last before it. */
    private static List<Place> inSeries(List<Series> all, Place segment) {
        List<Series> best = new ArrayList<>();
        boolean hasBegun = false;
        for (Series one : all) {
            Matcher name = one.media.matcher(segment.file);
            if (name.matches()) {
                boolean isBefore = name.groupCount() > 0 && one.first <= number(name.group(1));
                if (best.isEmpty() || (isBefore && (!hasBegun || one.first > best.getFirst().first))) {
                    best.clear();
                    hasBegun = isBefore;
                }
                if (best.isEmpty() || one.first == best.getFirst().first) {
                    best.add(one);
                }
            }
        }
        return best.stream().map(Series::initialization).toList();
    }

    /** {@code periodMs} is not above 0 if it is not known. */
    private static Series series(Map<String, String> one, long periodMs) {
        String media = one.getOrDefault("media", "");
        int time = media.indexOf("$Time");
        boolean isTimed = time >= 0 && !media.substring(0, time).contains("$Number");
        long first = number(isTimed ? one.getOrDefault("t", "0") : one.getOrDefault("startNumber", "1"));
        // Only a number's width parts it from an id that stands right before it.
        Matcher counter = COUNTER.matcher(media);
        String digits = counter.find() && counter.group(1) != null
                ? "{"
                        + Math.max(
                                Integer.parseInt(counter.group(1)),
                                Long.toString(first).length()) + "}"
                : "+";
        String pattern = Pattern.quote(locate(one, "media"))
                .replaceFirst("\0", "\\\\E([0-9]" + digits + ")\\\\Q")
                .replace("\0", "\\E[0-9]+\\Q");
        double ticks = (double) periodMs * Math.max(1, number(one.getOrDefault("timescale", ""))) / 1000;
        long duration = number(one.getOrDefault("duration", ""));
        long count = one.containsKey(COUNT)
                ? number(one.get(COUNT))
                : duration > 0 && !isTimed ? (long) Math.ceil(ticks / (double) duration) : 0;
        long end = count <= 0 ? Long.MAX_VALUE : isTimed ? number(one.getOrDefault(UNTIL, "")) : first + count;
        return new Series(Pattern.compile(pattern), first, end, inRepresentation(one));
    }

    /** Adds a timeline's entry to those before it. One that repeats to the period's end leaves the count unknown. */
    private static void addRun(Map<String, String> level, Element entry) {
        String repeats = Objects.requireNonNullElse(attribute(entry, "r"), "0");
        String from = Objects.requireNonNullElse(attribute(entry, "t"), level.getOrDefault(UNTIL, ""));
        long count = 1 + number(repeats);
        level.put(UNTIL, Long.toString(number(from) + count * number(Objects.toString(attribute(entry, "d")))));
        level.merge(
                COUNT,
                "",
                (before, _) -> before.isEmpty() || repeats.contains("-") ? "" : Long.toString(number(before) + count));
    }

    /** The longer, if its own duration and the next one's start disagree. Not above 0 if neither is given. */
    private static long lengthMs(List<Times> periods, int at) {
        Times own = periods.get(at);
        boolean hasStart = at == 0 || own.startMs >= 0;
        long untilNextMs =
                hasStart && at + 1 < periods.size() ? periods.get(at + 1).startMs - Math.max(0, own.startMs) : -1;
        return Math.max(own.durationMs, untilNextMs);
    }

    /** -1 if it is absent, or of a form that only a calendar can count. */
    private static long millis(@Nullable String duration) {
        try {
            return duration == null ? -1 : Duration.parse(duration.strip()).toMillis();
        } catch (DateTimeParseException _) {
            return -1;
        }
    }

    private static long number(String text) {
        return text.strip().matches("[0-9]{1,18}") ? Long.parseLong(text.strip()) : 0;
    }

    /** Reads {@code LENGTH[@OFFSET]}. */
    private static Place byteRange(String file, String text, long usualOffset) {
        String[] numbers = text.split("@", -1);
        long from = numbers.length > 1 ? Long.parseLong(numbers[1].strip()) : usualOffset;
        return new Place(file, from, from + Long.parseLong(numbers[0].strip()));
    }

    /** A representation that is one indexed file keeps its index too. */
    private static Place inRepresentation(Map<String, String> one) {
        String file = locate(one, one.containsKey("sourceURL") ? "sourceURL" : "initialization");
        boolean isListed = one.containsKey("mediaRange");
        Matcher range = RANGE.matcher(one.getOrDefault("range", ""));
        if (range.matches() && (isListed || one.containsKey("sourceURL"))) {
            return new Place(file, Long.parseLong(range.group(1)), Long.parseLong(range.group(2)) + 1);
        }
        boolean isNamed = one.containsKey("sourceURL") || one.containsKey("initialization") || one.containsKey("range");
        return isListed && !isNamed ? Place.NONE : Place.startOf(file);
    }

    private static Periods readMpd(String path, String text) throws IOException {
        try {
            MpdWalk walk = new MpdWalk();
            walk.visit(Dom.parse(new InputSource(new StringReader(text))), new HashMap<>(Map.of("base", path)));
            return new Periods(walk.all.stream().map(Supplier::get).toList(), walk.listers, walk.repeats);
        } catch (SAXException e) {
            throw new IOException(path + " cannot be read", e);
        }
    }

    /** Each level of an MPD starts with what it inherits, and a representation has all of it by its end. */
    private static final class MpdWalk {
        private final List<Times> periods = new ArrayList<>();
        private final List<Supplier<Series>> all = new ArrayList<>();
        private final Map<String, Set<Integer>> listers = new HashMap<>();
        private final Set<String> listed = new HashSet<>();
        private boolean repeats;
        private boolean isFirstRun;

        void visit(Element element, Map<String, String> above) {
            String name = Dom.name(element);
            boolean isLevel = name.matches("Period|AdaptationSet|Representation");
            Map<String, String> level = isLevel ? new HashMap<>(above) : above;
            if (name.equals("SegmentTimeline")) {
                isFirstRun = true;
                level.putAll(Map.of(COUNT, "0", UNTIL, "0"));
            } else if (name.equals("S")) {
                if (isFirstRun) {
                    level.put("t", Objects.requireNonNullElse(attribute(element, "t"), "0"));
                }
                addRun(level, element);
                isFirstRun = false;
            } else if (name.equals("BaseURL")) {
                level.merge("base", element.getTextContent().strip(), EarlierOrders::resolve);
            } else if (isLevel || name.matches("SegmentTemplate|SegmentURL|Initialization")) {
                takeAttributes(element, level);
            }
            Dom.children(element).forEach(child -> visit(child, level));
            if (name.equals("Representation")) {
                int period = periods.size() - 1;
                all.add(() -> series(level, lengthMs(periods, period)));
            }
        }

        private void takeAttributes(Element element, Map<String, String> level) {
            String name = Dom.name(element);
            String media = attribute(element, "media");
            if (name.equals("Period")) {
                periods.add(new Times(millis(attribute(element, "start")), millis(attribute(element, "duration"))));
            } else if (name.equals("SegmentURL")) {
                String file = resolve(level.getOrDefault("base", ""), Objects.toString(media, ""));
                listers.computeIfAbsent(file, _ -> new HashSet<>()).add(all.size());
                repeats |= !listed.add(attribute(element, "mediaRange") + " " + file);
            } else if (name.equals("SegmentTemplate") && media != null) {
                repeats |= !COUNTER.matcher(media).find();
            }
            // A list's first segment stands for its template.
            boolean isLater = name.equals("SegmentURL") && level.containsKey("media");
            for (int at = 0; at < element.getAttributes().getLength() && !isLater; at++) {
                Node one = element.getAttributes().item(at);
                level.put(one.getNodeName(), one.getNodeValue());
            }
        }
    }

    private static @Nullable String attribute(Element element, String name) {
        return element.hasAttribute(name) ? element.getAttribute(name) : null;
    }

    /** A NUL stands for a segment's number or time. */
    private static String locate(Map<String, String> representation, String attribute) {
        String filled = VARIABLE.matcher(representation.getOrDefault(attribute, ""))
                .replaceAll(found -> {
                    String value = switch (found.group(1)) {
                        case "" -> "$";
                        case "RepresentationID" -> representation.getOrDefault("id", "");
                        case "Bandwidth" -> representation.getOrDefault("bandwidth", "");
                        default -> "\0";
                    };
                    int zeros = found.group(2) == null || value.equals("\0")
                            ? 0
                            : Integer.parseInt(found.group(2)) - value.length();
                    return Matcher.quoteReplacement("0".repeat(Math.max(0, zeros)) + value);
                });
        return resolve(representation.getOrDefault("base", ""), filled);
    }

    private static String resolve(String from, String uri) {
        URI base = URI.create("/" + Uris.encodePath(from));
        String path = Uris.encodePath(Uris.decode(Uris.path(uri))).replaceFirst("^/+", "");
        return path.isEmpty() ? from : base.resolve(path).getPath().substring(1);
    }
}
