package hearthcast.lab.drill;

import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.rig.Bulletin;
import hearthcast.lab.rig.Rig;
import hearthcast.lab.world.DatagramBudget;

/** Counts what all of a scheduler's shards read and send, and holds them to the scenario's limit. Thread-safe. */
final class SchedulerMeter {
    /** A kill loses the count of at most this long. */
    private static final long RECORD_EVERY_US = 100_000;

    private final Rig rig;
    private final int region;
    private final Recorder recorder;
    private final DatagramBudget budget;
    private long periodUs;
    private long passed;
    private long dropped;

    SchedulerMeter(Rig rig, int region, Recorder recorder) {
        this.rig = rig;
        this.region = region;
        this.recorder = recorder;
        budget = new DatagramBudget(rig.world().scenario().regions().get(region));
    }

    /** How long one more datagram waits for its turn, or {@link DatagramBudget#DROPPED}. */
    synchronized long waitUs() {
        long nowUs = rig.nowUs();
        if (nowUs < 0 || rig.bulletin().phase() != Bulletin.Phase.RUNNING) {
            return 0;
        }
        if (nowUs - periodUs >= RECORD_EVERY_US) {
            record(Measure.SCHEDULER_DATAGRAMS, passed);
            record(Measure.SCHEDULER_DATAGRAMS_DROPPED, dropped);
            periodUs = nowUs - nowUs % RECORD_EVERY_US;
            passed = 0;
            dropped = 0;
        }
        long waitUs = budget.waitUs(nowUs);
        if (waitUs == DatagramBudget.DROPPED) {
            dropped++;
        } else {
            passed++;
        }
        return waitUs;
    }

    private void record(Measure measure, long count) {
        if (count > 0) {
            recorder.count(measure, region, periodUs, count);
        }
    }
}
