package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.Dom;
import hearthcast.client.index.MpdEvents;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.transform.TransformerException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.ProcessingInstruction;
import org.xml.sax.SAXException;

/** A live MPD as a publisher writes it, with a timeline in each representation. */
final class LiveMpd {
    private static final String START = "availabilityStartTime";
    private static final String OFFSET = "presentationTimeOffset";
    private static final String LENGTH = "mediaPresentationDuration";
    private static final String DELAY = "suggestedPresentationDelay";
    private static final String UPDATE = "minimumUpdatePeriod";
    private static final Pattern PERIOD_START = Pattern.compile("(<(?:[\\w.-]+:)?Period(?: [^>]*?)? start=\")([^\"]+)");

    /** A representation that is more segments behind than this has stopped. */
    private static final int LAG_SEGMENTS = 2;

    /** dash.js gets over one of up to 0.3 s, less what it leaves unplayed at its buffer's end. */
    private static final int LEAST_HOLE_MS = 200;

    /** Sound is cut at its own frames, so its segments' lengths take turns. */
    private static final int RECENT_RUNS = 4;

    /** Times in it count from its own start. */
    record Period(Element element, long startMs) {
        /** How far all its representations go that are running, on the MPD's timeline. */
        long endMs() {
            long lastMs = played().mapToLong(one -> endMs(one, 0)).max().orElse(0);
            return startMs
                    + played().filter(one -> endMs(one, LAG_SEGMENTS) >= lastMs)
                            .mapToLong(one -> endMs(one, 0))
                            .min()
                            .orElse(0);
        }

        /** The most that its last segments last. */
        long segmentMs() {
            return played().mapToLong(one -> endMs(one, 1) - endMs(one, 0))
                    .max()
                    .orElse(0);
        }

        private static long endMs(Element template, int moreSegments) {
            Element run = runs(template).getLast();
            long end = number(run, "t") + (number(run, "r") + 1 + moreSegments) * number(run, "d");
            return Math.round(
                    (double) (end - number(template, OFFSET)) * 1000 / (double) number(template, "timescale"));
        }

        List<Timeline> timelines() {
            return templates().map(Timeline::new).toList();
        }

        Stream<String> initializations() {
            return templates().map(one -> one.getAttribute("initialization"));
        }

        /** Those of sound and pictures, if it says which they are. Subtitles and thumbnails may come minutes apart. */
        private Stream<Element> played() {
            return templates().anyMatch(Period::isPlayed) ? templates().filter(Period::isPlayed) : templates();
        }

        private static boolean isPlayed(Element template) {
            Element representation = (Element) template.getParentNode();
            return Stream.of(representation, (Element) representation.getParentNode())
                    .flatMap(level -> Stream.of(level.getAttribute("contentType"), level.getAttribute("mimeType")))
                    .anyMatch(type -> type.startsWith("video") || type.startsWith("audio"));
        }

        private Stream<Element> templates() {
            return Dom.children(element, "AdaptationSet").stream()
                    .flatMap(set -> Dom.children(set, "Representation").stream())
                    .flatMap(one -> Dom.children(one, "SegmentTemplate").stream());
        }
    }

    /** One representation's segments. */
    record Timeline(Element template) {
        String lastUri() {
            Element run = runs(template).getLast();
            return template.getAttribute("media").replace("$Time$", Long.toString(end(run) - number(run, "d")));
        }

        String nextUri() {
            return template.getAttribute("media")
                    .replace("$Time$", Long.toString(end(runs(template).getLast())));
        }

        /** Those that would have come next before each hole, and at its end. */
        Stream<String> urisAtBreaks() {
            List<Element> runs = runs(template);
            return IntStream.range(0, runs.size())
                    .filter(at -> at + 1 == runs.size() || number(runs.get(at + 1), "t") > end(runs.get(at)))
                    .mapToObj(at -> template.getAttribute("media").replace("$Time$", Long.toString(end(runs.get(at)))));
        }

