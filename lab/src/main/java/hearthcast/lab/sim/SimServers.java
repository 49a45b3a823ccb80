package hearthcast.lab.sim;

import hearthcast.core.cap.Reservations;
import hearthcast.core.cap.ShareLease;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.core.isp.IspTable;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Front;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario.Area;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.lab.sim.net.Machine;
import hearthcast.lab.world.LiveShow;
import hearthcast.lab.world.Programme;
import hearthcast.protocol.Counters;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A simulation's schedulers, origins, ledger and control, and the directory that control serves. */
final class SimServers implements Directory {

    /** Nodes learn of a change to the catalogue at the next of these ticks at which control has a quorum. */
    private static final long SYNC_US = 500_000;

    private final Studio studio;
    private final Programme programme;
    private final List<List<SimServer>> schedulers = new ArrayList<>();
    private final List<SimServer> origins = new ArrayList<>();
    private final Quorum ledger;
    private final Quorum control;
    private final Accounts accounts = new Accounts();
    private final Topology topology;
    private final SimSenders senders;
    private final SimShares shares;
    private final IspTable isps;
    private int shards;
    private Catalog catalog;
    private final Map<Integer, LongConsumer> announcers = new TreeMap<>();

    SimServers(Studio studio) {
        this.studio = studio;
        programme = studio.world.programme();
        isps = studio.world.providers().table(1);
        catalog = programme.catalogAt(Studio.BOOT_US);
        List<Region> regions = new ArrayList<>();
        for (Area area : studio.world.scenario().regions()) {
            regions.add(addRegion(regions.size(), area));
        }
        IntStream.range(0, studio.world.scenario().origins()).forEach(this::addOrigin);
        ledger = new Quorum(studio, "ledger", this::startLedger);
        control = new Quorum(studio, "control", (_, _) -> List.of());
        topology = new Topology(regions, addresses(origins), List.of(addresses(ledger.members())), true);
        List<SimServer> witnesses = Stream.concat(schedulers.stream().flatMap(List::stream), ledger.members().stream())
                .toList();
        shares = new SimShares(studio, origins, control, witnesses);
        senders = new SimSenders(studio, topology);
    }

