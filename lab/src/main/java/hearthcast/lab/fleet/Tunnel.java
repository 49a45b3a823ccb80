package hearthcast.lab.fleet;

import hearthcast.lab.rig.DelayLine;
import hearthcast.lab.world.Attachment;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.Sender;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Carries packets between the homes of two lanes. A packet has to spend its delay somewhere, so it spends the first part
 * waiting for others that go the same way, and the rest at its end. Each bears the true time at which it is due. On
 * virtual machines a datagram costs more than all that a home does with it. The lane's thread owns it.
 */
final class Tunnel {
    private static final int FROM_AT = 0;
    private static final int TO_AT = FROM_AT + Long.BYTES;
    /** The low half of the time, which is enough to tell a wait. */
    private static final int DUE_AT = TO_AT + Long.BYTES;

    private static final int LENGTH_AT = DUE_AT + Integer.BYTES;
    private static final int HEADER_BYTES = LENGTH_AT + Short.BYTES;

    /** A bundle may wait a turn at either end. */
    private static final int PASSAGE_US = 2 * FleetLane.TURN_US;

    /** A timer waits half a turn on average, and half a step. */
    private static final int EARLY_US = (FleetLane.TURN_US + DelayLine.STEP_US) / 2;

    private static final long NEVER = Long.MAX_VALUE;

    interface Exit {
        void onPacket(DirectBuffer packet, long from, long to);
    }

    /** What the tunnels of one process share. Thread-safe. */
    interface Junction {
        /** Where packets for this home, and for all others behind its socket, wait. */
        Bundle bundleFor(long socket, long to);

        /** The tunnel of this home's lane, if that is in this process. */
        @Nullable
        Tunnel tunnelOf(long to);
    }

    private final Loop loop;
    private final Junction junction;
    private final DelayLine timers;
    private final LongUnaryOperator trueUs;
    private final Sender sender;
    private final Exit exit;
    private final Long2ObjectHashMap<Bundle> bySocket = new Long2ObjectHashMap<>();
    private final UnsafeBuffer view = new UnsafeBuffer(0, 0);

    /** @param trueUs gives the true time of a reading of the loop's clock */
    Tunnel(Loop loop, DelayLine timers, LongUnaryOperator trueUs, Junction junction, Sender sender, Exit exit) {
        this.loop = loop;
        this.junction = junction;
        this.timers = timers;
        this.trueUs = trueUs;
        this.sender = sender;
        this.exit = exit;
    }

    /** Packets with equal delays keep their order. */
    void send(long socket, DirectBuffer packet, int length, long from, long to, long delayUs) {
        Bundle bundle = bySocket.get(socket);
        if (bundle == null) {
            bundle = junction.bundleFor(socket, to);
            bySocket.put(socket, bundle);
        }
        bundle.add(this, packet, length, from, to, delayUs);
    }

    /** Takes a datagram from another lane's tunnel, and ignores what cannot be one. */
    void onBundle(DirectBuffer datagram, int length) {
        DirectBuffer bundle = DelayLine.copy(datagram, length);
        long nowUs = Loop.nowUs();
        int trueNowUs = (int) trueUs.applyAsLong(nowUs);
        for (int at = 0; at + HEADER_BYTES <= length; ) {
            int start = at;
            at += HEADER_BYTES + bundle.getChar(start + LENGTH_AT);
            if (at <= length) {
                long dueUs = nowUs + (bundle.getInt(start + DUE_AT) - trueNowUs) - EARLY_US;
                Tunnel owner = junction.tunnelOf(Attachment.unpack(bundle.getLong(start + TO_AT)));
                if (owner == null || owner.equals(this)) {
                    hold(bundle, start, dueUs);
                } else {
                    owner.loop.execute(() -> owner.hold(bundle, start, dueUs));
                }
            }
        }
    }

    private void hold(DirectBuffer bundle, int at, long untilUs) {
        timers.notBefore(untilUs, () -> deliver(bundle, at));
    }

    private void deliver(DirectBuffer bundle, int at) {
        view.wrap(bundle, at + HEADER_BYTES, bundle.getChar(at + LENGTH_AT));
        exit.onPacket(
                view, Attachment.unpack(bundle.getLong(at + FROM_AT)), Attachment.unpack(bundle.getLong(at + TO_AT)));
    }

    /** Any lane may add to it, and it leaves through the one whose packet has to go first. */
    static final class Bundle {
        private final long socket;
        private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[DatagramSocket.MAX_BYTES]);
        private int filled;
        private long leavesUs = NEVER;

        Bundle(long socket) {
            this.socket = socket;
        }

        private synchronized void add(Tunnel lane, DirectBuffer packet, int length, long from, long to, long delayUs) {
            if (filled + HEADER_BYTES + length > bytes.capacity()) {
                flush(lane);
            }
            long dueUs = lane.trueUs.applyAsLong(lane.timers.nowUs()) + delayUs;
            bytes.putLong(filled + FROM_AT, Attachment.pack(from));
            bytes.putLong(filled + TO_AT, Attachment.pack(to));
            bytes.putInt(filled + DUE_AT, (int) dueUs);
            bytes.putChar(filled + LENGTH_AT, (char) length);
            bytes.putBytes(filled + HEADER_BYTES, packet, 0, length);
            filled += HEADER_BYTES + length;
            long byUs = dueUs - PASSAGE_US;
            if (byUs < leavesUs) {
                leavesUs = byUs;
                lane.timers.after(delayUs - PASSAGE_US, () -> leave(lane, byUs));
            }
        }

        /** A timer that an earlier one has overtaken lapses. */
        private synchronized void leave(Tunnel lane, long plannedUs) {
            if (plannedUs == leavesUs) {
                leavesUs = NEVER;
                flush(lane);
            }
        }

        private void flush(Tunnel lane) {
            lane.sender.send(socket, bytes, filled);
            filled = 0;
        }
    }
}
