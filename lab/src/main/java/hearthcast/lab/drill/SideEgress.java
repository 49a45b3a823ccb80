package hearthcast.lab.drill;

import hearthcast.lab.record.Recorder;
import hearthcast.lab.rig.Bulletin;
import hearthcast.lab.rig.Rig;

/** Records what a server sends beside segments. That is not shrunk, and the record multiplies what it is given. Thread-safe. */
final class SideEgress {
    private final Rig rig;
    private final Recorder recorder;
    private long unrecordedBytes;

    SideEgress(Rig rig, Recorder recorder) {
        this.rig = rig;
        this.recorder = recorder;
    }

    synchronized void beforeSending(long bytes) {
        if (rig.bulletin().phase() == Bulletin.Phase.PREPARING) {
            return;
        }
        int shrink = rig.world().shrink();
        unrecordedBytes += bytes;
        if (unrecordedBytes >= shrink) {
            recorder.egress(rig.nowUs(), unrecordedBytes / shrink);
            unrecordedBytes %= shrink;
        }
    }
}
