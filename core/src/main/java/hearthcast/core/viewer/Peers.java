package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The boxes that one stream has grants on, and the sharing out of a fetch among them. Each has a booked range of every
 * segment. Whatever those will not deliver in time goes to any other that can; the first request, a hedge and a retry are
 * therefore the same step.
 */
final class Peers {
    private static final int MOST = 20;
    private static final int MOST_TRANSFERS = 7;

    /** A source is not worth a lease for less, unless that is all that is missing. */
    private static final int LEAST_CHUNKS = 2;

    /** With less than this share of its time left, a fetch stops waiting for a source that an earlier one is using. */
    private static final double IMPATIENT = 0.6;

    private static final Comparator<Peer> BEST_FIRST = Comparator.<Peer, Boolean>comparing(peer -> !peer.isConnected())
            .thenComparingDouble(peer -> -peer.bytesPerS);

    private final Surroundings home;
    private final List<Peer> all = new ArrayList<>(2);

    Peers(Surroundings home) {
        this.home = home;
    }

    List<Peer> all() {
        return all;
    }

    void add(Peer peer) {
        if (all.size() >= MOST) {
            all.stream()
                    .filter(old -> old.transfer == null)
                    .min(Comparator.comparing(old -> old.booked != 0))
                    .ifPresent(old -> {
                        old.retire(Outcome.UNUSED);
                        all.remove(old);
                    });
        }
        all.add(peer);
    }

    /** Forgets grants that have ended, or that end before this segment. */
    void prune(int sequence, long nowUs) {
        for (int at = all.size() - 1; at >= 0; at--) {
            Peer peer = all.get(at);
            if (peer.isOver(nowUs) || (peer.transfer == null && peer.grant.endSequence() <= sequence)) {
                all.remove(at).finish();
            }
        }
    }

    /** Gives up the bookings for this segment that are on another rung. */
    void releaseOtherThan(int sequence, int track) {
        for (Peer peer : all) {
            if (peer.booked != 0 && peer.grant.spans(sequence) && SegmentKey.track(peer.grant.segment()) != track) {
                peer.retire(Outcome.UNUSED);
            }
        }
    }

    /** The best speed that any of them is known or expected to give. */
    double bestBytesPerS() {
        return home.downlink()
                .through(all.stream().mapToDouble(peer -> peer.bytesPerS).max().orElse(0));
    }

    /** Gives up every booking. */
    void release() {
        all.forEach(peer -> peer.retire(Outcome.UNUSED));
    }

    /** The chunks of this segment that have a booked source. A spare that has connected takes the place of one that failed. */
    int booked(Title title, int sequence, int track, int whole) {
        int booked = 0;
        for (Peer peer : all) {
            booked |= peer.serves(title, sequence, track) ? peer.booked : 0;
        }
        for (int at = 0; at < all.size() && (whole & ~booked) != 0; at++) {
            Peer spare = all.get(at);
            Track rung = Objects.requireNonNull(title.track(track));
            int wanted = Chunks.head(whole & ~booked & spare.grant.chunks(), Chunks.COUNT);
            if (spare.booked == 0
                    && spare.isConnected()
                    && spare.isInGoodStanding()
                    && spare.serves(title, sequence, track)
                    && spare.bytesPerS * rung.segmentMs() / 2e3 > Chunks.bytes(rung.segmentBytes(), wanted)) {
                spare.booked = wanted;
                booked |= wanted;
            }
        }
        return booked & whole;
    }

    /** Boxes that a new grant should not be on: the latest to fail or fall short, and those that serve the segment. */
    List<Long> avoid(@Nullable Fetch fetch, int sequence) {
        List<Long> sources = new ArrayList<>();
        for (Peer peer : all) {
            if (peer.grant.spans(sequence) && (peer.transfer != null || !peer.isInGoodStanding())) {
                sources.add(peer.grant.box());
            }
        }
        if (fetch != null) {
            fetch.failed().stream().filter(source -> source < 0).forEach(sources::add);
        }
        return sources.subList(Math.max(0, sources.size() - Sizes.MAX_AVOIDED), sources.size());
    }

