package hearthcast.server.directory;

import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.transport.net.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/** An origin's part of the {@link ReplicaEgress}, which it makes up for over the next half second, or the next second if it has too little room. Thread-safe. */
public final class Dues {
    static final String ROUTE = "/shares/dues";
    private static final long OVER_US = 500_000;

    private record Due(int bytes, long untilUs) {}

    private final Deque<Due> dues = new ArrayDeque<>();
    private long totalBytes;
    private double arrearsBytes;
    private long unpaidBytesPerS;
    private long askedUs;

    public void serve(AdminServer admin) {
        admin.route("POST", ROUTE, Access.SERVER, 0, request -> {
            add(Math.clamp(request.number("bytes"), 0, Integer.MAX_VALUE), Loop.nowUs());
            return AdminReply.empty();
        });
        admin.metrics()
                .counter(
                        "origin_dues_bytes",
                        "Its part of what replicas sent homes for enrolment and receipts.",
                        this::totalBytes);
    }

    /** What the origin has to leave unused until it asks again, out of the most that it can. */
    public synchronized long bytesPerS(long mostBytesPerS, long nowUs) {
        arrearsBytes = Math.clamp(
                arrearsBytes + (double) unpaidBytesPerS * (double) (nowUs - askedUs) / 1e6,
                0,
                (double) mostBytesPerS * OVER_US / 1e6);
        askedUs = nowUs;
        dues.removeIf(due -> nowUs >= due.untilUs);
        long owed = dues.stream().mapToLong(Due::bytes).sum() * 1_000_000 / OVER_US;
        long paid = arrearsBytes > 0 ? mostBytesPerS : Math.min(owed, mostBytesPerS);
        unpaidBytesPerS = owed - paid;
        return paid;
    }

    synchronized void add(int bytes, long nowUs) {
        dues.add(new Due(bytes, nowUs + OVER_US));
        totalBytes += bytes;
    }

    private synchronized long totalBytes() {
        return totalBytes;
    }
}
