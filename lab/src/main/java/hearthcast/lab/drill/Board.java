package hearthcast.lab.drill;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.lab.rig.Bulletin;
import hearthcast.lab.rig.DrillDir;
import hearthcast.lab.scenario.Event.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The supervisor's side of the {@link Bulletin}, and its clock. Thread-safe. */
final class Board {
    private final DrillDir dir;
    private final ClusterSpec spec;
    private volatile Bulletin posted = Bulletin.PREPARING;

    Board(DrillDir dir, ClusterSpec spec) {
        this.dir = dir;
        this.spec = spec;
        DrillDir.write(dir.bulletin(), posted);
    }

    synchronized void begin(long zeroNs) {
        post(new Bulletin(Bulletin.Phase.RUNNING, zeroNs, List.of()));
    }

    synchronized void finish() {
        post(new Bulletin(Bulletin.Phase.FINISHED, posted.zeroNs(), List.of()));
    }

    /** Starts a partition, and returns what heals it. */
    Runnable cut(Server server, Set<Side> from) {
        int ports = server.role() == Role.SCHEDULER
                ? spec.regions().get(spec.regionIndex(server.region())).shardsPerScheduler()
                : 1;
        Bulletin.Cut cut = new Bulletin.Cut(
                IntStream.range(0, ports).mapToObj(server::shardAddress).toList(), from);
        change(cut, true);
        return () -> change(cut, false);
    }

    boolean isCutBetween(Server one, Server other) {
        Bulletin now = posted;
        return now.isCut(one.address(), Side.SERVERS) || now.isCut(other.address(), Side.SERVERS);
    }

    long nowUs() {
        return posted.nowUs();
    }

    void sleepUntil(long atUs) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(atUs - nowUs());
    }

    private synchronized void change(Bulletin.Cut cut, boolean inForce) {
        List<Bulletin.Cut> cuts = new ArrayList<>(posted.cuts());
        if (inForce) {
            cuts.add(cut);
        } else {
            cuts.remove(cut);
        }
        post(new Bulletin(posted.phase(), posted.zeroNs(), List.copyOf(cuts)));
    }

    private void post(Bulletin bulletin) {
        posted = bulletin;
        DrillDir.write(dir.bulletin(), bulletin);
    }
}
