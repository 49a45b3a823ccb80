package hearthcast.harness.world;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Segment;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.harness.record.Measure;
import hearthcast.harness.record.Recorder;
import hearthcast.harness.record.Timing;

/** Plays the person in one home: makes each request when it is due, and records how it ended. */
public final class ViewerDriver {
    private static final int REQUEST_NUMBER_BITS = 32;

    /** What the driver needs from its host. All the drivers on a thread can share one. */
    public interface Stage {
        /** True time since the start. */
        long nowUs();

        /** The harness's own hash of what the player was handed. */
        byte[] hash(Segment played);

        /** The hash of the segment as published. */
        byte[] publishedHash(long segment);
    }

    private final World world;
    private final Recorder recorder;
    private final Stage stage;
    private final Viewing viewing;
    private final long id;
    private final int home;
    private final int region;

    public ViewerDriver(World world, int home, Recorder recorder, Stage stage) {
        this.world = world;
        this.recorder = recorder;
        this.stage = stage;
        this.home = home;
        viewing = world.viewing(home);
        id = world.id(home);
        region = world.region(home);
    }

    /** When the viewer appears: 0 unless it came with an event. */
    public long joinsUs() {
        return viewing.joinsUs();
    }

    /** When to call {@link #ask} next, or {@link Long#MAX_VALUE}. */
    public long dueUs() {
        return viewing.dueUs();
    }

    /** Makes the request that is due. A host that is late leaves the viewer less time, never a later deadline. */
    public void ask(Viewer viewer) {
        long segment = viewing.segment();
        Request request =
                new Request((long) home << REQUEST_NUMBER_BITS | viewing.number(), viewing.dueUs(), viewing.startup());
        long deadlineUs = request.dueUs + allowedUs();
        recorder.ask(
                request.number,
                id,
                region,
                SegmentKey.title(segment),
                SegmentKey.sequence(segment),
                track(segment).kbps(),
                request.dueUs,
                deadlineUs);
        viewing.advance();
        viewer.request(
                segment, Math.clamp(deadlineUs - request.askedUs, 0, allowedUs()), request.startup, true, request);
    }

    /** Passes over the request that is due, because the viewer is not running. */
    public void skip() {
        viewing.advance();
    }

    private int allowedUs() {
        return world.scenario().viewers().deadlineUs();
    }

    private Track track(long segment) {
        return world.programme().tracks().get(SegmentKey.track(segment));
    }

    private final class Request implements Requester {
        private final long number;
        private final long dueUs;
        private final long askedUs = stage.nowUs();
        private final boolean startup;
        private boolean decided;

        Request(long number, long dueUs, boolean startup) {
            this.number = number;
            this.dueUs = dueUs;
            this.startup = startup;
        }

        @Override
        public void onDecision() {
            decide(stage.nowUs() - askedUs);
        }

        @Override
        public void onPlayed(long segment, Segment content, int centralBytes) {
            long nowUs = stage.nowUs();
            Track track = track(segment);
            recorder.manifest(
                    SegmentKey.title(segment),
                    SegmentKey.sequence(segment),
                    track.kbps(),
                    stage.publishedHash(segment));
            recorder.played(number, nowUs, track.kbps(), stage.hash(content));
            recorder.count(Measure.PLAYED_BYTES, region, dueUs, track.segmentBytes());
            if (centralBytes > 0) {
                recorder.count(Measure.PLAYED_CENTRAL_BYTES, region, dueUs, centralBytes);
            }
            end(nowUs - dueUs);
        }

        @Override
        public void onRefused(Refusal reason, int retryAfterMs) {
            recorder.refused(number, stage.nowUs(), reason);
            end(allowedUs());
        }

        private void end(long waitedUs) {
            decide(allowedUs());
            if (startup) {
                recorder.timing(Timing.FIRST_SEGMENT, dueUs, waitedUs);
            }
        }

        private void decide(long tookUs) {
            if (!decided) {
                decided = true;
                recorder.timing(Timing.DECISION, dueUs, tookUs);
            }
        }
    }
}
