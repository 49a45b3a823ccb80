package hearthcast.transport.seal;

import hearthcast.protocol.auth.Ticket;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** An end that has the keys, and seals whatever it likes. */
public final class Forger {
    private final Sealer sealer;

    private Forger(Sealer sealer) {
        this.sealer = sealer;
    }

    public static Forger holder(Ticket ticket) {
        return new Forger(new Sealer(ticket));
    }

    public static Forger source(Ticket ticket, long transfer) {
        return new Forger(new Sealer(ticket, transfer, -1));
    }

    public byte[] seal(PacketKind kind, Consumer<ByteBuffer> body) {
        var packet = sealer.seal(kind, sealer.salt(), body);
        byte[] bytes = new byte[packet.capacity()];
        packet.getBytes(0, bytes);
        return bytes;
    }
}
