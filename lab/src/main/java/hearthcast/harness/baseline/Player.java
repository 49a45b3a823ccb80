package hearthcast.harness.baseline;

import hearthcast.core.Node;
import hearthcast.core.Witness;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Transport;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** A viewer's adaptive player: it stays on the rung that a failure drove it to, and climbs back step by step. */
final class Player implements Node, Viewer {
    final Surroundings around;
    final long id;
    final Transport transport;
    final Witness witness;

    /** The speed of its recent transfers from peers, or 0 before the first. */
    long peerBytesPerS;

    private final List<Download> downloads = new ArrayList<>();
    private int rungsDown;
    private int cleanSegments;

    Player(Surroundings around, long id, Transport transport, Witness witness) {
        this.around = around;
        this.id = id;
        this.transport = transport;
        this.witness = witness;
    }

    @Override
    public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        if (around.track(segment) == null) {
            requester.onRefused(Refusal.UNKNOWN_TITLE, 0);
            return;
        }
        long chosen = segment;
        int down = 0;
        for (; mayDowngrade && down < rungsDown && lower(chosen) != chosen; down++) {
            chosen = lower(chosen);
        }
        Download download = new Download(this, chosen, down, timeUs, mayDowngrade, requester);
        downloads.add(download);
        download.start();
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        long[] words = Message.read(datagram, length).words();
        List.copyOf(downloads).forEach(download -> download.onPeers(from, words));
    }

    @Override
    public void onWake() {
        List.copyOf(downloads).forEach(Download::onWake);
    }

    /** The same segment a rung down, or itself on the lowest. */
    long lower(long segment) {
        Track track = around.track(segment);
        return track == null || track.lower() == Track.NONE ? segment : SegmentKey.onTrack(segment, track.lower());
    }

    /** The download ended this many rungs down, with or without a failure on the way. */
    void onDone(Download download, int down, boolean clean) {
        downloads.remove(download);
        cleanSegments = clean ? cleanSegments + 1 : 0;
        if (!clean) {
            rungsDown = down;
        }
        if (cleanSegments >= around.tactics().climbAfter()) {
            rungsDown = Math.max(0, rungsDown - 1);
            cleanSegments = 0;
        }
    }
}
