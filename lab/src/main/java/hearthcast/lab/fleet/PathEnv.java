package hearthcast.lab.fleet;

import hearthcast.lab.rig.DelayLine;
import hearthcast.protocol.Env;
import hearthcast.transport.net.Sender;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * Hosts a home's transport. It wakes for nearly every packet, so it shares the lane's millisecond steps and leaves an
 * overtaken wish to lapse, which costs less than setting and cancelling a timer of its own.
 */
final class PathEnv implements Env {
    private static final long NEVER = Long.MAX_VALUE;

    private final Env home;
    private final DelayLine timers;
    private final Sender sender;
    private final Runnable wake;
    private final Runnable alarm = this::onAlarm;
    private long wakeAtUs = NEVER;

    PathEnv(Env home, DelayLine timers, Sender sender, Runnable wake) {
        this.home = home;
        this.timers = timers;
        this.sender = sender;
        this.wake = wake;
    }

    @Override
    public long nowUs() {
        return home.nowUs();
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
            timers.notBefore(atUs, alarm);
        }
    }

    @Override
    public RandomGenerator random() {
        return home.random();
    }

    private void onAlarm() {
        if (wakeAtUs <= nowUs()) {
            wakeAtUs = NEVER;
            wake.run();
        }
    }
}
