package hearthcast.server.health;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.Server;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A finding that homes are being failed.
 *
 * @param name a server's, or for refusals a region's
 * @param port such as {@code udp/7200}, or empty for refusals
 * @param share of the homes that need it, counted by network
 */
public record Failing(String name, Cause cause, String port, double share) {
    /** The gauge in which control's leader gives each. */
    static final String METRIC = "homes_failed_share";

    public enum Cause {
        UNREACHABLE("get no answer at %s; check firewalls, routes and its `host`"),
        HELD_BACK(
                "could not fetch from %s, so other origins have its share; check firewalls and routes, and restart it to try it at once"),
        SLOW("get far less from %s than from other origins, and keep away; check its line and its host"),
        UPLOADS_LOST(
                "connect to %s, but what it sends does not arrive; check the way to them for a smaller MTU, and that ICMP gets back"),
        ANSWERS_LOST(
                "get no answer at %s, though it answers them; check firewalls and address translation on the way back"),
        SENDS_FAIL("get no answer at %s, since its host will not send datagrams; check its own firewall and routes"),
        RECEIPTS_WAIT("go unpaid, since receipts that reach %s do not commit; check the group's disks and links"),
        OVER_CAP(
                "get no answer at %s, since the cap leaves no room for its answers; raise the cap, or check that it reaches the origins by UDP"),
        CAP_FULL("are refused: boxes cannot send it, and central is at its cap"),
        UNDELIVERED(
                "are refused: boxes cannot send it, and what origins send does not arrive; check the way from them"),
        REFUSED("are refused, though central has room");

        private final String words;

        Cause(String words) {
            this.words = words;
        }

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The findings among these servers' metrics, the worst first. A cause that only a later release knows is left out. */
    public static List<Failing> among(Collection<ServerStatus> servers) {
        return servers.stream()
                .filter(server -> server.sum("replica_leader") > 0)
                .flatMap(server -> server.samples().stream())
                .filter(sample -> sample.name().equals(METRIC))
                .flatMap(sample -> Stream.of(Cause.values())
                        .filter(cause -> cause.label().equals(sample.labels().get("cause")))
                        .map(cause -> new Failing(
                                sample.labels().getOrDefault("failing", ""),
                                cause,
                                sample.labels().getOrDefault("port", ""),
                                sample.value())))
                .sorted(Comparator.comparingDouble((Failing one) -> -one.share).thenComparing(Failing::name))
                .toList();
    }

    /** The {@link #detail} of each that names this server. */
    public static List<String> of(Server server, List<Failing> findings) {
        return findings.stream()
                .filter(finding -> !finding.isOfViewers() && finding.name.equals(server.name()))
                .map(Failing::detail)
                .toList();
    }

    public boolean isOfViewers() {
        return cause == Cause.CAP_FULL || cause == Cause.UNDELIVERED || cause == Cause.REFUSED;
    }

    /** For beside its name. */
    public String detail() {
        return Math.round(100 * share)
                + (isOfViewers() ? "% of viewers " : "% of the homes that need it ")
                + cause.words.formatted(port);
    }

    public String sentence() {
        return (isOfViewers() ? "In " + name + ", " : name + ": ") + detail();
    }

    List<String> labels() {
        return List.of("failing", name, "cause", cause.label(), "port", port);
    }
}
