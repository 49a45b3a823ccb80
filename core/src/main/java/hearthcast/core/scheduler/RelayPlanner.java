package hearthcast.core.scheduler;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.FollowEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps enough relays on a rendition for the audience that it will have by the time that a new relay is useful.
 *
 * <p>A live stream that has just started has no audience to measure, and one doubling takes seconds, so its top rung is
 * given a small share of the shard's boxes on trust for its first minutes.
 */
final class RelayPlanner {
    private static final long ORDER_EVERY_US = 2_000_000;

    /** The share of a relay's uplink that is counted on. The rest covers gaps between leases, and chance. */
    private static final double USABLE_UPLINK = 0.72;

    /** The share of its shelf's uplink that a segment in demand can count on. */
    private static final double USABLE_SHELF = 0.25;

    private static final long YOUNG_US = 90_000_000;
    private static final double YOUNG_BOX_SHARE = 0.008;
    private static final int LEAST_RELAYS = 3;
    private static final double MOST_BOX_SHARE = 0.6;
    private static final int RECRUIT_SAMPLES = 12;

    /** How far behind the newest segment relays keep a live run, and where they start one that nobody watches yet. */
    private static final int LIVE_BACKLOG = 32;

    private static final int LIVE_START = 4;

    private final Context context;
    private final Roster roster;
    private final Load load;
    private final FollowEncoder follow = new FollowEncoder();

    RelayPlanner(Context context, Roster roster, Load load) {
        this.context = context;
        this.roster = roster;
        this.load = load;
    }

    void plan(Spread spread, Title title, Track track, double shelfBytesPerS) {
        double streamBytesPerS = spread.live ? track.segmentBytes() * 1e3 / Math.max(1, track.segmentMs()) : 0;
        double supply = shelfBytesPerS * USABLE_SHELF;
        for (int at = spread.relays.size() - 1; at >= 0; at--) {
            Spread.Relay relay = spread.relays.get(at);
            if (context.nowUs - relay.heardUs > Sizes.HAVE_VALID_US) {
                relay.held = 0;
            }
            if (relay.box.term != relay.term || !roster.isLending(relay.box)) {
                dismiss(spread, at);
            } else if (roster.isUsable(relay.box)) {
                supply += spare(relay.box, streamBytesPerS);
            }
        }
        boolean top = isTop(title, track);
        boolean young = spread.live && context.nowUs - spread.startedUs < YOUNG_US;
        double demand = spread.expectedPerS(context.nowUs) * track.segmentBytes();
        if (top && spread.live) {
            demand = Math.max(
                    demand,
                    announcedViewers(title) * streamBytesPerS * (spread.audience.isPresent() || young ? 0.5 : 0));
        }
        boolean wanted = young || spread.audience.idleUs(context.nowUs) < YOUNG_US / 3;
        int least = !wanted || !spread.live
                ? 0
                : Math.max(LEAST_RELAYS, top && young ? (int) (load.boxes() * YOUNG_BOX_SHARE) : 0);
        // Each new relay needs a copy before it gives any, so their number may only grow so fast.
        int most = (int) Math.min(
                Math.max(LEAST_RELAYS, load.boxes() * MOST_BOX_SHARE),
                Math.max(least, spread.relays.size() * (spread.live ? 1.06 : 1.5) + (spread.live ? 2 : 8)));
        for (int tries = 2 * most;
                tries > 0 && spread.relays.size() < most && (supply < demand || spread.relays.size() < least);
                tries--) {
            Lender box = recruit(spread);
            if (box != null && (spread.relays.size() < least || spare(box, streamBytesPerS) > 0)) {
                enlist(spread, box);
                supply += spare(box, streamBytesPerS);
            }
        }
        if (spread.relays.size() > least && (supply > 1.35 * demand || !wanted)) {
            for (int left = 1 + spread.relays.size() / (spread.live ? 400 : 10); left > 0; left--) {
                dismiss(spread, spread.relays.size() - 1);
            }
        }
        order(spread);
    }

    void dismiss(Spread spread, int at) {
        Spread.Relay relay = spread.relays.remove(at);
        spread.relayByBox.remove(relay.box.id);
        relay.box.relays--;
        if (roster.at(relay.box.index) == relay.box) {
            roster.rescore(relay.box);
        }
    }

    private void enlist(Spread spread, Lender box) {
        Spread.Relay relay = new Spread.Relay(box);
        spread.relays.add(relay);
        spread.relayByBox.put(box.id, relay);
        box.relays++;
        roster.rescore(box);
    }

    private void order(Spread spread) {
        Audience audience = spread.audience;
        int last = spread.live ? spread.edge + 1 : SegmentKey.sequence(spread.key);
        int keepFrom = Math.max(
                0,
                audience.isPresent() ? Math.max(audience.lowest() - 1, last - 2 * LIVE_BACKLOG) : last - LIVE_BACKLOG);
        int startAt =
                Math.max(keepFrom, audience.isPresent() ? Math.min(last, audience.highest() + 1) : last - LIVE_START);
        for (Spread.Relay relay : spread.relays) {
            if (context.nowUs - relay.orderedUs >= ORDER_EVERY_US) {
                relay.orderedUs = context.nowUs;
                context.send(
                        relay.box,
                        context.link
                                .begin(follow)
                                .term(relay.term)
                                .stampUs(context.nowUs)
                                .spread(spread.key)
                                .keepFrom(spread.live ? keepFrom : last)
                                .startAt(spread.live ? startAt : last)
                                .last(last));
            }
        }
    }

    /** The fastest and steadiest of a sample, sparing boxes that relay already. */
    private @Nullable Lender recruit(Spread spread) {
        Lender best = null;
        double bestScore = 0;
        for (int sample = 0; sample < RECRUIT_SAMPLES; sample++) {
            Lender box = roster.anyOne();
            if (box != null && roster.isUsable(box) && !spread.relayByBox.containsKey(box.id)) {
                double score = box.bytesPerS * Math.pow(box.trust * box.stays, 8) / (1 + 3 * box.relays);
                if (score > bestScore) {
                    best = box;
                    bestScore = score;
                }
            }
        }
        return best;
    }

    /** This shard's part of the announced audience, taking shards to be of like size. */
    private double announcedViewers(Title title) {
        int shards = context.directory.topology().regions().stream()
                .mapToInt(region -> region.shards().size())
                .sum();
        return (double) title.announcedViewers() / shards;
    }

    /** What a relay can give viewers after passing one copy of the stream on. */
    private static double spare(Lender box, double streamBytesPerS) {
        return Math.max(0, box.bytesPerS * USABLE_UPLINK - streamBytesPerS);
    }

    private static boolean isTop(Title title, Track track) {
        return title.tracks().stream().allMatch(other -> other.segmentBytes() <= track.segmentBytes());
    }
}
