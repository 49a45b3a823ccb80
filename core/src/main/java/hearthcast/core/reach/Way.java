package hearthcast.core.reach;

import hearthcast.protocol.Address;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Where a viewer sends to a box that it was introduced to.
 *
 * <p>A seal shows who wrote a datagram, but not who sent it, so no sender's address is final. One that the shard did not
 * name, as from a symmetric router, is tried beside the named ones and never in their place. Only an answer settles the
 * way, one from a named address outranks any other, and silence unsettles it.
 */
public final class Way {
    /** Two that are named and two that were heard, so that copies of a punch cannot draw requests all over the internet. */
    private static final int MOST_ADDRESSES = 4;

    private static final int NAMED = 2;
    private static final int ANSWERED = NAMED + 1;

    private final long[] addresses = new long[MOST_ADDRESSES];
    private long best;
    private int rank = -1;

    /** @param alternate or 0 */
    public Way(long address, long alternate) {
        addresses[0] = address;
        addresses[1] = alternate;
        best = address;
    }

    /** The best so far, for a transfer. */
    public long address() {
        return best;
    }

    /** Whether the box has answered, or been heard from a host that the shard named. */
    public boolean isKnown() {
        return rank > 0;
    }

    /** Every address that the next request goes to: just one, once the way is settled. */
    public void forEach(LongConsumer send) {
        if (rank >= ANSWERED) {
            send.accept(best);
        } else {
            Arrays.stream(addresses).filter(address -> address != 0).forEach(send);
        }
    }

    /**
     * Takes a sealed datagram from the box. Returns whether it shows a new address, where the request is due at once.
     *
     * @param isAnswer whether it echoes a request; a punch does not
     */
    public boolean onHeard(long from, boolean isAnswer) {
        boolean isNamed = from == addresses[0] || from == addresses[1];
        int heard = (isAnswer ? ANSWERED : 0) + (isNamed ? NAMED : Address.sameHost(from, addresses[0]) ? 1 : 0);
        if (heard > rank) {
            rank = heard;
            best = from;
        }
        if (isNamed || from == addresses[2] || addresses[3] != 0) {
            return false;
        }
        addresses[addresses[2] == 0 ? 2 : 3] = from;
        return rank < ANSWERED;
    }

    /** A request or a transfer has gone unanswered. */
    public void onSilence() {
        rank = -1;
    }
}
