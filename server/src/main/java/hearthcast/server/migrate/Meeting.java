package hearthcast.server.migrate;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Pause;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.raft.LogHistory;
import hearthcast.raft.StoppedReplica;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * How the three {@code migrate} commands of a group see each other's data. Each answers on its stopped server's admin port, with the
 * servers' certificate, which also shows that the server has stopped and that all three are of one cluster.
 */
final class Meeting implements AutoCloseable {
    private static final String HISTORY = "/migrate/history";
    private static final String DATA = "/migrate/data";

    /** A log of a million entries. Replicas take a snapshot every 50,000. */
    private static final int MAX_HISTORY_BYTES = 64 << 20;

    private static final Duration ASK_EVERY = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** Each stays this long after its end, so that the others see how it ended. */
    private static final Duration LINGER = Duration.ofSeconds(3);

    private final Resources resources = new Resources();
    private final Server me;
    private final List<Server> group;
    private final ReplicaFolder folder;
    private final AdminClient client;
    private final Duration patience;
    private final Consumer<String> report;

    /** Those that have been seen with nothing left to migrate. */
    private final Set<Server> done = new HashSet<>();

    private String awaited = "";

    interface Work {
        void with(List<LogHistory> histories) throws IOException;
    }

    /** Another host's fault, which may pass. */
    private static final class Absent extends IOException {
        private static final long serialVersionUID = 1;

        Absent(Server server, String why) {
            super(server.name() + " at " + server.host() + " (" + why + ")");
        }
    }

    Meeting(ClusterDir cluster, Server me, ReplicaFolder folder, Duration patience, Consumer<String> report)
            throws IOException {
        this.me = me;
        this.folder = folder;
        this.patience = patience;
        this.report = report;
        group = Replicas.members(cluster.spec(), me);
        AdminServer admin = resources.add(AdminServer.start(cluster, me));
        client = resources.add(AdminClient.server(cluster).withTimeout(TIMEOUT));
        admin.health("replica", () -> "`hearthcast migrate` runs in its place");
        admin.route("GET", HISTORY, Access.SERVER, _ -> AdminReply.json(folder.history()));
        admin.route("GET", DATA, Access.SERVER, _ -> AdminReply.stream("application/zip", folder.content()::pack));
        admin.ready();
    }

    /** Does the work once it has all three histories, and again if a host fails meanwhile. */
    void withAll(Work work) throws IOException {
        long startNs = System.nanoTime();
        while (true) {
            try {
                List<LogHistory> histories = new ArrayList<>();
                for (Server server : group) {
                    histories.add(server.equals(me) ? folder.history() : ask(server));
                }
                work.with(histories);
                return;
            } catch (Absent absent) {
                await(absent, startNs);
            }
        }
    }

    /** Stays until nobody can need this host's data. One that answers is at work, however long that takes. */
    void awaitMigrated() throws IOException {
        for (long startNs = System.nanoTime(); done.size() < ClusterSpec.REPLICAS - 1; ) {
            Absent missing = null;
            for (Server server : group) {
                try {
                    if (!server.equals(me) && !done.contains(server)) {
                        var _ = ask(server);
                    }
                } catch (Absent absent) {
                    missing = absent;
                }
            }
            if (missing != null) {
                await(missing, startNs);
            } else {
                startNs = System.nanoTime();
                Pause.of(ASK_EVERY);
            }
        }
    }

    StoppedReplica fetch(int place) throws IOException {
        Server server = group.get(place);
        LogHistory expected = ask(server);
        try (InputStream in = client.open(server, DATA)) {
            return StoppedReplica.unpack(in, folder.emptyScratch(), folder.seat(), expected);
        } catch (IOException e) {
            throw new Absent(server, "copying its data: " + e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        try (resources) {
            Pause.of(LINGER);
        }
    }

    private LogHistory ask(Server server) throws Absent {
        try {
            LogHistory history = client.get(server.adminUri().resolve(HISTORY), MAX_HISTORY_BYTES, LogHistory.class);
            if (!history.name().equals(server.name())) {
                throw new IOException("that address is " + history.name() + "'s");
            }
            if (!history.isEarlier()) {
                done.add(server);
            }
            return history;
        } catch (IOException e) {
            throw new Absent(server, String.valueOf(e.getMessage()));
        } catch (BadInput _) {
            throw new Absent(server, "its server is running");
        }
    }

    private void await(Absent absent, long sinceNs) throws IOException {
        String what = String.valueOf(absent.getMessage());
        if (System.nanoTime() - sinceNs > patience.toNanos()) {
            throw new IOException("gave up waiting for " + what + "; stop all three replicas of " + Replicas.group(me)
                    + ", and run `migrate` for each at the same time, again for those that are done. If the other two"
                    + (folder.history().isEarlier()
                            ? " were migrated without this one, move its replica/ away, and it refills"
                            : " have been migrated, just start this replica"));
        }
        if (!what.equals(awaited)) {
            awaited = what;
            report.accept("Waiting for `migrate` of " + what + ".");
        }
        Pause.of(ASK_EVERY);
    }
}
