package hearthcast.transport.net;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Counts a home's routers, up to the one that has its public address, as traceroute would. The probes go to that very
 * address, so none leaves the home's own side of it. Linux only.
 */
final class RouterCount implements AutoCloseable {
    /** A carrier's NAT may lie several hops into its network. */
    static final int MOST = 16;

    private static final int USUAL_HOPS = 64;

    enum Fate {
        UNKNOWN,
        DIED_ON_THE_WAY,
        ARRIVED
    }

    /** One datagram with so many hops to live. */
    interface Probe {
        Fate fate();

        default void close() {}
    }

    private final Probe unlimited;
    private final List<Probe> byHops = new ArrayList<>();

    /** The unlimited probe leaves first, since a router answers only the first few. */
    RouterCount(IntFunction<Probe> send) {
        unlimited = send.apply(USUAL_HOPS);
        for (int hops = 1; hops <= MOST; hops++) {
            byHops.add(send.apply(hops));
        }
    }

    /** Where no probe can be sent. */
    static RouterCount unanswered() {
        return new RouterCount(_ -> () -> Fate.UNKNOWN);
    }

    /** By the answers so far. Any router may keep silent, and one that rejects everything says nothing of distance. */
    int routers() {
        int routers = 1;
        for (int hops = 1; hops <= MOST; hops++) {
            Fate fate = byHops.get(hops - 1).fate();
            if (fate == Fate.ARRIVED) {
                return hops;
            } else if (fate == Fate.DIED_ON_THE_WAY) {
                routers = hops + 1;
            }
        }
        return unlimited.fate() == Fate.DIED_ON_THE_WAY ? 1 : routers;
    }

    @Override
    public void close() {
        unlimited.close();
        byHops.forEach(Probe::close);
    }
}
