package hearthcast.transport.net;

import hearthcast.protocol.Address;
import hearthcast.protocol.Scatter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * At which of the host's addresses each peer last reached a socket that listens on all, as the kernel's control messages that
 * make a datagram leave from there. Peers share slots, which does no harm while nearly all use one address. The loop's thread owns it.
 */
final class ReturnAddresses {
    /** Room for a {@code struct cmsghdr} with a {@code struct in6_pktinfo}, or with the shorter {@code struct in_pktinfo}. */
    static final int MESSAGE_BYTES = 40;

    private static final int CMSG_LEVEL = 8;
    private static final int CMSG_DATA = 16;
    private static final int IN6_IFINDEX = 32;

    /** For each family. Together they stay in a core's own cache. */
    private static final int SLOTS = 1 << 14;

    private static final int MOST_ADDRESSES = Byte.MAX_VALUE;

    /** The first is empty, and leaves the choice to the kernel. */
    private final UnsafeBuffer messages =
            new UnsafeBuffer(ByteBuffer.allocateDirect((MOST_ADDRESSES + 1) * MESSAGE_BYTES));

    private final byte[] byPeer = new byte[2 * SLOTS];

    /** By family, for peers that have sent nothing yet. */
    private final byte[] latest = new byte[2];

    private int count;

    /** Takes the control message that came with a peer's datagram. It may change that. */
    void learn(long peer, UnsafeBuffer received, int at) {
        // An interface would bind the answer to the way that the request came, whatever the routes say.
        received.putInt(at + (received.getInt(at + CMSG_LEVEL) == NativeUdp.IPPROTO_IP ? CMSG_DATA : IN6_IFINDEX), 0);
        int index = latest[family(peer)];
        if (!holds(index, received, at)) {
            index = indexOf(received, at);
            latest[family(peer)] = (byte) index;
        }
        byPeer[slot(peer)] = (byte) index;
    }

    /** The message for a datagram to this peer, as its place among the {@link #messages}. It starts with its length. */
    int placeFor(long peer) {
        int index = byPeer[slot(peer)];
        return (index != 0 ? index : latest[family(peer)]) * MESSAGE_BYTES;
    }

    DirectBuffer messages() {
        return messages;
    }

    private int indexOf(DirectBuffer received, int at) {
        for (int index = 1; index <= count; index++) {
            if (holds(index, received, at)) {
                return index;
            }
        }
        if (count == MOST_ADDRESSES) {
            count = 0;
            Arrays.fill(byPeer, (byte) 0);
            Arrays.fill(latest, (byte) 0);
        }
        messages.putBytes(++count * MESSAGE_BYTES, received, at, MESSAGE_BYTES);
        return count;
    }

    private boolean holds(int index, DirectBuffer received, int at) {
        int own = index * MESSAGE_BYTES + CMSG_DATA;
        return index != 0
                && messages.getLong(own) == received.getLong(at + CMSG_DATA)
                && messages.getLong(own + Long.BYTES) == received.getLong(at + CMSG_DATA + Long.BYTES);
    }

    static int slot(long peer) {
        return family(peer) * SLOTS + ((int) Scatter.mix(peer) & SLOTS - 1);
    }

    private static int family(long peer) {
        return Address.isIpv6(peer) ? 1 : 0;
    }
}
