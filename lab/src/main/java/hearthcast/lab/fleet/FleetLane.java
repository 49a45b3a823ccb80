package hearthcast.lab.fleet;

import hearthcast.client.cluster.Hosts;
import hearthcast.common.io.Sha256;
import hearthcast.core.Home;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.catalog.Track;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.record.LeaseBytes;
import hearthcast.lab.record.LeaseLog;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.rig.DatagramPaths;
import hearthcast.lab.rig.DelayLine;
import hearthcast.lab.rig.KernelCounts;
import hearthcast.lab.rig.Logbook;
import hearthcast.lab.rig.Overlay;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.rig.Rig;
import hearthcast.lab.world.Goodput;
import hearthcast.lab.world.LateLine;
import hearthcast.lab.world.TokenCache;
import hearthcast.lab.world.ViewerDriver;
import hearthcast.lab.world.World;
import hearthcast.protocol.Counters;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transport;
import hearthcast.protocol.wire.Inbound;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One thread of a fleet, with the homes that share its datagram socket. */
final class FleetLane implements ViewerDriver.Stage {
    private static final Logger LOG = LoggerFactory.getLogger(FleetLane.class);
    private static final int SECOND_US = 1_000_000;
    /** Boxes are switched on evenly over this long. */
    private static final int POWER_ON_US = 4 * SECOND_US;

    /** A lane works in turns this far apart, since waking for each packet and timer costs more than handling it. */
    static final int TURN_US = 2_000;

    private static final int COUNTERS_EVERY_US = 10 * SECOND_US;
    private static final int LAG_PROBE_US = 20_000;
    private static final int LAG_WORTH_A_LINE_US = 100_000;

    private final Fleet fleet;
    private final World world;
    private final int[] homes;
    private final Loop loop;
    private final DelayLine timers;
    private final Tunnel tunnel;
    private final DatagramSocket socket;
    private final Recorder recorder;
    private final LeaseLog leases;
    private final Listing directory;
    private final @Nullable ReceivingLink[] regionLinks;
    private final ThinLines thinLines;
    private final List<FleetBox> boxes = new ArrayList<>();
    private final Int2ObjectHashMap<HomeSession> sessions = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<HomeWire> wires = new Int2ObjectHashMap<>();
    private final Map<String, Long> counters = new TreeMap<>();
    private final Traffic traffic = new Traffic();
    private final Histogram lagUs = new Histogram(2);
    private final Logbook logbook = Logbook.empty();
    private final KernelCounts kernel = new KernelCounts(Path.of("/proc"), logbook);
    private long loopAheadUs;

    /** {@code number} counts this host's lanes. */
    FleetLane(Fleet fleet, int number, int[] homes, IntFunction<TokenCache> disks) {
        Rig rig = fleet.rig();
        Plan plan = rig.plan();
        this.fleet = fleet;
        this.homes = homes;
        world = rig.world();
        loop = new Loop("lane-" + number);
        timers = new DelayLine(loop);
        tunnel = new Tunnel(loop, timers, this::trueUs, fleet.junction(), this::send, this::onFromHome);
        fleet.junction().add(number, tunnel);
        recorder = CsvRecorder.buffered(rig.dir().out(), plan.label("lane" + number), plan.run(world));
        leases = new LeaseLog(recorder);
        directory = new Listing(
                rig.cluster().spec().topology(true), world.programme().catalogAt(-Rig.LEAD_US));
        regionLinks = new ReceivingLink[world.scenario().regions().size()];
        shareRegionLinks();
        thinLines = new ThinLines(world, directory.topology().origins(), homes.length, timers);
        Arrays.stream(homes)
                .filter(home -> home < world.boxes())
                .forEach(box -> boxes.add(new FleetBox(this, box, disks.apply(box))));
        long address = Addresses.of(Hosts.resolve(plan.host(), plan.lanePort(number)));
        socket = DatagramSocket.bind(loop, address);
        fleet.overlay().publish(number, socket.address());
        Int2ObjectHashMap<LateLine> lateLines = LateLine.of(world, homes);
        Arrays.stream(homes).forEach(home -> wires.put(home, new HomeWire(this, home, number, lateLines.get(home))));
    }

    /** Call on the loop, once time 0 is known. */
    void start() {
        loopAheadUs = Long.MAX_VALUE;
        for (int reading = 0; reading < 5; reading++) {
            long trueUs = nowUs();
            loopAheadUs = Math.min(loopAheadUs, Loop.nowUs() - trueUs);
        }
        socket.receive(this::onDatagram);
        wires.values().forEach(wire -> wire.planRebind(0));
        long wallStartS = (System.currentTimeMillis() - nowUs() / 1_000) / 1_000;
        for (int i = 0; i < boxes.size(); i++) {
            boxes.get(i).start(-Rig.LEAD_US + (long) POWER_ON_US * i / boxes.size(), wallStartS);
        }
        for (int i = boxes.size(); i < homes.length; i++) {
            int home = homes[i];
            world.describe(home, recorder);
            ViewerDriver driver = new ViewerDriver(world, home, recorder, this);
            at(driver.startsUs(), () -> {
                HomeSession session = begin(home, null, real -> driver.watch(timed(real)));
                if (driver.opensUs() != Long.MAX_VALUE) {
                    urgentlyAt(driver.opensUs(), () -> driver.open(session.core()));
                }
                watch(driver, session);
            });
        }
        for (long changeUs : world.programme().changesUs()) {
            at(changeUs, () -> directory.catalog = world.programme().catalogAt(changeUs));
        }
        at(SECOND_US / 2, () -> eachSecond(SECOND_US / 2));
        at(0, () -> probeLag(0));
        logThread(-Rig.LEAD_US);
        at(0, () -> logCounters(0, Map.of()));
        at(world.scenario().warmupUs(), () -> traffic.setCounting(true));
        at(world.scenario().durationUs(), () -> traffic.setCounting(false));
        timers.workInTurns(TURN_US);
    }

