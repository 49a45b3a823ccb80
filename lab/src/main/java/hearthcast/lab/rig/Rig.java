package hearthcast.lab.rig;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.World;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A child process's view of its drill. Safe on any thread. */
public final class Rig {
    /** Boxes start this long before the first request, since a box waits out one term before it lends. */
    public static final long LEAD_US = 22_000_000;

    private static final long POLL_NS = 20_000_000;

    private final DrillDir dir;
    private final Plan plan;
    private final World world;
    private final ClusterDir cluster;
    private volatile Bulletin bulletin;

    private Rig(DrillDir dir) {
        this.dir = dir;
        plan = DrillDir.read(dir.plan(), Plan.class).orElseThrow();
        world = new World(Scenario.read(dir.scenario()), plan.shrink(), plan.ledgerGroups());
        cluster = ClusterDir.open(dir.cluster());
        bulletin = DrillDir.read(dir.bulletin(), Bulletin.class).orElseThrow();
    }

    public static Rig open(Path out) {
        Rig rig = new Rig(new DrillDir(out));
        Thread.ofPlatform().daemon().name("bulletin").start(rig::follow);
        return rig;
    }

    public DrillDir dir() {
        return dir;
    }

    public Plan plan() {
        return plan;
    }

    public World world() {
        return world;
    }

    public ClusterDir cluster() {
        return cluster;
    }

    public Bulletin bulletin() {
        return bulletin;
    }

    /** True time since the start. Meaningless while the drill is still being prepared. */
    public long nowUs() {
        return bulletin.nowUs();
    }

    /** Waits until the drill is past {@link Bulletin.Phase#PREPARING} and true time has reached {@code atUs}. */
    public void awaitTime(long atUs) {
        while (bulletin.phase() == Bulletin.Phase.PREPARING) {
            LockSupport.parkNanos(POLL_NS);
        }
        while (nowUs() < atUs) {
            LockSupport.parkNanos((atUs - nowUs()) * 1_000);
        }
    }

    private void follow() {
        Object seen = "";
        try {
            while (true) {
                BasicFileAttributes file = Files.readAttributes(dir.bulletin(), BasicFileAttributes.class);
                Object version = List.of(file.lastModifiedTime(), file.size());
                if (!version.equals(seen)) {
                    seen = version;
                    bulletin = DrillDir.read(dir.bulletin(), Bulletin.class).orElseThrow();
                }
                LockSupport.parkNanos(POLL_NS);
            }
        } catch (IOException | RuntimeException e) {
            Loop.halt(e);
        }
    }
}
