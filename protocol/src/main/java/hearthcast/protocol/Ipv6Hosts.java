package hearthcast.protocol;

import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * One stripe of the table behind IPv6 handles. Thread-safe.
 *
 * <p>A host's id is a hash of its address, so it is the same in every run and when a forgotten host returns. Hosts that
 * were only heard from wait in a short queue, where a flood pushes out nothing but its like. Hosts in use are kept until
 * they have long been idle; when there is no room for more, newcomers stay in the queue.
 */
final class Ipv6Hosts {
    static final int ID_BITS = 45;
    static final int STRIPES = 16;
    static final int MOST_STRANGERS = 256;
    static final long IDLE_US = 600_000_000;

    enum Standing {
        STRANGER,
        USED,
        LASTING
    }

    /** Comparable, so that addresses chosen to collide cost a hash map only a tree's depth. */
    record Host(long high, long low) implements Comparable<Host> {
        static final Host NONE = new Host(0, 0);
        private static final Comparator<Host> ORDER =
                Comparator.comparingLong(Host::high).thenComparingLong(Host::low);

        int stripe() {
            return Math.floorMod(hashCode(), STRIPES);
        }

        @Override
        public int compareTo(Host other) {
            return ORDER.compare(this, other);
        }
    }

    private static final class Entry {
        final Host host;
        final long id;
        Standing standing = Standing.STRANGER;
        int usedInPeriod;

        Entry(Host host, long id) {
            this.host = host;
            this.id = id;
        }
    }

    private final Map<Host, Entry> byHost = new HashMap<>();
    private final Map<Long, Entry> byId = new HashMap<>();
    private final ArrayDeque<Entry> newest = new ArrayDeque<>();
    private final Mac hash = new Mac().use(Key.ZERO);
    private int mostHosts = Integer.MAX_VALUE;
    private int period;
    private long periodBeganUs;

    synchronized long id(Host host, Standing standing) {
        Entry entry = byHost.get(host);
        if (entry == null) {
            entry = add(host);
        }
        use(entry, standing);
        return entry.id;
    }

    synchronized Host host(long id) {
        Entry entry = byId.get(id);
        if (entry == null) {
            return Host.NONE;
        }
        use(entry, Standing.USED);
        return entry.host;
    }

    synchronized void forgetIdle(long nowUs, int most) {
        mostHosts = most;
        if (nowUs - periodBeganUs >= IDLE_US) {
            byHost.values().removeIf(entry -> entry.standing == Standing.USED && entry.usedInPeriod != period);
            byId.values().removeIf(entry -> !byHost.containsKey(entry.host));
            period++;
            periodBeganUs = nowUs;
        }
    }

    private Entry add(Host host) {
        long id;
        int attempt = 0;
        do {
            id = (hash.cookie(host.high, host.low, attempt++) >>> (Long.SIZE - ID_BITS) & -STRIPES) | host.stripe();
        } while (byId.containsKey(id));
        Entry entry = new Entry(host, id);
        byHost.put(host, entry);
        byId.put(id, entry);
        newest.add(entry);
        if (newest.size() > MOST_STRANGERS) {
            Entry oldest = newest.remove();
            if (oldest.standing == Standing.STRANGER) {
                byHost.remove(oldest.host);
                byId.remove(oldest.id);
            }
        }
        return entry;
    }

    private void use(Entry entry, Standing standing) {
        entry.usedInPeriod = period;
        boolean hasRoom = standing == Standing.LASTING || byHost.size() - MOST_STRANGERS < mostHosts;
        if (hasRoom && standing.compareTo(entry.standing) > 0) {
            entry.standing = standing;
        }
    }
}
