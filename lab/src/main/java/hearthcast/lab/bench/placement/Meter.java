package hearthcast.lab.bench.placement;

import com.sun.management.OperatingSystemMXBean;
import hearthcast.transport.net.Loop;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A part of this host that takes part in a trial. */
interface Meter {
    /**
     * What a host saw of a trial.
     *
     * @param busy the share of the machine that was in use, by anyone
     */
    record Reading(PlacementTally tally, double busy) {}

    /** Adds its running totals, or with a negative sign subtracts them. */
    void read(PlacementTally into, int sign);

    /** The same for those whose reading would disturb a trial, and so is done a little before and after. */
    default void readAside(PlacementTally into, int sign) {}

    /** It is the time for the first schedulers to die. */
    default void onKill(PlacementTally into) {}

    /** It is the time for all of them to die and start again. Nothing is read after that. */
    default void onRestart() {}

    /** The trial is over, and its requests have settled. */
    default void finish(PlacementTally into) {}

    /** Waits through a trial, and returns what happened in its scored span. */
    static Reading watch(TrialWindow window, List<Meter> meters) {
        OperatingSystemMXBean machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        PlacementTally tally = new PlacementTally();
        // A first reading loads classes, in the schedulers too.
        PlacementTally rehearsal = new PlacementTally();
        meters.forEach(meter -> meter.read(rehearsal, 1));
        meters.forEach(meter -> meter.readAside(rehearsal, 1));
        sleepUntil(window.fromUs() - TrialWindow.SETTLE_US);
        meters.forEach(meter -> meter.readAside(tally, -1));
        machine.getCpuLoad();
        sleepUntil(window.fromUs());
        meters.forEach(meter -> meter.read(tally, -1));
        if (window.killUs() != TrialWindow.NEVER) {
            sleepUntil(window.killUs());
            meters.forEach(meter -> meter.onKill(tally));
        }
        sleepUntil(window.scoredUntilUs());
        meters.forEach(meter -> meter.read(tally, 1));
        double busy = machine.getCpuLoad();
        sleepUntil(window.scoredUntilUs() + TrialWindow.SETTLE_US);
        meters.forEach(meter -> meter.readAside(tally, 1));
        if (window.restartUs() != TrialWindow.NEVER) {
            meters.forEach(Meter::onRestart);
            sleepUntil(window.endUs());
        }
        meters.forEach(meter -> meter.finish(tally));
        return new Reading(tally, busy);
    }

    static void sleepUntil(long atUs) {
        while (Loop.nowUs() < atUs) {
            LockSupport.parkNanos((atUs - Loop.nowUs()) * 1_000);
        }
    }
}
