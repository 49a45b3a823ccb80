package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.Stage;
import hearthcast.protocol.message.WithdrawDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The grants that a box is serving: admits each once, tells their holders what the box has, and ends them. */
final class Guests {
    /** What the guests need to know of the rest of the box. */
    interface Host {
        long term();

        /** Null if the box has nothing of the reel, and is not copying it. */
        @Nullable
        Held held(Reel reel);

        void onGreeted(Guest guest, boolean shardIsYoung);

        void onUnanswered();

        /** The shard has granted a reel of which the box has nothing, so its order may have been lost. */
        void onEmptyGrant();
    }

    private record Withdrawn(long holder, long startByUs) {
        static Withdrawn of(Grant grant) {
            return new Withdrawn(grant.holder(), grant.startByUs());
        }
    }

    private final HomeLink link;
    private final Host host;
    private final Outbox outbox;
    private final List<Guest> open = new ArrayList<>(0);
    private final Set<Withdrawn> withdrawn = new HashSet<>();
    private long wakeUs = Times.NEVER;

    Guests(HomeLink link, Host host, Outbox outbox) {
        this.link = link;
        this.host = host;
        this.outbox = outbox;
    }

    List<Guest> all() {
        return open;
    }

    /** A notice acts once, and not after its holder has been heard from. Returns whether it did. The first punch leaves after {@code openingUs}. */
    boolean onNotice(NoticeDecoder notice, long openingUs) {
        Grant grant = Fields.grant(link.me().id(), notice.holder(), notice.permit());
        Guest guest = find(grant.term(), grant.number()) == null ? guest(grant) : null;
        if (guest == null || !admit(guest)) {
            return false;
        }
        guest.introduce(Fields.address(notice.address()), Fields.address(notice.alternate()), openingUs);
        wakeFor(guest);
        return true;
    }

    /** Takes a framed greeting whose seal has not been checked, and returns whether it was genuine. */
    boolean onGreet(Inbound inbound, int length, long from) {
        GreetDecoder greet = inbound.read(new GreetDecoder());
        Grant grant = Fields.grant(link.me().id(), greet.holder(), greet.permit());
        Guest known = find(grant.term(), grant.number());
        Guest guest = known != null ? known : guest(grant);
        if (guest == null || length < Sizes.leastGreetingBytes(guest.reel.top() + 1)) {
            return false;
        } else if (!inbound.isSealed(link.mac(guest.key))) {
            link.counters().increment(HomeCounter.LEASES_FORGED);
            return false;
        }
        int before = viewers(guest.reel);
        // A holder that has two addresses for the box greets both.
        if (!guest.accept(greet, from)) {
            return true;
        } else if (known == null && !admit(guest)) {
            link.counters().increment(HomeCounter.LEASES_STALE);
            guest.tell(null, 0);
            return true;
        }
        wakeFor(guest);
        if (guest.stage != Stage.LEFT) {
            host.onGreeted(guest, greet.shardIsYoung() != 0);
            tell(guest);
            // A crowd is told of itself as it grows by half, and not of every viewer.
            int viewers = viewers(guest.reel);
            if (viewers > before && viewers >= 3 && Integer.bitCount(viewers % 3 == 0 ? viewers / 3 : viewers) == 1) {
                tellAll(guest.reel);
            }
        }
        return true;
    }

    /** Ends a grant, and bars it for as long as it could still be admitted. */
    void onWithdraw(WithdrawDecoder message, Consumer<Guest> cutOff) {
        Withdrawn grant = new Withdrawn(message.holder(), message.startByUs());
        withdrawn.add(grant);
        withdrawn.removeIf(old -> old.startByUs < link.nowUs());
        for (Guest guest : List.copyOf(open)) {
            if (Withdrawn.of(guest.grant).equals(grant)) {
                cutOff.accept(guest);
                end(guest);
                // Otherwise its next ticket would meet silence, and cast doubt on the holder's other boxes.
                if (guest.isListening()) {
                    guest.tell(null, 0);
                }
            }
        }
    }

    void tell(Guest guest) {
        guest.tell(host.held(guest.reel), viewers(guest.reel));
    }

    /** What the box has of this reel has changed. */
    void tellAll(Reel reel) {
        Held held = host.held(reel);
        int viewers = viewers(reel);
        for (Guest guest : open) {
            if (guest.reel.isSame(reel) && guest.isProven() && guest.stage != Stage.LEFT) {
                guest.tell(held, viewers);
            }
        }
    }

    @Nullable
    Guest find(long term, int number) {
        for (Guest guest : open) {
            if (guest.grant.is(term, number)) {
                return guest;
            }
        }
        return null;
    }

    void onWake() {
        long now = link.nowUs();
        if (now >= wakeUs) {
            wakeUs = Times.NEVER;
            for (int at = open.size() - 1; at >= 0; at--) {
                Guest guest = open.get(at);
                if (now >= guest.overUs()) {
                    end(guest);
                } else {
                    wakeFor(guest);
                }
            }
        }
        if (wakeUs != Times.NEVER) {
            link.env().wakeAt(wakeUs);
        }
    }

    /** A child of a relay of parts counts as two, since it takes two rungs. */
    int viewers(Reel reel) {
        int count = 0;
        for (Guest guest : open) {
            int weight = !guest.isForCopy()
                    ? (guest.stage == Stage.PLAYING ? 1 : 0)
                    : reel.isOfParts() && guest.stage != Stage.LEFT ? 2 : 0;
            count += weight > 0 && guest.reel.isSame(reel) ? weight : 0;
        }
        return count;
    }

    private void wakeFor(Guest guest) {
        wakeUs = Math.min(wakeUs, Math.min(guest.overUs(), guest.onWake(link.nowUs(), host::onUnanswered)));
        link.env().wakeAt(wakeUs);
    }

    private @Nullable Guest guest(Grant grant) {
        Reel reel = Reel.named(link.directory().catalog(), grant.segment());
        return reel == null ? null : new Guest(link, grant, link.mac().grantKey(grant), reel);
    }

    /** Its last lease may still be running, and that lease's proof comes later yet. */
    private void end(Guest guest) {
        open.remove(guest);
        if (guest.lastUs < guest.grant.endUs() && guest.isProven() && guest.stage != Stage.LEFT) {
            guest.tell(null, 0);
        }
        outbox.mayLease(
                guest.grant.term(),
                guest.grant.number(),
                link.nowUs() + link.tuning().maxLeaseUs());
    }

    private void shortenIfInTheWay(Guest guest, Guest other) {
        if (Outbox.holdsBack(guest.grant, other.grant)) {
            guest.lastUs = Math.min(guest.lastUs, link.nowUs() + Outbox.MOST_HELD_BACK_US);
            wakeUs = Math.min(wakeUs, guest.lastUs);
        }
    }

    private boolean admit(Guest guest) {
        Grant grant = guest.grant;
        boolean admitted = grant.term() == host.term()
                && link.nowUs() <= grant.startByUs()
                && !withdrawn.contains(Withdrawn.of(grant))
                && open.size() < Sizes.MAX_OPEN_GRANTS
                && outbox.mayLease(
                        grant.term(),
                        grant.number(),
                        grant.endUs() + link.tuning().maxLeaseUs());
        if (admitted) {
            for (Guest other : open) {
                guest.shareAllowanceOf(other);
                shortenIfInTheWay(other, guest);
                shortenIfInTheWay(guest, other);
            }
            open.add(guest);
            link.counters().increment(HomeCounter.RUNS);
            if (host.held(guest.reel) == null) {
                host.onEmptyGrant();
            }
        }
        return admitted;
    }
}
