package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** The two keepers of every edition, with their faults and their repair, and the publishers' spools. */
final class StagedOrigins {
    private static final int REPAIR_EVERY_MS = 4000;
    private static final long NEVER = Long.MIN_VALUE;
    private static final int OLD_DISK_MS = 20_000;

    /** A loss of media takes so many of each track's oldest. */
    private static final int LOST_SEGMENTS = 3;

    /** The key of what has been lost with every copy, and when. */
    record Loss(long key, byte[] content, long atMs) {}

    final List<StagedOrigin> all = List.of(new StagedOrigin(), new StagedOrigin());
    final List<Loss> losses = new ArrayList<>();

    /** What has been confirmed, and neither trimmed nor discarded. Nobody in the story knows this. */
    final NavigableMap<Long, byte[]> confirmed = new TreeMap<>();

    private final Story story;
    private final Map<String, Map<Long, byte[]>> spools = new LinkedHashMap<>();

    /** By rendition, the newest sequence number that schedulers have heard of. */
    private final Map<Integer, Integer> edges = new HashMap<>();

    /** By edition, when its last index was stored. */
    private final NavigableMap<Integer, Long> indexedMs = new TreeMap<>();

    /** When one was last away or lost anything, when an edition's last index or a page was, and when an index last promised files. */
    private long failedMs = NEVER;

    private long pastAwayMs = NEVER;
    private long promisedMs = NEVER;
    private boolean isPromising;

    StagedOrigins(Story story) {
        this.story = story;
    }

    static boolean isOnTrackOf(Incident incident, long key) {
        int track = SegmentKey.track(key);
        How kind = track == TrackLayout.INDEX_TRACK || track == Track.DELTAS
                ? How.INDEXES
                : track == TrackLayout.ASSET_TRACK ? How.ASSETS : How.MEDIA;
        return incident.how().isEmpty() || incident.is(kind);
    }

    List<StagedOrigin> inReach() {
        return all.stream().filter(origin -> origin.isInReach).toList();
    }

    boolean areAllInReach() {
        return all.stream().allMatch(origin -> origin.isInReach);
    }

    boolean haveFailedSince(long ms) {
        return failedMs >= ms;
    }

    boolean wasPastAwaySince(long ms) {
        return pastAwayMs >= ms;
    }

    boolean hasPromisedSince(long ms) {
        return isPromising || promisedMs >= ms;
    }

    /** When an edition before this one last got an index. */
    long indexedBeforeMs(int edition) {
        return indexedMs.headMap(edition).values().stream().reduce(0L, Math::max);
    }

    void onIndexed(int edition, long nowMs) {
        indexedMs.put(edition, nowMs);
        promisedMs = isPromising ? nowMs : promisedMs;
        isPromising = !lastIndex(edition).promising().isEmpty();
    }

    /** Null if none of these has it. */
    static byte[] read(List<StagedOrigin> some, long key) {
        for (StagedOrigin origin : some) {
            byte[] content = origin.read(key);
            if (content != null) {
                return content;
            }
        }
        return null;
    }

