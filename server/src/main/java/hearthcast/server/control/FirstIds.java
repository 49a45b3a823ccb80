package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.server.control.ControlState.View;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Where a founding's ids begin. While a server is silent, the cluster may have run before and given out the first ones, so these begin
 * at random. See journal/founding-control.md. For the leader's threads.
 */
final class FirstIds implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Above what a cluster that began at 0 is likely to have reached, and below half of all. */
    private static final int LEAST_TITLE = 1 << 20;

    private static final int MOST_TITLE = 1 << 22;

    /** Both are behind the calendar, by which serials go on after a restore. */
    private static final long LEAST_SERIAL = 2 * Enrolled.FIRST_SERIAL;

    private static final long MOST_SERIAL = 8 * Enrolled.FIRST_SERIAL;

    private final ControlLog log;
    private final AdminClient client;
    private final RandomGenerator random = new SecureRandom();
    private volatile boolean areTitlesPlaced;
    private volatile boolean areSerialsPlaced;

    /** @param isKnownNew whether the caller has made the cluster itself, so that no server need be asked */
    FirstIds(ControlLog log, AdminClient client, boolean isKnownNew) {
        areTitlesPlaced = isKnownNew;
        areSerialsPlaced = isKnownNew;
        this.log = log;
        this.client = client;
    }

    /** Call before each command that may give out ids. */
    void prepare(Command command) throws IOException, InterruptedException {
        ControlState state = log.state();
        View view = state.view();
        if (view == null || state.format() < ControlEntry.FORMAT || !Eras.isAsFounded(view.settings())) {
            return;
        }
        if ((command instanceof Command.Begin || command instanceof Command.Allocate) && !areTitlesPlaced) {
            if (log.read(state::nextTitle) == 0 && mayHaveRun(view, Set.of(Role.ORIGIN, Role.SCHEDULER))) {
                log.commit(ControlEntry.REPEATABLE, new Command.StartIds(random.nextInt(LEAST_TITLE, MOST_TITLE), 0));
            }
            areTitlesPlaced = true;
        } else if (command instanceof Command.EnrolAll && !areSerialsPlaced) {
            if (log.read(state::nextSerial) == Enrolled.FIRST_SERIAL
                    && mayHaveRun(view, Set.of(Role.ORIGIN, Role.SCHEDULER, Role.LEDGER))) {
                log.commit(
                        ControlEntry.REPEATABLE, new Command.StartIds(0, random.nextLong(LEAST_SERIAL, MOST_SERIAL)));
            }
            areSerialsPlaced = true;
        }
    }

    /** Unless each of these servers has no directory, or one of this founding. */
    private boolean mayHaveRun(View view, Set<Role> witnesses) {
        List<Server> asked = view.settings().spec().servers().stream()
                .filter(server -> witnesses.contains(server.role()))
                .toList();
        long least = Eras.leastVersion(view.settings());
        var answers = ServerSurvey.of(client, asked, TIMEOUT).answers().values();
        long most = Objects.requireNonNullElse(log.state().view(), view).version();
        return answers.stream()
                        .mapToLong(status -> (long) status.sum(Rollout.VERSION))
                        .filter(version -> version == 0 || (version >= least && version <= most))
                        .count()
                < asked.size();
    }

    @Override
    public void close() {
        client.close();
    }
}