        /** Lets players ask for a segment from just after it begins, as DASH-IF requires, or at most so long before its end. */
        void offerEarly(long mostMs) {
            long ms = Math.min(mostMs, longest() * 1000 / number(template, "timescale") - 1);
            template.setAttribute(
                    "availabilityTimeOffset", BigDecimal.valueOf(ms, 3).toPlainString());
            template.setAttribute("availabilityTimeComplete", "false");
        }

        /** Its length is a guess, and a long one: dash.js and Shaka Player fetch a segment again if it turns out longer. */
        void addSegment() {
            Element last = runs(template).getLast();
            Element next = (Element) last.cloneNode(false);
            next.removeAttribute("r");
            next.setAttribute("t", Long.toString(end(last)));
            next.setAttribute("d", Long.toString(longest()));
            last.getParentNode().appendChild(next);
        }

        private long longest() {
            return runs(template).reversed().stream()
                    .limit(RECENT_RUNS)
                    .mapToLong(run -> number(run, "d"))
                    .max()
                    .orElseThrow();
        }

        private static long end(Element run) {
            return number(run, "t") + (number(run, "r") + 1) * number(run, "d");
        }
    }

    private final Element root;

    LiveMpd(String text) {
        try {
            root = Dom.parse(new ByteArrayInputStream(text.getBytes(UTF_8)));
        } catch (SAXException | IOException e) {
            throw new IllegalArgumentException("a publisher wrote an MPD that is no XML", e);
        }
    }

    List<Period> periods() {
        return Dom.children(root, "Period").stream()
                .map(one -> new Period(one, millis(one, "start")))
                .toList();
    }

    boolean hasEnded() {
        return !root.hasAttribute(START);
    }

    long sinceEndMs(Instant now) {
        return Duration.between(Instant.parse(root.getAttribute(START)), now).toMillis()
                - periods().getLast().endMs();
    }

    /** How often players reload it, or 0 if they do not. */
    long updateMs() {
        return root.hasAttribute(UPDATE) ? millis(root, UPDATE) : 0;
    }

    /** Makes one that has ended dynamic, as it was while it ran. It keeps a length, which grows by {@code moreMs}. */
    void runOnAs(LiveMpd running, long moreMs) {
        root.setAttribute(LENGTH, duration(millis(root, LENGTH) + moreMs));
        root.setAttribute("type", "dynamic");
        Stream.of(START, UPDATE, "timeShiftBufferDepth", DELAY)
                .filter(running.root::hasAttribute)
                .forEach(name -> root.setAttribute(name, running.root.getAttribute(name)));
    }

    /**
     * Gives a duration to each period that ends well before the next starts (ISO/IEC 23009-1, 5.3.2.1). False if none gets one.
     * It ends a little before its media, since dash.js leaves a period for certain only once it stands past the end.
     *
     * @param hasStopped whether the last gets one too. It lies beyond its segments, lest players take it for the channel's end.
     *     They count their delay from there, so that grows by as much.
     */
    boolean markEarlyEnds(boolean hasStopped) {
        return markEarlyEnds(hasStopped, period -> (LAG_SEGMENTS + 1) * period.segmentMs());
    }

    /**
     * The same before any hole that dash.js would notice. At the edge it runs dry there before the next period has come. If that
     * is under 1.5 s away, it seeks to it, is held at its buffer's end, and waits for good for that seek to finish.
     */
    boolean endPeriodsBeforeHoles() {
        return markEarlyEnds(false, _ -> LEAST_HOLE_MS);
    }

