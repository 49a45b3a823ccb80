package hearthcast.server.viewing;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.server.viewing.ViewWindow.Answer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Ranking} on control's leader, and gives its rows as metrics. Nothing is stored, so a new leader has them in two rounds. */
public final class ViewingWatch implements AutoCloseable {
    static final Duration ROUND = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(ViewingWatch.class);

    private final AdminClient client;
    private final Supplier<@Nullable Listing> whileLeading;
    private final Metrics metrics;
    private final Ranking ranking = new Ranking();
    private final ScheduledExecutorService rounds = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("viewing-watch").factory());

    /** Takes over the client. {@code whileLeading} gives the directory, or null while this replica does not lead. */
    public ViewingWatch(AdminClient client, Supplier<@Nullable Listing> whileLeading, Metrics metrics) {
        this.client = client.withTimeout(ROUND);
        this.whileLeading = whileLeading;
        this.metrics = metrics;
        var _ = rounds.scheduleWithFixedDelay(this::round, 0, ROUND.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        rounds.shutdownNow();
        client.close();
    }

    private void round() {
        List<ViewRow> rows = List.of();
        try {
            Listing listing = whileLeading.get();
            if (listing != null) {
                List<Server> schedulers = listing.settings().spec().regions().stream()
                        .flatMap(region -> region.schedulers().stream())
                        .toList();
                List<Cohort> wanted = List.copyOf(ranking.wanted());
                rows = ranking.onAnswers(
                        ServerSurvey.of(schedulers, one -> client.post(one, ViewingDesk.COUNT, wanted, Answer.class))
                                .answers()
                                .values());
            }
        } catch (RuntimeException e) {
            LOG.warn("Cannot count what viewers get", e);
        }
        ViewRow.report(rows, metrics);
    }
}
