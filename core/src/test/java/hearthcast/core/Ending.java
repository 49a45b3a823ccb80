package hearthcast.core;

import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.protocol.transfer.Segment;
import java.util.ArrayList;
import java.util.List;

/** Asks for a segment and notes every way in which the request ends. */
final class Ending implements Requester {
    final List<String> ends = new ArrayList<>();
    long played = -1;
    int centralBytes;

    static Ending request(Home viewer) {
        return request(viewer, Stage.SEGMENT);
    }

    static Ending request(Home viewer, long segment) {
        Ending ending = new Ending();
        viewer.request(segment, 4_000_000, false, true, ending);
        return ending;
    }

    @Override
    public void onPlayed(long segment, Segment content, int centralBytes) {
        played = segment;
        this.centralBytes = centralBytes;
        ends.add("PLAYED");
    }

    @Override
    public void onRefused(Refusal reason, int retryAfterMs) {
        ends.add(reason.name());
    }
}
