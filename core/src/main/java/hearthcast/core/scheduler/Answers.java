package hearthcast.core.scheduler;

import hearthcast.core.Address;
import hearthcast.core.Counters;
import hearthcast.core.auth.Grant;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Run;
import hearthcast.core.auth.Ticket;
import hearthcast.core.auth.Worth;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Fields;
import hearthcast.core.wire.ServerLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AnswerEncoder;
import hearthcast.wire.NoticeEncoder;
import hearthcast.wire.Router;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one answer at a time: books and signs each grant in it, and sends each box its notice. */
final class Answers {

    /** A run may begin and end so many segments later than planned. */
    private static final int SLACK_SEGMENTS = 4;

    /** A single segment's booking ends this early, so that the next request is in the box's queue when the slot comes free. */
    private static final long HANDOVER_US = 200_000;

    private static final long SLACK_US = 8_000_000;
    private static final long MOST_LIFE_US = 100_000_000;

    /** A live viewer, or a relay's, may turn out to want segments from a little earlier. */
    private static final int LIVE_BEHIND = 8;

    private final ServerLink link;
    private final Roster roster;
    private final Counters<ShardCounter> counters;
    private final Mac mac = new Mac();
    private final AnswerEncoder answer = new AnswerEncoder();
    private final NoticeEncoder notice = new NoticeEncoder();
    private final @Nullable Grant[] grants = new Grant[Sizes.MAX_GRANTS];
    private final Key[] keys = new Key[Sizes.MAX_GRANTS];
    private int granted;

    Answers(ServerLink link, Roster roster, Counters<ShardCounter> counters) {
        this.link = link;
        this.roster = roster;
        this.counters = counters;
    }

    /**
     * Grants the plan's boxes a run from the asked segment on. The notices leave now, ahead of the answer, so that the boxes
     * have opened their routers when the holder calls.
     *
     * @param bookedUs for how long the boxes' time is booked
     */
    void grant(Question ask, Plan plan, Title title, int number, int segments, long bookedUs) {
        Track track = title.tracks().get(number);
        int first = title.live() ? Math.max(0, ask.sequence() - LIVE_BEHIND) : ask.sequence();
        long plannedUs = (long) ((segments + SLACK_SEGMENTS) * Plan.periodS(track) * 1e6) + SLACK_US;
        int lifeUs = (int) (ask.isForShelf() ? MOST_LIFE_US : Math.min(MOST_LIFE_US, plannedUs));
        int leases = Math.min(Run.MAX_LEASES, segments * 3 / 2 + SLACK_SEGMENTS);
        int largest = track.largestBytes() > 0 ? track.largestBytes() : Worth.UNKNOWN_SEGMENT_BYTES;
        counters.add(ShardCounter.SEGMENTS_GRANTED, ask.isForViewer() ? segments : 0);
        for (granted = 0; granted < plan.size(); granted++) {
            Member box = plan.box(granted);
            int stripe = plan.stripe(granted);
            double cost = ask.isForShelf()
                    ? box.bytesPerS * 0.8
                    : Plan.cost(box, track, plan.booked(granted), ask.lineBytesPerS);
            long untilUs = ask.nowUs + bookedUs;
            if (ask.single && cost > 0) {
                double takesS = cost * Plan.periodS(track) / box.bytesPerS;
                cost = box.bytesPerS;
                untilUs = ask.nowUs + (long) (takesS * 1e6) - HANDOVER_US;
            }
            int grantNumber = Bookings.grant(box, bookedUs > 0 ? cost : 0, untilUs);
            Reputation.onGrant(box);
            roster.dueBy(box, untilUs);
            roster.rescore(box, ask.nowUs);
            int worth = Worth.of(largest, stripe == 0 ? Chunks.COUNT : Integer.bitCount(stripe));
            mac.useMasterKey(link.keyring(), ask.epoch);
            Grant grant = new Grant(
                    box.id,
                    box.term,
                    grantNumber,
                    ask.home,
                    ask.epoch,
                    SegmentKey.of(title.id(), number, first),
                    ask.sequence() - first + segments,
                    stripe,
                    ask.nowUs + box.clockLeadUs + Sizes.GRANT_START_US,
                    lifeUs,
                    mac.mintRun(box.id, box.term, grantNumber, ask.home, worth, leases, !ask.isForViewer()));
            // Under an epoch that has just been retired the grant is worthless, and the box must not be told a key's
            // MAC.
            boolean keyed = mac.useHomeKey(link.keyring(), box.epoch, box.id);
            grants[granted] = grant;
            keys[granted] = keyed ? mac.grantKey(grant) : Key.ZERO;
            counters.increment(ShardCounter.LEASES);
            counters.increment(ShardCounter.introductions(box.candidates.router));
            if (keyed && needsPunch(box, ask)) {
                Fields.write(grant, link.begin(notice).holder(ask.home).permit());
                ask.candidates.introduce(box.candidates, notice.address(), notice.alternate());
                link.send(box.candidates.address, box.id, box.epoch, mac, notice);
            }
        }
    }

    /** Forgets grants that were never sent. */
    void clear() {
        granted = 0;
    }

    /** Starts the answer. Flags and hints are set on the result, before {@link #reply}. */
    AnswerEncoder begin(Question ask, int track) {
        link.begin(answer).number(ask.number).track((short) track).flags().clear();
        return answer;
    }

    /** Sends the answer, with whatever {@link #grant} made since the last one, and this lease if there is one. */
    void reply(Question ask, Plan plan, Central.@Nullable Lease lease) {
        Mac holder = link.senderMac();
        AnswerEncoder.GrantsEncoder fields = answer.grantsCount(granted);
        for (int at = 0; at < granted; at++) {
            Grant grant = Objects.requireNonNull(grants[at]);
            Member box = plan.box(at);
            Key wrapped = holder.wrap(keys[at], grant.term(), grant.number(), grant.mint());
            fields.next().box(box.id).key0(wrapped.k0()).key1(wrapped.k1()).booked(plan.booked(at));
            Fields.write(
                    grant,
                    fields.bytesPerS(box.bytesPerS)
                            .open((short) (needsPunch(box, ask) ? 0 : 1))
                            .permit());
            box.candidates.introduce(ask.candidates, fields.address(), fields.alternate());
        }
        granted = 0;
        AnswerEncoder.CentralEncoder central = answer.centralCount(lease == null ? 0 : 1);
        if (lease != null) {
            counters.increment(ShardCounter.LEASES_CENTRAL);
            mac.useHomeKey(link.keyring(), ask.epoch, HomeId.ORIGIN);
            int terms = Ticket.terms(lease.chunks(), ask.epoch);
            long seal = mac.seal(lease.term(), lease.number(), ask.home, lease.segment(), lease.expiresUs(), terms, 0);
            Key wrapped = holder.wrap(mac.secret(seal), lease.term(), lease.number(), seal);
            central.next().origin((short) lease.origin()).term(lease.term()).number(lease.number());
            central.expiresUs(lease.expiresUs()).durationUs(lease.durationUs()).chunks((short) lease.chunks());
            central.seal(seal).key0(wrapped.k0()).key1(wrapped.k1());
        }
        link.reply(answer);
    }

    /** A box may be open to hosts that it has sent to and to no others, so a viewer that has met trouble gets a punch anyway. */
    private static boolean needsPunch(Member box, Question ask) {
        return box.candidates.router != Router.OPEN
                || Address.isIpv6(ask.candidates.address)
                || (ask.avoided > 0 && ask.candidates.router != Router.OPEN);
    }
}
