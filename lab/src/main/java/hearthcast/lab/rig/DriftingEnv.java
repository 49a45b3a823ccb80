package hearthcast.lab.rig;

import hearthcast.protocol.Env;
import hearthcast.transport.net.Sender;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** Gives a core a clock with its own zero and rate, as on a machine of its own, and shapes what it sends. */
public final class DriftingEnv implements Env {
    private static final long LARGEST_OFFSET_US = 1L << 40;
    private static final long FAR_FUTURE_US = 1L << 52;

    private final Env real;
    private final double rate;
    private final long offsetUs;
    private final Sender sender;

    public DriftingEnv(Env real, double driftPpm, Sender sender) {
        this.real = real;
        this.rate = 1 + driftPpm / 1e6;
        this.offsetUs = real.random().nextLong(LARGEST_OFFSET_US);
        this.sender = sender;
    }

    /** The real clock's reading by which this one has reached {@code ownUs}. */
    public long realUs(long ownUs) {
        return (long) Math.ceil((double) (Math.clamp(ownUs, offsetUs, FAR_FUTURE_US) - offsetUs) / rate);
    }

    @Override
    public long nowUs() {
        return offsetUs + (long) ((double) real.nowUs() * rate);
    }

    @Override
    public long wallMs() {
        return real.wallMs();
    }

    @Override
    public void send(long address, DirectBuffer datagram, int length) {
        sender.send(address, datagram, length);
    }

    @Override
    public void sendNear(long address, DirectBuffer datagram, int length) {
        sender.sendNear(address, datagram, length);
    }

    @Override
    public void sendAside(long address, DirectBuffer datagram, int length) {
        sender.sendAside(address, datagram, length);
    }

    @Override
    public List<Long> ownAddresses() {
        return real.ownAddresses();
    }

    @Override
    public void wakeAt(long atUs) {
        if (atUs < FAR_FUTURE_US) {
            real.wakeAt(realUs(atUs));
        }
    }

    @Override
    public void wakeUrgentlyAt(long atUs) {
        real.wakeUrgentlyAt(realUs(atUs));
    }

    @Override
    public RandomGenerator random() {
        return real.random();
    }
}
