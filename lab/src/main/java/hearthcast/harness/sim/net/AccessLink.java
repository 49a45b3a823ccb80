package hearthcast.harness.sim.net;

import org.jspecify.annotations.Nullable;

/**
 * A home's uplink and downlink.
 *
 * <p>The uplink is split equally among the uploads that have bytes left, and each holder hears of its share half a round
 * trip later. There a download is held to its region's {@link Trunk} and to a max-min fair share of the downlink. A source
 * does not learn of that, so what a held download cannot use does not go to the source's other uploads any sooner.
 */
public abstract class AccessLink {
    private final double downlinkPerUs;
    private double uplinkPerUs;
    private boolean frozen;
    private @Nullable Upload uploads;
    private @Nullable Download downloads;

    /** Every home has the same downlink, so it also bounds what any one upload can send. */
    AccessLink(long downlinkBytesPerS) {
        downlinkPerUs = (double) downlinkBytesPerS / 1e6;
    }

    public void setUplink(double bytesPerS) {
        uplinkPerUs = bytesPerS / 1e6;
        shareUplink();
    }

    double downlinkPerUs() {
        return downlinkPerUs;
    }

    void add(Upload upload) {
        upload.next = uploads;
        uploads = upload;
        shareUplink();
    }

    void remove(Upload upload) {
        uploads = Flow.without(uploads, upload);
        shareUplink();
    }

    void add(Download download) {
        download.next = downloads;
        downloads = download;
    }

    void remove(Download download) {
        downloads = Flow.without(downloads, download);
        shareDownlink();
    }

    /** A frozen home neither sends nor reads, and its transfers keep their places. */
    void freeze(boolean freeze) {
        frozen = freeze;
        shareUplink();
        shareDownlink();
    }

    void dropTransfers() {
        freeze(true);
        uploads = null;
        downloads = null;
        frozen = false;
    }

    void shareUplink() {
        int moving = 0;
        for (Upload upload = uploads; upload != null; upload = upload.next) {
            moving += upload.bytesToGoal() > 0 ? 1 : 0;
        }
        double share = frozen ? 0 : Math.min(downlinkPerUs, uplinkPerUs / Math.max(1, moving));
        for (Upload upload = uploads; upload != null; upload = upload.next) {
            if (upload.bytesToGoal() > 0) {
                upload.sendAt(share);
                if (moving > 1 || upload.truncates()) {
                    upload.arm();
                }
            } else if (share == 0 || upload.ratePerUs() == 0) {
                // All is sent, but a holder that lags behind must still stop and start with this box.
                upload.sendAt(share);
            }
        }
    }

    void shareDownlink() {
        double level = frozen ? 0 : Double.POSITIVE_INFINITY;
        double wanted = 0;
        int count = 0;
        for (Download download = downloads; download != null; download = download.next) {
            wanted += download.wantedPerUs();
            count++;
        }
        if (wanted > downlinkPerUs && !frozen) {
            double[] wants = new double[count];
            for (Download download = downloads; download != null; download = download.next) {
                wants[--count] = download.wantedPerUs();
            }
            level = Trunk.fairLevel(wants, downlinkPerUs);
        }
        for (Download download = downloads; download != null; download = download.next) {
            download.setRate(Math.min(download.wantedPerUs(), level));
            download.arm();
        }
    }
}
