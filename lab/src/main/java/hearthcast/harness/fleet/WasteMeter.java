package hearthcast.harness.fleet;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Transfer;
import hearthcast.core.transfer.Transport;
import hearthcast.harness.record.Measure;
import hearthcast.media.Dialer;
import hearthcast.media.Manifest;
import hearthcast.media.VerifyingTransport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** Counts the bytes that one lane's viewers received and did not play. */
final class WasteMeter {
    private final Lane lane;
    private final ArrayDeque<Usage> unsettled = new ArrayDeque<>();

    WasteMeter(Lane lane) {
        this.lane = lane;
    }

    /** The product's transport, watched. */
    Transport meter(int region, Dialer dialer) {
        return segment -> {
            Usage usage = new Usage(region, lane.nowUs());
            unsettled.add(usage);
            Dialer counting = (address, ticket, first, end, receiver) ->
                    dialer.dial(address, ticket, first, end, new Counting(receiver, usage));
            return new Watched(new VerifyingTransport(counting, lane.fleet().verifier()).assemble(segment), usage);
        };
    }

    /** Records the assemblies that were begun before this time, which must be over. */
    void settle(long beforeUs) {
        while (!unsettled.isEmpty() && unsettled.getFirst().begunUs < beforeUs) {
            Usage usage = unsettled.removeFirst();
            if (usage.received > usage.played) {
                lane.recorder().count(Measure.WASTED_BYTES, usage.region, usage.begunUs, usage.received - usage.played);
            }
        }
    }

    private static final class Usage {
        final int region;
        final long begunUs;
        long received;
        long played;

        Usage(int region, long begunUs) {
            this.region = region;
            this.begunUs = begunUs;
        }
    }

    private record Watched(Assembly real, Usage usage) implements Assembly {
        @Override
        public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
            return real.fetch(address, ticket, first, end, listener);
        }

        @Override
        public Segment part(int first, int end) {
            return real.part(first, end);
        }

        @Override
        public Segment segment() {
            Segment whole = real.segment();
            usage.played = whole.content().length;
            return whole;
        }
    }

    private static final class Counting implements Dialer.Receiver {
        private final Dialer.Receiver real;
        private final Usage usage;
        private int manifestBytes = Manifest.BYTES;

        Counting(Dialer.Receiver real, Usage usage) {
            this.real = real;
            this.usage = usage;
        }

        @Override
        public void onBytes(ByteBuffer body) {
            int head = Math.min(manifestBytes, body.remaining());
            manifestBytes -= head;
            usage.received += body.remaining() - head;
            real.onBytes(body);
        }

        @Override
        public void onTurnedAway() {
            real.onTurnedAway();
        }

        @Override
        public void onBroken() {
            real.onBroken();
        }
    }
}
