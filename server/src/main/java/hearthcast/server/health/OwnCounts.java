package hearthcast.server.health;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.Server;
import hearthcast.client.health.Subject.Service;
import hearthcast.daemon.ServerSockets;
import hearthcast.protocol.Times;
import hearthcast.server.health.Failing.Cause;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What the servers that homes blame have counted themselves, since they were last seen to be down. One thread owns it. */
final class OwnCounts {
    /** A viewer fetches several segments in this time. */
    private static final long SHORT_MS = 8_000;

    /** A box submits once, and a frozen player tries again, within this time. */
    private static final long LONG_MS = 30_000;

    /** A hidden origin takes up no ticket, or one in 30 s from each of its homes. Chance spreads homes far more evenly. */
    private static final double IDLE_SHARE = 0.25;

    /** Players that are being refused leave gaps, so a cap that is too small is not used in full. */
    private static final double FULL_SHARE = 0.75;

    private static final String SHARE = "origin_cap_bytes_per_second";
    private static final String ENROLLED = "control_enrolled";
    private static final String DROPPED = "reserved_dropped_bytes";
    private static final String UPLOADS = "origin_uploads";
    private static final String REPLIES = "directory_replies";
    private static final String SENT = "origin_egress_bytes";

    private record Reading(long atMs, ServerStatus status) {}

    private final Map<Server, Deque<Reading>> readings = new HashMap<>();
    private final Map<Server, Long> sinceMs = new HashMap<>();
    private long enrolledMs = Times.LONG_AGO;

    /** Forgets any server that is not among these, or not at work. */
    void add(Map<Server, ServerStatus> answers, long nowMs) {
        readings.entrySet().removeIf(known -> {
            ServerStatus now = answers.get(known.getKey());
            return now == null
                    || !now.isAtWork()
                    || startOf(now) != startOf(known.getValue().getLast().status);
        });
        sinceMs.keySet().retainAll(readings.keySet());
        answers.forEach((server, status) -> {
            if (status.isAtWork()) {
                sinceMs.putIfAbsent(server, nowMs);
                Deque<Reading> own = readings.computeIfAbsent(server, _ -> new ArrayDeque<>());
                if (!own.isEmpty()
                        && status.sum(ENROLLED) > own.getLast().status.sum(ENROLLED)) {
                    enrolledMs = nowMs;
                }
                own.addLast(new Reading(nowMs, status));
                long keptMs = own.stream()
                        .mapToLong(Reading::atMs)
                        .filter(atMs -> nowMs - atMs >= LONG_MS)
                        .max()
                        .orElse(Times.LONG_AGO);
                own.removeIf(old -> old.atMs < keptMs);
            }
        });
    }

    /**
     * From when on complaints count, which is since some server of the post has been seen at work. Homes that enrol say nothing, so
     * those that cannot are heeded only once none has for a while.
     */
    long heedsFromMs(Post post) {
        long atWorkMs = post.servers().stream()
                .mapToLong(server -> sinceMs.getOrDefault(server, Times.NEVER))
                .min()
                .orElse(Times.NEVER);
        return post.service() == Service.ENROLMENT ? Math.max(atWorkMs, enrolledMs) + LONG_MS : atWorkMs;
    }

    /** When its process started, or NaN if it does not answer. */
    double startOf(Server server) {
        return last(server).mapToDouble(OwnCounts::startOf).findAny().orElse(Double.NaN);
    }

    /** Whether they bear out that the post serves next to nobody, or for play that there is a shortage. */
    boolean bearOut(Post post, List<Server> origins) {
        List<Server> servers = post.servers();
        return switch (post.service()) {
            case PLAY -> isCapFull(servers) || rate(servers, SHORT_MS, "origin_leases_shed") > 0 || losesAll(servers);
            case SHARD -> now(servers, "scheduler_boxes", Integer.toString(post.shard())) == 0;
            // A replica whose answers are lost counts all that a sound one does.
            case ENROLMENT, REPLICA -> true;
            case DIRECTORY -> rate(servers, LONG_MS, "directory_egress_bytes") == 0 || repliesOnlyByDatagram(servers);
            case LEDGER ->
                receiptsWait(servers) || isOverCap(post) || rate(servers, LONG_MS, "ledger_receipts_credited") == 0;
            case ORIGIN ->
                hasHadShare(servers.getFirst()) && (isIdle(servers.getFirst(), origins) || losesAll(servers));
        };
    }

    /** The likeliest, given that homes are failed. */
    Cause cause(Post post, boolean isBorneOut) {
        List<Server> servers = post.servers();
        String shard = Integer.toString(post.shard());
        if (isOverCap(post)) {
            return Cause.OVER_CAP;
        }
        return switch (post.service()) {
            case PLAY -> isCapFull(servers) ? Cause.CAP_FULL : losesAll(servers) ? Cause.UNDELIVERED : Cause.REFUSED;
            case ORIGIN -> losesAll(servers) ? Cause.UPLOADS_LOST : Cause.UNREACHABLE;
            case DIRECTORY, ENROLMENT -> Cause.UNREACHABLE;
            case REPLICA -> ofDatagrams(growth(servers, ServerSockets.UNSENT), 0);
            case SHARD ->
                ofDatagrams(
                        growth(servers, ServerSockets.UNSENT, "shard-" + shard),
                        isBorneOut ? growth(servers, "scheduler_asks", shard) : 0);
            case LEDGER ->
                receiptsWait(servers)
                        ? Cause.RECEIPTS_WAIT
                        : ofDatagrams(
                                growth(servers, ServerSockets.UNSENT),
                                isBorneOut ? growth(servers, "ledger_egress_bytes") : 0);
        };
    }

