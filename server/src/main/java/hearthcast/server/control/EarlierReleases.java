package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps out of the log the entries at which a running replica of an earlier release would stop. Thread-safe. */
final class EarlierReleases implements AutoCloseable {
    /** A gauge that earlier releases lack. */
    static final String COMMAND_SET = "control_command_set";

    static final int LATEST = 3;

    private static final Set<Class<?>> ADDED = Set.of(
            Command.PrepareFreshEpoch.class,
            Command.ApplyMoving.class,
            Command.SetBack.class,
            Command.Resume.class,
            Command.Heard.class,
            Command.TakeInAwaited.class,
            Command.LiftCeiling.class,
            Command.Refresh.class,
            Command.RelistKeeping.class,
            Command.KeepPlayable.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A restore commits many entries in a row, and a dead replica must not hold up each. */
    private static final Duration TRUSTED_FOR = Duration.ofSeconds(10);

    private final ClusterDir cluster;
    private final AdminClient client;
    private volatile long trustedUntilNs = System.nanoTime();
    private volatile @Nullable String refusal;

    EarlierReleases(ClusterDir cluster) {
        this.cluster = cluster;
        client = AdminClient.server(cluster);
    }

    void check(Command command) {
        if (!ADDED.contains(command.getClass()) || System.nanoTime() - trustedUntilNs < 0) {
            return;
        }
        List<String> earlier = ServerSurvey.of(client, cluster.spec().controls(), TIMEOUT).answers().entrySet().stream()
                .filter(answer -> answer.getValue().sum(COMMAND_SET) < LATEST)
                .map(answer -> answer.getKey().name())
                .sorted()
                .toList();
        if (!earlier.isEmpty()) {
            String why = "first upgrade " + String.join(" and ", earlier) + ", which could not read the next change";
            refusal = why;
            throw new BadInput(why);
        }
        refusal = null;
        trustedUntilNs = System.nanoTime() + TRUSTED_FOR.toNanos();
    }

    /** Why the last such entry was refused, if it was. */
    @Nullable
    String refusal() {
        return refusal;
    }

    @Override
    public void close() {
        client.close();
    }
}