    private boolean markEarlyEnds(boolean hasStopped, ToLongFunction<Period> leastHoleMs) {
        List<Period> periods = periods();
        boolean any = false;
        for (int i = 0; i < periods.size(); i++) {
            Period period = periods.get(i);
            long beyondMs = period.endMs() + leastHoleMs.applyAsLong(period);
            boolean isLast = i + 1 == periods.size();
            boolean precedesPage = period.element.getNextSibling() instanceof ProcessingInstruction;
            if (period.endMs() > period.startMs
                    && !precedesPage
                    && (isLast ? hasStopped : periods.get(i + 1).startMs >= beyondMs)) {
                long shortMs = Math.min(period.segmentMs(), period.endMs() - period.startMs) / 4;
                period.element.setAttribute(
                        "duration", duration((isLast ? beyondMs : period.endMs() - shortMs) - period.startMs));
                any = true;
            }
            if (isLast && hasStopped && root.hasAttribute(DELAY)) {
                root.setAttribute(DELAY, duration(millis(root, DELAY) + beyondMs - period.endMs()));
            }
        }
        return any;
    }

    /** One that has ended, with a timeline that starts at its first segment. Null if that is less than so far in. */
    @Nullable
    Document fromFirstSegment(long leastMs) {
        Period first = periods().getFirst();
        long cutMs = first.templates()
                .mapToLong(one -> Math.round((double) (number(runs(one).getFirst(), "t") - number(one, OFFSET))
                        * 1000
                        / (double) number(one, "timescale")))
                .min()
                .orElse(0);
        if (first.startMs + cutMs < leastMs) {
            return null;
        }
        MpdEvents.startLater(first.element, cutMs);
        first.templates()
                .forEach(one -> one.setAttribute(
                        OFFSET,
                        Long.toString(number(one, OFFSET)
                                + Math.round((double) cutMs * (double) number(one, "timescale") / 1000))));
        root.setAttribute(LENGTH, duration(millis(root, LENGTH) - first.startMs - cutMs));
        // In the text, since some periods may be in pages.
        return Document.of(text())
                .edited(() -> part -> PERIOD_START
                        .matcher(part)
                        .replaceAll(start -> "$1"
                                + duration(Math.max(
                                        0, Duration.parse(start.group(2)).toMillis() - first.startMs - cutMs))));
    }

    /** Asks players to stay so far behind, and to reload so often. They go by the packager's clock if it names one, or else by this one. */
    void describeLowLatency(long delayMs, long mostMs, long updateMs, Instant now) {
        root.setAttribute("suggestedPresentationDelay", duration(delayMs));
        root.setAttribute(UPDATE, duration(updateMs));
        Element service = element("ServiceDescription", Map.of("id", "0"));
        // It has no target, which Shaka Player would add to the delay.
        service.appendChild(element("Latency", Map.of("max", Long.toString(mostMs))));
        service.appendChild(element("PlaybackRate", Map.of("min", "0.96", "max", "1.1")));
        root.insertBefore(service, periods().getFirst().element);
        if (Dom.children(root, "UTCTiming").isEmpty()) {
            String time = now.truncatedTo(ChronoUnit.MILLIS).toString();
            root.appendChild(
                    element("UTCTiming", Map.of("schemeIdUri", "urn:mpeg:dash:utc:direct:2014", "value", time)));
        }
    }

    private Element element(String name, Map<String, String> attributes) {
        Element made = root.getOwnerDocument().createElement(root.getTagName().replace("MPD", name));
        attributes.forEach(made::setAttribute);
        return made;
    }

    String text() {
        try {
            return Dom.text(root);
        } catch (TransformerException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<Element> runs(Element template) {
        return Dom.children(Dom.children(template, "SegmentTimeline").getFirst(), "S");
    }

    private static long number(Element element, String name) {
        return element.hasAttribute(name) ? Long.parseLong(element.getAttribute(name)) : 0;
    }

    private static long millis(Element element, String name) {
        return Duration.parse(element.getAttribute(name)).toMillis();
    }

    private static String duration(long ms) {
        return "PT" + BigDecimal.valueOf(ms, 3).stripTrailingZeros().toPlainString() + "S";
    }
}
