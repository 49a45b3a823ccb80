package hearthcast.core.scheduler;

import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.ServerLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AskDecoder;
import hearthcast.wire.AskFlagsDecoder;
import hearthcast.wire.Purpose;

/** An ask, read out of its datagram. The placement path reuses one; a parked ask keeps its own. */
final class Wish {
    final long[] avoid = new long[Sizes.MAX_AVOIDED];
    int avoided;
    long home;
    int epoch;
    long address;
    long readUs;
    long number;
    long segment;
    int chunks;
    Purpose purpose = Purpose.PLAY;
    int budgetUs;
    int leaseUs;
    boolean first;
    boolean central;
    boolean flexible;
    boolean lastResort;
    boolean rescue;
    boolean hot;

    /** Of a parked ask: the speed of the relay that sent it. */
    float bytesPerS;

    /** Leaves the decoder at the reviews. */
    Wish read(AskDecoder ask, ServerLink link, long nowUs, int maxLeaseUs) {
        home = link.inbound().home();
        epoch = link.inbound().epoch();
        address = link.sender();
        readUs = nowUs;
        number = ask.number();
        segment = ask.segment();
        chunks = Math.clamp(ask.chunks(), 1, Chunks.COUNT);
        purpose = ask.purpose();
        leaseUs = Math.clamp(ask.leaseUs(), 1, maxLeaseUs);
        budgetUs = Math.clamp(ask.budgetUs(), 1, leaseUs);
        AskFlagsDecoder flags = ask.flags();
        first = flags.first();
        central = flags.central();
        flexible = flags.flexible();
        lastResort = flags.lastResort();
        rescue = flags.rescue();
        hot = flags.hot();
        avoided = 0;
        for (AskDecoder.AvoidDecoder box : ask.avoid()) {
            if (avoided < avoid.length) {
                avoid[avoided++] = box.box();
            }
        }
        return this;
    }

    boolean isForViewer() {
        return purpose == Purpose.PLAY || purpose == Purpose.STARTUP;
    }

    boolean avoids(long box) {
        for (int i = 0; i < avoided; i++) {
            if (avoid[i] == box) {
                return true;
            }
        }
        return box == home;
    }
}
