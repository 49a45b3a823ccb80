package hearthcast.transport.seal;

import hearthcast.protocol.auth.Ticket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import javax.crypto.SecretKey;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Seals one direction of one transfer. Nothing else encrypts. An instance derives its key from a random salt that no other
 * has had, and gives every packet, even a repeated one, the next number; so no nonce is used twice under a key.
 */
final class Sealer {
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final byte[] bytes = new byte[Packet.MAX_BYTES];
        final UnsafeBuffer view = new UnsafeBuffer(0, 0);
        final Gcm gcm = new Gcm();
    }

    private final long salt;
    private final Ticket ticket;
    private final long transfer;
    private final SecretKey key;
    private int next;

    /** The holder's. */
    Sealer(Ticket ticket) {
        this.salt = LeaseKeys.newSalt();
        this.ticket = ticket;
        this.transfer = salt;
        this.key = LeaseKeys.fromHolder(ticket.secret(), salt);
    }

    /** The source's. */
    Sealer(Ticket ticket, long transfer, int chunks) {
        this.salt = LeaseKeys.newSalt();
        this.ticket = ticket;
        this.transfer = transfer;
        this.key = LeaseKeys.fromSource(ticket.secret(), transfer, salt, chunks);
    }

    long salt() {
        return salt;
    }

    int nextNumber() {
        return next;
    }

    /** The whole buffer is the packet, valid until the thread seals another. */
    DirectBuffer seal(PacketKind kind, long saltOrToken, Consumer<ByteBuffer> body) {
        Scratch scratch = SCRATCH.get();
        scratch.view.wrap(scratch.bytes, 0, seal(kind, saltOrToken, body, scratch.bytes, 0));
        return scratch.view;
    }

    /** Puts the packet at {@code at}, and returns its length. */
    int seal(PacketKind kind, long saltOrToken, Consumer<ByteBuffer> body, byte[] into, int at) {
        int number = next;
        next = Math.incrementExact(next);
        ByteBuffer packet = ByteBuffer.wrap(into)
                .order(ByteOrder.LITTLE_ENDIAN)
                .position(at)
                .putLong(~(kind.isFromHolder() ? ticket.box() : ticket.holder()))
                .putLong(transfer)
                .put((byte) (Packet.FIRST_CODE + kind.ordinal()))
                .putInt(number)
                .putLong(saltOrToken);
        if (kind == PacketKind.OPEN) {
            packet.put(ticket.toBytes());
        }
        int bodyAt = packet.position();
        body.accept(packet);
        return SCRATCH.get().gcm.seal(key, number, into, at, bodyAt - at, packet.position() - bodyAt);
    }
}
