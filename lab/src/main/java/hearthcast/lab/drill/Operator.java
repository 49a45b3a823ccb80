package hearthcast.lab.drill;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Title;
import hearthcast.core.isp.IspTable;
import hearthcast.core.ledger.Balance;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.rig.Overlay;
import hearthcast.lab.world.World;
import hearthcast.server.control.ControlClient;
import hearthcast.server.ledger.LedgerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does what an operator would, through the product's public interfaces. Thread-safe. */
final class Operator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Operator.class);
    private static final Duration STARTUP_PATIENCE = Duration.ofMinutes(3);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final ClusterSpec spec;
    private final World world;
    private final ControlClient control;
    private final LedgerClient ledger;

    private interface Call {
        void run() throws IOException, InterruptedException;
    }

    Operator(ClusterDir cluster, World world) {
        this.spec = cluster.spec();
        this.world = world;
        control = new ControlClient(cluster);
        ledger = new LedgerClient(cluster);
    }

    /** Loads any table of ISPs, lists the on-demand titles, and waits until every server has them. */
    void loadCatalog() throws IOException, InterruptedException {
        IspTable isps = world.providers().table(Overlay.MOST_LANES);
        if (isps.size() > 0) {
            persist(() -> control.setIsps(isps));
        }
        persist(() -> control.load(world.programme().yesterday().titles()));
        persist(() -> {
            var behind = control.awaitServers(control.listing().version(), Duration.ofSeconds(10));
            if (!behind.isEmpty()) {
                throw new IOException("these servers have no catalogue: " + behind);
            }
        });
    }

    /** Lists new titles, and lists and announces live ones, when their times come. */
    void followProgramme(Board board) throws InterruptedException {
        for (long changeUs : world.programme().changesUs()) {
            board.sleepUntil(changeUs);
            List<Title> added = world.programme().catalogAt(changeUs).titles().stream()
                    .filter(title -> world.programme().yesterday().title(title.id()) == null)
                    .toList();
            try {
                persist(() -> control.load(added));
            } catch (IOException e) {
                LOG.warn("could not list a title: {}", e.getMessage());
            }
        }
    }

    /** The replica that leads the most groups, if any leads one. */
    Optional<Server> leader(Role role) {
        if (role == Role.CONTROL) {
            return control.leader().stream().mapToObj(spec.controls()::get).findFirst();
        }
        List<Server> leaders = new ArrayList<>();
        for (int group = 0; group < spec.ledgerGroups(); group++) {
            List<Server> members = spec.ledgerGroup(group);
            ledger.leader(group).ifPresent(replica -> leaders.add(members.get(replica)));
        }
        return leaders.stream().max(Comparator.comparingInt(server -> Collections.frequency(leaders, server)));
    }

    void recordBalances(Recorder recorder) throws IOException, InterruptedException {
        List<Balance> balances = new ArrayList<>();
        persist(() -> {
            balances.clear();
            ledger.export(balances::add);
        });
        balances.forEach(row -> recorder.ledger(row.box(), row.receipts(), row.bytes()));
    }

    @Override
    public void close() {
        control.close();
        ledger.close();
    }

    private static void persist(Call call) throws IOException, InterruptedException {
        long giveUpNs = System.nanoTime() + STARTUP_PATIENCE.toNanos();
        while (true) {
            try {
                call.run();
                return;
            } catch (IOException e) {
                if (System.nanoTime() - giveUpNs > 0) {
                    throw e;
                }
                LOG.info("waiting: {}", e.getMessage());
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }
}
