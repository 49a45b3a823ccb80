package hearthcast.lab.fleet;

import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.transport.peer.PeerPath;
import hearthcast.transport.seal.Packet;
import hearthcast.transport.seal.PacketKind;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** Counts what one lane's homes send after the warm-up, by kind. The lane's thread owns it. */
public final class Traffic {
    /** All that passes between homes has a name that begins so. */
    public static final String BETWEEN_HOMES = "peer_";

    /** The name of the count that the others are to be divided by. */
    public static final String REQUESTS = "requests";

    enum Other {
        REQUESTS,
        PEER_PUNCH,
        PEER_GREET,
        PEER_HAVE,
        /** Opens the home's router or keeps it open, and dies on the way. */
        OPENING,
        TO_SERVERS,
        FROM_SERVERS,
        /** What the lane really sends, for all of the above. */
        REAL_DATAGRAMS
    }

    private final long[] packets = new long[PacketKind.values().length];
    private final long[] others = new long[Other.values().length];
    private final Inbound inbound = new Inbound();
    private boolean counting;

    void setCounting(boolean now) {
        counting = now;
    }

    void count(Other kind) {
        others[kind.ordinal()] += counting ? 1 : 0;
    }

    void countBetweenHomes(DirectBuffer datagram, int length) {
        if (PeerPath.isPacket(datagram, length)) {
            packets[Packet.kindOf(datagram).ordinal()] += counting ? 1 : 0;
        } else if (inbound.frame(datagram, length)) {
            count(
                    switch (inbound.type()) {
                        case GreetDecoder.TEMPLATE_ID -> Other.PEER_GREET;
                        case HaveDecoder.TEMPLATE_ID -> Other.PEER_HAVE;
                        default -> Other.PEER_PUNCH;
                    });
        }
    }

    Map<String, Long> totals() {
        Map<String, Long> totals = new TreeMap<>();
        for (PacketKind kind : PacketKind.values()) {
            totals.put(BETWEEN_HOMES + kind.name().toLowerCase(Locale.ROOT), packets[kind.ordinal()]);
        }
        for (Other kind : Other.values()) {
            totals.put(kind.name().toLowerCase(Locale.ROOT), others[kind.ordinal()]);
        }
        return totals;
    }
}