    HomeSession begin(int home, Home.@Nullable Box box, UnaryOperator<Transport> watch) {
        HomeSession session = new HomeSession(this, Objects.requireNonNull(wires.get(home)), home, box, watch);
        sessions.put(home, session);
        return session;
    }

    void end(HomeSession session) {
        sessions.remove(session.home());
        session.end();
        addCounters(session.core().counters(), counters);
    }

    /** Call on the loop. */
    boolean holdsReceipts() {
        return boxes.stream().anyMatch(FleetBox::holdsReceipts);
    }

    /** Switches every home off and closes the record. Call on the loop. */
    FleetStatus finish() {
        List.copyOf(sessions.values()).forEach(this::end);
        boxes.forEach(FleetBox::finish);
        leases.close();
        recorder.close();
        loop.close();
        FleetStatus.Lag lag = new FleetStatus.Lag(
                lagUs.getValueAtPercentile(50) / 1e3, lagUs.getValueAtPercentile(99) / 1e3, lagUs.getMaxValue() / 1e3);
        return new FleetStatus(FleetStatus.Stage.ENDED, lag, counters, traffic.totals(), logbook);
    }

    /** Once the last request is over no new copy gets through, or receipts would never finish draining. */
    boolean isOpenForTransfers() {
        return nowUs() < fleet.lastDeadlineUs();
    }

    void at(long trueUs, Runnable task) {
        loop.at(trueUs + loopAheadUs, task);
    }

    long trueUs(long loopUs) {
        return loopUs - loopAheadUs;
    }

    void send(long to, DirectBuffer datagram, int length) {
        traffic.count(Traffic.Other.REAL_DATAGRAMS);
        socket.send(to, datagram, length);
    }

    /** Headers do not shrink, so they are charged as a share of each line. */
    double lineShare() {
        return Goodput.ofLine(world.scenario().network());
    }

    void count(Measure measure, int region, long amount) {
        recorder.count(measure, region, nowUs(), amount);
    }

    void tally(String counter, long amount) {
        counters.merge(counter, amount, Long::sum);
    }

    void log(String name, long amount) {
        logbook.count(name, nowUs(), amount);
    }

    /** Leaves the warm-up out. */
    void time(String stage, long tookUs) {
        if (nowUs() - tookUs >= world.scenario().warmupUs()) {
            logbook.time(stage, tookUs);
        }
    }

    @Override
    public void onAnswered(long dueUs, boolean startup, boolean live, int track) {
        String outcome = track == Track.NONE ? "refused" : track == 0 ? "on_top" : "downgraded";
        logbook.count(outcome, dueUs, 1);
        if (live) {
            logbook.count("live_" + outcome, dueUs, 1);
        }
        time(startup ? "first_request" : "later_request", nowUs() - dueUs);
    }

    /** True time as the running task began. The record has {@link #nowUs}. */
    long taskUs() {
        return trueUs(timers.nowUs());
    }

    @Override
    public long nowUs() {
        return fleet.rig().nowUs();
    }

    @Override
    public void urgentlyAt(long atUs, Runnable task) {
        loop.urgentlyAt(atUs + loopAheadUs, task);
    }

    @Override
    public byte[] hash(Segment played) {
        return Sha256.of(played.content());
    }

    @Override
    public byte[] publishedHash(long segment) {
        return fleet.titles().hash(segment);
    }

    Fleet fleet() {
        return fleet;
    }

    World world() {
        return world;
    }

    Loop loop() {
        return loop;
    }

    DelayLine timers() {
        return timers;
    }

    Tunnel tunnel() {
        return tunnel;
    }

    Traffic traffic() {
        return traffic;
    }

    DatagramPaths paths() {
        return fleet.paths();
    }

    void carried(Ticket ticket, LeaseBytes count, long bytes) {
        recorder.carried(ticket.box(), ticket.term(), ticket.number(), count, bytes, nowUs());
    }

    Recorder recorder() {
        return recorder;
    }

    LeaseLog leases() {
        return leases;
    }

    Directory directory() {
        return directory;
    }

    /** This lane's part of the link into a region, unless it is unlimited. */
    @Nullable
    ReceivingLink regionLink(int region) {
        return regionLinks[region];
    }

