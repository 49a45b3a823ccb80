package hearthcast.core.viewer;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.wire.Purpose;
import java.util.List;
import java.util.Objects;

/** A request for a live rendition's highest sequence number, which only asks where the edge is and is always refused. */
final class EdgeProbe {
    private final Surroundings home;
    private final Search search;
    private final Query query;
    private final Requester requester;
    private final Timing timing = new Timing();
    private final int segmentMs;
    private boolean done;

    EdgeProbe(Surroundings home, Title title, long segment, int timeUs, Requester requester) {
        this.home = home;
        this.requester = requester;
        this.segmentMs =
                Objects.requireNonNull(title.track(SegmentKey.track(segment))).segmentMs();
        this.search = new Search(home, () -> 0, _ -> end(Refusal.NOT_PUBLISHED));
        this.query = new Query(segment, -1, 0, 0, 1, Purpose.PLAY, true, false, false, false, false, 0, List.of());
        timing.limit(timeUs, home.nowUs());
    }

    /** Returns whether it has ended. */
    boolean onWake() {
        long now = home.nowUs();
        int sequence = SegmentKey.sequence(query.segment());
        if (now >= timing.endUs()) {
            end(Refusal.NO_SCHEDULER);
        } else if (!done) {
            if (now >= search.dueUs(sequence, true)) {
                search.ask(query, true, segmentMs * 1_000L, false, false);
            }
            home.alarm().wakeAt(Math.min(timing.endUs(), search.dueUs(sequence, true)));
            home.link().env().wakeUrgentlyAt(timing.endUs());
        }
        return done;
    }

    private void end(Refusal reason) {
        if (!done) {
            done = true;
            requester.onRefused(reason, segmentMs);
        }
    }
}
