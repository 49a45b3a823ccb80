package hearthcast.server.control;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.daemon.admin.RouterLabel;
import hearthcast.protocol.message.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Whether one region's boxes can be reached, and carry anything, as its schedulers' metrics show. The dashboard's
 * verdict.js and alerts.yml judge by the same shares.
 */
public record FleetHealth(List<ServerStatus> schedulers) {
    /** Longer than a run, since a holder reports a good connection only when its run ends. */
    public static final Duration RECENT = Duration.ofMinutes(3);

    public static final String BOXES_OVERDUE = "scheduler_boxes_overdue";
    public static final String APART_FROM_ORIGINS = "scheduler_apart_from_origins";
    public static final String CONNECTED = "connected";
    public static final String UNREACHABLE = "unreachable";

    private static final String CONNECTIONS = "scheduler_recent_connections";
    private static final double LEAST_SUCCESS = 0.25;

    /** An ask that boxes meet is granted at least one. */
    private static final double LEAST_SEGMENTS_PER_ASK = 0.05;

    /** Fewer are what a few boxes that were switched off cause. */
    private static final int ENOUGH_CONNECTIONS = 20;

    /** Fewer are what a new title causes while it is being copied. */
    private static final int ENOUGH_ASKS = 100;

    /** Fewer are an operator trying out a cluster that has no boxes yet. */
    private static final int ENOUGH_ASKS_WITHOUT_BOXES = 20;

    public static FleetHealth of(RegionSpec region, ServerSurvey<ServerStatus> survey) {
        return new FleetHealth(region.schedulers().stream()
                .map(survey.answers()::get)
                .filter(Objects::nonNull)
                .toList());
    }

    /** Why the boxes carry next to nothing, unless they do, or nobody has asked them to. */
    public Optional<String> problem() {
        double tried = sum(CONNECTIONS);
        boolean areRejoining = sum("scheduler_uploads_resuming") > 0 && (boxes() > 0 || sum(BOXES_OVERDUE) == 0);
        if (sum("scheduler_uploads_off") > 0 || areRejoining) {
            return Optional.empty();
        }
        if (sum(APART_FROM_ORIGINS) > 0) {
            return Optional.of(
                    "A scheduler's boxes carry nothing: it shares neither IPv4 nor IPv6 with any origin. Give it or them a second `host`.");
        }
        if (tried >= ENOUGH_CONNECTIONS && sum(CONNECTIONS, CONNECTED) < LEAST_SUCCESS * tried) {
            return Optional.of("Most connections to boxes fail: the boxes have gone, or UDP between homes is blocked.");
        }
        double granted = sum("scheduler_recent_segments_granted");
        double asks = sum("scheduler_recent_asks_first");
        if (granted == 0 && boxes() > 0 && sum("scheduler_boxes_reachable") == 0) {
            return Optional.of("Boxes carry nothing: all are behind symmetric routers, without IPv6.");
        }
        if (asks >= ENOUGH_ASKS_WITHOUT_BOXES && boxes() == 0) {
            return Optional.of("Boxes carry nothing: viewers are asking, and none is lending.");
        }
        if (asks >= ENOUGH_ASKS && granted < LEAST_SEGMENTS_PER_ASK * asks) {
            return Optional.of("Boxes carry next to nothing: few that viewers can reach hold what they ask for.");
        }
        return Optional.empty();
    }

    /** The whole fleet, a line for each kind of router in it, and any homes that need an upgrade. */
    public List<String> summary() {
        List<String> lines = new ArrayList<>();
        if (boxes() == 0 && sum(CONNECTIONS) > 0) {
            lines.add("No box is lending now.");
        } else if (boxes() > 0) {
            lines.add("%,.0f boxes, %s of them reachable by most homes; %s in the last %d minutes."
                    .formatted(
                            boxes(),
                            percent(sum("scheduler_boxes_reachable"), boxes()),
                            success(sum(CONNECTIONS, CONNECTED), sum(CONNECTIONS)),
                            RECENT.toMinutes()));
        }
        for (Router router : RouterLabel.KINDS) {
            String kind = RouterLabel.of(router);
            double behind = sum("scheduler_router_boxes", kind);
            if (behind > 0 || sum(CONNECTIONS, kind) > 0) {
                lines.add("  %-15s  %,.0f boxes (%s); %s"
                        .formatted(
                                kind,
                                behind,
                                percent(behind, boxes()),
                                success(sum(CONNECTIONS, kind, CONNECTED), sum(CONNECTIONS, kind))));
            }
        }
        // An unanswered home tries one shard after another, and each counts it.
        DoubleSummaryStatistics strangers = schedulers.stream()
                .flatMap(status -> status.samples().stream())
                .filter(sample -> sample.name().equals("scheduler_homes_other_version"))
                .mapToDouble(ServerStatus.Sample::value)
                .summaryStatistics();
        if (strangers.getSum() > 0) {
            lines.add("Homes on another version of the protocol, which get no service: %,.0f%s in the last 2 minutes."
                    .formatted(
                            strangers.getMax(),
                            strangers.getSum() > strangers.getMax() ? " to %,.0f".formatted(strangers.getSum()) : ""));
        }
        return lines;
    }

    private double boxes() {
        return sum("scheduler_boxes");
    }

    private double sum(String metric, String... labelValues) {
        return ServerStatus.sum(schedulers, metric, labelValues);
    }

    private static String success(double connected, double tried) {
        return tried == 0
                ? "no connections reported"
                : "%s of %,.0f connections succeeded".formatted(percent(connected, tried), tried);
    }

    /** Never rounds up to 100%. */
    private static String percent(double part, double whole) {
        return (int) (100 * part / Math.max(1, whole)) + "%";
    }
}
