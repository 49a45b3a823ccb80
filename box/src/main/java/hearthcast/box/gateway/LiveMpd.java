package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.hls.Dom;
import hearthcast.client.hls.MpdEvents;
import hearthcast.client.hls.Piece;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.TrackLayout;
import hearthcast.client.hls.Uris;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.xml.transform.TransformerException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.xml.sax.SAXException;

/** A live MPD as a publisher writes it, with a timeline in each representation, which can be moved and cut. */
final class LiveMpd {
    private static final String START = "availabilityStartTime";
    private static final String OFFSET = "presentationTimeOffset";
    private static final String LENGTH = "mediaPresentationDuration";
    private static final String UPDATE = "minimumUpdatePeriod";

    /** A representation that is more segments behind than this has stopped. */
    private static final int LAG_SEGMENTS = 2;

    /** Times in it count from its own start. */
    record Period(Element element, long id, long startMs) {
        /** How far all its representations go that are running, on the MPD's timeline. */
        long endMs() {
            long lastMs = templates().mapToLong(one -> endMs(one, 0)).max().orElse(0);
            return startMs
                    + templates()
                            .filter(one -> endMs(one, LAG_SEGMENTS) >= lastMs)
                            .mapToLong(one -> endMs(one, 0))
                            .min()
                            .orElse(0);
        }

        /** The most that its last segments last. */
        long segmentMs() {
            return templates()
                    .mapToLong(one -> endMs(one, 1) - endMs(one, 0))
                    .max()
                    .orElse(0);
        }

        private static long endMs(Element template, int moreSegments) {
            Element run = runs(template).getLast();
            long end = number(run, "t") + (number(run, "r") + 1 + moreSegments) * number(run, "d");
            return Math.round(
                    (double) (end - number(template, OFFSET)) * 1000 / (double) number(template, "timescale"));
        }

        private Stream<Element> templates() {
            return Dom.children(element, "AdaptationSet").stream()
                    .flatMap(set -> Dom.children(set, "Representation").stream())
                    .flatMap(one -> Dom.children(one, "SegmentTemplate").stream());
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
                .map(one -> new Period(one, number(one, "id"), millis(one, "start")))
                .toList();
    }

    boolean hasEnded() {
        return !root.hasAttribute(START);
    }

    /** The date at which its timeline starts, unless it has ended. */
    long startMs() {
        return dateMs(START);
    }

    long publishedMs() {
        return dateMs("publishTime");
    }

    /** How often players reload it, or 0 if they do not. */
    long updateMs() {
        return root.hasAttribute(UPDATE) ? millis(root, UPDATE) : 0;
    }

    /** Makes one that has ended dynamic, as it was while it ran. It keeps a length, which grows by {@code moreMs}. */
    void runOnAs(LiveMpd running, long moreMs) {
        root.setAttribute(LENGTH, duration(millis(root, LENGTH) + moreMs));
        root.setAttribute("type", "dynamic");
        Stream.of(START, UPDATE, "timeShiftBufferDepth", "suggestedPresentationDelay")
                .filter(running.root::hasAttribute)
                .forEach(name -> root.setAttribute(name, running.root.getAttribute(name)));
    }

    /** The checksums of a period's segments, by URI. */
    static Map<String, Long> checksums(Period period, TitleIndex index, String path) {
        Map<String, Long> checksums = new HashMap<>();
        URI base = URI.create("/title/" + Uris.encodePath(path));
        period.templates()
                .forEach(template -> runs(template).forEach(run -> {
                    for (long i = 0; i <= number(run, "r"); i++) {
                        String time = Long.toString(number(run, "t") + i * number(run, "d"));
                        String uri = template.getAttribute("media").replace("$Time$", time);
                        List<Piece> pieces = index.files()
                                .get(Target.parse(base.resolve(uri).getRawPath())
                                        .file());
                        checksums.put(
                                uri,
                                pieces == null
                                        ? Piece.UNCHECKED
                                        : pieces.getFirst().checksum());
                    }
                }));
        return checksums;
    }

