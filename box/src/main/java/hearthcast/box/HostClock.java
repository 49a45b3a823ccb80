package hearthcast.box;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.TimeZone;
import java.util.function.Supplier;

/** The household's time. A host is often given its zone after the box has started, as by a first-run wizard or DHCP. Thread-safe. */
final class HostClock extends Clock {
    private final Supplier<ZoneId> hosts;
    private volatile ZoneId zone;

    /** False where the JVM was started with another zone than the host's, which then stays. */
    private final boolean follows;

    HostClock() {
        this(ZoneId.systemDefault(), HostClock::askHost);
    }

    HostClock(ZoneId atStart, Supplier<ZoneId> hosts) {
        this.hosts = hosts;
        zone = atStart;
        follows = hosts.get().equals(atStart);
    }

    /** Reads the host's files. */
    void review() {
        if (follows) {
            zone = hosts.get();
        }
    }

    /** The JDK knows every way of setting a zone, but looks only when it has no default. */
    static synchronized ZoneId askHost() {
        TimeZone before = TimeZone.getDefault();
        System.clearProperty("user.timezone");
        TimeZone.setDefault(null);
        ZoneId found = ZoneId.systemDefault();
        TimeZone.setDefault(before);
        return found;
    }

    @Override
    public ZoneId getZone() {
        return zone;
    }

    @Override
    public Clock withZone(ZoneId other) {
        return Clock.system(other);
    }

    @Override
    public Instant instant() {
        return Instant.now();
    }

    @Override
    public long millis() {
        return System.currentTimeMillis();
    }
}
