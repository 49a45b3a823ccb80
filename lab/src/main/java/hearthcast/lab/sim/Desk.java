package hearthcast.lab.sim;

import hearthcast.lab.record.LeaseLog;
import hearthcast.lab.record.Measure;
import hearthcast.lab.sim.net.Lane;
import hearthcast.lab.sim.net.Tokens;
import hearthcast.lab.world.CounterSums;
import hearthcast.lab.world.ViewerDriver;
import hearthcast.lab.world.World;
import hearthcast.protocol.transfer.Segment;

/** The harness's bookkeeping for the homes of one lane. */
final class Desk implements ViewerDriver.Stage {
    private static final long SECOND_US = 1_000_000;

    final Lane lane;
    final LeaseLog leases;

    /** The counters of processes that have crashed. */
    final CounterSums retired = new CounterSums();

    private final long durationUs;
    private final int[] boxesOnline;

    Desk(World world, Lane lane) {
        this.lane = lane;
        leases = new LeaseLog(lane.recorder());
        durationUs = world.scenario().durationUs();
        boxesOnline = new int[world.scenario().regions().size()];
        lane.every(SECOND_US, this::onSecond);
    }

    void countOnline(int region, int change) {
        boxesOnline[region] += change;
    }

    @Override
    public long nowUs() {
        return lane.nowUs();
    }

    @Override
    public void urgentlyAt(long atUs, Runnable task) {
        lane.at(atUs, task);
    }

    @Override
    public byte[] hash(Segment played) {
        return played.manifest();
    }

    @Override
    public byte[] publishedHash(long segment) {
        return Tokens.published(segment);
    }

    private void onSecond() {
        leases.expire(nowUs());
        for (int region = 0; region < boxesOnline.length && nowUs() >= 0 && nowUs() < durationUs; region++) {
            lane.recorder().count(Measure.BOXES_ONLINE, region, nowUs(), boxesOnline[region]);
        }
    }
}
