package hearthcast.transport.net;

import hearthcast.transport.media.Backlog;
import hearthcast.transport.seal.Packet;
import hearthcast.transport.seal.PacketKind;
import hearthcast.transport.seal.SourceEnd;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One loop's share of an origin's connections. Each carries one request at a time. The loop's thread owns it.
 *
 * <p>When the table is full, the connection that has been idle longest makes room, so idle connections cannot keep
 * holders out.
 */
final class Uploader {
    private static final long IDLE_US = OriginDialer.KEEP_US * 3 / 2;
    private static final long CHARGE_AGAIN_US = 1_000_000;
    private static final long SWEEP_EVERY_US = 1_000_000;
    private static final int LONGEST_REQUEST_BYTES = 256;
    private static final long COUNTED = Long.MAX_VALUE;

    /** A path that loses only large packets lets an upload of less than this through. */
    private static final int LARGE_PACKET_BYTES = 1_500;

    /** An empty frame. It is not sealed, since whoever could forge it could as well reset the connection. */
    private static final byte[] BUSY = {0, 0};

    /** A frame of one byte. */
    private static final byte[] MISSING = {0, 1, 0};

    final FlowTurns turns;
    private final Uploaders all;
    private final int maxConnections;
    private final SequencedSet<Holder> idle = new LinkedHashSet<>();
    private final AtomicInteger arriving = new AtomicInteger();
    private int connections;

    /** About when the oldest connection that is not yet registered was handed over. */
    private volatile long arrivedUs;

    Uploader(FlowTurns turns, Uploaders all, int maxConnections) {
        this.turns = turns;
        this.all = all;
        this.maxConnections = maxConnections;
        turns.loop.execute(this::sweep);
    }

    /** From the listener's thread. */
    void handOver(Channel channel) {
        long nowUs = Loop.nowUs();
        if (arriving.getAndIncrement() == 0) {
            arrivedUs = nowUs;
        }
        Loop loop = turns.loop;
        loop.execute(() -> {
            long beganUs = Loop.nowUs();
            loop.netty().register(channel).addListener(registered -> {
                arrivedUs = nowUs;
                arriving.decrementAndGet();
                if (registered.isSuccess()) {
                    loop.guard(() -> accept(channel, beganUs));
                }
            });
        });
    }

    /** How far behind the loop is with new connections. From any thread. */
    long arrivalsLateUs() {
        return Triage.lateUs(new Backlog(arriving.get(), Loop.nowUs() - arrivedUs, 0));
    }

    private void accept(Channel channel, long beganUs) {
        if (connections >= maxConnections) {
            dropIdlest();
        }
        if (connections >= maxConnections) {
            var _ = channel.close();
        } else {
            connections++;
            Holder holder = new Holder(channel);
            holder.onAnswered();
            holder.watch(LONGEST_REQUEST_BYTES);
            holder.unrewardedUs = Loop.nowUs() - beganUs;
        }
    }

    void dropIdlest() {
        if (!idle.isEmpty()) {
            idle.removeFirst().drop();
        }
    }

    private void sweep() {
        while (!idle.isEmpty() && Loop.nowUs() - idle.getFirst().idleSinceUs > IDLE_US) {
            dropIdlest();
        }
        turns.loop.after(SWEEP_EVERY_US, this::sweep);
    }

    /** One home's connection. */
    final class Holder extends PacketConnection {
        private @Nullable Flow answer;
        private long idleSinceUs;
        private long chargedBytes;
        private boolean chargesAgain;

        /** Where in the stream the last upload began, until its fate has been counted. */
        private long uncountedFrom = COUNTED;

        private boolean isWritten;

        /** What taking the connection cost, until it has carried a transfer. */
        private long unrewardedUs;

        Holder(Channel channel) {
            super(turns.loop, channel);
        }

