package hearthcast.publisher.dash;

import hearthcast.client.index.MpdEvents;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.live.PageSizes;
import hearthcast.publisher.read.Locator;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Xml;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * One period of a live MPD as players see it. However the packager addresses its segments, each representation gets a
 * timeline of those that have been published, under names of the title's own. So a player asks for nothing too early,
 * and a gap or a restart leaves no name with two meanings.
 */
final class LivePeriod {
    /** The schemes whose value is the id of the period that an adaptation set goes on from. */
    private static final String FOLLOWS = "urn:mpeg:dash:period[-_](continuity|connectivity):.*";

    /** @param isLate whether it was listed behind the edge, so that players who were watching do not get it */
    record Cut(long time, long duration, Placed placed, boolean isLate) {}

    /** So many segments that follow each other and last as long. */
    private record Run(long time, long duration, int count, boolean isLate) {}

    /** One representation's segments, of which it has one at least. */
    static final class Series {
        final LiveLane lane;
        final int track;
        final long timescale;
        final long timeOffset;
        final Deque<Cut> cuts = new ArrayDeque<>();
        final @Nullable Placed initialization;

        /** Whether the next segment on its track is its own, as far as the source has said. Only then may a gateway list that early. */
        boolean goesOn;

        /** Between the first of the {@link #cuts} and the others. */
        private final List<Run> sealed = new ArrayList<>();

        private final boolean isPlayed;
        private final String extension;

        private Series(
                Representation one,
                LiveLane lane,
                int track,
                long timeOffset,
                @Nullable Placed initialization,
                String extension) {
            this.lane = lane;
            this.track = track;
            this.timescale = one.timescale();
            this.timeOffset = timeOffset;
            this.initialization = initialization;
            this.isPlayed = one.isPlayed();
            this.extension = extension;
        }

        long millis(long time) {
            return Math.round((double) (time - timeOffset) * 1000 / (double) timescale);
        }

        int lastSequence() {
            return cuts.getLast().placed.first().sequence();
        }

        /** In media time. */
        long end() {
            return cuts.getLast().time + cuts.getLast().duration;
        }

        boolean isShown(int listedTracks, boolean withLate) {
            return track < listedTracks && (withLate || runs().anyMatch(run -> !run.isLate));
        }

        private Stream<Run> runs() {
            Function<Cut, Run> alone = cut -> new Run(cut.time, cut.duration, 1, cut.isLate);
            return Stream.of(
                            cuts.stream().limit(1).map(alone),
                            sealed.stream(),
                            cuts.stream().skip(1).map(alone))
                    .flatMap(part -> part);
        }

        /** Rounded down, so that there is media up to it. */
        long endMs() {
            long end = end() - timeOffset;
            return Math.floorDiv(end, timescale) * 1000 + Math.floorMod(end, timescale) * 1000 / timescale;
        }
    }

    final int id;
    final long startMs;

    /** By the representation's key. */
    final Map<String, Series> series = new HashMap<>();

    /** How far into the packager's period this one starts. */
    long cutMs;

    /** Whether it is the first of a later run. */
    boolean isSpliced;

    /** Whether players have been given it. */
    boolean isOffered;

