package hearthcast.box.gateway;

import hearthcast.client.index.Dom;
import hearthcast.client.index.MpdPeriods;
import hearthcast.client.index.MpdTemplates;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * The segments of one representation in a running MPD, if a template names them. Whatever is malformed throws an unchecked exception.
 *
 * @param levels the representation and its ancestors, nearest first
 */
record FallbackSeries(List<Element> levels) {
    /** Segments of one duration, and the time and number of the first. */
    record Run(long time, long duration, long count, long number) {
        long end() {
            return time + count * duration;
        }
    }

    static FallbackSeries of(Element representation) {
        return new FallbackSeries(Stream.<Node>iterate(representation, Element.class::isInstance, Node::getParentNode)
                .map(Element.class::cast)
                .toList());
    }

    String id() {
        return levels.getFirst().getAttribute("id");
    }

    /** Whether both count the same ticks from about the same date. An encoder that has restarted uses its times again. */
    boolean sharesTimesWith(FallbackSeries other, Duration slack) {
        return attribute("media").isPresent()
                && timescale() == other.timescale()
                && Duration.between(dateOfZero(), other.dateOfZero()).abs().compareTo(slack) <= 0;
    }

    /** Those that are listed, or whose time has come. */
    List<Run> runs(Instant now) {
        long present = (long) ((double) Duration.between(dateOfZero(), now).toMillis() / 1000 * (double) timescale());
        List<Element> listed = templates()
                .flatMap(template -> Dom.children(template, "SegmentTimeline").stream())
                .limit(1)
                .flatMap(timeline -> Dom.children(timeline, "S").stream())
                .toList();
        long number = number("startNumber", 1);
        if (listed.isEmpty()) {
            long time = number("presentationTimeOffset", 0);
            long duration = number("duration", 0);
            return List.of(new Run(time, duration, (present - time) / duration, number));
        }
        List<Run> runs = new ArrayList<>();
        for (int i = 0; i < listed.size(); i++) {
            Element run = listed.get(i);
            long time = number(run, "t", runs.isEmpty() ? 0 : runs.getLast().end());
            long duration = number(run, "d", 0);
            long until = i + 1 == listed.size() ? present : number(listed.get(i + 1), "t", present);
            long count = number(run, "r", 0) < 0 ? (until - time) / duration : number(run, "r", 0) + 1;
            runs.add(new Run(time, duration, count, number(run, "n", number)));
            number = runs.getLast().number + count;
        }
        return runs;
    }

    /** @param template the attribute that has it */
    Optional<URI> url(URI mpd, String template, long number, long time) {
        URI base = levels.reversed().stream()
                .flatMap(level -> Dom.children(level, "BaseURL").stream().limit(1))
                .map(url -> URI.create(url.getTextContent().strip()))
                .reduce(mpd, URI::resolve);
        return attribute(template)
                .map(text ->
                        MpdTemplates.fill(text, id(), () -> number(levels.getFirst(), "bandwidth", 0), number, time))
                .map(base::resolve);
    }

    private Instant dateOfZero() {
        Element period = levels.get(levels.size() - 2);
        return DateTimeFormatter.ISO_DATE_TIME
                .withZone(ZoneOffset.UTC)
                .parse(levels.getLast().getAttribute("availabilityStartTime"), Instant::from)
                .plusMillis(MpdPeriods.startMs(period))
                .minusMillis(Math.round((double) number("presentationTimeOffset", 0) * 1000 / (double) timescale()));
    }

    private long timescale() {
        return number("timescale", 1);
    }

    private Stream<Element> templates() {
        return levels.stream().flatMap(level -> Dom.children(level, "SegmentTemplate").stream());
    }

    private Optional<String> attribute(String name) {
        return templates()
                .filter(template -> template.hasAttribute(name))
                .map(template -> template.getAttribute(name))
                .findFirst();
    }

    private long number(String name, long otherwise) {
        return attribute(name).map(Long::parseLong).orElse(otherwise);
    }

    private static long number(Element element, String name, long otherwise) {
        return element.hasAttribute(name) ? Long.parseLong(element.getAttribute(name)) : otherwise;
    }
}