    /** The same for an origin's line, while an event has made it thin. */
    @Nullable
    ReceivingLink originLink(long origin) {
        return thinLines.from(origin, fleet.rig().nowUs());
    }

    private void shareRegionLinks() {
        if (world.inboundBytesPerS() != Region.UNLIMITED) {
            int[] here = new int[regionLinks.length];
            Arrays.stream(homes).forEach(home -> here[world.region(home)]++);
            for (int region = 0; region < here.length; region++) {
                double share = (double) here[region] / Math.max(1, fleet.population(region));
                regionLinks[region] = new ReceivingLink(timers, share * (double) world.inboundBytesPerS());
            }
        }
    }

    private Transport timed(Transport real) {
        return segment -> new TimedAssembly(this, real.assemble(segment));
    }

    private void logThread(long dueUs) {
        kernel.logLane(dueUs - 1);
        at(dueUs + SECOND_US, () -> logThread(dueUs + SECOND_US));
    }

    /** Logs how far the homes' counters have risen, at the second in which the period began. */
    private void logCounters(long dueUs, Map<String, Long> before) {
        Map<String, Long> totals = new HashMap<>(counters);
        sessions.values().forEach(session -> addCounters(session.core().counters(), totals));
        totals.forEach((name, total) ->
                logbook.count("homes_" + name, dueUs - COUNTERS_EVERY_US, total - before.getOrDefault(name, 0L)));
        if (dueUs < world.scenario().durationUs()) {
            at(dueUs + COUNTERS_EVERY_US, () -> logCounters(dueUs + COUNTERS_EVERY_US, totals));
        }
    }

    private void watch(ViewerDriver driver, HomeSession session) {
        if (driver.dueUs() != Long.MAX_VALUE) {
            // A request's clock runs from when it is due, and a real player does not queue behind other homes.
            urgentlyAt(driver.dueUs(), () -> {
                traffic.count(Traffic.Other.REQUESTS);
                driver.ask(session.core());
                watch(driver, session);
            });
        }
    }

    private void onDatagram(DirectBuffer datagram, int length, long socket) {
        if (!paths().isServer(socket)) {
            tunnel.onBundle(datagram, length);
        } else if (paths().isUnwrapped(socket)) {
            HomeWire wire = wires.get(World.home(Inbound.claimedHome(datagram, length)));
            if (wire != null) {
                wire.onFromServer(datagram, length, socket, socket, 0);
            }
        } else if (length >= Overlay.TRAILER_BYTES) {
            long to = Overlay.to(datagram, length);
            HomeWire wire = wires.get(fleet.overlay().homeAt(to));
            if (wire != null) {
                wire.onFromServer(datagram, length - Overlay.TRAILER_BYTES, socket, Overlay.from(datagram, length), to);
            }
        }
    }

    private void onFromHome(DirectBuffer datagram, long from, long to) {
        HomeWire wire = wires.get(fleet.overlay().homeAt(to));
        if (wire != null) {
            wire.arrive(datagram, datagram.capacity(), from, to);
            return;
        }
        // It is for another fleet of this host.
        long other = fleet.overlay().socketOf(to);
        if (other != 0 && other != socket.address()) {
            tunnel.send(other, datagram, datagram.capacity(), from, to, 0);
        }
    }

    private void eachSecond(long dueUs) {
        leases.expire(dueUs);
        if (dueUs < world.scenario().durationUs()) {
            int[] online = new int[regionLinks.length];
            boxes.stream().filter(FleetBox::isOnline).forEach(box -> online[box.region()]++);
            for (int region = 0; region < online.length; region++) {
                if (online[region] > 0) {
                    recorder.count(Measure.BOXES_ONLINE, region, dueUs, online[region]);
                }
            }
        }
        at(dueUs + SECOND_US, () -> eachSecond(dueUs + SECOND_US));
    }

    private void probeLag(long dueUs) {
        long nowUs = nowUs();
        lagUs.recordValueWithExpectedInterval(Math.max(0, nowUs - dueUs), LAG_PROBE_US);
        log("timer_probes", 1);
        log("timer_late_us", nowUs - dueUs);
        if (nowUs - dueUs > LAG_WORTH_A_LINE_US) {
            LOG.warn("timers ran {} ms late at {} s", (nowUs - dueUs) / 1_000, dueUs / SECOND_US);
        }
        if (nowUs < world.scenario().durationUs()) {
            at(nowUs + LAG_PROBE_US, () -> probeLag(nowUs + LAG_PROBE_US));
        }
    }

    private static <E extends Enum<E>> void addCounters(Counters<E> source, Map<String, Long> totals) {
        for (E name : source.names().getEnumConstants()) {
            totals.merge(name.name().toLowerCase(Locale.ROOT), source.get(name), Long::sum);
        }
    }

    /** Homes are handed the catalogue as control lists it; fetching it is a real box's job, once per process. */
    private static final class Listing implements Directory {
        private final Topology topology;
        private Catalog catalog;

        Listing(Topology topology, Catalog catalog) {
            this.topology = topology;
            this.catalog = catalog;
        }

        @Override
        public Topology topology() {
            return topology;
        }

        @Override
        public Catalog catalog() {
            return catalog;
        }
    }
}
