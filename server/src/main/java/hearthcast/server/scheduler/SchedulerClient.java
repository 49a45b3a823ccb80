package hearthcast.server.scheduler;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.core.scheduler.BoxReport;
import hearthcast.core.scheduler.TitleReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Asks all of a cluster's shards at once what they know. Those that do not answer are left out. Thread-safe. */
public final class SchedulerClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerClient.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** What one shard said; {@code shard} counts from 0 within its scheduler. */
    public record Answer<T>(Server scheduler, int shard, T report) {}

    private final List<Server> schedulers;
    private final AdminClient http;

    public SchedulerClient(ClusterDir cluster) {
        schedulers = cluster.spec().regions().stream()
                .flatMap(region -> region.schedulers().stream())
                .toList();
        http = AdminClient.operator(cluster).withTimeout(TIMEOUT);
    }

    public List<Answer<TitleReport>> explainTitle(int title) {
        return askAll(SchedulerProcess.EXPLAIN_TITLE + "?id=" + title, TitleReport.class);
    }

    public List<Answer<BoxReport>> explainBox(long box) {
        return askAll(SchedulerProcess.EXPLAIN_BOX + "?id=" + box, BoxReport.class);
    }

    @Override
    public void close() {
        http.close();
    }

    private <T> List<Answer<T>> askAll(String path, Class<T> type) {
        List<CompletableFuture<List<Answer<T>>>> pending = schedulers.stream()
                .map(scheduler ->
                        CompletableFuture.supplyAsync(() -> ask(scheduler, path, type), Thread::startVirtualThread))
                .toList();
        try {
            return pending.stream().flatMap(answers -> answers.join().stream()).toList();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException refused ? refused : e;
        }
    }

    private <T> List<Answer<T>> ask(Server scheduler, String path, Class<T> type) {
        List<Answer<T>> answers = new ArrayList<>();
        try {
            for (JsonNode shard : http.get(scheduler, path, JsonNode.class)) {
                answers.add(new Answer<>(scheduler, answers.size(), Json.MAPPER.treeToValue(shard, type)));
            }
        } catch (IOException e) {
            LOG.debug("{} did not answer", scheduler.name(), e);
        }
        return answers;
    }
}
