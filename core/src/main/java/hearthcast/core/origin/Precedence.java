package hearthcast.core.origin;

import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Region;
import hearthcast.core.guard.LiveViewers;
import hearthcast.core.guard.RateCounter;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Chunks;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The rank of a transfer at an origin. The first copy of anything serves a crowd, so that of a lowest rung outranks
 * viewers; further copies could have come from it, and rank low. A viewer's word is believed within an allowance.
 */
final class Precedence {
    /** From the least. */
    enum Level {
        IDLE,
        UPPER_SOON,
        LOWEST_SOON,
        UPPER_SEED,
        LOWEST_SEED,
        PROMISED,
        LIVE_ROOT,
        RESCUE,
        FIRST_HERE,
        FIRST
    }

    /** Copies of a segment are counted for this long, or for the shorter time while more segments than this are. */
    private static final long COUNTED_US = 600_000_000;

    private static final long LEAST_COUNTED_US = 60_000_000;
    private static final int MOST_COUNTED = 1 << 16;

    /** A root that was sent a stripe this long ago would have passed it on by now, so another may take its place. */
    private static final long PASSED_ON_US = 700_000;

    /** An on-demand segment that copies still wait for, this long after one was sent it, has not spread. */
    private static final long SPREAD_US = 6_000_000;

    /** Sending those again may take this share of all bytes, and save up this many. Slow boxes would otherwise take the whole cap. */
    private static final double AGAIN_SHARE = 0.1;

    private static final double MOST_AGAIN_BYTES = 4 << 20;

    /** Shelves that nobody awaits are seeded in bursts, and so stand back for this long after a throng's copy has asked. */
    private static final long STANDING_BACK_US = 1_000_000;

    /** A copy's cheap lowest rung counts for this many times less against its allowance. */
    private static final int CHEAP_TIMES = 8;

    private static final int MOST_TRIES = 3;

    /** In each window, a viewer's or a box's urgent transfers may have so many times its length to play. */
    private static final int WINDOW_MS = 8_000;

    private static final int URGENT_TIMES = 3;
    private static final int COPY_TIMES = 8;
    private static final int UNIT_MS = 16;
    private static final long DUE_NOW_US = 4_500_000;

    private record Part(long segment, int stripe) {}

    /** How often one shard's boxes have been sent a part, and when last. */
    private static final class Sent {
        int count;
        long atUs;

        /** The box that was last given precedence, and keeps it if its transfer breaks. */
        long holder;
    }

    private static final class Copies {
        final Map<Integer, Sent> byPlace = new HashMap<>(2);
        final long sinceUs;
        int count;

        Copies(long nowUs) {
            sinceUs = nowUs;
        }
    }

    private final Directory directory;
    private final SequencedMap<Part, Copies> copies = new LinkedHashMap<>();
    private final RateCounter urgentByHome = new RateCounter(WINDOW_MS * 1_000L);
    private double againBytes;
    private long throngUs = Times.LONG_AGO;

    Precedence(Directory directory) {
        this.directory = directory;
    }

    Level of(Ticket ticket, Reel reel, int first, long nowUs) {
        Pass pass = Pass.behind(ticket);
        int rung = reel.rung(ticket.segment());
        boolean lowest = rung == 0;
        Rank claimed = ticket.plea().rank();
        if (pass.isForCopy()) {
            Level level = ofCopy(pass, claimed, lowest, reel, copies.get(part(ticket, reel, first)), nowUs);
            boolean believed = urgentByHome.count(~ticket.holder(), 0, nowUs) <= COPY_TIMES * WINDOW_MS / UNIT_MS;
            return believed || level.compareTo(Level.LOWEST_SEED) < 0 ? level : Level.LOWEST_SEED;
        } else if (claimed.isAbove(Rank.SOON)
                && LiveViewers.waitsForRelays(reel, rung, ticket.plea().dueUs())) {
            return Level.UPPER_SEED;
        } else if (claimed.isAbove(Rank.SOON)
                && urgentByHome.count(ticket.holder(), 0, nowUs) <= URGENT_TIMES * WINDOW_MS / UNIT_MS) {
            return claimed == Rank.RESCUE && lowest
                    ? Level.RESCUE
                    : ticket.plea().dueUs() > DUE_NOW_US ? Level.LOWEST_SEED : Level.PROMISED;
        }
        return Rank.SOON.isAbove(claimed) ? Level.IDLE : lowest ? Level.LOWEST_SOON : Level.UPPER_SOON;
    }

