package hearthcast.lab.fleet;

import hearthcast.lab.rig.DelayLine;
import hearthcast.protocol.Env;
import hearthcast.transport.net.Sender;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * Hosts a home's core or its transport. Each wakes for nearly every packet, so it shares the lane's millisecond steps and leaves an
 * overtaken wish to lapse, which costs less than setting and cancelling a timer of its own.
 */
final class SteppedEnv implements Env {
    private static final long NEVER = Long.MAX_VALUE;

    private final Env home;
    private final DelayLine timers;
    private final Sender sender;
    private final Runnable wake;
    private final Runnable alarm = this::onAlarm;
    private long wakeAtUs = NEVER;
    private boolean isWaking;

    SteppedEnv(Env home, DelayLine timers, Sender sender, Runnable wake) {
        this.home = home;
        this.timers = timers;
        this.sender = sender;
        this.wake = wake;
    }

    @Override
    public long nowUs() {
        return timers.nowUs();
    }

    @Override
    public long wallMs() {
        return home.wallMs();
    }

    @Override
    public void send(long address, DirectBuffer datagram, int length) {
        sender.send(address, datagram, length);
    }

    @Override
    public void wakeAt(long atUs) {
        if (atUs < wakeAtUs) {
            wakeAtUs = atUs;
            setAlarm();
        }
    }

    @Override
    public void wakeUrgentlyAt(long atUs) {
        home.wakeUrgentlyAt(atUs);
    }

    @Override
    public List<Long> ownAddresses() {
        return home.ownAddresses();
    }

    @Override
    public RandomGenerator random() {
        return home.random();
    }

    private void onAlarm() {
        if (wakeAtUs <= nowUs()) {
            wakeAtUs = NEVER;
            isWaking = true;
            wake.run();
            isWaking = false;
            setAlarm();
        }
    }

    /** Each part of a node wishes for its own time at a wake, and only the earliest needs a step. */
    private void setAlarm() {
        if (!isWaking && wakeAtUs != NEVER) {
            timers.notBefore(wakeAtUs, alarm);
        }
    }
}
