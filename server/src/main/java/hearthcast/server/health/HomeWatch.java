package hearthcast.server.health;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.server.health.Judge.Judgement;
import hearthcast.server.health.Voices.Voice;
import hearthcast.transport.net.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Judge} on control's leader, and gives its findings as metrics. Nothing is stored, so a new leader begins afresh. */
public final class HomeWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HomeWatch.class);
    private static final Duration ROUND = Duration.ofMillis(Judge.ROUND_MS);

    /** Schedulers take turns, so a round costs about the same in any cluster. Each of 64 is heard within a voice's life. */
    private static final int SCHEDULERS_PER_ROUND = 8;

    private final AdminClient client;
    private final Supplier<@Nullable Listing> whileLeading;
    private final Metrics metrics;
    private final Map<List<String>, Double> shown = new ConcurrentHashMap<>();
    private final Thread thread;
    private volatile Set<Integer> heldBack = Set.of();

    // The thread's own.
    private final Map<Server, List<Voice>> voices = new HashMap<>();
    private Judge judge = new Judge();
    private int turn;

    /** Takes over the client. {@code whileLeading} gives the directory, or null while this replica does not lead. */
    public HomeWatch(AdminClient client, Supplier<@Nullable Listing> whileLeading, Metrics metrics) {
        this.client = client;
        this.whileLeading = whileLeading;
        this.metrics = metrics;
        report(List.of());
        thread = Thread.ofVirtual().name("home-watch").start(this::keepJudging);
    }

    /** The indexes of the origins that should have no share of the cap. */
    public Set<Integer> heldBack() {
        return heldBack;
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }

    private void keepJudging() {
        while (true) {
            try {
                Thread.sleep(ROUND);
                Listing listing = whileLeading.get();
                if (listing == null) {
                    judge = new Judge();
                }
                show(listing == null ? Judgement.NONE : judge(listing));
            } catch (RuntimeException e) {
                LOG.warn("Cannot judge what homes say", e);
                show(Judgement.NONE);
            } catch (InterruptedException closing) {
                return;
            }
        }
    }

    private Judgement judge(Listing listing) {
        ClusterSpec spec = listing.settings().spec();
        List<Server> schedulers = new ArrayList<>(spec.regions().stream()
                .flatMap(region -> region.schedulers().stream())
                .toList());
        voices.keySet().retainAll(schedulers);
        turn = (turn + SCHEDULERS_PER_ROUND) % schedulers.size();
        Collections.rotate(schedulers, -turn);
        // Voices are dated from before the call, so that none passes for later than it was.
        long askedMs = nowMs();
        ServerSurvey.of(
                        client,
                        schedulers.stream().limit(SCHEDULERS_PER_ROUND).toList(),
                        ROUND,
                        Voices.ROUTE,
                        Voice[].class)
                .answers()
                .forEach((scheduler, told) -> voices.put(
                        scheduler,
                        Stream.of(told).map(voice -> voice.shifted(askedMs)).toList()));
        long nowMs = nowMs();
        return judge.judge(
                spec,
                listing.layout(),
                voices.values().stream()
                        .flatMap(List::stream)
                        .filter(voice -> voice.isRecent(nowMs))
                        .toList(),
                servers -> ServerSurvey.of(client, servers, ROUND).answers(),
                nowMs);
    }

    private void show(Judgement judgement) {
        heldBack = judgement.heldBack().stream().map(Server::index).collect(Collectors.toUnmodifiableSet());
        for (Failing finding : judgement.findings()) {
            List<String> labels = finding.labels();
            if (shown.put(labels, finding.share()) == null) {
                LOG.warn("{}", finding.sentence());
                report(labels);
            }
        }
        Set<List<String>> current =
                judgement.findings().stream().map(Failing::labels).collect(Collectors.toSet());
        for (List<String> labels : List.copyOf(shown.keySet())) {
            if (!current.contains(labels)) {
                metrics.forget(labels.toArray(String[]::new));
                shown.remove(labels);
            }
        }
    }

    private void report(List<String> labels) {
        metrics.gauge(
                Failing.METRIC,
                "Of the homes that need a server, or of a region's viewers, those that are failed. Always 0 without labels.",
                () -> shown.getOrDefault(labels, 0.0),
                labels.toArray(String[]::new));
    }

    private static long nowMs() {
        return Loop.nowUs() / 1_000;
    }
}