    /** Counts a transfer that was taken up, and returns what undoes that if it is cut off or missing. */
    Runnable onTaken(Level level, Ticket ticket, Reel reel, int first, long nowUs) {
        Pass pass = Pass.behind(ticket);
        long playingMs = reel.periodUs() / 1_000 * ticket.chunks() / Chunks.COUNT;
        boolean lowest = reel.rung(ticket.segment()) == 0;
        playingMs /= pass.isForCopy() && lowest && !reel.isLive() && reel.isCheap() ? CHEAP_TIMES : 1;
        int units = level.compareTo(Level.LOWEST_SEED) >= 0 ? (int) (playingMs / UNIT_MS) : 0;
        urgentByHome.count(pass.isForCopy() ? ~ticket.holder() : ticket.holder(), units, nowUs);
        double bytes = reel.bytes(ticket);
        againBytes = Math.min(MOST_AGAIN_BYTES, againBytes + AGAIN_SHARE * bytes);
        if (!pass.isForCopy()) {
            return () -> {};
        }
        while (!copies.isEmpty()
                && nowUs - copies.firstEntry().getValue().sinceUs
                        > (copies.size() > MOST_COUNTED ? LEAST_COUNTED_US : COUNTED_US)) {
            copies.pollFirstEntry();
        }
        Copies all = copies.computeIfAbsent(part(ticket, reel, first), _ -> new Copies(nowUs));
        Sent here = all.byPlace.computeIfAbsent(
                place(pass, reel, isForThrong(ticket.plea().rank(), lowest)), _ -> new Sent());
        againBytes -= level.compareTo(Level.LIVE_ROOT) >= 0 && here.count > 0 && !reel.isLive() ? bytes : 0;
        all.count++;
        here.count++;
        here.atUs = nowUs;
        here.holder = level == Level.IDLE ? here.holder : ticket.holder();
        return () -> {
            all.count--;
            here.count--;
        };
    }

    private Level ofCopy(Pass pass, Rank claimed, boolean lowest, Reel reel, @Nullable Copies made, long nowUs) {
        Sent here = made == null ? null : made.byPlace.get(place(pass, reel, isForThrong(claimed, lowest)));
        int sent = here == null ? 0 : here.count;
        boolean first = made == null || made.count == 0;
        boolean awaited = lowest && claimed == Rank.RESCUE;
        List<Region> regions = directory.topology().regions();
        int region = pass.region();
        boolean cutOff = region < regions.size() && regions.get(region).inboundBytesPerS() == 0;
        if (reel.isOfParts() && claimed.isAbove(Rank.SOON)) {
            // There is no time for one root's copy to reach the children of another, so all roots rank as the first.
            // Their children must rank lower. They come when roots are late, and would make them later.
            Level upper = claimed == Rank.RESCUE ? Level.LIVE_ROOT : Level.PROMISED;
            return !lowest ? upper : sent == 0 ? Level.FIRST_HERE : Level.RESCUE;
        } else if (reel.isLive()) {
            boolean retry = here != null && sent > 0 && sent < MOST_TRIES && nowUs - here.atUs > PASSED_ON_US;
            if (first || retry || sent == 0) {
                return awaited
                        ? (first ? Level.FIRST : Level.FIRST_HERE)
                        : first || retry || cutOff ? Level.LIVE_ROOT : Level.LOWEST_SEED;
            }
            return lowest && sent < 2 ? Level.RESCUE : Level.LOWEST_SEED;
        } else if (isForThrong(claimed, lowest)) {
            boolean leads = here == null
                    || sent == 0
                    || here.holder == pass.holder()
                    || (nowUs - here.atUs > SPREAD_US / 2 && againBytes > 0);
            throngUs = leads ? nowUs : throngUs;
            return leads ? Level.LIVE_ROOT : Level.IDLE;
        } else if (!first && !(sent == 0 && cutOff)) {
            boolean stuck = here != null && nowUs - here.atUs > SPREAD_US && againBytes > 0;
            return !awaited ? Level.IDLE : stuck ? Level.FIRST_HERE : Level.LOWEST_SEED;
        } else if (lowest) {
            // What nobody awaits yet goes ahead of viewers only if it is cheap.
            boolean ahead = awaited || (pass.isCold() && reel.isCheap() && nowUs - throngUs > STANDING_BACK_US);
            return awaited && first ? Level.FIRST : ahead ? Level.FIRST_HERE : Level.LOWEST_SEED;
        }
        return claimed == Rank.BACKGROUND ? Level.IDLE : claimed == Rank.AHEAD ? Level.LOWEST_SOON : Level.UPPER_SEED;
    }

    private static Part part(Ticket ticket, Reel reel, int first) {
        return new Part(ticket.segment(), reel.isLive() ? first * Reel.STRIPES / Chunks.COUNT : 0);
    }

    /** Each shard's relays feed each other, and so do a whole region's copies. A throng's do not count on others. */
    private static int place(Pass pass, Reel reel, boolean isForThrong) {
        return reel.isLive() ? pass.shard() : isForThrong ? ~pass.region() : pass.region();
    }

    /** No other copy of an upper rung claims so much. */
    private static boolean isForThrong(Rank claimed, boolean lowest) {
        return claimed == Rank.RESCUE && !lowest;
    }
}
