package hearthcast.core.cap;

import java.util.Map;

/**
 * What each <em>sender</em> may send homes without any origin's word. A sender is a shard, or a replica of control or the
 * ledger. Floors lie within the origins' part of the cap. A large one costs content while its sender is dead, and a small one
 * holds placement back while origins are. See journal/reserving-egress.md.
 *
 * @param originsBytesPerS the origins' part
 * @param bySender in bytes a second, the most that each may take for its floor
 */
public record Floors(long originsBytesPerS, Map<Long, Long> bySender) {
    public static final Floors NONE = new Floors(0, Map.of());

    /** The floor under a cap of 0, which stops content from central and leaves all to boxes. */
    public static final long UNLIMITED = 1L << 40;

    /** One large answer with its notices. With the next two, this lets two schedulers keep a cap of 0.2 Mbps. */
    public static final long LEAST_OF_SHARD = 2_700;

    /** A handshake must fit. */
    public static final long LEAST_OF_CONTROL = 2_400;

    /** Answers to two batches of receipts. */
    public static final long LEAST_OF_LEDGER = 300;

    /** So schedulers have 8% to 10% of a large cap. Simulated evenings need 1%, and storms 4% to 10% once they have begun. */
    private static final int TIMES_DIRECTORY_SHARE = 5;

    /** Under a small cap the directory's least shares are large, and a dead sender must not cost more than this part. */
    private static final int SCHEDULER_DIVISOR = 9;

    private static final int CONTROL_DIVISOR = 32;

    /** Answers to receipts take about a thousandth of the cap, at the sizing page's rates. */
    private static final int LEDGER_DIVISOR = 400;

    /** Of one of so many shards in a scheduler, with this share for the directory, among so many schedulers. */
    public static long ofShard(long capBytesPerS, long directoryBytesPerS, int shards, int schedulers) {
        long most = capBytesPerS / Math.max(SCHEDULER_DIVISOR, 3 * schedulers);
        return floor(capBytesPerS, LEAST_OF_SHARD, Math.min(TIMES_DIRECTORY_SHARE * directoryBytesPerS, most) / shards);
    }

    public static long ofControl(long capBytesPerS, long directoryBytesPerS) {
        long most = capBytesPerS / CONTROL_DIVISOR;
        return floor(capBytesPerS, LEAST_OF_CONTROL, Math.min(TIMES_DIRECTORY_SHARE * directoryBytesPerS, most));
    }

    public static long ofLedger(long capBytesPerS, int groups) {
        return floor(capBytesPerS, LEAST_OF_LEDGER, capBytesPerS / LEDGER_DIVISOR / groups);
    }

    /** Otherwise the cap is too small to be kept. */
    public boolean fit() {
        return sum() <= originsBytesPerS;
    }

    /** The part of every floor that an origin with this share answers for. */
    double partOf(long shareBytesPerS) {
        return (double) shareBytesPerS / (double) Math.max(1, Math.max(originsBytesPerS, sum()));
    }

    private long sum() {
        return bySender.values().stream().mapToLong(Long::longValue).sum();
    }

    private static long floor(long capBytesPerS, long least, long usual) {
        return capBytesPerS == 0 ? UNLIMITED : Math.max(least, usual);
    }
}
