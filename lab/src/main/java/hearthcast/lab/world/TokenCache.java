package hearthcast.lab.world;

import hearthcast.core.box.Cache;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A box's disk: which segments it has, without their bytes. A shelf or a run counts only if all its segments were really put, and
 * a segment that does not fit is not stored.
 */
public final class TokenCache implements Cache {
    private final Catalog onDemand;
    private final long limitBytes;
    private long shelvedBytes;
    private long looseBytes;
    private Runnable onFull = () -> {};
    private boolean wasFull;

    /** Sorted; each holds a shelf's number above its mask of titles. */
    private long[] shelves = new long[0];

    /** Segments that no shelf covers, and their sizes. */
    private @Nullable Long2LongHashMap loose;

    private List<Long> runs = List.of();
    private List<Relayed> relayed = List.of();

    /** Some chunks of a segment, held in memory. */
    public record Relayed(long segment, int first, int end, Segment part) {}

    public TokenCache(Catalog onDemand, long limitBytes) {
        this.onDemand = onDemand;
        this.limitBytes = limitBytes;
    }

    /** The listener hears of each segment that did not fit. */
    public void onFull(Runnable listener) {
        onFull = listener;
    }

    public void warm(Map<Integer, Integer> dealt) {
        shelves = dealt.entrySet().stream()
                .mapToLong(shelf -> entry(shelf.getKey(), shelf.getValue()))
                .sorted()
                .toArray();
        dealt.forEach((shelf, cells) -> shelvedBytes += Shelf.bytes(shelf, cells, onDemand));
        if (shelvedBytes > limitBytes) {
            throw new IllegalStateException("a warm cache of " + limitBytes + " bytes was dealt " + shelvedBytes);
        }
    }

    /** What a restart would find now. */
    public TokenCache durablePart() {
        TokenCache copy = new TokenCache(onDemand, limitBytes);
        copy.shelvedBytes = shelvedBytes;
        copy.shelves = shelves.clone();
        for (long first : runs) {
            if (Reel.run(onDemand, first).allMatch(this::has)) {
                copy.saveRun(first, true);
                Reel.run(onDemand, first).forEach(segment -> copy.keep(segment, bytes(segment)));
            }
        }
        return copy;
    }

    public boolean has(long segment) {
        return Shelf.covers(segment, onDemand, this::titles) || (loose != null && loose.containsKey(segment));
    }

    /** Whether it has these chunks, in the segment or in one sliver. */
    public boolean has(long segment, int first, int end) {
        long key = Sliver.keyOfRange(segment, first, end);
        return (end <= Chunks.COUNT && has(segment)) || (Sliver.isKey(key) && has(key));
    }

    /** The relayed part that covers these chunks, if there is one. */
    public @Nullable Relayed relayed(long segment, int first, int end) {
        for (Relayed each : relayed) {
            if (each.segment == segment && each.first <= first && end <= each.end) {
                return each;
            }
        }
        return null;
    }

    @Override
    public void relay(long segment, int first, int end, Segment part) {
        unrelay(segment, first);
        relayed = relayed.isEmpty() ? new ArrayList<>() : relayed;
        relayed.add(new Relayed(segment, first, end, part));
    }

    @Override
    public void unrelay(long segment, int first) {
        if (!relayed.isEmpty()) {
            relayed.removeIf(each -> each.segment == segment && each.first == first);
        }
    }

    @Override
    public Map<Integer, Integer> shelves() {
        Map<Integer, Integer> masks = new TreeMap<>();
        for (long entry : shelves) {
            if ((int) entry != 0) {
                masks.put((int) (entry >>> Integer.SIZE), (int) entry);
            }
        }
        return masks;
    }

    @Override
    public void saveShelf(int shelf, int wanted) {
        int before = titles(shelf);
        List<Long> added = new ArrayList<>();
        Shelf.forEachSegment(shelf, wanted & ~before, onDemand, added::add);
        boolean isWhole = added.stream().allMatch(this::has);
        if (isWhole) {
            added.forEach(this::remove);
        } else if (!wasFull) {
            throw new IllegalStateException("a box saved shelf " + shelf + " without all of its segments");
        }
        int titles = isWhole ? wanted : wanted & before;
        shelvedBytes += Shelf.bytes(shelf, titles, onDemand) - Shelf.bytes(shelf, before, onDemand);
        int place = place(shelf);
        if (!holds(place, shelf)) {
            shelves = Arrays.copyOf(shelves, shelves.length + 1);
            System.arraycopy(shelves, place, shelves, place + 1, shelves.length - place - 1);
        }
        shelves[place] = entry(shelf, titles);
        Shelf.forEachSegment(shelf, before & ~titles, onDemand, segment -> {
            if (runs.contains(segment - SegmentKey.sequence(segment) % Shelf.RUN)) {
                keep(segment, bytes(segment));
            }
        });
    }

    @Override
    public List<Long> runs() {
        return List.copyOf(runs);
    }

    @Override
    public void saveRun(long firstSegment, boolean kept) {
        runs = runs.isEmpty() ? new ArrayList<>() : runs;
        runs.removeIf(first -> first == firstSegment);
        if (kept) {
            runs.add(firstSegment);
        }
    }

    @Override
    public void put(long segment, Segment content) {
        if (has(segment)) {
            return;
        }
        int bytes = content.content().length;
        if (shelvedBytes + looseBytes + bytes > limitBytes) {
            wasFull = true;
            onFull.run();
            return;
        }
        keep(segment, bytes);
    }

    @Override
    public void remove(long segment) {
        if (loose != null) {
            looseBytes -= Math.max(0, loose.remove(segment));
        }
    }

    private void keep(long segment, long bytes) {
        if (!has(segment)) {
            loose = loose == null ? new Long2LongHashMap(-1) : loose;
            loose.put(segment, bytes);
            looseBytes += bytes;
        }
    }

    /** A shelf counts each segment at its track's mean. */
    private long bytes(long segment) {
        Reel reel = Objects.requireNonNull(Reel.of(onDemand, segment));
        return loose != null && loose.containsKey(segment)
                ? loose.get(segment)
                : reel.track(reel.rung(segment)).segmentBytes();
    }

    private int titles(int shelf) {
        int place = place(shelf);
        return holds(place, shelf) ? (int) shelves[place] : 0;
    }

    private int place(int shelf) {
        int found = Arrays.binarySearch(shelves, entry(shelf, 0));
        return found >= 0 ? found : -found - 1;
    }

    private boolean holds(int place, int shelf) {
        return place < shelves.length && shelves[place] >>> Integer.SIZE == shelf;
    }

    private static long entry(int shelf, int titles) {
        return (long) shelf << Integer.SIZE | Integer.toUnsignedLong(titles);
    }
}
