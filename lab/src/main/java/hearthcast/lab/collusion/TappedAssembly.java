package hearthcast.lab.collusion;

import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** An assembly whose proofs pass through a tap, which may replace them, on their way to the box. */
record TappedAssembly(Assembly real, BiFunction<Ticket, Proof, Proof> tap) implements Assembly {
    @Override
    public Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener) {
        return new Tapped(real.fetch(address, ticket, first, end, listener), proof -> tap.apply(ticket, proof));
    }

    @Override
    public Segment segment() {
        return real.segment();
    }

    @Override
    public Segment part(int first, int end) {
        return real.part(first, end);
    }

    private record Tapped(Transfer real, UnaryOperator<Proof> tap) implements Transfer {
        @Override
        public int verifiedChunks() {
            return real.verifiedChunks();
        }

        @Override
        public int verifiedBytes() {
            return real.verifiedBytes();
        }

        @Override
        public int receivedBytes() {
            return real.receivedBytes();
        }

        @Override
        public void shorten(int end) {
            real.shorten(end);
        }

        @Override
        public void close(Proof proof) {
            real.close(tap.apply(proof));
        }
    }
}
