package hearthcast.box.broadcast;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes a {@link DrawnEncoder}'s MPD. */
final class MpdWriter {
    private static final int DAY_S = 86_400;

    private MpdWriter() {}

    static String write(Story story, List<Feed> feeds, Map<Feed, List<Shot>> listed) {
        Feed lead = feeds.getFirst();
        int zero = lead.made.getFirst().timelineFrom;
        NavigableMap<Integer, Map<String, String>> periods = new TreeMap<>();
        for (Feed feed : feeds) {
            Stream.concat(listed.getOrDefault(feed, List.of()).stream(), feed.announced())
                    .collect(Collectors.groupingBy(shot -> shot.periodFrom))
                    .forEach((from, shots) -> periods.computeIfAbsent(from, _ -> new LinkedHashMap<>())
                            .merge(kindOf(story, feed), representation(story, feed, shots), String::concat));
        }
        int lastsS = 2 * (lead.made.getLast().moment + 1 - zero);
        StringBuilder text = new StringBuilder("<MPD xmlns='urn:mpeg:dash:schema:mpd:2011' minimumUpdatePeriod='PT2S'")
                .append(
                        lead.hasEnded
                                ? " type='static' mediaPresentationDuration='PT" + lastsS + "S'"
                                : " type='dynamic'")
                .append(" availabilityStartTime='" + Strands.EPOCH.plusSeconds(2L * zero) + "'")
                .append(" timeShiftBufferDepth='PT" + Math.min(DAY_S, 2L * story.window()) + "S'>\n");
        periods.forEach((from, sets) -> {
            // Without a timeline, only that tells of a hole before the next one.
            long moments = Stream.concat(lead.made.stream(), Stream.ofNullable(lead.growing))
                    .filter(shot -> shot.periodFrom == from)
                    .count();
            boolean statesEnd = story.has(Trait.NO_TIMELINE) && from < periods.lastKey();
            text.append("<Period id='p" + (from - zero) + "' start='PT" + 2 * (from - zero) + "S'")
                    .append(statesEnd ? " duration='PT" + 2 * moments + "S'>\n" : ">\n");
            sets.forEach((kind, inner) -> text.append("<AdaptationSet " + kind + ">" + inner + "</AdaptationSet>\n"));
            text.append("</Period>\n");
        });
        return text + "</MPD>\n";
    }

    private static String kindOf(Story story, Feed feed) {
        return switch (feed.name) {
            case "su" -> "contentType='text' mimeType='text/vtt'";
            case "au" -> "contentType='audio' mimeType='audio/mp4'" + (story.hasBoxes() ? " codecs='mp4a.40.2'" : "");
            default -> "contentType='video' mimeType='video/mp4'" + (story.hasBoxes() ? " codecs='vp09.00.10.08'" : "");
        };
    }

    private static String representation(Story story, Feed feed, List<Shot> shots) {
        Shot first = shots.getFirst();
        int slid = first.moment - first.periodFrom;
        int whole = shots.size() - (feed.announced().anyMatch(shots::contains) ? 1 : 0);
        String segments = story.has(Trait.NO_TIMELINE)
                ? " startNumber='" + (first.serial - slid) + "' duration='2000'>"
                : " startNumber='" + first.serial + "'><SegmentTimeline>"
                        + (whole == 0 ? "" : "<S t='" + first.mediaMs + "' d='2000' r='" + (whole - 1) + "'/>")
                        + "</SegmentTimeline>";
        return "<Representation id='" + feed.name + "' bandwidth='" + feed.kbps + "000'>"
                + "<SegmentTemplate timescale='1000'"
                + " presentationTimeOffset='" + (first.mediaMs - slid * Story.SEGMENT_MS) + "'"
                + (feed.hasParts() ? " availabilityTimeOffset='1.5' availabilityTimeComplete='false'" : "")
                + (first.mapFile == null ? "" : " initialization='" + first.mapFile + "'")
                + " media='" + first.prefix + "$Number$" + first.extension + "'"
                + segments + "</SegmentTemplate></Representation>\n";
    }
}
