package hearthcast.server.scheduler;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.core.catalog.Title;
import hearthcast.core.scheduler.Cutting;
import java.util.Collection;

/**
 * Which new titles get parity. Programs before 0.7.0 reject such a title's segments, and signing them takes four times as long.
 * So only one that some region's boxes may hold in slivers does, and only while no such program is known of. See journal/slivers.md.
 *
 * @param aboveKbps infinite if none does
 */
public record ParityGate(double aboveKbps) {
    static final String OLD_HOMES = "scheduler_old_homes";
    static final String SLIVERS_ABOVE_KBPS = "scheduler_slivers_above_kbps";

    /** By a survey of all the cluster's servers. One that is silent may be old, or know of an old home. */
    public static ParityGate of(ServerSurvey<ServerStatus> survey) {
        Collection<ServerStatus> servers = survey.answers().values();
        boolean isSafe = survey.failures().isEmpty()
                && servers.stream().allMatch(server -> server.has(ServerStatus.TAKES_PARITY))
                && ServerStatus.sum(servers, OLD_HOMES) == 0;
        return new ParityGate(servers.stream()
                .flatMap(server -> server.samples().stream())
                .filter(sample -> isSafe && sample.name().equals(SLIVERS_ABOVE_KBPS) && sample.value() > 0)
                .mapToDouble(ServerStatus.Sample::value)
                .min()
                .orElse(Double.POSITIVE_INFINITY));
    }

    /** Whether the title has any track that could be held in slivers. If not, no server need be asked. */
    public static boolean concerns(Title title) {
        return Cutting.kbps(title) > 0 && !title.nonce().isNone();
    }

    public boolean admits(Title title) {
        return concerns(title) && Cutting.kbps(title) > aboveKbps;
    }
}
