package hearthcast.server.origin;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/** Takes live parts in at an origin. It waits neither for the disk nor for another origin. Thread-safe. */
final class PartIntake {
    private final PartStore store;
    private final Verifier verifier;
    private final Fence fence;
    private final OwnChannels own;
    private final OtherOrigins peers;
    private final LongConsumer onStored;

    PartIntake(
            PartStore store,
            Verifier verifier,
            Fence fence,
            OwnChannels own,
            OtherOrigins peers,
            LongConsumer onStored) {
        this.store = store;
        this.verifier = verifier;
        this.fence = fence;
        this.own = own;
        this.peers = peers;
        this.onStored = onStored;
    }

    /** From their publisher. They are passed on before they are verified, since each keeper does that for itself. */
    void take(int title, List<Segment> parts, byte[] body, int claim) throws IOException {
        fence.refuseIfKnownOvertaken(title, claim);
        if (!fence.vouches(title)) {
            throw new IOException("title id " + title + Fence.UNCONFIRMED);
        }
        peers.toss(own.otherKeepers(title), OriginRoutes.PART_COPIES + "?term=" + claim, body);
        takeCopies(title, parts, claim);
    }

    /** From the origin that took them. */
    void takeCopies(int title, List<Segment> parts, int claim) throws IOException {
        fence.refuseIfKnownOvertaken(title, claim);
        for (Segment part : parts) {
            long key = SegmentCodec.key(part);
            if (!verifier.isGenuine(key, part)) {
                // Worth a try at another origin, whose directory may have the key or the edition.
                throw new IOException(
                        "part " + SegmentKey.format(key) + " is not signed for an edition of this cluster");
            }
            if (store.put(part)) {
                onStored.accept(key);
            }
        }
    }
}
