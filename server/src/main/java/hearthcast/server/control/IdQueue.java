package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Gets ids for the homes that apply at one replica, whether or not it leads: to send a home on to the leader would cost a second
 * handshake, which is most of an enrolment. All who arrive during one commit share the next. The port's limit on connections
 * bounds the queue. Thread-safe.
 */
final class IdQueue implements AutoCloseable {
    private static final String ROUTE = "/control/enrol";

    /** Both other replicas can be tried within the 10 s that a home waits. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** @param settings those by which its token was accepted */
    private record Applicant(int region, ServerSettings settings, CompletableFuture<Long> id) {}

    interface Committer {
        Outcome commit(Command command) throws IOException, InterruptedException;
    }

    private final ControlLog log;
    private final FirstIds firstIds;
    private final AdminClient client;
    private final BlockingQueue<Applicant> waiting = new LinkedBlockingQueue<>();
    private final Lock taking = new ReentrantLock(true);
    private final Thread thread;
    private int leader;

    IdQueue(ControlLog log, FirstIds firstIds, AdminClient client) {
        this.firstIds = firstIds;
        this.log = log;
        this.client = client.withTimeout(TIMEOUT);
        // A virtual thread would wait its turn behind every handshake.
        thread = Thread.ofPlatform().daemon().name("control-enrolment").start(this::serveEach);
    }

    void serveReplicas(AdminServer admin) {
        admin.route(
                "POST",
                ROUTE,
                Access.SERVER,
                AdminClient.DEFAULT_MAX_BODY_BYTES,
                request -> AdminReply.json(commitHere(request.json(Command.EnrolAll.class))));
    }

    /** An id that is lost on the way is never used. */
    long next(int region, ServerSettings settings) throws IOException, InterruptedException {
        Applicant applicant = new Applicant(region, settings, new CompletableFuture<>());
        waiting.add(applicant);
        try {
            return applicant.id.get();
        } catch (ExecutionException e) {
            throw new IOException("control cannot enrol now: " + e.getMessage(), e);
        }
    }

    /** Commits it, and keeps the ids to itself until this replica's calendar has passed them. Every id is given out through this. */
    Outcome take(Command.EnrolAll all, Committer committer) throws IOException, InterruptedException {
        taking.lockInterruptibly();
        try {
            Outcome outcome = committer.commit(all);
            Thread.sleep(Skips.holdBack(outcome.value(), all.regions().size(), System.currentTimeMillis()));
            return outcome;
        } finally {
            taking.unlock();
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }

    private void serveEach() {
        try {
            while (true) {
                List<Applicant> batch = new ArrayList<>(List.of(waiting.take()));
                ServerSettings settings = batch.getFirst().settings;
                for (Applicant next = waiting.peek();
                        next != null && next.settings.equals(settings);
                        next = waiting.peek()) {
                    batch.add(waiting.remove());
                }
                serve(batch, settings);
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    private void serve(List<Applicant> batch, ServerSettings settings) throws InterruptedException {
        try {
            Command.EnrolAll all =
                    new Command.EnrolAll(batch.stream().map(Applicant::region).toList(), settings);
            List<Long> ids =
                    all.ids(take(all, command -> commit(command, settings.spec().controls())));

            for (int nth = 0; nth < batch.size(); nth++) {
                batch.get(nth).id.complete(ids.get(nth));
            }
        } catch (IOException | RuntimeException e) {
            batch.forEach(applicant -> applicant.id.completeExceptionally(e));
        }
    }

    private Outcome commitHere(Command command) throws IOException, InterruptedException {
        firstIds.prepare(command);
        return log.commit(ControlEntry.REPEATABLE, command);
    }

    private Outcome commit(Command command, List<Server> controls) throws IOException, InterruptedException {
        if (log.replica().isLeader()) {
            return commitHere(command);
        }
        for (int tried = 1; ; tried++) {
            try {
                return client.post(controls.get(leader), ROUTE, command, Outcome.class);
            } catch (IOException e) {
                leader = (leader + 1) % controls.size();
                if (tried == controls.size()) {
                    throw e;
                }
            }
        }
    }
}
