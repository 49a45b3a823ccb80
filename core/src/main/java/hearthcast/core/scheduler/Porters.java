package hearthcast.core.scheduler;

import hearthcast.core.catalog.Reel;
import hearthcast.core.guard.RateCounter;
import hearthcast.core.reach.Tips;
import hearthcast.protocol.Address;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.AckEncoder;
import hearthcast.protocol.message.NoticeEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.protocol.wire.Sizes;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds each box behind a router a porter, and stands in for one that fails. It keeps no count of wards and does not watch
 * porters: a full one stays silent, and a box says in each beat whether its own still answers. See {@link Tips}.
 */
final class Porters {
    /** If one box in a hundred can be a porter, this finds one nine times in ten. */
    private static final int MOST_LOOKED_AT = 256;

    /** Two full answers' worth. */
    private static final int MOST_TIPS_PER_S = 24;

    /**
     * A tip that comes back costs two datagrams and a delay, where a notice costs one. So while over a third of them do, as in an
     * outage or where few pairs of homes connect, only every so many is tried. The credit outlasts the loss of a few porters.
     */
    private static final int TRIED_ONE_IN = 16;

    private static final int RETURN_COSTS = 3;
    private static final int MOST_CREDIT = 100;

    private final ServerLink link;
    private final Roster roster;
    private final RandomGenerator random;
    private final Counters<ShardCounter> counters;
    private final Mac mac = new Mac();
    private final NoticeEncoder notice = new NoticeEncoder();
    private final RateCounter tipsByHolder = new RateCounter(1_000_000);
    private final RateCounter returnsByGrant = new RateCounter(Sizes.GRANT_LIFE_US);
    private int credit = MOST_CREDIT;
    private int untried;

    Porters(ServerLink link, Roster roster, RandomGenerator random, Counters<ShardCounter> counters) {
        this.link = link;
        this.roster = roster;
        this.random = random;
        this.counters = counters;
    }

    /**
     * Whether this ask's notices are left to its home. A tip takes a round trip between homes longer, so an urgent ask is spared
     * that, unless the shard's own queue is longer still. A channel's asks are all urgent, but one that has relays can wait.
     */
    static boolean suit(Question ask, Reel reel, boolean isBehind) {
        return ask.carriesTips
                && (!ask.urgent || isBehind || (ask.connected > 0 && reel.isLive() && !reel.isOfParts()));
    }

    /** Returns whether the next notice that could be a tip is one. */
    boolean takesTip() {
        if (credit <= 0 && ++untried % TRIED_ONE_IN != 0) {
            return false;
        }
        credit = Math.min(MOST_CREDIT, credit + 1);
        counters.increment(ShardCounter.TIPS);
        return true;
    }

    static void onNewTerm(Member box, boolean knowsTips) {
        box.knowsTips = knowsTips;
        box.porter = 0;
        box.offeredPorter = null;
        box.beatsWithoutPorter = 0;
    }

    /** Returns whether the box is due an offer. One that never manages to lodge gets them ever more seldom. */
    static boolean onBeat(Member box, long lodgedAt) {
        Member porter = box.offeredPorter;
        box.porter = porter != null && lodgedAt == porter.candidates.address && suits(porter, box) ? lodgedAt : 0;
        box.beatsWithoutPorter = box.porter != 0 ? 0 : box.beatsWithoutPorter + 1;
        return box.porter == 0
                && lodgedAt != Fields.STILL_LODGING
                && (lodgedAt != 0 || Integer.bitCount(box.beatsWithoutPorter) == 1);
    }

    /** One of the box's own ISP, or null if it needs none or none is found. */
    @Nullable
    Member find(Member box) {
        if (!box.knowsTips
                || box.isp == null
                || box.candidates.router == Router.OPEN
                || Address.isIpv6(box.candidates.address)) {
            return null;
        }
        int at = random.nextInt(roster.size());
        for (int left = Math.min(roster.size(), MOST_LOOKED_AT); left > 0; left--) {
            at = at + 1 == roster.size() ? 0 : at + 1;
            int mark = roster.mark(at);
            boolean isOpen = mark > Roster.NO_SCORE && Candidates.routerOf(Roster.kind(mark)) == Router.OPEN;
            Member other = isOpen && roster.isOf(at, box.isp) ? roster.at(at) : null;
            if (other != null && suits(other, box)) {
                return other;
            }
        }
        return null;
    }

    /** A porter hears from all who may exchange with its ward, and learns who they are. */
    private static boolean suits(Member porter, Member ward) {
        return porter.knowsTips
                && porter.mayLend()
                && Objects.equals(porter.isp, ward.isp)
                && (porter.candidates.locality.crosses() || !ward.candidates.locality.crosses());
    }

    /** Ends an ack with the offer of this porter. An offer of none has the box leave the one that it has. */
    void offer(Member box, @Nullable Member porter, AckEncoder ack) {
        box.porter = 0;
        box.offeredPorter = porter;
        if (porter == null) {
            ack.porterCount(1).next().box(0).address(0).key0(0).key1(0);
        } else if (mac.useHomeKey(link.keyring(), porter.epoch, porter.id)) {
            Key key = mac.lodgingKey(box.id, Address.ipv4(box.candidates.address));
            if (mac.useHomeKey(link.keyring(), box.epoch, box.id)) {
                Key wrapped = mac.wrap(key, box.term, -1, porter.id);
                ack.porterCount(1)
                        .next()
                        .box(porter.id)
                        .address(porter.candidates.address)
                        .key0(wrapped.k0())
                        .key1(wrapped.k1());
            }
        }
    }

    /** Takes a framed tip that its holder has sent here since the box did not punch. Returns whether it was genuine. */
    boolean onTip(Inbound inbound, long from, long nowUs) {
        Member box = roster.byId(inbound.home());
        Grant grant = box != null && mac.useHomeKey(link.keyring(), box.epoch, box.id)
                ? Tips.open(inbound, mac, from, link.begin(notice))
                : null;
        if (box == null || grant == null || link.keyring().isRevoked(grant.holder())) {
            return false;
        }
        if (grant.term() == box.term
                && nowUs + box.clockLeadUs <= grant.startByUs()
                && tipsByHolder.count(grant.holder(), 1, nowUs) <= MOST_TIPS_PER_S) {
            counters.increment(ShardCounter.TIPS_RETURNED);
            counters.increment(ShardCounter.NOTICES);
            // The notice may have been lost, so a repeat gets another. But it tells nothing new of porters.
            boolean isFirst = returnsByGrant.count(Scatter.mix(box.id) + grant.number(), 1, nowUs) == 1;
            credit = Math.max(-MOST_CREDIT, credit - (isFirst ? RETURN_COSTS : 0));
            box.porter = 0;
            link.send(box.candidates.address, box.id, box.epoch, mac, notice);
        }
        return true;
    }
}
