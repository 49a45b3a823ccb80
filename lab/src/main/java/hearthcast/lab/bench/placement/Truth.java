package hearthcast.lab.bench.placement;

import hearthcast.core.box.Membership;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one box really holds and has been granted, against which each grant on it is checked, and which its beats report. */
final class Truth implements Membership.Workload {
    /** As on an ordinary evening. */
    private static final short LOAD_PERCENT = 30;

    /** What a copy of a run is taken to need. */
    private static final long COPY_BYTES = 36_000_000;

    private record Copy(long reel, long segment, int stripe, int place) {}

    /** Shelves, rising, each above its cells. */
    final long[] holdings;

    private final long roomBytes;
    private List<Copy> copies = List.of();
    private Set<Long> dismissed = Set.of();
    private long term;
    private int newest;

    /** Bit n is set if the grant n before the newest has been shown. */
    private long seen;

    private int openGrants;

    /** Lodging is between boxes, so here each offer is taken to succeed. */
    long porter;

    Truth(Map<Integer, Integer> shelves, long roomBytes) {
        this.roomBytes = roomBytes;
        holdings = shelves.entrySet().stream()
                .mapToLong(held -> (long) held.getKey() << Integer.SIZE | Integer.toUnsignedLong(held.getValue()))
                .sorted()
                .toArray();
    }

    static int shelf(long holding) {
        return (int) (holding >>> Integer.SIZE);
    }

    long digest() {
        return Arrays.stream(holdings)
                .map(holding -> Shelf.digest(shelf(holding), (int) holding))
                .sum();
    }

    /** Whether the box has the lowest rung on its shelf, and the highest of so many. */
    boolean shelves(Title title, long segment, int rungs) {
        int at = ~Arrays.binarySearch(holdings, (long) Shelf.of(segment) << Integer.SIZE);
        int tracks = BenchCatalog.LADDER.size();
        int cells = Shelf.cell(title, tracks - 1) | Shelf.cell(title, Math.max(0, tracks - rungs));
        return !title.live()
                && at < holdings.length
                && shelf(holdings[at]) == Shelf.of(segment)
                && ((int) holdings[at] & cells) == cells;
    }

    /** A grant may still be on its way when its relay is dismissed. */
    boolean wasOrdered(long reel) {
        return carries(reel) || dismissed.contains(reel);
    }

    void dismiss(long reel) {
        if (carries(reel)) {
            copies.removeIf(copy -> copy.reel == reel);
            dismissed = new HashSet<>(dismissed);
            dismissed.add(reel);
        }
    }

    boolean carries(long reel) {
        for (int at = 0; at < copies.size(); at++) {
            if (copies.get(at).reel == reel) {
                return true;
            }
        }
        return false;
    }

    /** The box takes an order, and is done at once. {@code segment} is the reel's first, on the track that is carried, and {@code place} is as beats give it. */
    void carry(long reel, long segment, int stripe, int place) {
        copies = copies.isEmpty() ? new ArrayList<>(1) : copies;
        copies.removeIf(copy -> copy.reel == reel);
        if (copies.size() < Sizes.MAX_COPIES) {
            copies.add(new Copy(reel, segment, stripe, place));
        }
    }

    /** Returns false if the term has had a grant of this number, so that two holders would share its leases. */
    boolean take(long grantTerm, int number) {
        if (grantTerm > term) {
            term = grantTerm;
            newest = number;
            seen = 0;
        } else if (grantTerm == term && number > newest) {
            seen = number - newest < Long.SIZE ? seen << (number - newest) : 0;
            newest = number;
        }
        long bit = grantTerm == term && newest - number < Long.SIZE ? 1L << (newest - number) : 0;
        boolean isNew = (seen & bit) == 0;
        seen |= bit;
        openGrants++;
        return isNew;
    }

    @Override
    public boolean hasCopies() {
        return !copies.isEmpty();
    }

    @Override
    public long porter() {
        return porter;
    }

    /** A grant stays open for about three beats. */
    @Override
    public void write(BeatEncoder beat) {
        BeatEncoder.CopiesEncoder group = beat.loadPercent(LOAD_PERCENT)
                .grants(Math.min(openGrants, Sizes.MAX_OPEN_GRANTS))
                .roomBytes(roomBytes - COPY_BYTES * copies.size())
                .copiesCount(copies.size());
        for (int at = 0; at < copies.size(); at++) {
            Copy copy = copies.get(at);
            group.next().segment(copy.segment).stripe(copy.stripe).root((short) copy.place);
        }
        openGrants = openGrants * 2 / 3;
    }
}