        @Override
        void onFrame(DirectBuffer frame) {
            long beganUs = Loop.nowUs();
            if (answer != null) {
                turns.poll(answer);
            }
            Packet packet = Packet.read(frame, frame.capacity());
            if (packet == null || packet.kind() != PacketKind.OPEN || (answer != null && !answer.isOver())) {
                drop();
                return;
            }
            // A home asks again on a connection only once it has had the whole answer.
            onAcknowledged(writtenBytes());
            if (all.turnsAway(turns, packet)) {
                turnAway(false);
            } else {
                serve(packet);
            }
            if (!(answer instanceof Response) && !all.refusals.spend(Loop.nowUs() - beganUs, Loop.nowUs())) {
                drop();
            }
        }

        /** Asked after each piece, and for as long as one waits. The last packets may be sent again after that. */
        @Override
        long unsentBytes() {
            long unsent = super.unsentBytes();
            chargeAdded();
            if (!chargesAgain) {
                chargesAgain = true;
                loop.after(CHARGE_AGAIN_US, () -> {
                    chargesAgain = false;
                    chargeAdded();
                });
            }
            return unsent;
        }

        private void chargeAdded() {
            TcpCounts counts = counts();
            onAcknowledged(counts.ackedBytes());
            long added = counts.addedBytes() / all.headDivisor;
            if (added > chargedBytes) {
                all.pacer.onAdded(added - chargedBytes);
                chargedBytes = added;
            }
        }

        private void onAcknowledged(long bytes) {
            if (isWritten && bytes >= writtenBytes()) {
                if (writtenBytes() - uncountedFrom > LARGE_PACKET_BYTES) {
                    all.delivered.increment();
                }
                uncountedFrom = COUNTED;
            }
        }

        @Override
        void beforeDrop() {
            if (uncountedFrom != COUNTED) {
                TcpCounts counts = counts();
                onAcknowledged(counts.ackedBytes());
                if (counts.isStuck()) {
                    all.lost.increment();
                }
                uncountedFrom = COUNTED;
            }
        }

        private void serve(Packet packet) {
            SourceEnd keys = SourceEnd.accept(packet, all.source);
            if (keys == null) {
                drop();
                return;
            }
            idle.remove(this);
            uncountedFrom = writtenBytes();
            isWritten = false;
            Response response = new Response(turns, this, keys, all.headDivisor);
            answer = response;
            response.start(all.source, all.store);
        }

        /** It counts as idle from now, so that a refusal that is never read does not keep the connection. */
        void turnAway(boolean missing) {
            onAnswered();
            answer = new Refusal(missing ? MISSING : BUSY);
            turns.offer(answer);
        }

        FullLine line() {
            return all.line;
        }

        void onWritten() {
            isWritten = true;
            unrewardedUs = 0;
            onAnswered();
        }

        void onAnswered() {
            answer = null;
            if (channel.isOpen()) {
                idleSinceUs = Loop.nowUs();
                idle.addLast(this);
            }
        }

        @Override
        void onClosing() {
            connections--;
            var _ = all.refusals.spend(unrewardedUs, Loop.nowUs());
            idle.remove(this);
        }

        @Override
        void onGone() {
            if (answer != null) {
                answer.abort();
            }
        }

        private final class Refusal extends Flow {
            private final byte[] frame;
            private int leftBytes;
            private boolean over;

            Refusal(byte[] frame) {
                super(Uploader.this.turns);
                this.frame = frame;
                leftBytes = frame.length;
            }

            @Override
            int level() {
                return REFUSAL;
            }

            @Override
            long readyBytes() {
                return leftBytes;
            }

            @Override
            void send(int bytes) {
                write(Arrays.copyOfRange(frame, frame.length - leftBytes, frame.length), bytes);
                leftBytes -= bytes;
            }

            @Override
            long unsentBytes() {
                return Holder.this.unsentBytes();
            }

            @Override
            void onCaughtUp() {
                over = true;
                answer = null;
            }

            @Override
            void abort() {
                over = true;
                drop();
                turns.remove(this);
            }

            @Override
            boolean isOver() {
                return over;
            }
        }
    }
}
