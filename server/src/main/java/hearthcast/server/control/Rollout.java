package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Pause;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.Restarts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a version of the directory is not in force. Every command that changes something, and {@code status}, judges by this.
 *
 * @param lagging servers that answer but do not keep to it, and why
 * @param silent servers that do not answer, and so may be down or only cut off
 * @param older servers of 0.6.0, which take a version whole but ignore the settings that they do not know
 */
public record Rollout(SequencedMap<Server, String> lagging, List<Server> silent, List<Server> older) {
    /** The fault of a server that has the version, but other addresses. */
    public static final String NEEDS_RESTART = "needs a restart, with the new cluster.toml";

    static final String VERSION = "directory_version";

    /** An origin's version, counting only those whose purges have left its disk. */
    private static final String SWEPT_VERSION = "origin_swept_version";

    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PAUSE = Duration.ofMillis(50);

    /** Waits for servers that answer, until they have this version or a later one of control's. */
    public static Rollout await(AdminClient client, List<Server> servers, long version, Duration limit)
            throws IOException {
        long untilNs = System.nanoTime() + limit.toNanos();
        List<Server> silent = new ArrayList<>();
        Map<Server, ServerStatus> latest = new HashMap<>();
        List<Server> asked = servers;
        List<Server> controls = new ArrayList<>(servers);
        controls.removeIf(server -> server.role() != Role.CONTROL);
        while (true) {
            Map<Server, ServerStatus> answers =
                    ServerSurvey.of(client, asked, TIMEOUT).answers();
            asked.stream().filter(server -> !answers.containsKey(server)).forEach(silent::add);
            controls.removeAll(silent);
            latest.putAll(answers);
            boolean anyIsLater = answers.values().stream().anyMatch(status -> status.sum(VERSION) > (double) version);
            long atControl = anyIsLater ? versionAtControl(ServerSurvey.of(client, controls, TIMEOUT)) : version;
            SequencedMap<Server, String> lagging = new LinkedHashMap<>();
            for (Server server : asked) {
                ServerStatus status = answers.get(server);
                String fault = status == null ? null : fault(status, version, atControl);
                if (fault != null) {
                    lagging.put(server, fault);
                }
            }
            if (lagging.isEmpty() || System.nanoTime() - untilNs >= 0) {
                return new Rollout(
                        lagging,
                        silent,
                        servers.stream()
                                .filter(server -> latest.containsKey(server)
                                        && !latest.get(server).has(ServerStatus.TAKES_PARITY))
                                .toList());
            }
            asked = List.copyOf(lagging.keySet());
            Pause.of(PAUSE);
        }
    }

    /** The newest that any control replica in the survey has signed, or 0. */
    public static long versionAtControl(ServerSurvey<ServerStatus> survey) {
        return survey.answers().entrySet().stream()
                .filter(answer -> answer.getKey().role() == Role.CONTROL)
                .mapToLong(answer -> (long) answer.getValue().sum(VERSION))
                .max()
                .orElse(0);
    }

    /** Lagging and silent servers alike. */
    public List<Server> missing() {
        return Stream.concat(lagging.keySet().stream(), silent.stream()).toList();
    }

    private static @Nullable String fault(ServerStatus status, long version, long atControl) {
        long theirs = (long) status.sum(VERSION);
        if (theirs < version) {
            return theirs == 0 ? "has no directory yet" : "has an older directory than control's";
        }
        if (atControl >= version && theirs > atControl) {
            return "has a directory that control does not know, and ignores control's";
        }
        if (status.has(DirectorySync.STORED_VERSION) && status.sum(DirectorySync.STORED_VERSION) < (double) version) {
            return "has not stored it, and would forget it in a restart";
        }
        if (status.has(SWEPT_VERSION) && status.sum(SWEPT_VERSION) < (double) version) {
            return "is still deleting purged titles";
        }
        return status.sum(Restarts.NEEDED) > 0 ? NEEDS_RESTART : null;
    }
}
