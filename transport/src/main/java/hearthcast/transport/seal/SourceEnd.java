package hearthcast.transport.seal;

import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import hearthcast.protocol.transfer.Source;
import hearthcast.transport.media.Slice;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.crypto.SecretKey;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A source's keys for one transfer. Each packet that it makes is valid until its thread makes another. */
public final class SourceEnd {
    /** What a holder that knows the ticket's secret asks for. */
    public record Ask(Ticket ticket, int first, int end, long provenAddress) {}

    private final Ask ask;
    private final SecretKey holderKey;
    private final ReplayWindow seen;
    private final Sealer sealer;

    private SourceEnd(Ask ask, long transfer, SecretKey holderKey, ReplayWindow seen) {
        this.ask = ask;
        this.holderKey = holderKey;
        this.seen = seen;
        this.sealer = new Sealer(ask.ticket, transfer, LeaseKeys.chunks(ask.first, ask.end));
    }

    /** Null unless the packet opens a transfer, with a genuine ticket, under that ticket's secret. */
    public static @Nullable SourceEnd accept(Packet packet, Source source) {
        if (packet.kind() != PacketKind.OPEN) {
            return null;
        }
        Ticket ticket = packet.ticket();
        Source.Secret secret = source.secret(ticket);
        if (secret == null) {
            return null;
        }
        SecretKey holderKey = LeaseKeys.fromHolder(secret.key(), packet.transfer());
        ReplayWindow seen = new ReplayWindow();
        ByteBuffer body = packet.open(holderKey, seen);
        if (body == null) {
            return null;
        }
        Ask ask = new Ask(ticket.withSecret(secret.key()), body.get(), body.get(), secret.provenAddress());
        return ask.first >= 0
                        && ask.first < ask.end
                        && ask.end <= (ticket.isCentral() || ask.first < Chunks.COUNT ? Chunks.COUNT : Pieces.COUNT)
                ? new SourceEnd(ask, packet.transfer(), holderKey, seen)
                : null;
    }

    public Ask ask() {
        return ask;
    }

    /** The highest number read. */
    public int largest() {
        return seen.largest();
    }

    /** The number of the next packet made. */
    public int nextNumber() {
        return sealer.nextNumber();
    }

    /** The body, or null for a packet that is forged, replayed or not the holder's. */
    public @Nullable ByteBuffer read(Packet packet) {
        return packet.kind().isFromHolder() ? packet.open(holderKey, seen) : null;
    }

    /** Takes the body of a pull. Its sender has the salt, so headers are short from now on. */
    public Pull onPull(ByteBuffer body) {
        sealer.beBrief();
        return Pull.read(body);
    }

    /** What the next packet adds to the data that it carries. */
    public int overheadBytes() {
        return Packet.DATA_OVERHEAD_BYTES - (sealer.isBrief() ? Packet.SHORTER_BY_BYTES : 0);
    }

    public DirectBuffer data(Slice slice, boolean endsBurst) {
        return sealer.seal(endsBurst ? PacketKind.LAST_DATA : PacketKind.DATA, sealer.salt(), body -> put(slice, body));
    }

    /** Puts the packet at {@code at}, and returns its length. */
    public int data(Slice slice, boolean isLast, byte[] into, int at) {
        return sealer.seal(isLast ? PacketKind.LAST_DATA : PacketKind.DATA, slice, into, at);
    }

    private static void put(Slice slice, ByteBuffer body) {
        body.putInt(slice.position()).put(slice.bytes(), slice.offset(), slice.length());
    }

    public DirectBuffer parity(Consumer<ByteBuffer> body) {
        return sealer.seal(PacketKind.PARITY, sealer.salt(), body);
    }

    public DirectBuffer challenge(long token) {
        return sealer.seal(PacketKind.CHALLENGE, sealer.salt(), body -> body.putLong(token));
    }

    /** {@link PacketKind#REFUSED}, {@link PacketKind#MISSING}, {@link PacketKind#CLOSED} or {@link PacketKind#END}. */
    public DirectBuffer lastWord(PacketKind kind) {
        return sealer.seal(kind, sealer.salt(), _ -> {});
    }
}
