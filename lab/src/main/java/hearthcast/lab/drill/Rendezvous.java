package hearthcast.lab.drill;

import hearthcast.BadInput;
import hearthcast.lab.rig.Plan;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/**
 * Where the hosts of a drill read one clock and wait for each other. It carries no commands: each host reports its stage
 * to the first, and hears that host's time and the least stage of all.
 *
 * <p>The first host's clock lies between the sending of a report and the arrival of its answer. The quickest exchange
 * sets this host's zero, and the tightest bound in each later period says how far off it can have been.
 */
final class Rendezvous implements AutoCloseable {
    enum Stage {
        RUNNING,
        DRAINED,
        LEDGER_KILLED,
        EXPORTED
    }

    private static final int MESSAGE_BYTES = 3 * Long.BYTES + Integer.BYTES + 1;
    private static final Duration REPORT_EVERY = Duration.ofMillis(200);
    private static final int SAMPLES_TO_SETTLE = 15;
    private static final int SAMPLES_PER_PERIOD = 100;

    private final Plan plan;
    private final long drill;
    private final DatagramSocket socket;
    private final InetSocketAddress first;
    private final int[] stages;
    private int least;
    private long zeroNs;
    private long bestRoundTripNs = Long.MAX_VALUE;
    private int samples;
    private boolean settled;
    private long periodErrorNs = Long.MAX_VALUE;
    private long errorNs;

    /**
     * @param drill the same on all hosts that were given the same drill; other datagrams are ignored
     * @param zeroNs time 0 by this host's own calendar
     */
    Rendezvous(Plan plan, long drill, long zeroNs) {
        this.plan = plan;
        this.drill = drill;
        this.zeroNs = zeroNs;
        stages = new int[plan.hosts().size()];
        first = new InetSocketAddress(plan.hosts().getFirst(), plan.basePort());
        InetSocketAddress own = new InetSocketAddress(plan.host(), plan.basePort());
        try {
            socket = new DatagramSocket(own);
        } catch (SocketException e) {
            throw new BadInput("cannot listen on " + plan.host() + ":" + plan.basePort() + ": " + e.getMessage(), e);
        }
        Thread.ofPlatform().daemon().name("rendezvous").start(this::listen);
        if (!isFirst()) {
            Thread.ofPlatform().daemon().name("rendezvous-reports").start(this::report);
        }
    }

    /** Fixes time 0 on this host's monotonic clock, once the first host has answered often enough. */
    synchronized long settleZeroNs(Duration patience) throws InterruptedException {
        long giveUpNs = System.nanoTime() + patience.toNanos();
        while (!isFirst() && samples < SAMPLES_TO_SETTLE) {
            if (System.nanoTime() - giveUpNs > 0) {
                throw new BadInput("the first host, " + plan.hosts().getFirst()
                        + ", does not answer: start every host with the same scenario and options");
            }
            wait(REPORT_EVERY.toMillis());
        }
        settled = true;
        errorNs = isFirst() ? 0 : bestRoundTripNs / 2;
        return zeroNs;
    }

    /** The most by which this host's clock has been off the first host's. */
    synchronized long errorUs() {
        return Math.ceilDiv(errorNs, 1_000);
    }

    synchronized void reach(Stage stage) {
        note(plan.hostIndex(), stage.ordinal());
    }

    synchronized boolean allReached(Stage stage) {
        return least >= stage.ordinal();
    }

    /** Stays for a few more reports first, so that the others hear how it ended. */
    void linger() throws InterruptedException {
        if (!plan.isAlone()) {
            Thread.sleep(REPORT_EVERY.multipliedBy(10));
        }
    }

    @Override
    public void close() {
        socket.close();
    }

    private boolean isFirst() {
        return plan.hostIndex() == 0;
    }

    private void report() {
        while (!socket.isClosed()) {
            send(first, System.nanoTime(), 0, ownStage());
            try {
                Thread.sleep(REPORT_EVERY);
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private synchronized int ownStage() {
        return stages[plan.hostIndex()];
    }

    private void listen() {
        DatagramPacket packet = new DatagramPacket(new byte[MESSAGE_BYTES], MESSAGE_BYTES);
        while (true) {
            try {
                socket.receive(packet);
            } catch (IOException closed) {
                return;
            }
            long arrivedNs = System.nanoTime();
            ByteBuffer message = ByteBuffer.wrap(packet.getData());
            if (packet.getLength() == MESSAGE_BYTES && message.getLong() == drill) {
                onMessage(packet, arrivedNs, message.getLong(), message.getLong(), message.getInt(), message.get());
            }
        }
    }

    private synchronized void onMessage(
            DatagramPacket packet, long arrivedNs, long sentNs, long firstHostNs, int host, int stage) {
        if (!isFirst()) {
            sample(sentNs, firstHostNs, arrivedNs);
            least = Math.max(least, stage);
            notifyAll();
        } else if (host > 0 && host < stages.length) {
            note(host, stage);
            send((InetSocketAddress) packet.getSocketAddress(), sentNs, System.nanoTime() - zeroNs, least);
        }
    }

    private void note(int host, int stage) {
        if (stage > stages[host]) {
            stages[host] = stage;
            least = Math.max(least, Arrays.stream(stages).min().orElseThrow());
            notifyAll();
        }
    }

    private void sample(long sentNs, long firstHostNs, long arrivedNs) {
        long roundTripNs = arrivedNs - sentNs;
        long impliedZeroNs = sentNs + roundTripNs / 2 - firstHostNs;
        if (!settled && roundTripNs < bestRoundTripNs) {
            bestRoundTripNs = roundTripNs;
            zeroNs = impliedZeroNs;
        }
        periodErrorNs = Math.min(periodErrorNs, Math.abs(impliedZeroNs - zeroNs) + roundTripNs / 2);
        if (++samples % SAMPLES_PER_PERIOD == 0) {
            errorNs = Math.max(errorNs, periodErrorNs);
            periodErrorNs = Long.MAX_VALUE;
        }
    }

    private void send(InetSocketAddress to, long sentNs, long firstHostNs, int stage) {
        ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES)
                .putLong(drill)
                .putLong(sentNs)
                .putLong(firstHostNs)
                .putInt(plan.hostIndex())
                .put((byte) stage);
        try {
            socket.send(new DatagramPacket(message.array(), MESSAGE_BYTES, to));
        } catch (IOException lost) {
            // The next report repeats it.
        }
    }
}
