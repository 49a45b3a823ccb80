package hearthcast.client.index;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** The stretch of a live MPD's timeline that its publisher has {@linkplain TitleIndex#OWED_NOTE yet to read}. */
record OwedTime(long afterMs, long untilMs) {
    static OwedTime parse(String note) {
        String[] ends = note.split(" ", 2);
        return new OwedTime(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
    }

    /** The URIs of this track's segments before which more may come, and after ones that have been listed. */
    List<String> holesIn(String mpd, int track) throws IOException {
        List<String> uris = new ArrayList<>();
        // What came before the hole may have left the window. Nothing came before a late start.
        double endMs = (double) (afterMs < 0 ? untilMs : afterMs);
        for (Element period : Dom.children(root(mpd), "Period")) {
            for (Element template : templates(period, track)) {
                double msPerTick = 1_000.0 / (double) number(template, "timescale");
                for (Element run :
                        Dom.children(Dom.children(template, "SegmentTimeline").getFirst(), "S")) {
                    long ticks = number(run, "t") - number(template, "presentationTimeOffset");
                    double startMs = (double) MpdPeriods.millis(period, "start", 0) + (double) ticks * msPerTick;
                    double eachMs = (double) number(run, "d") * msPerTick;
                    if (Math.min(startMs, (double) untilMs) - Math.max(endMs, (double) afterMs) > eachMs / 2) {
                        uris.add(template.getAttribute("media").replace("$Time$", run.getAttribute("t")));
                    }
                    endMs = startMs + (double) (number(run, "r") + 1) * eachMs;
                }
            }
        }
        return uris;
    }

    private static List<Element> templates(Element period, int track) {
        String folder = TrackLayout.LIVE_MPD_FOLDER + period.getAttribute("id") + "/" + track + "/";
        return Dom.children(period, "AdaptationSet").stream()
                .flatMap(set -> Dom.children(set, "Representation").stream())
                .flatMap(one -> Dom.children(one, "SegmentTemplate").stream())
                .filter(template -> template.getAttribute("media").contains(folder))
                .toList();
    }

    private static Element root(String mpd) throws IOException {
        try {
            return Dom.parse(new InputSource(new StringReader(mpd)));
        } catch (SAXException e) {
            throw new IOException("the index has an MPD that is no XML", e);
        }
    }

    private static long number(Element element, String name) {
        return element.hasAttribute(name) ? Long.parseLong(element.getAttribute(name)) : 0;
    }
}
