package hearthcast.lab.drill;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.common.io.Json;
import hearthcast.common.process.Children;
import hearthcast.lab.drill.Rendezvous.Stage;
import hearthcast.lab.fleet.FleetStatus;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.rig.DrillDir;
import hearthcast.lab.rig.Logbook;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.rig.Rig;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.ScenarioFacts;
import hearthcast.lab.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One host's part in a drill, from an empty folder to a closed record. A single machine is the one-host case. */
public final class Drill {
    private static final Logger LOG = LoggerFactory.getLogger(Drill.class);
    private static final Duration STARTUP_PATIENCE = Duration.ofMinutes(4);
    private static final Duration STEP_PATIENCE = Duration.ofSeconds(30);
    private static final Duration SAMPLE_EVERY = Duration.ofSeconds(1);
    private static final long PROGRESS_EVERY_US = 30_000_000;
    /** Time for the processes to read the bulletin and set their timers. */
    private static final long NOTICE_US = 500_000;

    private final DrillRequest request;
    private final DrillDir dir;
    private final Scenario scenario;
    private final Plan plan;
    private final World world;
    private final List<Future<?>> tasks = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    /**
     * How the drill went on this host.
     *
     * @param load one line on how hard the host worked
     * @param problems what fails the drill, whatever its record shows
     */
    public record Outcome(String load, List<String> problems) {}

    private interface Task {
        void run() throws IOException, InterruptedException;
    }

    /** Checks the request, and writes nothing. */
    public Drill(DrillRequest request) {
        this.request = request;
        dir = new DrillDir(request.out().toAbsolutePath());
        scenario = Scenario.read(request.scenario());
        if (scenario.hasParts()) {
            throw new BadInput("part_s is for the simulator only, since servers do not list parts");
        }
        plan = new Sizing(scenario).plan(request, HostCapacity.local());
        world = new World(scenario, plan.shrink(), plan.ledgerGroups());
    }

    public Plan plan() {
        return plan;
    }

    /** The record is complete when this returns. */
    public Outcome run() throws InterruptedException {
        long identity = Objects.hash(scenario.toString(), plan.hosts(), plan.shrink(), request.startAtEpochS());
        try (Rendezvous rendezvous = new Rendezvous(plan, identity, System.nanoTime() + untilStartUs() * 1_000)) {
            boolean rejoining = !request.hosts().isEmpty() && rendezvous.settle(STARTUP_PATIENCE);
            if (rejoining && plan.fleets() > 0) {
                throw new BadInput("the drill has begun, and only a host without homes can rejoin it");
            }
            ClusterDir cluster = rejoining
                    ? Workspace.rejoin(dir, request.scenario(), world, plan)
                    : Workspace.create(dir, request.scenario(), world, plan);
            Board board = new Board(dir, cluster.spec());
            if (rejoining) {
                // Its servers may be at work at once, so they need the time first.
                rendezvous.reach(Stage.READY);
                board.begin(rendezvous.zeroNs());
            }
            try (Children children = new Children();
                    HostServers servers = new HostServers(dir, plan, world, cluster, board, children);
                    Operator operator = new Operator(cluster, world);
                    Recorder recorder = CsvRecorder.durable(
                            dir.out(), plan.label("supervisor-" + System.currentTimeMillis()), plan.run(world))) {
                ServerFault.Scene scene = new ServerFault.Scene(
                        cluster.spec(), servers, board, operator, recorder, scenario.durationUs());
                Watch watch = new Watch(dir, plan, servers, children);
                prepare(scene, watch, rendezvous);
                beginPolls(cluster, board);
                LoadMeter.Load load;
                try (HostLog log = new HostLog(board, children)) {
                    LoadMeter meter = play(scene, watch, children);
                    saveStatuses(cluster, servers);
                    drain(board, watch, rendezvous);
                    FleetStatus fleets = FleetStatus.merge(watch.fleetStatuses());
                    Logbook logbook = log.finish();
                    logbook.add(fleets.logbook());
                    Json.MAPPER.writeValue(dir.out().resolve("logbook.json"), logbook);
                    load = meter.result(fleets, logbook, watch.crashes());
                }
                DrillDir.write(dir.out().resolve("load.json"), load);
                recorder.clock(plan.host(), rendezvous.errorUs());
                readLedger(scene, watch, rendezvous);
                watch.crashes().forEach(name -> problems.add(name + " ended by itself; see " + dir.log(name + ".log")));
                return new Outcome(load.summary(), List.copyOf(problems));
            }
        } catch (IOException e) {
            throw new DrillFailed(String.valueOf(e.getMessage()), e);
        } finally {
            tasks.forEach(task -> task.cancel(true));
        }
    }

