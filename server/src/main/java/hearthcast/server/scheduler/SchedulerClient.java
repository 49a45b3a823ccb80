package hearthcast.server.scheduler;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.core.scheduler.TitleReport;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Asks all of a cluster's shards at once what they know. Those that do not answer are left out. Thread-safe. */
public final class SchedulerClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final List<Server> schedulers;
    private final AdminClient http;

    public SchedulerClient(ClusterDir cluster) {
        this(cluster, cluster.spec());
    }

    /** Asks the schedulers of this spec, which may be newer than the cluster's file. */
    public SchedulerClient(ClusterDir cluster, ClusterSpec spec) {
        schedulers = spec.regions().stream()
                .flatMap(region -> region.schedulers().stream())
                .toList();
        http = AdminClient.operator(cluster);
    }

    public List<TitleReport> explainTitle(int title) {
        return survey(title, "").values().stream().flatMap(Arrays::stream).toList();
    }

    /** Has the title's copies go first for the next few seconds. Each scheduler's shards are in order. */
    public Map<Server, TitleReport[]> preheat(int title) {
        return survey(title, "&preheat=1");
    }

    private Map<Server, TitleReport[]> survey(int title, String query) {
        return ServerSurvey.of(
                        http,
                        schedulers,
                        TIMEOUT,
                        SchedulerProcess.EXPLAIN_TITLE + "?id=" + title + query,
                        TitleReport[].class)
                .answers();
    }

    @Override
    public void close() {
        http.close();
    }
}
