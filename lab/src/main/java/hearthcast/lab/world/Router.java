package hearthcast.lab.world;

import hearthcast.lab.scenario.Scenario.Nat;
import hearthcast.protocol.Address;
import hearthcast.protocol.Scatter;
import java.util.Arrays;

/**
 * One home's address translation, or its IPv6 firewall. Only what the home sends opens or refreshes anything, and a
 * mapping that has been forgotten comes back on a new port. It belongs to the home's thread.
 */
final class Router {
    /** What {@link #portFor} gives when a packet is not let in. */
    static final int CLOSED = 0;

    private static final int FIRST_PORT = 16_384;
    private static final int PORTS = 49_152;
    private static final long UNUSED = Long.MIN_VALUE / 2;
    private static final long[] NONE = {};
    private static final int WORDS = 3;

    private final Nat kind;
    private final long timeoutUs;
    private long random;
    /** For each destination: its key, when the home last sent to it, and the public port. */
    private long[] entries = NONE;

    private long lastSentUs = UNUSED;
    private int port;
    private boolean moved;

    Router(Nat kind, long timeoutUs, long seed) {
        this.kind = kind;
        this.timeoutUs = timeoutUs;
        random = seed;
    }

    /** The home sends a packet. Returns the public port that it leaves from. */
    int send(long to, long nowUs) {
        int at = kind == Nat.CONE ? -1 : find(to);
        if (kind == Nat.SYMMETRIC) {
            port = at >= 0 && isLive(entries[at + 1], nowUs) ? (int) entries[at + 2] : drawPort();
        } else if (!isLive(lastSentUs, nowUs)) {
            port = drawPort();
        }
        lastSentUs = nowUs;
        if (kind != Nat.CONE) {
            at = at >= 0 ? at : vacancy(nowUs);
            entries[at] = key(to);
            entries[at + 1] = nowUs;
            entries[at + 2] = port;
        }
        return port;
    }

    /** The home has been sending to this address all along, in packets that are not modelled one by one. */
    void keepAlive(long to, long nowUs) {
        int at = find(to);
        if (at >= 0) {
            entries[at + 1] = nowUs;
        }
        lastSentUs = nowUs;
    }

    /** The public port at which a packet from this address is let in, or {@link #CLOSED}. */
    int portFor(long from, long nowUs) {
        if (kind == Nat.CONE) {
            return isLive(lastSentUs, nowUs) ? port : CLOSED;
        }
        int at = find(from);
        return at >= 0 && isLive(entries[at + 1], nowUs) ? (int) entries[at + 2] : CLOSED;
    }

    /** Forgets everything. The port changes, and half of the time the address does too. */
    void rebind() {
        entries = NONE;
        lastSentUs = UNUSED;
        moved ^= draw() < 0;
    }

    /** Whether it has the second of its two public addresses. */
    boolean hasMoved() {
        return moved;
    }

    private boolean isLive(long sentUs, long nowUs) {
        return nowUs - sentUs < timeoutUs;
    }

    private long key(long address) {
        return kind == Nat.RESTRICTED ? Address.of(Address.ipv4(address), 0) : address;
    }

    private int find(long address) {
        long key = key(address);
        for (int at = 0; at < entries.length; at += WORDS) {
            if (entries[at] == key) {
                return at;
            }
        }
        return -1;
    }

    private int vacancy(long nowUs) {
        int length = entries.length;
        for (int at = 0; at < length; at += WORDS) {
            if (!isLive(entries[at + 1], nowUs)) {
                return at;
            }
        }
        entries = Arrays.copyOf(entries, (length / WORDS * 3 / 2 + 2) * WORDS);
        for (int at = length; at < entries.length; at += WORDS) {
            entries[at + 1] = UNUSED;
        }
        return length;
    }

    /** Never the last one again. */
    private int drawPort() {
        return FIRST_PORT + Math.floorMod(port - FIRST_PORT + 1 + Math.floorMod(draw(), PORTS - 1), PORTS);
    }

    private long draw() {
        return Scatter.mix(++random);
    }
}
