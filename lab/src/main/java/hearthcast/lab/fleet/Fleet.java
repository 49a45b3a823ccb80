package hearthcast.lab.fleet;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.lab.rig.Bulletin;
import hearthcast.lab.rig.DatagramPaths;
import hearthcast.lab.rig.DrillDir;
import hearthcast.lab.rig.Housing;
import hearthcast.lab.rig.Logbook;
import hearthcast.lab.rig.Overlay;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.rig.Rig;
import hearthcast.lab.rig.SyntheticTitles;
import hearthcast.lab.world.TokenCache;
import hearthcast.lab.world.WarmCaches;
import hearthcast.lab.world.World;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.Keyring;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.Verifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/** One process's share of a host's homes, and what its lanes have in common. */
public final class Fleet {
    private static final long POLL_US = 200_000;
    private static final long REHEARSAL_ENDS_US = -3_000_000;

    private final Rig rig;
    private final int index;
    private final Keyring keyring;
    private final Verifier verifier;
    private final SyntheticTitles titles;
    private final DatagramPaths paths;
    private final Overlay overlay;
    private final FleetJunction junction;
    private final int[] populations;

    public Fleet(Rig rig, int index) {
        World world = rig.world();
        this.rig = rig;
        this.index = index;
        keyring = rig.cluster().initialKeyring();
        verifier = Verifier.of(rig.cluster().join().manifestPublicKey());
        titles = new SyntheticTitles(world, Signer.of(rig.cluster().manifestSigningKey()));
        paths = new DatagramPaths(world.scenario().network(), rig.cluster().spec());
        overlay = new Overlay(rig);
        junction = new FleetJunction(rig.plan(), overlay);
        populations = new int[world.scenario().regions().size()];
        IntStream.range(0, world.homes()).forEach(home -> populations[world.region(home)]++);
    }

    /** Returns when the supervisor has called the drill finished and the record is closed. */
    public void run() {
        List<FleetLane> lanes = buildLanes();
        report(FleetStatus.Stage.READY);
        rig.awaitTime(World.EARLIEST_US);
        lanes.forEach(lane -> lane.loop().execute(lane::start));
        Rehearsal.run(() -> rig.nowUs() < REHEARSAL_ENDS_US);
        rig.awaitTime(lastDeadlineUs() + Tuning.DEFAULT.maxLeaseUs());
        boolean drained = false;
        while (rig.bulletin().phase() != Bulletin.Phase.FINISHED) {
            if (!drained && lanes.stream().noneMatch(lane -> lane.loop().call(lane::holdsReceipts))) {
                drained = true;
                report(FleetStatus.Stage.DRAINED);
            }
            rig.awaitTime(rig.nowUs() + POLL_US);
        }
        List<FleetStatus> last =
                lanes.stream().map(lane -> lane.loop().call(lane::finish)).toList();
        DrillDir.write(rig.dir().fleetStatus(index), FleetStatus.merge(last));
    }

    Rig rig() {
        return rig;
    }

    Keyring keyring() {
        return keyring;
    }

    Verifier verifier() {
        return verifier;
    }

    SyntheticTitles titles() {
        return titles;
    }

    DatagramPaths paths() {
        return paths;
    }

    Overlay overlay() {
        return overlay;
    }

    FleetJunction junction() {
        return junction;
    }

    int population(int region) {
        return populations[region];
    }

    long lastDeadlineUs() {
        return rig.world().scenario().durationUs()
                + rig.world().scenario().viewers().deadlineUs();
    }

    private void report(FleetStatus.Stage stage) {
        DrillDir.write(
                rig.dir().fleetStatus(index),
                new FleetStatus(stage, FleetStatus.Lag.NONE, Map.of(), Map.of(), Logbook.empty()));
    }

    /** The host's homes are dealt round its lanes in turn, so each lane gets the same mix. */
    private List<FleetLane> buildLanes() {
        Plan plan = rig.plan();
        int[] onHost =
                Housing.homesOn(rig.world(), plan.hostIndex(), plan.hosts().size(), plan.serverHosts());
        int hostLanes = plan.fleets() * plan.lanes();
        List<int[]> dealt = IntStream.range(index * plan.lanes(), (index + 1) * plan.lanes())
                .mapToObj(lane -> IntStream.iterate(lane, i -> i < onHost.length, i -> i + hostLanes)
                        .map(i -> onHost[i])
                        .toArray())
                .toList();
        Int2ObjectHashMap<TokenCache> disks = fillDisks(dealt.stream().flatMapToInt(Arrays::stream));
        List<FleetLane> lanes = new ArrayList<>();
        for (int[] homes : dealt) {
            lanes.add(new FleetLane(this, index * plan.lanes() + lanes.size(), homes, disks::get));
        }
        return lanes;
    }

    private Int2ObjectHashMap<TokenCache> fillDisks(IntStream homes) {
        World world = rig.world();
        Int2ObjectHashMap<TokenCache> disks = new Int2ObjectHashMap<>();
        Catalog onDemand = world.programme().onDemand();
        homes.filter(home -> home < world.boxes())
                .forEach(box ->
                        disks.put(box, new TokenCache(onDemand, world.offer(box).cacheBytes())));
        for (int region :
                disks.keySet().stream().mapToInt(world::region).distinct().toArray()) {
            Region shards = rig.cluster().spec().topology(true).regions().get(region);
            WarmCaches.deal(world, region, shards, true, true, (box, shelves) -> {
                TokenCache disk = disks.get(box);
                if (disk != null) {
                    disk.warm(shelves);
                }
            });
        }
        return disks;
    }
}
