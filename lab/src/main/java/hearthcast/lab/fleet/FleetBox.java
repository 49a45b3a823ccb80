package hearthcast.lab.fleet;

import hearthcast.core.Home;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.world.BoxLife;
import hearthcast.lab.world.HomeWitness;
import hearthcast.lab.world.TokenCache;
import hearthcast.lab.world.World;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import java.io.Reader;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One box through a whole drill: its disk, and a session for each time that it is online. */
final class FleetBox {
    private final FleetLane lane;
    private final int home;
    private final BoxLife life;
    private TokenCache disk;
    private final MemoryReceiptStore receipts = new MemoryReceiptStore();
    private @Nullable UptimeHistory history;
    private @Nullable HomeSession session;

    FleetBox(FleetLane lane, int home, TokenCache disk) {
        this.lane = lane;
        this.home = home;
        this.disk = disk;
        life = lane.world().life(home);
    }

    void start(long atUs, long wallStartS) {
        World world = lane.world();
        Recorder recorder = lane.recorder();
        long id = world.id(home);
        world.describe(home, recorder);
        recorder.slots(id, atUs, world.offer(home).slots());
        for (BoxLife.Hit hit : life.hits()) {
            recorder.fault(
                    hit.event(),
                    Long.toString(id),
                    hit.span().fromUs(),
                    hit.span().untilUs(),
                    hit.effect());
        }
        lane.at(atUs, () -> {
            history = world.history(home, atUs, wallStartS);
            live(atUs);
        });
    }

    boolean isOnline() {
        return session != null;
    }

    int region() {
        return lane.world().region(home);
    }

    boolean holdsReceipts() {
        return !receipts.isEmpty();
    }

    void finish() {
        HomeWitness.recordKept(lane.recorder(), receipts.load(), lane.nowUs());
    }

    private void live(long atUs) {
        switch (life.stateAt(atUs)) {
            case OFFLINE -> powerOff();
            case PAUSED -> {
                if (session != null) {
                    session.freeze();
                }
            }
            case RUNNING ->
                powerOn()
                        .run(Math.round(
                                lane.world().realUplinkBytesPerS(home) * life.uplinkShareAt(atUs) * lane.lineShare()));
        }
        long nextUs = life.nextChangeUs(atUs);
        if (nextUs != Long.MAX_VALUE) {
            lane.at(nextUs, () -> live(nextUs));
        }
    }

    private HomeSession powerOn() {
        if (session == null) {
            UptimeHistory past = Objects.requireNonNull(history);
            disk.onFull(() -> lane.count(Measure.COPIES_OVER_CACHE, region(), 1));
            session = lane.begin(
                    home, new Home.Box(lane.world().offer(home), disk, past, receipts), UnaryOperator.identity());
            session.serveFrom(new Store());
        }
        return session;
    }

    private void powerOff() {
        if (session != null) {
            lane.end(session);
            session = null;
            disk = disk.durablePart();
        }
    }

    private final class Store implements SegmentStore {
        @Override
        public Reader reader(long segment, int first, int end) {
            TokenCache.Relayed held = disk.relayed(segment, first, end);
            if (held == null) {
                return disk.has(segment, first, end)
                        ? done -> lane.fleet().titles().read(segment, first, end, done)
                        : SegmentStore.super.reader(segment, first, end);
            }
            return done -> done.accept(Stretch.ofPart(held.part(), held.first(), first, end));
        }

        @Override
        public void read(long segment, Consumer<@Nullable Segment> done) {
            if (disk.has(segment)) {
                done.accept(lane.fleet().titles().segment(segment));
            } else {
                lane.count(Measure.UPLOADS_NOT_HELD, region(), 1);
                done.accept(null);
            }
        }
    }
}
