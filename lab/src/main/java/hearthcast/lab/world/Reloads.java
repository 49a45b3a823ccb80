package hearthcast.lab.world;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.protocol.Times;
import hearthcast.protocol.transfer.Segment;

/**
 * Keeps a live player's index fresh, by the call that the gateway makes at each reload of a playlist. A player reloads once
 * a segment, and half a segment after a reload that brought nothing (RFC 8216, 6.3.4).
 */
final class Reloads {
    private static final int ALLOWED_US = 2_000_000;

    /** A player starts this many segments from its playlist's end (RFC 8216, 6.3.3). */
    private static final int MOST_BEHIND = 3;

    private final LiveShow live;
    private final Recorder recorder;
    private final int region;
    private final int newestAtStart;
    private final Viewer viewer;
    private final ViewerDriver.Stage stage;
    private final int segmentUs;
    private long next;

    Reloads(World world, int title, Viewer viewer, ViewerDriver.Stage stage, Recorder recorder, int region) {
        this.recorder = recorder;
        this.region = region;
        this.viewer = viewer;
        this.stage = stage;
        segmentUs = world.scenario().catalog().segmentUs();
        live = world.programme()
                .liveTitles()
                .get(title - world.scenario().catalog().titles());
        newestAtStart = live.newestSegmentAt(stage.nowUs());
        next = SegmentKey.of(title, world.programme().indexTrack(), 0);
    }

    void onSegmentDue() {
        int listed = Math.max(newestAtStart, SegmentKey.sequence(next) - 1);
        recorder.count(Measure.RELOADS, region, stage.nowUs(), 1);
        if (live.newestSegmentAt(stage.nowUs()) - listed > MOST_BEHIND) {
            recorder.count(Measure.STALE_RELOADS, region, stage.nowUs(), 1);
        }
        reload(stage.nowUs() + segmentUs / 2);
    }

    private void reload(long againUs) {
        viewer.requestNewest(next, ALLOWED_US, new Requester() {
            @Override
            public void onPlayed(long segment, Segment content, int centralBytes) {
                next = Math.max(next, segment + 1);
            }

            @Override
            public void onRefused(Refusal reason, int retryAfterMs) {
                if (stage.nowUs() < againUs) {
                    stage.urgentlyAt(againUs, () -> reload(Times.LONG_AGO));
                }
            }
        });
    }
}
