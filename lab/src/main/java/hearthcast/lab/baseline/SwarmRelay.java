package hearthcast.lab.baseline;

import hearthcast.core.box.Cache;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.Env;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** A box's copy of one swarm, on the top and lowest rungs: a whole run, or the newest segments of a live stream. */
final class SwarmRelay {
    /** How many live segments are kept, and how many of the newest are fetched. */
    private static final int LIVE_KEPT = 12;

    private static final int LIVE_FETCHED = 4;
    /** A live copy claims to be this urgent, since viewers will depend on it. */
    private static final int LIVE_DUE_US = 2_500_000;

    private static final int COPY_DUE_US = 20_000_000;

    final long swarm;
    final boolean live;
    long usedUs;

    private final Client client;
    private final Surroundings around;
    private final Env env;
    private final Cache cache;
    private final Runnable onStored;
    private final TreeSet<Long> held = new TreeSet<>();
    private final TreeMap<Long, SwarmDownload> coming = new TreeMap<>();
    private int first;
    private int newest = -1;

    SwarmRelay(Client client, Cache cache, long swarm, Runnable onStored) {
        this.client = client;
        this.around = client.around;
        this.env = around.env();
        this.cache = cache;
        this.swarm = swarm;
        this.onStored = onStored;
        live = around.isLive(swarm);
        usedUs = env.nowUs();
    }

    /** The most room that it takes. */
    static long bytes(Surroundings around, long swarm) {
        return (long) Math.max(LIVE_KEPT, Shelf.RUN)
                * (around.track(swarm).segmentBytes()
                        + around.track(around.lowest(swarm)).segmentBytes());
    }

    boolean holds(long segment) {
        return held.contains(segment);
    }

    /** As in {@link SwarmLink#topSegments}, for the rendition of this key. */
    long mask(long key) {
        long mask = 0;
        for (long segment : held.subSet(SegmentKey.withSequence(key, 0), SegmentKey.whole(key))) {
            mask |= SwarmLink.bit(segment);
        }
        return mask;
    }

    /** The tracker's order. A seed may fetch from the origin: a whole run, or the newest of a stream. */
    void onOrder(int published, boolean seed) {
        boolean fresh = newest < 0;
        if (live) {
            first = fresh && !seed ? Math.max(0, published - 1) : first;
            advance(published);
        } else if (seed) {
            wantRun(-1, -1);
        } else {
            client.join(swarm);
        }
        coming.forEach((segment, download) -> download.mayUseCentral |= seed
                && (fresh || SegmentKey.sequence(segment) == published)
                && (!live || download.wanted != -1 || Stripes.of(client.id) % 2 == 0));
    }

    /** A neighbour's holdings show what can be copied, and how far a live stream has got. */
    void onHave(long topSegments, long lowestSegments) {
        if (!live) {
            wantRun(topSegments, lowestSegments);
        }
        long segments = topSegments | lowestSegments;
        for (int sequence = newest + LIVE_KEPT; live && newest >= 0 && sequence > newest; sequence--) {
            if ((segments & 1L << sequence) != 0) {
                advance(sequence);
            }
        }
    }

    /** A copy has no deadline, so each keeps the same distance from one. */
    void postpone() {
        coming.forEach((segment, download) -> download.dueUs = dueUs(segment));
    }

    boolean isFetching() {
        return live || !coming.isEmpty() || held.size() < 2 * (runEnd() - SegmentKey.sequence(swarm));
    }

    void drop() {
        coming.values().forEach(client::stop);
        held.forEach(this::discard);
    }

    private void discard(long segment) {
        cache.remove(segment);
        cache.unrelay(segment, Chunks.first(Stripes.chunks(client.id)));
    }

    private void advance(int published) {
        newest = Math.max(newest, published);
        for (long segment : List.copyOf(coming.keySet())) {
            if (SegmentKey.sequence(segment) <= newest - LIVE_FETCHED) {
                client.stop(Objects.requireNonNull(coming.remove(segment)));
            }
        }
        for (long segment : new ArrayList<>(held)) {
            if (SegmentKey.sequence(segment) <= newest - LIVE_KEPT) {
                held.remove(segment);
                discard(segment);
            }
        }
        for (int sequence = Math.max(first, newest - LIVE_FETCHED + 1); sequence <= newest; sequence++) {
            want(SegmentKey.withSequence(around.lowest(swarm), sequence), -1);
            want(SegmentKey.withSequence(swarm, sequence), -1);
        }
    }

    private int runEnd() {
        return Math.min(around.track(swarm).segments(), Shelf.runEnd(SegmentKey.sequence(swarm)));
    }

    private void wantRun(long topSegments, long lowestSegments) {
        long lowest = around.lowest(swarm);
        for (int sequence = SegmentKey.sequence(swarm), end = runEnd(); sequence < end; sequence++) {
            want(SegmentKey.withSequence(lowest, sequence), lowestSegments);
            want(SegmentKey.withSequence(swarm, sequence), topSegments);
        }
    }

    private void want(long segment, long offered) {
        if ((offered & SwarmLink.bit(segment)) != 0 && !holds(segment) && !coming.containsKey(segment)) {
            SwarmNeed.Need need = live ? SwarmNeed.Need.RELAYED : SwarmNeed.Need.COPY;
            SwarmDownload download = client.start(segment, need, dueUs(segment), () -> store(segment));
            download.mayUseCentral = false;
            coming.put(segment, download);
        }
    }

    /** The lowest rung comes first. */
    private long dueUs(long segment) {
        int top = SegmentKey.track(segment) == SegmentKey.track(swarm) ? Shelf.RUN : 0;
        return env.nowUs() + (live ? LIVE_DUE_US : COPY_DUE_US) + top + SegmentKey.sequence(segment) % Shelf.RUN;
    }

    private void store(long segment) {
        SwarmDownload download = Objects.requireNonNull(coming.remove(segment));
        Segment content = download.content();
        if (download.wanted == -1) {
            cache.put(segment, content);
        } else {
            cache.relay(segment, Chunks.first(download.wanted), Chunks.rangeEnd(download.wanted), content);
        }
        client.witness.copyStored(segment, content.content().length);
        held.add(segment);
        onStored.run();
    }
}
