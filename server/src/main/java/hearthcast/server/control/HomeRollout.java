package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.common.process.Pause;
import hearthcast.server.directory.DirectorySupply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Where a version of the directory has not reached the homes that are told of changes.
 *
 * @param behind schedulers with homes that are in touch, but have not said that they act on it
 * @param bereft schedulers with homes that fell silent first, and so may be off or only cut off
 * @param silent schedulers that fell silent themselves, and whose homes were not waited for
 */
public record HomeRollout(List<Server> behind, List<Server> bereft, List<Server> silent) {
    private static final Duration TIMEOUT = Duration.ofSeconds(6);
    private static final Duration SERVERS_LIMIT = Duration.ofSeconds(3);
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** Waits for the servers, and then for the homes of the schedulers that answer. Other homes are given the least time that a poll takes. */
    static HomeRollout await(AdminClient client, List<Server> servers, long version, Duration limit)
            throws IOException {
        List<Server> silent = new ArrayList<>(
                Rollout.await(client, servers, version, SERVERS_LIMIT).silent());
        long untilNs = System.nanoTime() + limit.toNanos();
        List<Server> behind = new ArrayList<>(servers);
        behind.removeIf(server -> server.role() != Role.SCHEDULER || silent.contains(server));
        silent.removeIf(server -> server.role() != Role.SCHEDULER);
        List<Server> bereft = new ArrayList<>();
        for (Duration pause = Duration.ofMillis(DirectoryOffer.MIN_POLL_MS * 3 / 2);
                !behind.isEmpty() && System.nanoTime() - untilNs < 0;
                pause = PAUSE) {
            Pause.of(pause);
            Map<Server, ServerStatus> answers =
                    ServerSurvey.of(client, behind, TIMEOUT).answers();
            behind.stream().filter(scheduler -> !answers.containsKey(scheduler)).forEach(silent::add);
            behind.removeAll(silent);
            answers.forEach((scheduler, status) -> {
                if (hasReached(status, version)) {
                    behind.remove(scheduler);
                    if (status.sum(DirectorySupply.VERSION_MISSED) >= (double) version) {
                        bereft.add(scheduler);
                    }
                }
            });
        }
        return new HomeRollout(behind, bereft, silent);
    }

    private static boolean hasReached(ServerStatus status, long version) {
        return !status.has(DirectorySupply.VERSION_AT_WATCHERS)
                || status.sum(DirectorySupply.VERSION_AT_WATCHERS) >= (double) version;
    }
}
