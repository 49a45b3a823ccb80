package hearthcast.server.publish;

import hearthcast.server.publish.LiveFiles.Placed;
import hearthcast.server.publish.Representation.Slot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * One period of a live MPD as players see it. However the packager addresses its segments, each representation gets a
 * timeline of those that have been published, under names of the title's own. So a player asks for nothing too early,
 * and a gap or a restart leaves no name with two meanings.
 */
final class LivePeriod {
    private static final String FOLDER = "hearthcast-live/";

    /** A representation that has none when another has this many is not waited for. */
    private static final int PATIENCE_SEGMENTS = 3;

    record Cut(long time, long duration, Placed placed) {}

    /** One representation's segments. */
    static final class Series {
        final LiveTrack track;
        final long timescale;
        final long timeOffset;
        final Deque<Cut> cuts = new ArrayDeque<>();
        private final @Nullable Placed initialization;

        private Series(LiveTrack track, long timescale, long timeOffset, @Nullable Placed initialization) {
            this.track = track;
            this.timescale = timescale;
            this.timeOffset = timeOffset;
            this.initialization = initialization;
        }

        long millis(long time) {
            return Math.round((double) (time - timeOffset) * 1000 / (double) timescale);
        }

        long endMs() {
            return cuts.isEmpty() ? 0 : millis(cuts.getLast().time + cuts.getLast().duration);
        }
    }

    final int id;
    final long startMs;

    /** By the representation's key. */
    final Map<String, Series> series = new HashMap<>();

    /** The packager's period that this one carries, or null if that has gone. */
    @Nullable
    String sourceKey;

    /** How far into that period this one starts. */
    long cutMs;

    private final LiveFiles files;
    private final String mpdPath;
    private Element described;
    private List<String> keys = List.of();
    private boolean offered;

    LivePeriod(LiveFiles files, String mpdPath, int id, long startMs, List<Representation> representations) {
        this.files = files;
        this.mpdPath = mpdPath;
        this.id = id;
        this.startMs = startMs;
        this.described = representations.getFirst().period().element();
        describe(representations);
    }

    /** Takes all but the addressing from the packager's latest word on this period. */
    void describe(List<Representation> representations) {
        described = representations.getFirst().period().element();
        keys = representations.stream()
                .map(one -> one.isOneFile() ? "" : one.key())
                .toList();
    }

    Series open(Representation one, LiveTrack track, @Nullable Placed initialization) {
        long timeOffset = one.timeOffset() + Math.round((double) cutMs * (double) one.timescale() / 1000);
        Series opened = new Series(track, one.timescale(), timeOffset, initialization);
        series.put(one.key(), opened);
        if (initialization != null) {
            files.alias(folder(opened) + "init.mp4", initialization);
        }
        return opened;
    }

    void add(Series to, Slot slot, Placed placed) {
        to.cuts.add(new Cut(slot.time(), slot.duration(), placed));
        files.alias(folder(to) + slot.time() + ".m4s", placed);
    }

    /** Where its shortest series ends, on the players' timeline. */
    long endMs() {
        return startMs
                + series.values().stream()
                        .filter(one -> !one.cuts.isEmpty())
                        .mapToLong(Series::endMs)
                        .min()
                        .orElse(0);
    }

    /** Players settle on a period's representations when they first see it. */
    boolean isReady() {
        offered |= series.values().stream().anyMatch(one -> one.cuts.size() >= PATIENCE_SEGMENTS)
                || (!series.isEmpty() && keys.stream().allMatch(key -> key.isEmpty() || series.containsKey(key)));
        return offered;
    }

    /** Forgets the segments that end before this time, and tells whether none is left. */
    boolean dropBefore(long timeMs) {
        if (series.values().stream().allMatch(one -> startMs + one.endMs() < timeMs)) {
            return true;
        }
        for (Series one : series.values()) {
            while (one.cuts.size() > 1
                    && startMs + one.millis(one.cuts.getFirst().time + one.cuts.getFirst().duration) < timeMs) {
                one.cuts.removeFirst();
            }
        }
        return false;
    }

    /** Writes it into {@code root} before {@code next}, and keeps its files for {@code windowMs} more. */
    void render(Element root, @Nullable Element next, int listedTracks, long windowMs) {
        Element period = (Element) root.insertBefore(root.getOwnerDocument().importNode(described, true), next);
        period.setAttribute("id", Integer.toString(id));
        period.setAttribute("start", Mpd.duration(startMs));
        period.removeAttribute("duration");
        clear(period);
        int at = 0;
        for (Element set : Xml.children(period, "AdaptationSet")) {
            clear(set);
            for (Element representation : Xml.children(set, "Representation")) {
                clear(representation);
                Series one = series.get(keys.get(at++));
                if (one == null || one.cuts.isEmpty() || one.track.track() >= listedTracks) {
                    set.removeChild(representation);
                } else {
                    address(representation, one);
                }
            }
            if (Xml.children(set, "Representation").isEmpty()) {
                period.removeChild(set);
            }
        }
        keep(windowMs);
    }

    void keep(long windowMs) {
        for (Series one : series.values()) {
            List<Placed> listed =
                    new ArrayList<>(one.cuts.stream().map(Cut::placed).toList());
            if (one.initialization != null) {
                listed.add(one.initialization);
            }
            listed.forEach(placed -> files.list(placed, windowMs));
        }
    }

    private void address(Element representation, Series one) {
        Element template = Xml.add(representation, "SegmentTemplate");
        String folder = Locator.uriOf(mpdPath, folder(one));
        template.setAttribute("timescale", Long.toString(one.timescale));
        template.setAttribute("presentationTimeOffset", Long.toString(one.timeOffset));
        template.setAttribute("media", folder + "$Time$.m4s");
        if (one.initialization != null) {
            template.setAttribute("initialization", folder + "init.mp4");
        }
        Element timeline = Xml.add(template, "SegmentTimeline");
        Element run = null;
        Cut before = null;
        int repeats = 0;
        for (Cut cut : one.cuts) {
            if (run != null
                    && before != null
                    && cut.time == before.time + before.duration
                    && cut.duration == before.duration) {
                run.setAttribute("r", Integer.toString(++repeats));
            } else {
                run = Xml.add(timeline, "S");
                run.setAttribute("t", Long.toString(cut.time));
                run.setAttribute("d", Long.toString(cut.duration));
                repeats = 0;
            }
            before = cut;
        }
    }

    private String folder(Series one) {
        return FOLDER + id + "/" + one.track.track() + "/";
    }

    private static void clear(Element level) {
        Xml.remove(level, Representation.ADDRESSING);
        Xml.remove(level, "BaseURL");
    }
}