    private void prepare(ServerFault.Scene scene, Watch watch, Rendezvous rendezvous) throws InterruptedException {
        LOG.info(
                "{}: {} boxes and {} viewers at --shrink {}; this host runs {} servers and {} x {} threads of homes",
                scenario.name(),
                world.boxes(),
                world.homes() - world.boxes(),
                plan.shrink(),
                scene.servers().local().size(),
                plan.fleets(),
                plan.lanes());
        if (plan.hostIndex() == 0) {
            ScenarioFacts.recordEvents(scenario, scene.recorder());
            noteUnsyncedLoss(scene.recorder());
            begin(scene.operator()::loadCatalog);
        }
        finishTasks(watch);
        if (!watch.fleetsReach(FleetStatus.Stage.READY, STARTUP_PATIENCE)) {
            throw new DrillFailed("the fleets did not start: see " + dir.log(""));
        }
        if (request.hosts().isEmpty()) {
            scene.board().begin(System.nanoTime() + (Rig.LEAD_US + NOTICE_US) * 1_000);
        } else {
            LOG.info("waiting for the other hosts");
            rendezvous.reach(Stage.READY);
            Duration patience = STARTUP_PATIENCE.plus(Math.max(0, untilStartUs()), ChronoUnit.MICROS);
            if (!watch.until(() -> rendezvous.allReached(Stage.READY), patience)) {
                throw new DrillFailed("some hosts never became ready" + named(rendezvous, Stage.READY));
            }
            scene.board().begin(rendezvous.zeroNs());
        }
        LOG.info("ready at {} s; viewers start at 0", scene.board().nowUs() / 1_000_000);
    }

    /** A killed process leaves its writes in the kernel's cache. Only cutting a machine's power loses them. */
    private void noteUnsyncedLoss(Recorder recorder) {
        if (scenario.events().stream()
                .anyMatch(event -> event instanceof Event.Kill kill && kill.disk() == Event.Disk.UNSYNCED_LOST)) {
            recorder.notApplied("unsynced_lost");
        }
    }

    private void beginPolls(ClusterDir cluster, Board board) {
        if (plan.hostIndex() != 0 || world.programme().changesUs().isEmpty()) {
            return;
        }
        int regions = scenario.regions().size();
        for (int number = 0; number < regions * PollingHome.IN_EACH_REGION; number++) {
            PollingHome home =
                    new PollingHome(cluster.join(), number % regions, dir.work().resolve("homes/" + number));
            begin(() -> home.follow(world, board));
        }
    }

    private LoadMeter play(ServerFault.Scene scene, Watch watch, Children children) throws InterruptedException {
        Board board = scene.board();
        for (int number = 0; number < scenario.events().size(); number++) {
            if (scenario.events().get(number) instanceof Event.OnServers event
                    && event.atUs() < scenario.durationUs()
                    && event.atUs() >= Math.min(board.nowUs(), scenario.durationUs())) {
                begin(new ServerFault(scene, number, event)::run);
            }
        }
        if (plan.hostIndex() == 0) {
            begin(() -> scene.operator().followProgramme(board));
        }
        watch.until(() -> false, untilTime(board, 0));
        LoadMeter meter = new LoadMeter(scenario);
        long progressUs = PROGRESS_EVERY_US;
        do {
            meter.sample(children.all(), board.nowUs());
            watch.until(() -> board.nowUs() >= scenario.durationUs(), SAMPLE_EVERY);
            if (board.nowUs() >= progressUs) {
                LOG.info("{} of {} s", board.nowUs() / 1_000_000, scenario.durationUs() / 1_000_000);
                progressUs = board.nowUs() + PROGRESS_EVERY_US;
            }
        } while (board.nowUs() < scenario.durationUs());
        meter.sample(children.all(), board.nowUs());
        finishTasks(watch);
        return meter;
    }

