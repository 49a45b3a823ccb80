package hearthcast.lab.baseline;

import hearthcast.protocol.Scatter;
import hearthcast.protocol.transfer.Chunks;

/**
 * A relay carries one stripe of each live segment on the top rung, chosen by its id. A hop then takes a fraction of the
 * time, and the same share of the cap seeds more relays.
 */
final class Stripes {
    static final int COUNT = 4;
    private static final int CHUNKS = Chunks.COUNT / COUNT;

    private Stripes() {}

    static int of(long box) {
        return Math.floorMod(Scatter.mix(box), COUNT);
    }

    /** The mask of the chunks that this box carries. */
    static int chunks(long box) {
        return Chunks.mask(of(box) * CHUNKS, (of(box) + 1) * CHUNKS);
    }
}