    /** Null if it has none. */
    TitleIndex lastIndex(int edition) {
        var last = confirmed.floorEntry(SegmentKey.of(edition, TrackLayout.INDEX_TRACK, Integer.MAX_VALUE));
        try {
            return last == null || SegmentKey.title(last.getKey()) != edition
                    ? null
                    : TitleIndex.fromBytes(last.getValue());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int edge(int rendition) {
        return edges.getOrDefault(rendition, -1);
    }

    void onPublished(long key) {
        edges.merge(SegmentKey.rendition(key), SegmentKey.sequence(key), Math::max);
    }

    /** What a host's publishers keep until it has two copies. */
    Map<Long, byte[]> spoolOf(String host) {
        return spools.computeIfAbsent(host, _ -> new TreeMap<>());
    }

    void sendSpool(String host, long nowMs) {
        spoolOf(host).forEach((key, content) -> inReach().forEach(origin -> origin.store(key, content, nowMs)));
        if (areAllInReach()) {
            spoolOf(host).clear();
        }
    }

    void delete(long fromKey, long untilKey) {
        confirmed.subMap(fromKey, untilKey).clear();
        all.forEach(origin -> origin.keys().subSet(fromKey, untilKey).clear());
        spools.values().forEach(spool -> spool.keySet().removeIf(key -> key >= fromKey && key < untilKey));
    }

    void step(long nowMs) {
        for (StagedOrigin origin : all) {
            How other = all.indexOf(origin) == 0 ? How.SECOND : How.FIRST;
            origin.isInReach = story.during(Kind.OUTAGE, nowMs).allMatch(outage -> outage.is(other));
            failedMs = origin.isInReach ? failedMs : nowMs;
            for (Incident outage : story.incidents()) {
                if (outage.kind() == Kind.OUTAGE && outage.atMs() == nowMs && !outage.is(other)) {
                    onOutage(origin, outage);
                }
            }
        }
        if (failedMs != NEVER && isPastAway()) {
            pastAwayMs = nowMs;
        }
        if (failedMs != NEVER && nowMs % REPAIR_EVERY_MS == 0 && areAllInReach()) {
            for (StagedOrigin from : all) {
                for (long key : List.copyOf(from.keys())) {
                    all.forEach(to -> to.store(key, from.read(key), nowMs));
                }
            }
        }
    }

    private boolean isPastAway() {
        List<StagedOrigin> inReach = inReach();
        return indexedMs.keySet().stream()
                .flatMap(edition -> Stream.concat(
                        onTrack(edition, TrackLayout.INDEX_TRACK).reversed().stream()
                                .limit(1),
                        onTrack(edition, TrackLayout.ASSET_TRACK).stream()))
                .anyMatch(key -> read(inReach, key) == null);
    }

    private NavigableSet<Long> onTrack(int edition, int track) {
        long first = SegmentKey.of(edition, track, 0);
        return confirmed.navigableKeySet().subSet(first, true, SegmentKey.whole(first), true);
    }

    private void onOutage(StagedOrigin origin, Incident outage) {
        long nowMs = outage.atMs();
        if (outage.is(How.CRASHED) || outage.is(How.OLD_DISK) || outage.is(How.NO_DISK)) {
            long oldMs = nowMs - OLD_DISK_MS - 1000L * outage.count();
            origin.restart(outage.is(How.NO_DISK) ? 0 : outage.is(How.OLD_DISK) ? oldMs : Long.MAX_VALUE);
            noteLosses(nowMs);
        }
    }

    /** Of assets, the oldest goes. Of indexes, all do. */
    void lose(Incident loss) {
        Map<Integer, Integer> counts = new HashMap<>();
        int most = loss.is(How.INDEXES) ? Integer.MAX_VALUE : loss.is(How.ASSETS) ? 1 : LOST_SEGMENTS;
        LongPredicate isAmongOldest = key -> counts.merge(SegmentKey.rendition(key), 1, Integer::sum) <= most;
        List<Long> lost = confirmed.keySet().stream()
                .filter(key -> isOnTrackOf(loss, key) && isAmongOldest.test(key))
                .toList();
        all.forEach(origin -> lost.forEach(origin.keys()::remove));
        noteLosses(loss.atMs());
    }

    /** A spool does not count, since its host may never publish again. */
    private void noteLosses(long nowMs) {
        failedMs = nowMs;
        confirmed.forEach((key, content) -> {
            boolean isOutdated = SegmentKey.track(key) == Track.DELTAS
                    || (SegmentKey.track(key) == TrackLayout.INDEX_TRACK
                            && confirmed.floorKey(SegmentKey.whole(key)) != (long) key);
            if (!isOutdated && read(all, key) == null && losses.stream().noneMatch(known -> known.key == key)) {
                losses.add(new Loss(key, content, nowMs));
            }
        });
    }
}
