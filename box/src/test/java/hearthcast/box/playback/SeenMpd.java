package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/** A live MPD of the publisher's, as a player reads it. */
record SeenMpd(Element root, List<Element> periods, List<Listed> segments) {
    /** {@code startMs} is on the MPD's timeline, and before its period's if the segment reaches out of that. */
    record Listed(String period, String id, long startMs, long endMs, String uri, String initialization) {}

    static SeenMpd of(String text) throws Exception {
        Element root = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(new ByteArrayInputStream(text.getBytes(UTF_8)))
                .getDocumentElement();
        List<Listed> segments = new ArrayList<>();
        for (Element period : all(root, "Period")) {
            for (Element template : all(period, "SegmentTemplate")) {
                long scale = number(template, "timescale");
                for (Element run : all(template, "S")) {
                    for (long i = 0; i <= number(run, "r"); i++) {
                        long time = number(run, "t") + i * number(run, "d");
                        long startMs = millis(period, "start")
                                + (time - number(template, "presentationTimeOffset")) * 1000 / scale;
                        segments.add(new Listed(
                                period.getAttribute("id"),
                                ((Element) template.getParentNode()).getAttribute("id"),
                                startMs,
                                startMs + number(run, "d") * 1000 / scale,
                                template.getAttribute("media").replace("$Time$", Long.toString(time)),
                                template.getAttribute("initialization")));
                    }
                }
            }
        }
        return new SeenMpd(root, all(root, "Period"), segments);
    }

    static List<Element> all(Element within, String name) {
        NodeList found = within.getElementsByTagName(name);
        return IntStream.range(0, found.getLength())
                .mapToObj(i -> (Element) found.item(i))
                .toList();
    }

    static long number(Element element, String name) {
        return element.hasAttribute(name) ? Long.parseLong(element.getAttribute(name)) : 0;
    }

    static long millis(Element element, String name) {
        return Duration.parse(element.getAttribute(name)).toMillis();
    }
}
