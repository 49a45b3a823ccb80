package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.BusyTitles;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Mark;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.Command.MergeMarks.NamedMark;
import hearthcast.server.directory.LedgerMark;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While its replica leads, asks the servers which titles are in use, and purges the {@link Leftovers}. It also notes the end of live titles, and each ledger group's first credit. */
final class Housekeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Housekeeper.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(20);
    /** Ends are asked for so many times as often, since relays stand by until then. */
    private static final int TURNS = 4;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Short, so that a silent replica does not hold up the other chores. */
    private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(1);

    private static final int MOST_PER_COMMAND = 10_000;

    private final AdminClient client;
    private final ControlLog log;
    private final Supplier<@Nullable Listing> listing;
    private final Thread thread;

    Housekeeper(ClusterDir cluster, ControlLog log, Supplier<@Nullable Listing> listing) {
        this.client = AdminClient.server(cluster);
        this.log = log;
        this.listing = listing;
        thread = Thread.ofVirtual().name("control-housekeeper").start(this::keepHouse);
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }

    private void keepHouse() {
        Leftovers leftovers = new Leftovers();
        for (long turn = 1; ; turn++) {
            try {
                Thread.sleep(LOOK_EVERY.dividedBy(TURNS));
                Listing now = listing.get();
                if (now != null && log.replica().isLeader()) {
                    noteEnds(now);
                    noteLedgers(now);
                    if (turn % TURNS == 0) {
                        look(now, leftovers);
                    }
                } else {
                    leftovers = new Leftovers();
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot purge unused editions yet: {}", e.toString());
            } catch (InterruptedException closing) {
                return;
            }
        }
    }

    /** Only the origins know, since a channel can end while control is away. */
    private void noteEnds(Listing now) throws IOException, InterruptedException {
        List<Integer> running = now.titles().stream()
                .filter(title -> title.live() && !now.isKnownToHaveEnded(title.id()))
                .map(Title::id)
                .toList();
        Set<Integer> ended = running.isEmpty()
                ? Set.of()
                : ServerSurvey.of(
                                client,
                                now.settings().spec().origins(),
                                TIMEOUT,
                                BusyTitles.ENDED_PATH,
                                Integer[].class)
                        .answers()
                        .values()
                        .stream()
                        .flatMap(Arrays::stream)
                        .collect(Collectors.toSet());
        for (int edition : running.stream().filter(ended::contains).toList()) {
            log.commit(ControlEntry.REPEATABLE, new Command.EndStored(edition));
        }
    }

    private void noteLedgers(Listing now) throws IOException, InterruptedException {
        List<Server> unmarked = now.settings().spec().ledgers().stream()
                .filter(replica -> now.settings().hasStamps() && !LedgerMark.isIn(now, groupOf(replica)))
                .toList();
        List<NamedMark> marks =
                ServerSurvey.of(client, unmarked, LEDGER_TIMEOUT, LedgerMark.ROUTE, Boolean.class)
                        .answers()
                        .entrySet()
                        .stream()
                        .filter(Map.Entry::getValue)
                        .map(answer -> new NamedMark(LedgerMark.of(groupOf(answer.getKey())), new Mark(1)))
                        .distinct()
                        .toList();
        if (!marks.isEmpty()) {
            log.commitStamped(new Command.MergeMarks(marks));
        }
    }

    private static int groupOf(Server ledger) {
        return ledger.index() / ClusterSpec.REPLICAS;
    }

    private void look(Listing now, Leftovers leftovers) throws IOException, InterruptedException {
        Map<Integer, Duration> candidates = Leftovers.of(now.pages());
        List<Server> asked = now.settings().spec().servers().stream()
                .filter(server -> server.role() == Role.SCHEDULER || server.role() == Role.ORIGIN)
                .toList();
        Map<Server, int[]> answers = candidates.isEmpty()
                ? Map.of()
                : ServerSurvey.of(client, asked, TIMEOUT, BusyTitles.PATH, int[].class)
                        .answers();
        candidates
                .keySet()
                .removeAll(
                        Leftovers.mayBeListed(now.pages(), now.settings().spec().origins(), answers.keySet()));
        Map<Integer, List<Integer>> companions = Leftovers.companions(now.pages());
        Map<Server, int[]> inUse = new HashMap<>(answers);
        inUse.replaceAll((_, busy) -> Leftovers.accompanied(busy, companions));
        List<Integer> unused = leftovers.unused(candidates, asked, inUse, System.nanoTime());
        if (!unused.isEmpty()) {
            List<Integer> ids = unused.subList(0, Math.min(unused.size(), MOST_PER_COMMAND));
            // Each goes only if it still is what it was idle as.
            Map<Boolean, List<Integer>> byDraft = ids.stream()
                    .collect(Collectors.partitioningBy(
                            id -> now.pageOf(id).drafts().containsKey(id)));
            log.commit(ControlEntry.REPEATABLE, new Command.Discard(byDraft.getOrDefault(true, List.of())));
            log.commit(ControlEntry.REPEATABLE, new Command.Expire(byDraft.getOrDefault(false, List.of())));
            LOG.info("Purged {} editions that nobody uses, such as id {}", ids.size(), ids.getFirst());
        }
    }
}
