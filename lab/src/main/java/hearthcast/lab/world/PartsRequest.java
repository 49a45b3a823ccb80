package hearthcast.lab.world;

import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.lab.scenario.Event;
import hearthcast.protocol.transfer.Segment;
import java.io.ByteArrayOutputStream;
import java.util.function.ObjIntConsumer;

/**
 * One request for a segment that comes in parts. Like a player, it asks for each part when it has the one before, all on one
 * rung. The record's hash of such a segment is that of its parts' hashes, in order.
 */
final class PartsRequest implements Requester {
    /** Hears that every part was handed over when due. */
    interface Played {
        void accept(long segment, byte[] publishedHash, byte[] playedHash, int centralBytes);
    }

    private final Viewer viewer;
    private final ViewerDriver.Stage stage;
    private final LiveShow title;
    private final long segment;
    private final long madeUs;
    private final Played played;
    private final ObjIntConsumer<Refusal> refused;
    private final ByteArrayOutputStream publishedHashes = new ByteArrayOutputStream();
    private final ByteArrayOutputStream playedHashes = new ByteArrayOutputStream();
    private int place;
    private int fromCentral;

    PartsRequest(
            Viewer viewer,
            ViewerDriver.Stage stage,
            LiveShow title,
            long segment,
            long madeUs,
            Played played,
            ObjIntConsumer<Refusal> refused) {
        this.viewer = viewer;
        this.stage = stage;
        this.title = title;
        this.segment = segment;
        this.madeUs = madeUs;
        this.played = played;
        this.refused = refused;
    }

    /** The segment on the rung that the viewer advises now. */
    static long advised(Viewer viewer, LiveShow title, long top) {
        return SegmentKey.onTrack(top, Track.segmentsOf(viewer.outlook(firstPart(title, top))));
    }

    /** How long after a request the part at this place in its segment is due. */
    static int allowedUs(LiveShow title, int place) {
        return Event.Live.LEAD_US + (int) (title.publishedUs(place) - title.publishedUs(0));
    }

    void askNext() {
        viewer.request(firstPart(title, segment) + place, (int) Math.max(0, leftUs()), false, false, this);
    }

    @Override
    public void onPlayed(long part, Segment content, int centralBytes) {
        if (leftUs() < 0) {
            onRefused(Refusal.TOO_SLOW, 0);
            return;
        }
        publishedHashes.writeBytes(stage.publishedHash(firstPart(title, segment) + place));
        playedHashes.writeBytes(stage.hash(content));
        fromCentral += centralBytes;
        if (++place < title.partsPerSegment()) {
            askNext();
        } else {
            played.accept(
                    segment,
                    Sha256.of(publishedHashes.toByteArray()),
                    Sha256.of(playedHashes.toByteArray()),
                    fromCentral);
        }
    }

    @Override
    public void onRefused(Refusal reason, int retryAfterMs) {
        refused.accept(reason, retryAfterMs);
    }

    private static long firstPart(LiveShow title, long segment) {
        return SegmentKey.of(
                title.id(),
                Track.partsOf(SegmentKey.track(segment)),
                SegmentKey.sequence(segment) * title.partsPerSegment());
    }

    private long leftUs() {
        return madeUs + allowedUs(title, place) - stage.nowUs();
    }
}
