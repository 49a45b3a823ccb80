package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells when the last replica of 0.6.0 has gone, so that the log may have what it cannot apply. */
final class Upgrade {
    /** A gauge: the newest {@link ControlEntry#FORMAT} that a replica can apply. */
    static final String FORMAT = "control_log_format";

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private Upgrade() {}

    /** Why not, or null. A silent replica may be of either release. */
    static @Nullable String awaited(AdminClient client, List<Server> replicas) {
        Map<Server, ServerStatus> answers =
                ServerSurvey.of(client, replicas, TIMEOUT).answers();
        String names = replicas.stream()
                .filter(replica -> Stream.ofNullable(answers.get(replica))
                        .noneMatch(status -> status.sum(FORMAT) >= ControlEntry.FORMAT))
                .map(Server::name)
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? null : names + " must answer, and run this release";
    }
}