    /** Whether it answers, and would take requests. */
    boolean lends(Server origin) {
        return now(List.of(origin), "origin_lending") > 0;
    }

    /** Zero until it has been read for long enough. */
    double uploadsPerS(Server origin) {
        double rate = rate(List.of(origin), SHORT_MS, UPLOADS);
        return Double.isNaN(rate) ? 0 : rate;
    }

    private static Cause ofDatagrams(double unsent, double answered) {
        return unsent > 0 ? Cause.SENDS_FAIL : answered > 0 ? Cause.ANSWERS_LOST : Cause.UNREACHABLE;
    }

    /** Whether it has turned homes away for want of room under the cap. */
    private boolean isOverCap(Post post) {
        List<Server> servers = post.servers();
        String shard = Integer.toString(post.shard());
        double turnedAway = switch (post.service()) {
            case PLAY, ORIGIN -> 0;
            case DIRECTORY -> growth(servers, "directory_refused");
            case ENROLMENT -> growth(servers, DROPPED);
            case SHARD -> growth(servers, DROPPED, shard) + growth(servers, "scheduler_asks_over_cap", shard);
            case LEDGER, REPLICA -> growth(servers, DROPPED) + growth(servers, "ledger_over_cap");
        };
        return turnedAway > 0;
    }

    /** A scheduler sends homes to its TCP port when that has been idle for half this time. */
    private boolean repliesOnlyByDatagram(List<Server> scheduler) {
        return rate(scheduler, LONG_MS, REPLIES, "datagram") > 0 && rate(scheduler, LONG_MS, REPLIES, "http") == 0;
    }

    private boolean receiptsWait(List<Server> group) {
        return now(group, "ledger_lag_seconds") > 1
                || growth(group, "ledger_uncommitted") + growth(group, "ledger_shed") > 0;
    }

    private boolean isCapFull(List<Server> origins) {
        return rate(origins, SHORT_MS, "origin_leases_over_backlog") > 0
                || rate(origins, SHORT_MS, SENT) + now(origins, "origin_placement_bytes_per_second")
                        >= FULL_SHARE * now(origins, SHARE);
    }

    /**
     * Uploads alone do not tell, since a liar can take up many tiny ones at another origin. Nor do bytes alone, since an origin that
     * serves no home still sends some.
     */
    private boolean isIdle(Server origin, List<Server> origins) {
        return rate(List.of(origin), SHORT_MS, UPLOADS) == 0
                || (isFarBehind(origin, origins, UPLOADS) && isFarBehind(origin, origins, SENT));
    }

    /**
     * Whether they send, and nothing arrives. A liar can lose as many uploads as he likes, but cannot keep other homes' from being
     * delivered. An origin that cannot tell counts none as lost.
     */
    private boolean losesAll(List<Server> origins) {
        return growth(origins, "origin_uploads_lost") > 0 && rate(origins, LONG_MS, "origin_uploads_delivered") == 0;
    }

    private boolean isFarBehind(Server origin, List<Server> origins, String counter) {
        double highest = origins.stream()
                .mapToDouble(other -> rate(List.of(other), SHORT_MS, counter))
                .filter(rate -> !Double.isNaN(rate))
                .max()
                .orElse(0);
        return rate(List.of(origin), SHORT_MS, counter) <= IDLE_SHARE * highest;
    }

    /** Without one it is idle anyway. */
    private boolean hasHadShare(Server origin) {
        Deque<Reading> own = readings.get(origin);
        return own != null
                && own.stream()
                        .filter(reading -> own.getLast().atMs - reading.atMs <= SHORT_MS + Judge.ROUND_MS)
                        .allMatch(reading -> reading.status.sum(SHARE) > 0);
    }

    private double now(List<Server> servers, String gauge, String... labels) {
        return ServerStatus.sum(servers.stream().flatMap(this::last).toList(), gauge, labels);
    }

    /** Over all that is kept. */
    private double growth(List<Server> servers, String counter, String... labels) {
        return of(servers)
                .mapToDouble(own -> own.getLast().status.sum(counter, labels)
                        - own.getFirst().status.sum(counter, labels))
                .sum();
    }

    /** A second, over at least so long. NaN unless each of those that answer has been read for that long, and any does. */
    private double rate(List<Server> servers, long overMs, String counter, String... labels) {
        return of(servers)
                .mapToDouble(own -> own.reversed().stream()
                        .filter(then -> own.getLast().atMs - then.atMs >= overMs)
                        .findFirst()
                        .map(then -> (own.getLast().status.sum(counter, labels) - then.status.sum(counter, labels))
                                * 1e3
                                / (double) (own.getLast().atMs - then.atMs))
                        .orElse(Double.NaN))
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }

    private Stream<Deque<Reading>> of(Collection<Server> servers) {
        return servers.stream().map(readings::get).filter(Objects::nonNull);
    }

    private Stream<ServerStatus> last(Server server) {
        return of(List.of(server)).map(own -> own.getLast().status);
    }

    private static double startOf(ServerStatus status) {
        return status.sum("start_time_seconds");
    }
}
