package hearthcast.server.control;

import hearthcast.protocol.auth.DeviceId;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How often one replica enrols from one address with the shared token, and one device with its own. Whoever is over the limit gets an
 * {@link IOException}, and so tries the other replicas and then waits. Thread-safe.
 */
public final class EnrolmentLimits {
    /** Three replicas then take 300, and a carrier that gives each subscriber 256 ports has 252 behind an address. */
    public static final int PER_ADDRESS = 100;

    /** A box that cannot store its identity would otherwise use its token up in minutes. */
    private static final int PER_DEVICE = 4;

    /** A household may be given a whole /56 (RFC 6177). */
    private static final int IPV6_PREFIX_BYTES = 7;

    private static final Logger LOG = LoggerFactory.getLogger(EnrolmentLimits.class);

    interface Enrolling {
        long id() throws IOException, InterruptedException;
    }

    private final int perAddress;
    private final DailyLimit addresses;
    private final DailyLimit devices;
    private final DailyLimit warnings;
    private final LongAdder limited = new LongAdder();

    EnrolmentLimits(int perAddress, LongSupplier nowNs) {
        this.perAddress = perAddress;
        addresses = new DailyLimit(perAddress, nowNs);
        devices = new DailyLimit(PER_DEVICE, nowNs);
        warnings = new DailyLimit(1, nowNs);
    }

    boolean takesSharedToken() {
        return perAddress > 0;
    }

    long limited() {
        return limited.sum();
    }

    /** Whoever calls from control's own machine is running a trial. */
    long from(InetAddress caller, Enrolling enrolling) throws IOException, InterruptedException {
        byte[] prefix = caller.getAddress();
        Arrays.fill(prefix, Math.min(prefix.length, IPV6_PREFIX_BYTES), prefix.length, (byte) 0);
        return caller.isLoopbackAddress()
                ? enrolling.id()
                : within(
                        addresses, "address " + InetAddress.getByAddress(prefix).getHostAddress(), enrolling);
    }

    long of(int device, Enrolling enrolling) throws IOException, InterruptedException {
        return within(devices, "the token of box " + DeviceId.of(0, 0, device, 0), enrolling);
    }

    private long within(DailyLimit limit, String who, Enrolling enrolling) throws IOException, InterruptedException {
        if (!limit.take(who)) {
            limited.increment();
            if (warnings.take(who)) {
                LOG.warn("Enrolments are being limited for {}", who);
            }
            throw new IOException(who + " has enrolled too often in the last day");
        }
        boolean hasEnrolled = false;
        try {
            long id = enrolling.id();
            hasEnrolled = Devices.Denial.of(id) == null;
            return id;
        } finally {
            if (!hasEnrolled) {
                limit.giveBack(who);
            }
        }
    }
}
