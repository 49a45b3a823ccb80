package hearthcast.box.broadcast;

import hearthcast.box.broadcast.SeenListing.Entry;
import java.io.StringReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Reads an MPD whose representations each have a timeline, with none of the product's parsers. */
final class MpdSight {
    /** By representation. */
    final Map<String, SeenListing> listings = new LinkedHashMap<>();

    /** Null if it has none. */
    String location;

    private final XMLStreamReader xml;
    private boolean hasEnded;
    private long period;
    private long periodMs;
    private String representation;
    private String media;
    private String map;
    private long timescale;
    private long offset;
    private long time;

    /** Throws {@link IllegalArgumentException} if no player could read it. */
    MpdSight(String text) {
        try {
            xml = XMLInputFactory.newDefaultFactory().createXMLStreamReader(new StringReader(text));
            while (xml.hasNext()) {
                if (xml.next() == XMLStreamReader.START_ELEMENT) {
                    onElement();
                }
            }
        } catch (XMLStreamException e) {
            throw new IllegalArgumentException(e);
        }
        if (text.contains("hearthcast-page")) {
            throw new IllegalArgumentException("it has a page's mark");
        }
    }

    private void onElement() throws XMLStreamException {
        switch (xml.getLocalName()) {
            case "MPD" -> hasEnded = !"dynamic".equals(text("type")) || text("minimumUpdatePeriod") == null;
            case "Location" -> location = xml.getElementText();
            case "Period" -> {
                period = text("id").hashCode();
                periodMs = text("start") == null
                        ? 0
                        : Duration.parse(text("start")).toMillis();
            }
            case "Representation" -> representation = text("id");
            case "SegmentTemplate" -> {
                media = text("media");
                map = text("initialization");
                timescale = number("timescale", 1);
                offset = number("presentationTimeOffset", 0);
                time = 0;
            }
            case "S" -> onRun();
            default -> {}
        }
    }

    private void onRun() {
        time = number("t", time);
        long duration = number("d", 0);
        for (long left = number("r", 0); left >= 0; left--, time += duration) {
            // Nothing is shown of one that ends before its period begins.
            if (time + duration > offset) {
                long startMs = periodMs + (time - offset) * 1000 / timescale;
                String uri = media.replace("$Time$", Long.toString(time));
                listings.computeIfAbsent(
                                representation, _ -> new SeenListing(new ArrayList<>(), hasEnded, null, List.of()))
                        .entries()
                        .add(new Entry(startMs, period, "", false, uri, "", map, null, 0, List.of()));
            }
        }
    }

    private String text(String attribute) {
        return xml.getAttributeValue(null, attribute);
    }

    private long number(String attribute, long otherwise) {
        return text(attribute) == null ? otherwise : Long.parseLong(text(attribute));
    }
}
