package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Raises the log's format once no replica is left that could not apply it. Only the leader can. */
record Upgrade(AdminClient client, List<Server> replicas, ControlLog log) implements AutoCloseable {
    /** A gauge: the newest {@link ControlEntry#FORMAT} that a replica can apply. */
    static final String FORMAT = "control_log_format";

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Refuses a command that needs the newest format, while the log cannot have it. */
    void require() throws IOException, InterruptedException {
        require(ControlEntry.FORMAT);
    }

    void require(int format) throws IOException, InterruptedException {
        if (!reach(format)) {
            throw new BadInput("first upgrade all three control replicas");
        }
    }

    /** Whether the log has the newest format now. */
    boolean reach() throws IOException, InterruptedException {
        return reach(ControlEntry.FORMAT);
    }

    boolean reach(int format) throws IOException, InterruptedException {
        if (log.state().format() < format) {
            int common = commonFormat(client, replicas);
            if (common > log.state().format()) {
                log.commitIn(common, new Command.Barrier());
            }
        }
        return log.state().format() >= format;
    }

    /** The newest that all can apply. A silent replica may be of any release. */
    static int commonFormat(AdminClient client, List<Server> replicas) {
        ServerSurvey<ServerStatus> survey = ServerSurvey.of(client, replicas, TIMEOUT);
        return survey.failures().isEmpty()
                ? survey.answers().values().stream()
                        .mapToInt(status -> (int) status.sum(FORMAT))
                        .reduce(ControlEntry.FORMAT, Math::min)
                : 0;
    }

    /**
     * Why a control that serves nobody until it has written this format may not do so, or null. It cannot wait for a silent replica,
     * which may be gone for good. One that comes back with an older release stops at that entry, and asks to be upgraded.
     */
    @Nullable
    String obstacleTo(int format) {
        String names = ServerSurvey.of(client, replicas, TIMEOUT).answers().entrySet().stream()
                .filter(answer -> answer.getValue().sum(FORMAT) < format)
                .map(Map.Entry::getKey)
                .map(Server::name)
                .sorted()
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? null : "first upgrade " + names;
    }

    @Override
    public void close() {
        client.close();
    }
}
