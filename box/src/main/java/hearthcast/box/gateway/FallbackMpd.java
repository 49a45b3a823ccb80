package hearthcast.box.gateway;

import hearthcast.client.index.Dom;
import hearthcast.client.index.MpdPeriods;
import hearthcast.client.index.TrackLayout;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.w3c.dom.Element;

/**
 * A publisher's last MPD, carried on by the encoder's own at the fallback. The segments keep the title's names.
 *
 * @param files by name, where the newest ones are
 */
record FallbackMpd(Document document, Map<String, URI> files) {
    /** The publisher's dates are by its own clock, and the fallback's by the encoder's. */
    private static final Duration CLOCKS_APART = Duration.ofSeconds(5);

    /** Of each representation. These players stay near the edge. */
    private static final int MOST_SEGMENTS = 300;

    /** Empty unless the fallback's last period is the publisher's. */
    static Optional<FallbackMpd> of(String published, Element theirs, URI url, Instant now) {
        MpdPeriods.dropEarly(theirs);
        LiveMpd own = new LiveMpd(published);
        List<FallbackSeries> offered = seriesOf(Dom.children(theirs, "Period").getLast());
        Map<String, URI> files = new HashMap<>();
        for (FallbackSeries series : seriesOf(own.periods().getLast().element())) {
            List<FallbackSeries> same = offered.stream()
                    .filter(one -> one.id().equals(series.id()) && one.sharesTimesWith(series, CLOCKS_APART))
                    .toList();
            if (same.size() != 1) {
                return Optional.empty();
            }
            Element template =
                    Dom.children(series.levels().getFirst(), "SegmentTemplate").getFirst();
            carryOn(template, same.getFirst(), url, now, files);
        }
        return Optional.of(new FallbackMpd(Document.of(own.text()), files));
    }

    private static void carryOn(Element template, FallbackSeries theirs, URI url, Instant now, Map<String, URI> files) {
        Element timeline = Dom.children(template, "SegmentTimeline").getFirst();
        Element pattern = Dom.children(timeline, "S").getFirst();
        timeline.setTextContent("");
        long left = MOST_SEGMENTS;
        for (FallbackSeries.Run run : theirs.runs(now).reversed()) {
            long first = Math.max(0, run.count() - left);
            for (long nth = first; nth < run.count(); nth++, left--) {
                long time = run.time() + nth * run.duration();
                String name = nameOf(template.getAttribute("media")).replace("$Time$", Long.toString(time));
                theirs.url(url, "media", run.number() + nth, time).ifPresent(found -> files.put(name, found));
            }
            if (first < run.count()) {
                Element listed = (Element) timeline.insertBefore(pattern.cloneNode(false), timeline.getFirstChild());
                listed.setAttribute("t", Long.toString(run.time() + first * run.duration()));
                listed.setAttribute("d", Long.toString(run.duration()));
                listed.setAttribute("r", Long.toString(run.count() - first - 1));
            }
        }
        if (template.hasAttribute("initialization")) {
            theirs.url(url, "initialization", 0, 0)
                    .ifPresent(found -> files.put(nameOf(template.getAttribute("initialization")), found));
        }
    }

    private static List<FallbackSeries> seriesOf(Element period) {
        return Dom.children(period, "AdaptationSet").stream()
                .flatMap(set -> Dom.children(set, "Representation").stream())
                .map(FallbackSeries::of)
                .toList();
    }

    private static String nameOf(String uri) {
        return uri.substring(uri.indexOf(TrackLayout.LIVE_MPD_FOLDER));
    }
}