    /**
     * Starts transfers for what the fetch is missing, and returns the chunks that no source here can deliver in time.
     *
     * @param hurry whether to use every source at once, since a person is waiting
     */
    int assign(Title title, Fetch fetch, boolean hurry, long nowUs) {
        for (RangeTransfer transfer : fetch.transfers()) {
            if (transfer.peer != null && transfer.peer.isInGoodStanding() && fetch.late(transfer, nowUs) != 0) {
                onLate(
                        transfer.peer,
                        fetch.transfers().size() > 1 && home.downlink().limitBytesPerS() > 0
                                ? 0
                                : transfer.bytesPerS());
            }
        }
        int missing = fetch.missing(nowUs);
        if (missing == 0) {
            if (hurry) {
                rebalance(title, fetch, nowUs);
            }
            return 0;
        }
        List<Peer> free = new ArrayList<>();
        for (Peer peer : all) {
            if (!peer.serves(title, fetch.sequence, fetch.track())
                    || peer.relievedOf.contains(fetch.segment())
                    || (peer.grant.isRelayed() && !peer.isInGoodStanding() && fetch.wasGranted())) {
                continue;
            }
            if (isFree(peer, fetch)) {
                free.add(peer);
            } else if (!fetch.timing.isWithin(IMPATIENT, nowUs)
                    && !fetch.equals(Objects.requireNonNull(peer.transfer).fetch)) {
                missing &= ~peer.booked;
            }
        }
        free.sort(BEST_FIRST);
        for (Iterator<Peer> peers = free.iterator(); !hurry && peers.hasNext(); ) {
            Peer peer = peers.next();
            int wanted = Chunks.head(peer.booked & missing, Chunks.COUNT);
            int chunks = Chunks.head(wanted, capacity(peer, fetch, nowUs));
            if (chunks != wanted && !fetch.timing.isWithin(IMPATIENT, nowUs)) {
                onLate(peer, 0);
            }
            if (chunks != 0) {
                missing &= ~start(peer, fetch, chunks);
                peers.remove();
            }
        }
        double speeds = free.stream().mapToDouble(peer -> peer.bytesPerS).sum();
        for (Peer peer : free) {
            int range = Chunks.head(missing & peer.grant.chunks(), Chunks.COUNT);
            int count = Math.min(Integer.bitCount(range), capacity(peer, fetch, nowUs));
            if (peer.grant.isRelayed() && count < Integer.bitCount(range) && fetch.wasGranted()) {
                // It may not have the stripe yet, so it is no help with a part of it.
                continue;
            } else if (hurry && !peer.grant.isRelayed()) {
                count = (int) Math.min(count, Math.ceil(Integer.bitCount(range) * peer.bytesPerS / speeds));
                speeds -= peer.bytesPerS;
            }
            if (count > 0
                    && count
                            >= Math.min(
                                    Math.max(LEAST_CHUNKS, hurry ? 0 : Integer.bitCount(range) / 4),
                                    Integer.bitCount(range))
                    && fetch.transfers().size() < MOST_TRANSFERS) {
                // Taking the tail of the gap lets a late source keep the chunks that it is about to deliver.
                missing &= ~start(peer, fetch, Chunks.mask(Chunks.rangeEnd(range) - count, Chunks.rangeEnd(range)));
            }
        }
        return missing;
    }

    /** Gives each source that has finished a share of the transfer that has the longest to go. */
    private void rebalance(Title title, Fetch fetch, long nowUs) {
        for (Peer peer : all) {
            RangeTransfer last = fetch.transfers().stream()
                    .max(Comparator.comparingDouble(one -> one.leftUs(nowUs)))
                    .orElse(null);
            if (last != null
                    && peer.transfer == null
                    && peer.isConnected()
                    && !peer.grant.isRelayed()
                    && !fetch.isSaturated()
                    && !peer.relievedOf.contains(fetch.segment())
                    && peer.serves(title, fetch.sequence, fetch.track())) {
                int left = last.end() - last.reached();
                double leftUs = last.leftUs(nowUs);
                double chunkUs =
                        fetch.chunkBytes() * 1e6 / peer.bytesPerS + (last.isLeased() ? leftUs / Math.max(1, left) : 0);
                int count = (int) Math.min(
                        left, (leftUs - 5.0 * (double) home.downlink().toPeers().meanUs()) / chunkUs);
                if (count >= LEAST_CHUNKS) {
                    start(peer, fetch, Chunks.mask(last.end() - count, last.end()));
                }
            }
        }
    }

    /** A box that is slow is reviewed as such. One that only has a queue is given up without blame. */
    private void onLate(Peer peer, double bytesPerS) {
        home.count(HomeCounter.SOURCES_SLOW);
        if (bytesPerS > 0) {
            peer.onMeasured(bytesPerS);
        }
        peer.retire(peer.bytesPerS < 0.9 * peer.expectedBytesPerS() ? Outcome.SLOW : Outcome.UNUSED);
    }

    /** A request that is only waiting gives way to one for an earlier segment. */
    private static boolean isFree(Peer peer, Fetch fetch) {
        RangeTransfer transfer = peer.transfer;
        return transfer == null || (!transfer.isLeased() && transfer.fetch.sequence > fetch.sequence);
    }

    private static int start(Peer peer, Fetch fetch, int chunks) {
        if (peer.transfer != null) {
            peer.transfer.fetch.close(peer.transfer, Outcome.UNUSED);
        }
        fetch.open(peer, peer.grant.box(), chunks);
        return chunks;
    }

    /** How many chunks it could deliver in good time, within one lease. */
    private int capacity(Peer peer, Fetch fetch, long nowUs) {
        long leftUs = fetch.timing.aimUs(nowUs, nowUs) - Math.max(nowUs, peer.queuedUntilUs);
        long movingUs = Math.min(leftUs, home.link().tuning().maxLeaseUs())
                - 3 * home.downlink().toPeers().meanUs();
        return (int) Math.clamp(peer.bytesPerS * (double) movingUs / 1e6 / fetch.chunkBytes(), 0, Chunks.COUNT);
    }
}