    private final LiveFiles files;
    private final String mpdPath;
    private Element described;
    private List<String> keys = List.of();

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
                .map(one -> one.isOneFile() && one.index() == null ? "" : one.key())
                .toList();
    }

    /** @param extension of its segments' names, by which the gateway tells their type */
    Series open(Representation one, LiveLane lane, int track, @Nullable Placed initialization, String extension) {
        long timeOffset = one.timeOffset() + Math.round((double) cutMs * (double) one.timescale() / 1000);
        Series opened = new Series(one, lane, track, Math.max(0, timeOffset), initialization, extension);
        series.put(one.key(), opened);
        if (initialization != null) {
            files.alias(folder(opened) + TrackLayout.LIVE_MPD_INITIALIZATION, initialization);
        }
        return opened;
    }

    void add(Series to, Cut cut) {
        to.cuts.add(cut);
        files.alias(folder(to) + cut.time + to.extension, cut.placed);
    }

    /** These may lie anywhere among the others. */
    void addLate(Series to, List<Cut> late) {
        late.forEach(cut -> add(to, cut));
        List<Cut> inOrder =
                to.cuts.stream().sorted(Comparator.comparingLong(Cut::time)).toList();
        to.cuts.clear();
        to.cuts.addAll(inOrder);
    }

    /** Whether the time on the players' timeline is before all that it has of this representation. */
    boolean startsAfter(String key, long timeMs) {
        Series one = series.get(key);
        return one != null && timeMs < startMs + one.millis(one.cuts.getFirst().time);
    }

    boolean hasLate() {
        return series.values().stream().anyMatch(one -> one.runs().anyMatch(Run::isLate));
    }

    /** How far all its sound and pictures go that are running, on the players' timeline. */
    long endMs(int segmentMs) {
        return startMs + LiveEdge.leastRunning(endsMs(), segmentMs);
    }

    /** Where another run may follow it: after its foremost rung, so that no time that players have had gets other pictures. */
    long seamMs(int segmentMs) {
        Map<Integer, Long> ends = new HashMap<>();
        series.values().stream()
                .filter(one -> one.isPlayed)
                .forEach(one ->
                        ends.merge(one.lane.type.equals("video") ? Track.NONE : one.track, one.endMs(), Math::max));
        return ends.isEmpty()
                ? endMs(segmentMs)
                : startMs + LiveEdge.leastRunning(List.copyOf(ends.values()), segmentMs);
    }

    /** Where the last of them ends. */
    long lastMs() {
        return startMs + endsMs().stream().max(Long::compare).orElse(0L);
    }

    private List<Long> endsMs() {
        boolean anyPlayed = series.values().stream().anyMatch(one -> one.isPlayed);
        return series.values().stream()
                .filter(one -> one.isPlayed || !anyPlayed)
                .map(Series::endMs)
                .toList();
    }

    List<String> playedTypes() {
        return series.values().stream()
                .filter(one -> one.isPlayed)
                .map(one -> one.lane.type)
                .toList();
    }

    /**
     * Whether its packager may yet add sound or pictures, which no MPD states. ffmpeg lists all from the start, and is known
     * by two elements that it writes even when it has nothing to put in them.
     */
    boolean mayListMore() {
        Element root = described.getOwnerDocument().getDocumentElement();
        return Xml.children(root, "ProgramInformation").stream().allMatch(Element::hasAttributes)
                || Xml.children(root, "ServiceDescription").stream()
                        .noneMatch(one -> one.getAttribute("id").equals("0"));
    }

    /** The keys of its representations that have no segment yet. */
    Stream<String> lacking() {
        return keys.stream().filter(key -> !key.isEmpty() && !series.containsKey(key));
    }

    /** Whether a player would find anything in it. */
    boolean hasAny(int listedTracks, boolean withLate) {
        return keys.stream().map(series::get).anyMatch(one -> one != null && one.isShown(listedTracks, withLate));
    }

    /** Keeps only the times of each representation's older segments, but for its first. Their files stay listed. */
    void seal() {
        for (Series one : series.values()) {
            Cut first = one.cuts.removeFirst();
            while (one.cuts.size() > PageSizes.here().unsealed()) {
                Cut cut = one.cuts.removeFirst();
                files.seal(cut.placed, true);
                Run last = one.sealed.isEmpty() ? null : one.sealed.getLast();
                if (last != null
                        && cut.time == last.time + last.count * last.duration
                        && cut.duration == last.duration
                        && cut.isLate == last.isLate) {
                    one.sealed.set(
                            one.sealed.size() - 1, new Run(last.time, last.duration, last.count + 1, last.isLate));
                } else {
                    one.sealed.add(new Run(cut.time, cut.duration, 1, cut.isLate));
                }
            }
            one.cuts.addFirst(first);
        }
    }

    /** Call before anything but its newest segments is looked at or changed. */
    void unseal() {
        for (Series one :
                series.values().stream().filter(one -> !one.sealed.isEmpty()).toList()) {
            files.unstow(_ -> true);
            Cut first = one.cuts.removeFirst();
            for (Run run : one.sealed.reversed()) {
                for (int at = run.count - 1; at >= 0; at--) {
                    long time = run.time + at * run.duration;
                    Placed placed = Objects.requireNonNull(files.find(folder(one) + time + one.extension, 0));
                    files.list(placed, 0);
                    files.seal(placed, false);
                    one.cuts.addFirst(new Cut(time, run.duration, placed, run.isLate));
                }
            }
            one.cuts.addFirst(first);
            one.sealed.clear();
        }
    }

    /** Forgets the segments that end before this time, but for each representation's last. */
    void dropBefore(long timeMs) {
        for (Series one : series.values()) {
            while (one.cuts.size() > 1
                    && startMs + one.millis(one.cuts.getFirst().time + one.cuts.getFirst().duration) < timeMs) {
                one.cuts.removeFirst();
            }
        }
    }

    /** Writes it into {@code root} before {@code at}, between the periods that players get before and after it. */
    void render(
            Element root,
            Element at,
            int listedTracks,
            boolean withLate,
            @Nullable LivePeriod before,
            @Nullable LivePeriod after) {
        Element period = (Element) root.insertBefore(root.getOwnerDocument().importNode(described, true), at);
        period.setAttribute("id", Integer.toString(id));
        period.setAttribute("start", Mpd.duration(startMs));
        period.removeAttribute("duration");
        clear(period);
        MpdEvents.startLater(period, cutMs);
        if (after != null && after.isSpliced) {
            MpdEvents.endAt(period, after.startMs - startMs);
        }
        int next = 0;
        for (Element set : Xml.children(period, "AdaptationSet")) {
            clear(set);
            follow(set, isSpliced ? null : before);
            for (Element representation : Xml.children(set, "Representation")) {
                clear(representation);
                Series one = series.get(keys.get(next++));
                if (one == null || !one.isShown(listedTracks, withLate)) {
                    set.removeChild(representation);
                } else {
                    address(representation, one, withLate);
                }
            }
            if (Xml.children(set, "Representation").isEmpty()) {
                period.removeChild(set);
            }
        }
    }

    /** Keeps its files for {@code windowMs} more. */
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

    static void follow(Element set, @Nullable LivePeriod before) {
        for (Element property : Xml.children(set, "SupplementalProperty")) {
            if (!property.getAttribute("schemeIdUri").matches(FOLLOWS)) {
                continue;
            }
            if (before != null && property.getAttribute("value").equals(before.described.getAttribute("id"))) {
                property.setAttribute("value", Integer.toString(before.id));
            } else {
                set.removeChild(property);
            }
        }
    }

    private void address(Element representation, Series one, boolean withLate) {
        Element template = Xml.add(representation, "SegmentTemplate");
        String folder = Locator.uriOf(mpdPath, folder(one));
        template.setAttribute("timescale", Long.toString(one.timescale));
        template.setAttribute("presentationTimeOffset", Long.toString(one.timeOffset));
        template.setAttribute("media", folder + "$Time$" + one.extension);
        if (one.initialization != null) {
            template.setAttribute("initialization", folder + TrackLayout.LIVE_MPD_INITIALIZATION);
        }
        TimelineWriter timeline = new TimelineWriter(template);
        one.runs()
                .filter(run -> withLate || !run.isLate)
                .forEach(run -> timeline.add(run.time, run.duration, run.count));
    }

    private String folder(Series one) {
        return TrackLayout.LIVE_MPD_FOLDER + id + "/" + one.track + "/";
    }

    private static void clear(Element level) {
        Representation.removeAddressing(level);
        Xml.remove(level, "BaseURL");
    }
}