    /**
     * Gives the period another id and start, and leaves out its first {@code cutMs}. If that leaves a representation that is
     * running no segment, all of it is left out.
     */
    void place(Period period, long id, long startMs, long cutMs) {
        if (cutMs > 0 && period.endMs() - period.startMs <= cutMs + period.segmentMs() / 2) {
            root.removeChild(period.element);
            return;
        }
        period.element.setAttribute("id", Long.toString(id));
        period.element.setAttribute("start", duration(startMs));
        MpdEvents.startLater(period.element, cutMs);
        for (Element template :
                cutMs == 0 ? List.<Element>of() : period.templates().toList()) {
            long offset = number(template, OFFSET)
                    + Math.round((double) cutMs * (double) number(template, "timescale") / 1000);
            template.setAttribute(OFFSET, Long.toString(offset));
            runs(template)
                    .forEach(run ->
                            dropBefore(run, offset, run.equals(runs(template).getLast())));
        }
    }

    /** Has the period's URIs lead to this edition, whichever MPD it is put in. */
    static void pin(Period period, int edition) {
        period.templates()
                .forEach(template -> Stream.of("media", "initialization")
                        .filter(name -> template.hasAttribute(name)
                                && !template.getAttribute(name).contains("?"))
                        .forEach(name -> template.setAttribute(
                                name,
                                template.getAttribute(name) + "?" + TrackLayout.EDITION_PARAMETER + "=" + edition)));
    }

    /** Puts another MPD's period before those that start later, if there are any. */
    void insert(Period other) {
        periods().stream()
                .filter(period -> period.startMs > other.startMs)
                .findFirst()
                .ifPresent(next ->
                        root.insertBefore(root.getOwnerDocument().importNode(other.element, true), next.element));
    }

    /**
     * Gives a duration to each period that ends well before the next starts (ISO/IEC 23009-1, 5.3.2.1). False if none gets one.
     * It ends a little before its media, since dash.js leaves a period for certain only once it stands past the end.
     *
     * @param hasStopped whether the last gets one too. It lies beyond its segments, lest players take it for the channel's end.
     */
    boolean markEarlyEnds(boolean hasStopped) {
        List<Period> periods = periods();
        boolean any = false;
        for (int i = 0; i < periods.size(); i++) {
            Period period = periods.get(i);
            long beyondMs = period.endMs() + (LAG_SEGMENTS + 1) * period.segmentMs();
            boolean isLast = i + 1 == periods.size();
            if (period.endMs() > period.startMs && (isLast ? hasStopped : periods.get(i + 1).startMs >= beyondMs)) {
                long shortMs = Math.min(period.segmentMs(), period.endMs() - period.startMs) / 4;
                period.element.setAttribute(
                        "duration", duration((isLast ? beyondMs : period.endMs() - shortMs) - period.startMs));
                any = true;
            }
        }
        return any;
    }

    /** The text of one that has ended, with a timeline that starts at its first segment. Null if that is less than so far in. */
    @Nullable
    String fromFirstSegment(long leastMs) {
        List<Period> periods = periods();
        Period first = periods.getFirst();
        long cutMs = first.templates()
                .mapToLong(one -> Math.round((double) (number(runs(one).getFirst(), "t") - number(one, OFFSET))
                        * 1000
                        / (double) number(one, "timescale")))
                .min()
                .orElse(0);
        if (cutMs < leastMs) {
            return null;
        }
        place(first, first.id, 0, cutMs);
        periods.stream().skip(1).forEach(later -> place(later, later.id, later.startMs - first.startMs - cutMs, 0));
        return text(0, -first.startMs - cutMs, publishedMs());
    }

    /** Drops the segments whose middle is no later than this media time. */
    private static void dropBefore(Element run, long time, boolean keepsOne) {
        long length = number(run, "d");
        long count = number(run, "r") + 1;
        long gone = Math.clamp(
                Math.floorDiv(time - number(run, "t") - length / 2, length) + 1, 0, count - (keepsOne ? 1 : 0));
        run.setAttribute("t", Long.toString(number(run, "t") + gone * length));
        run.setAttribute("r", Long.toString(count - gone - 1));
        if (gone == count) {
            run.getParentNode().removeChild(run);
        }
    }

    /** @param shiftMs by how much its periods have been moved */
    String text(long startMs, long shiftMs, long publishedMs) {
        if (hasEnded()) {
            root.setAttribute(LENGTH, duration(millis(root, LENGTH) + shiftMs));
        } else {
            root.setAttribute(START, Instant.ofEpochMilli(startMs).toString());
        }
        root.setAttribute("publishTime", Instant.ofEpochMilli(publishedMs).toString());
        return text();
    }

    String text() {
        try {
            return Dom.text(root);
        } catch (TransformerException e) {
            throw new IllegalStateException(e);
        }
    }

    private long dateMs(String name) {
        return Instant.parse(root.getAttribute(name)).toEpochMilli();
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