    /** Keeps each server's counters beside its log. */
    private void saveStatuses(ClusterDir cluster, HostServers servers) {
        try (AdminClient client = AdminClient.operator(cluster).withTimeout(Duration.ofSeconds(2))) {
            for (Supervised one : servers.local()) {
                try {
                    byte[] status = client.send(one.server(), "GET", "/status", new byte[0]);
                    Files.write(dir.log(one.server().name() + ".json"), status);
                } catch (IOException e) {
                    LOG.info("no status from {}: {}", one.server().name(), e.getMessage());
                }
            }
        }
    }

    private void drain(Board board, Watch watch, Rendezvous rendezvous) throws InterruptedException {
        LOG.info("every fault is healed; waiting for receipts to drain");
        long limitUs = scenario.durationUs() + Scenario.DRAIN_US;
        if (!watch.fleetsReach(FleetStatus.Stage.DRAINED, untilTime(board, limitUs))) {
            problems.add(
                    "boxes still held receipts " + Scenario.DRAIN_US / 1_000_000 + " s after every fault had healed");
        }
        board.finish();
        if (!watch.fleetsReach(FleetStatus.Stage.ENDED, STEP_PATIENCE)) {
            throw new DrillFailed("the fleets did not close their records: see " + dir.log(""));
        }
        meet(watch, rendezvous, Stage.DRAINED, untilTime(board, limitUs).plus(STEP_PATIENCE));
    }

    /** All replicas are down at one moment, so what they then report has come from their disks. */
    private void readLedger(ServerFault.Scene scene, Watch watch, Rendezvous rendezvous) throws InterruptedException {
        List<Supervised> replicas = scene.servers().local(Role.LEDGER);
        if (!replicas.isEmpty()) {
            LOG.info("killing and restarting every ledger replica");
        }
        replicas.forEach(replica -> replica.kill(() -> {}));
        meet(watch, rendezvous, Stage.LEDGER_KILLED, STEP_PATIENCE);
        replicas.forEach(Supervised::undoKill);
        if (plan.hostIndex() == 0) {
            begin(() -> scene.operator().recordBalances(scene.recorder()));
            finishTasks(watch);
        }
        meet(watch, rendezvous, Stage.EXPORTED, STARTUP_PATIENCE);
        rendezvous.linger();
    }

    private void meet(Watch watch, Rendezvous rendezvous, Stage stage, Duration patience) throws InterruptedException {
        rendezvous.reach(stage);
        if (!watch.until(() -> rendezvous.allReached(stage), patience)) {
            problems.add("some hosts never reported " + stage + named(rendezvous, stage));
        }
    }

    private static String named(Rendezvous rendezvous, Stage stage) {
        List<String> hosts = rendezvous.shortOf(stage);
        return hosts.isEmpty() ? "; the first host says which" : ": " + String.join(", ", hosts);
    }

    private void begin(Task task) {
        Callable<Boolean> call = () -> {
            task.run();
            return true;
        };
        FutureTask<Boolean> future = new FutureTask<>(call);
        tasks.add(future);
        Thread.ofPlatform().daemon().start(future);
    }

    private void finishTasks(Watch watch) throws InterruptedException {
        if (!watch.until(() -> tasks.stream().allMatch(Future::isDone), STARTUP_PATIENCE.multipliedBy(2))) {
            throw new DrillFailed("the servers do not answer: see " + dir.log(""));
        }
        for (Future<?> task : tasks) {
            try {
                task.get();
            } catch (ExecutionException e) {
                throw new DrillFailed(e.getCause() + "; see " + dir.log(""), e);
            }
        }
        tasks.clear();
    }

    private long untilStartUs() {
        return (long) (request.startAtEpochS() * 1e6) - System.currentTimeMillis() * 1_000;
    }

    private static Duration untilTime(Board board, long atUs) {
        return Duration.of(Math.max(0, atUs - board.nowUs()), ChronoUnit.MICROS);
    }
}
