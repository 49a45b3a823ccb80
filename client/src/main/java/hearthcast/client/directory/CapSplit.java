package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;

/**
 * The cap, divided among origins. A share falls at once, but what it gave up stays {@code held} until its origin has
 * confirmed the fall. Other shares rise only into what nobody holds, so origins that act on different versions of the
 * directory never together pass the cap, or the earlier cap while a cut is on its way.
 */
public record CapSplit(long bytesPerS, List<Share> shares) {
    public static final CapSplit NONE = new CapSplit(0, List.of());

    /**
     * One origin's part, in bytes a second.
     *
     * @param held the most that the origin may still believe it has been granted
     * @param loweredInVersion the directory that last lowered {@code granted}
     * @param moving it is held for the origin's former address, and nothing is granted until the new one has confirmed
     */
    public record Share(
            long granted,
            long held,
            long loweredInVersion,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean moving) {
        Share(long granted, long held, long loweredInVersion) {
            this(granted, held, loweredInVersion, false);
        }
    }

    public CapSplit {
        shares = List.copyOf(shares);
    }

    /** Heads for equal shares of a new cap, among as many origins as before or more. */
    public CapSplit change(long capBytesPerS, int origins, long version) {
        long target = capBytesPerS / origins;
        List<Share> next = new ArrayList<>();
        for (int origin = 0; origin < origins; origin++) {
            Share share = origin < shares.size() ? shares.get(origin) : new Share(0, 0, version);
            next.add(share.granted > target ? new Share(target, share.held, version) : share);
        }
        return raise(capBytesPerS, next);
    }

    /** The former address could start again on its share, for as long as most witnesses do not know of the move. */
    public CapSplit move(int origin, long version) {
        List<Share> next = new ArrayList<>(shares);
        long held = shares.get(origin).held;
        next.set(origin, new Share(0, held, version, held > 0));
        return new CapSplit(bytesPerS, next);
    }

    /** This split, given that origins may still be keeping to another. */
    public CapSplit alsoHeld(CapSplit other, long version) {
        List<Share> next = new ArrayList<>(shares);
        for (int origin = 0; origin < other.shares.size(); origin++) {
            if (origin == next.size()) {
                next.add(new Share(0, 0, version));
            }
            Share theirs = other.shares.get(origin);
            Share ours = next.get(origin);
            next.set(
                    origin,
                    new Share(
                            Math.min(ours.granted, theirs.granted),
                            Math.max(ours.held, theirs.held),
                            version,
                            ours.moving || theirs.moving));
        }
        return new CapSplit(bytesPerS, next);
    }

    /** The origin has stored this version of the directory and keeps to its share in it. */
    public CapSplit confirm(int origin, long version) {
        Share share = shares.get(origin);
        if (version < share.loweredInVersion) {
            return this;
        }
        List<Share> next = new ArrayList<>(shares);
        next.set(origin, new Share(share.granted, share.granted, share.loweredInVersion));
        return raise(bytesPerS, next);
    }

    /** The most that all origins may be sending. It is above the cap only until a cut has been confirmed. */
    public long heldBytesPerS() {
        return shares.stream().mapToLong(Share::held).sum();
    }

    private static CapSplit raise(long capBytesPerS, List<Share> shares) {
        long target = capBytesPerS / shares.size();
        long held = shares.stream().mapToLong(Share::held).sum();
        for (int origin = 0; origin < shares.size(); origin++) {
            Share share = shares.get(origin);
            long granted = Math.min(target, capBytesPerS - (held - share.held));
            if (granted > share.granted && !share.moving) {
                shares.set(origin, new Share(granted, Math.max(granted, share.held), share.loweredInVersion));
                held += Math.max(0, granted - share.held);
            }
        }
        return new CapSplit(capBytesPerS, shares);
    }
}
