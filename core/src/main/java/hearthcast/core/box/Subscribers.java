package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.SubscribeDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parent's end of feeds: admits children while the uplink has time for them, and calls each when a slot can be had for its
 * next piece. Viewers that it has turned away wait here too.
 * A call grants nothing. The child answers with an ordinary ticket, and {@link Uploads} issues the lease.
 */
final class Subscribers {
    /** Children could take this share of the uplink, if all their spares were gone. */
    private static final double UPLINK_SHARE = 0.65;

    /** A small fleet may have only slow boxes. And each push holds a slot for two round trips, however small it is. */
    private static final int LEAST_PLACES = 4;

    private static final int MOST_PLACES = 16;

    /** What the subscribers need to know of the rest of the box. */
    interface Host {
        /** The chunks of this segment that the box can send. */
        int chunks(Reel reel, long segment);

        /** How many slots are free, or held by a lower rank. */
        int room(Rank rank);

        long uplinkBytesPerS();
    }

    private final HomeLink link;
    private final Host host;
    private final List<Subscriber> all = new ArrayList<>(0);

    Subscribers(HomeLink link, Host host) {
        this.link = link;
        this.host = host;
    }

    /**
     * @param isCarried whether the box has or is getting any of the guest's reel
     * @param relay null unless that is a channel
     */
    void onSubscribe(Guest guest, boolean isCarried, @Nullable Relay relay, SubscribeDecoder list) {
        long now = link.nowUs();
        Subscriber known = find(guest);
        Subscriber child = known != null ? known : new Subscriber(guest);
        child.renew(guest, list, now);
        // A run's child takes what it can get for a few seconds, and has no steady rate.
        child.bytesPerS = guest.isForCopy() && relay != null ? relay.bytesPerS() : 0;
        if (!isCarried || (known == null && guest.isForCopy() && !hasPlace(child))) {
            all.remove(child);
            guest.feed(false, 0, 0);
            return;
        } else if (known == null) {
            all.add(child);
        }
        if (relay != null) {
            child.tellWishes(relay, now);
        }
        link.env().wakeAt(now);
    }

    /** How many slots are kept from this guest's ticket, for children that have been called and rank no lower. */
    int keptFrom(Guest guest, Rank rank) {
        int kept = 0;
        for (Subscriber child : all) {
            Rank called = child.calledRank();
            if (called != null && child.guest.equals(guest)) {
                return 0;
            }
            kept += called != null && !rank.isAbove(called) ? 1 : 0;
        }
        return kept;
    }

    void onLeased(Guest guest, long segment, int chunks) {
        Subscriber child = find(guest);
        if (child != null) {
            child.onLeased(segment, chunks, link.nowUs());
        }
    }

    void onSlotFreed() {
        if (!all.isEmpty()) {
            link.env().wakeAt(link.nowUs());
        }
    }

    void onWake() {
        if (all.isEmpty()) {
            return;
        }
        long now = link.nowUs();
        all.removeIf(child -> child.isGone(now));
        int calls = 0;
        for (Subscriber child : all) {
            child.plan(host, now);
            calls += child.calledRank() == null ? 0 : 1;
        }
        for (Subscriber child = next(now); child != null && host.room(child.owedRank()) > calls; child = next(now)) {
            link.counters().increment(HomeCounter.PUSHES);
            child.call(now);
            calls++;
        }
        for (Subscriber child : all) {
            child.answer();
            link.env().wakeAt(child.wakeUs(now));
        }
    }

    private @Nullable Subscriber next(long nowUs) {
        Subscriber next = null;
        for (Subscriber child : all) {
            next = child.mayBeCalled(nowUs) && (next == null || child.goesBefore(next)) ? child : next;
        }
        return next;
    }

    private boolean hasPlace(Subscriber next) {
        double bytesPerS = next.bytesPerS;
        int taken = 0;
        for (Subscriber child : all) {
            bytesPerS += child.bytesPerS;
            taken += child.guest.isForCopy() ? 1 : 0;
        }
        return taken < LEAST_PLACES
                || (taken < MOST_PLACES && bytesPerS <= UPLINK_SHARE * (double) host.uplinkBytesPerS());
    }

    /** A child keeps its place under a new grant. */
    private @Nullable Subscriber find(Guest guest) {
        for (Subscriber child : all) {
            if (child.guest.isSameHolderAs(guest)) {
                return child;
            }
        }
        return null;
    }
}
