package hearthcast.lab.world;

import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;

/** One viewer's unbroken stay on one title. It counts as a viewing from its first scored request. */
final class Stay {
    private final Recorder recorder;
    private final int region;
    private final long warmupUs;
    private boolean isCounted;
    private boolean isSpoiled;
    private int lastKbps;

    Stay(Recorder recorder, int region, long warmupUs) {
        this.recorder = recorder;
        this.region = region;
        this.warmupUs = warmupUs;
    }

    void onPlayed(long dueUs, int kbps, int playsMs) {
        count(dueUs);
        recorder.count(Measure.PLAYED_MS, region, dueUs, playsMs);
        if (lastKbps != 0 && kbps != lastKbps) {
            recorder.count(Measure.SWITCHES, region, dueUs, 1);
        }
        lastKbps = kbps;
    }

    void onRefused(long dueUs) {
        count(dueUs);
        if (!isSpoiled && dueUs >= warmupUs) {
            isSpoiled = true;
            recorder.count(Measure.SPOILED_VIEWINGS, region, dueUs, 1);
        }
    }

    private void count(long dueUs) {
        if (!isCounted && dueUs >= warmupUs) {
            isCounted = true;
            recorder.count(Measure.VIEWINGS, region, dueUs, 1);
        }
    }
}