    @Override
    public Topology topology() {
        return topology;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public IspTable isps() {
        return isps;
    }

    void start() {
        all().forEach(SimServer::start);
        studio.lanes.every(SYNC_US, this::syncCatalog);
        for (LiveShow title : programme.liveTitles()) {
            publish(title, title.newestAt(studio.lanes.nowUs()) + 1);
        }
    }

    List<SimServer> all() {
        return Stream.of(
                        schedulers.stream().flatMap(List::stream).toList(),
                        origins,
                        ledger.members(),
                        control.members())
                .flatMap(List::stream)
                .toList();
    }

    List<SimServer> schedulers(int region) {
        return schedulers.get(region);
    }

    /** The processes that an event hits now. */
    List<SimServer> hitBy(Event.Target target) {
        List<SimServer> role = switch (target.role()) {
            case SCHEDULER -> schedulers.get(target.region());
            case LEDGER -> ledger.members();
            case CONTROL -> control.members();
            case ORIGIN -> origins;
        };
        return switch (target.index()) {
            case Event.Target.ALL -> role;
            case Event.Target.LEADER -> List.of((target.role() == Event.Role.LEDGER ? ledger : control).leader());
            default -> List.of(role.get(target.index()));
        };
    }

    Accounts accounts() {
        return accounts;
    }

    boolean originHas(long segment, long nowUs) {
        Title title = programme.catalogAt(nowUs).title(SegmentKey.title(segment));
        if (title == null) {
            return false;
        }
        int sequence = SegmentKey.sequence(segment);
        return title.live()
                ? programme.liveTitles().stream().anyMatch(live -> live.isPublished(segment, nowUs))
                : sequence < title.tracks().getFirst().segments();
    }

    private static List<Long> addresses(List<SimServer> servers) {
        return servers.stream().map(server -> server.machine().address()).toList();
    }

    private void addOrigin(int index) {
        Machine machine = studio.network.addServer(
                studio.lane(studio.layout.centralLane()), Machine.Kind.ORIGIN, Machine.NO_REGION);
        origins.add(new SimServer(
                studio, "origin-" + index, List.of(machine), (_, process) -> startOrigin(index, process)));
    }

    private Region addRegion(int region, Area area) {
        int processes = area.schedulers();
        int shardsEach = LaneLayout.shardsPerScheduler(area);
        List<Machine> ring = new ArrayList<>();
        for (int place = 0; place < processes * shardsEach; place++) {
            // The shards of a limited scheduler share its budget, and so a lane.
            boolean shares = area.limitsDatagrams() && place >= processes;
            Machine sibling = shares ? ring.get(place % processes) : null;
            ring.add(
                    sibling == null
                            ? studio.network.addShard(studio.lane(studio.layout.laneOfShard(shards++)), region)
                            : studio.network.addShardBeside(sibling));
        }
        List<SimServer> servers = new ArrayList<>();
        for (int index = 0; index < processes; index++) {
            int first = index;
            List<Machine> own = IntStream.range(0, shardsEach)
                    .mapToObj(place -> ring.get(first + place * processes))
                    .toList();
            servers.add(new SimServer(
                    studio,
                    "scheduler-" + area.name() + "-" + index,
                    own,
                    (place, process) -> startShard(region, first + place * processes, process)));
        }
        schedulers.add(servers);
        return new Region(
                area.name(), ring.stream().map(Machine::address).toList(), processes, studio.world.inboundBytesPerS());
    }

    private List<Counters<?>> startShard(int region, int index, Incarnation process) {
        List<Counters<?>> counters = new ArrayList<>();
        senders.start(topology.regions().get(region).shards().get(index), process, env -> {
            Policy.ShardCore core = studio.policy.shard(env, region, index, this, studio.keys);
            counters.add(core.counters());
            return core.node();
        });
        return counters;
    }

    private List<Counters<?>> startLedger(int index, Incarnation process) {
        List<Counters<?>> counters = new ArrayList<>();
        senders.start(topology.ledgerGroups().getFirst().get(index), process, env -> {
            Front front = new Front(
                    env,
                    0,
                    index,
                    () -> studio.keys,
                    ledger.log(index, process, entry -> accounts.apply(ByteBuffer.wrap(entry))));
            counters.add(front.counters());
            return front;
        });
        return counters;
    }

    private List<Counters<?>> startOrigin(int index, Incarnation process) {
        ShareLease<SimServer> lease = shares.lease(index, process);
        LongSupplier leased = () -> lease.bytesPerS(process.nowUs());
        EgressLimiter limiter = new EgressLimiter(leased.getAsLong(), leased, process.nowUs());
        Reservations reservations = senders.atOrigin(process, lease, limiter);
        shares.keep(index, process, lease, reservations);
        Policy.OriginCore core = studio.policy.origin(process, this, studio.keys, limiter, reservations);
        process.start(core.node(), core.source());
        studio.transfers.originStarted(process, limiter);
        announcers.put(index, segment -> process.call(() -> core.onPublished().accept(segment)));
        studio.lanes.at(studio.lanes.nowUs(), () -> programme.liveTitles().forEach(this::announceNewest));
        return List.of(core.counters());
    }

    private void syncCatalog() {
        if (control.canCommit()) {
            Catalog known = catalog;
            catalog = programme.catalogAt(studio.lanes.nowUs());
            programme.liveTitles().stream()
                    .filter(title -> known.title(title.id()) == null)
                    .forEach(this::announceNewest);
        }
    }

    private void publish(LiveShow title, int part) {
        if (part < title.parts()) {
            studio.lanes.at(title.publishedUs(part), () -> {
                announceNewest(title);
                publish(title, part + 1);
            });
        }
    }

    /** As in the origin's process, the core hears only of titles that its catalogue marks live. */
    private void announceNewest(LiveShow title) {
        if (catalog.title(title.id()) != null) {
            announcers
                    .values()
                    .forEach(origin ->
                            title.edges(title.newestAt(studio.lanes.nowUs())).forEach(origin));
        }
    }
}
