package hearthcast.transport.seal;

import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import java.nio.ByteBuffer;
import javax.crypto.SecretKey;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A holder's keys for one transfer. Each packet that it makes is valid until its thread makes another. */
public final class HolderEnd {
    private final Ticket ticket;
    private final Sealer sealer;
    private final int first;
    private final int end;

    private ReplayWindow seen = new ReplayWindow();
    private long token;

    /** Null until a source has taken the transfer up. Until then it keeps no state, and each answer has a new salt. */
    private @Nullable SecretKey sourceKey;

    public HolderEnd(Ticket ticket, int first, int end) {
        this.first = first;
        this.end = end;
        this.ticket = ticket;
        this.sealer = new Sealer(ticket);
    }

    public long transfer() {
        return sealer.salt();
    }

    /** The highest number read, or -1. */
    public int largest() {
        return seen.largest();
    }

    /** The body, or null for a packet that is forged, replayed or not a source's. */
    public @Nullable ByteBuffer read(Packet packet) {
        if (packet.kind().isFromHolder()) {
            return null;
        } else if (sourceKey != null) {
            return packet.open(sourceKey, seen);
        }
        SecretKey key =
                LeaseKeys.fromSource(ticket.secret(), transfer(), packet.saltOrToken(), LeaseKeys.chunks(first, end));
        ReplayWindow window = new ReplayWindow();
        ByteBuffer body = packet.open(key, window);
        if (body != null && packet.kind().isData()) {
            sourceKey = key;
            seen = window;
        }
        return body;
    }

    /** Puts a challenge's token in all packets from now on. False if it was there already. */
    public boolean echo(long challenged) {
        boolean isNew = challenged != token;
        token = challenged;
        return isNew;
    }

    public DirectBuffer open() {
        return sealer.seal(
                PacketKind.OPEN, token, body -> body.put((byte) first).put((byte) end));
    }

    /** See {@link Pull}. */
    public DirectBuffer pull(long receivedUs, int heldUs, int limit) {
        return sealer.seal(PacketKind.PULL, token, seen.toPull(receivedUs, heldUs, limit)::write);
    }

    public DirectBuffer close(Proof proof) {
        return sealer.seal(PacketKind.CLOSE, token, proof::write);
    }
}
