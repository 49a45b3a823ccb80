package hearthcast.publisher.dash;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.Pages;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.Uris;
import hearthcast.publisher.read.Locator;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Xml;
import java.util.List;
import java.util.function.Predicate;
import org.w3c.dom.Element;

/** Leaves holes in a published MPD where its index has lost a page. Each run states its time, so the others stay where they are. */
public final class DashSalvage {
    private DashSalvage() {}

    /** The text has marks for its lost pages. */
    public static String mend(String path, String text, TitleIndex rest) {
        byte[] known = Pages.MARK.matcher(text).replaceAll("").getBytes(UTF_8);
        Element root = new Mpd(path, known, new PublishedNames(path), null).root();
        prune(
                root,
                List.of("Period", "AdaptationSet", "Representation", "SegmentTemplate"),
                uri -> rest.files().containsKey(Locator.resolve(path, Uris.decode(uri))));
        return Xml.text(root);
    }

    /** Tells whether it still has a segment. */
    private static boolean prune(Element element, List<String> levels, Predicate<String> hasFile) {
        if (levels.isEmpty()) {
            return pruneTimeline(element, hasFile);
        }
        for (Element child : Xml.children(element, levels.getFirst())) {
            if (!prune(child, levels.subList(1, levels.size()), hasFile)) {
                element.removeChild(child);
            }
        }
        return !Xml.children(element, levels.getFirst()).isEmpty();
    }

    private static boolean pruneTimeline(Element template, Predicate<String> hasFile) {
        if (template.hasAttribute("initialization") && !hasFile.test(template.getAttribute("initialization"))) {
            return false;
        }
        List<Element> runs = Xml.children(template, "SegmentTimeline").stream()
                .flatMap(timeline -> Xml.children(timeline, "S").stream())
                .toList();
        Xml.remove(template, "SegmentTimeline");
        TimelineWriter timeline = new TimelineWriter(template);
        boolean hasAny = false;
        for (Element run : runs) {
            long duration = Long.parseLong(run.getAttribute("d"));
            int repeats = run.hasAttribute("r") ? Integer.parseInt(run.getAttribute("r")) : 0;
            for (int nth = 0; nth <= repeats; nth++) {
                long time = Long.parseLong(run.getAttribute("t")) + nth * duration;
                if (hasFile.test(template.getAttribute("media").replace("$Time$", Long.toString(time)))) {
                    timeline.add(time, duration);
                    hasAny = true;
                }
            }
        }
        return hasAny;
    }
}
