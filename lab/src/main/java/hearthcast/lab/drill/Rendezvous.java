package hearthcast.lab.drill;

import hearthcast.BadInput;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.rig.Rig;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the hosts of a drill read one clock and wait for each other. It carries no commands: each host reports its stage
 * to the first, and hears that host's time and the least stage of all. Time 0 is put off until all hosts are ready for it.
 *
 * <p>The first host's clock lies between the sending of a report and the arrival of its answer. The quickest exchange
 * sets this host's zero, and the tightest bound in each later period says how far off it can have been.
 */
final class Rendezvous implements AutoCloseable {
    enum Stage {
        PREPARING,
        READY,
        DRAINED,
        LEDGER_KILLED,
        EXPORTED
    }

    private static final int MESSAGE_BYTES = 4 * Long.BYTES + Integer.BYTES + 1;
    private static final Duration REPORT_EVERY = Duration.ofMillis(200);
    private static final int SAMPLES_TO_SETTLE = 15;
    private static final int SAMPLES_PER_PERIOD = 100;

    /** The boxes' lead, and time for every host to hear that all are ready though some reports are lost. */
    private static final long NOTICE_NS =
            Rig.LEAD_US * 1_000 + REPORT_EVERY.multipliedBy(10).toNanos();

    private final Plan plan;
    private final long drill;
    private final DatagramSocket socket;
    private final InetSocketAddress first;
    private final int[] stages;
    private int least;
    private long zeroNs;
    private long putOffNs;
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

    /**
     * Fixes this host's reading of the first host's clock, once that has answered often enough.
     *
     * @return whether the drill has begun already, as it has for a host that was restarted
     */
    synchronized boolean settle(Duration patience) throws InterruptedException {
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
        return allReached(Stage.READY);
    }

    /** Time 0 on this host's monotonic clock. It is final once all hosts have reached {@link Stage#READY}. */
    synchronized long zeroNs() {
        return zeroNs + putOffNs;
    }

    /** The hosts that are known not to have reached a stage. Only the first host knows of any. */
    synchronized List<String> shortOf(Stage stage) {
        return IntStream.range(0, stages.length)
                .filter(host -> isFirst() && stages[host] < stage.ordinal())
                .mapToObj(plan.hosts()::get)
                .toList();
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
            send(first, System.nanoTime(), 0, 0, ownStage());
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
                onMessage(packet, arrivedNs, message);
            }
        }
    }

    private synchronized void onMessage(DatagramPacket packet, long arrivedNs, ByteBuffer message) {
        long sentNs = message.getLong();
        long firstHostNs = message.getLong();
        long putOffThereNs = message.getLong();
        int host = message.getInt();
        int stage = message.get();
        if (!isFirst()) {
            sample(sentNs, firstHostNs, arrivedNs);
            putOffNs = Math.max(putOffNs, putOffThereNs);
            least = Math.max(least, stage);
            notifyAll();
        } else if (host > 0 && host < stages.length) {
            note(host, stage);
            send((InetSocketAddress) packet.getSocketAddress(), sentNs, System.nanoTime() - zeroNs, putOffNs, least);
        }
    }

    private void note(int host, int stage) {
        if (stage > stages[host]) {
            stages[host] = stage;
            int leastNow = Arrays.stream(stages).min().orElseThrow();
            if (least < Stage.READY.ordinal() && leastNow >= Stage.READY.ordinal()) {
                putOffNs = Math.max(0, System.nanoTime() + NOTICE_NS - zeroNs);
            }
            least = Math.max(least, leastNow);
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

    private void send(InetSocketAddress to, long sentNs, long firstHostNs, long laterNs, int stage) {
        ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES)
                .putLong(drill)
                .putLong(sentNs)
                .putLong(firstHostNs)
                .putLong(laterNs)
                .putInt(plan.hostIndex())
                .put((byte) stage);
        try {
            socket.send(new DatagramPacket(message.array(), MESSAGE_BYTES, to));
        } catch (IOException lost) {
            // The next report repeats it.
        }
    }
}
