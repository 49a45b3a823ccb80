package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.DirectorySync;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Takes live parts in at an origin, and gives them to the others. It waits neither for the disk nor for another origin. So it
 * knows no {@link Fence}, and needs none: publishers keep their parts' keys apart, and only an index leads to them. Thread-safe.
 */
public final class PartRoutes {
    public static final String PARTS = "/origin/parts";
    static final String COPIES = "/origin/part-copies";

    /** By then the whole segment is at hand, or nearly. */
    public static final Duration USELESS_AFTER = Duration.ofSeconds(3);

    private final PartStore store;
    private final DirectorySync directory;
    private final OwnChannels own;
    private final OtherOrigins peers;
    private final LongConsumer onStored;

    PartRoutes(PartStore store, DirectorySync directory, OwnChannels own, OtherOrigins peers, LongConsumer onStored) {
        this.store = store;
        this.directory = directory;
        this.own = own;
        this.peers = peers;
        this.onStored = onStored;
    }

    void serve(AdminServer admin, Intake intake) {
        int most = OriginRoutes.MAX_UPLOAD_BYTES;
        admin.route("PUT", PARTS, Access.ADMIN, most, intake::parts, request -> take(request.body(), true));
        admin.route("PUT", COPIES, Access.SERVER, most, intake::parts, request -> take(request.body(), false));
        admin.route(
                "GET",
                COPIES,
                Access.SERVER,
                Listener.DEFAULT_MAX_BODY_BYTES,
                request -> AdminReply.bytes(SegmentCodec.encode(
                        store.read(request.number("key")).join().stream().toList())));
    }

    /** A publisher's are passed on before they are verified, since each keeper does that for itself. */
    private AdminReply take(byte[] body, boolean passesOn) throws IOException {
        List<Segment> parts = SegmentCodec.decode(body);
        if (parts == null || Fence.titles(parts).size() != 1) {
            throw new BadInput("give signed parts of one title");
        }
        int id = Fence.titles(parts).getFirst();
        if (passesOn) {
            peers.toss(own.otherKeepers(id), COPIES, body);
        }
        Title title = directory.catalog().title(id);
        for (Segment part : parts) {
            long key = SegmentCodec.key(part);
            if (title == null
                    || !title.isPartTrack(SegmentKey.track(key))
                    || !directory.verifier().isGenuine(key, part)) {
                // Worth a try at another origin, whose directory may have the key or the edition.
                throw new IOException(
                        SegmentKey.format(key) + " is not signed as a part of an edition of this cluster");
            }
            if (store.put(part)) {
                onStored.accept(key);
            }
        }
        return AdminReply.empty();
    }
}
