package hearthcast.lab.sim.net;

import org.jspecify.annotations.Nullable;

/**
 * A home's uplink and downlink.
 *
 * <p>The uplink is split max-min fairly, up to each holder's line, among the uploads that have bytes left, and each holder hears of its share half a round
 * trip later. There a download is held to its region's {@link Trunk} and to a max-min fair share of the downlink. A source
 * does not learn of that, so what a held download cannot use does not go to the source's other uploads any sooner.
 */
public abstract class AccessLink {
    private final double downlinkPerUs;
    private final double contentInPerUs;
    private double uplinkPerUs;
    private boolean frozen;
    private @Nullable SimUpload uploads;
    private @Nullable SimDownload downloads;

    /** {@code lineShare} of the downlink can be content. */
    AccessLink(double downlinkBytesPerS, double lineShare) {
        downlinkPerUs = downlinkBytesPerS / 1e6;
        contentInPerUs = downlinkPerUs * lineShare;
    }

    /** This home's router has been passing packets to that address until now. */
    abstract void keepMapping(long peer);

    /** Call it before a router is used, or a transfer stops: the transfers' packets have kept their mappings alive. */
    final void keepMappings() {
        if (!frozen) {
            for (SimUpload upload = uploads; upload != null; upload = upload.next) {
                keepMapping(upload.holderAddress());
            }
            for (SimDownload download = downloads; download != null; download = download.next) {
                if (download.source.kind.isHome()) {
                    keepMapping(download.address);
                }
            }
        }
    }

    /** Both ends of every transfer stop hearing from each other. */
    final void severTransfers() {
        while (uploads != null) {
            uploads.sever();
        }
        while (downloads != null) {
            downloads.sever();
        }
    }

    public void setUplink(double bytesPerS) {
        uplinkPerUs = bytesPerS / 1e6;
        shareUplink();
    }

    double uplinkPerUs() {
        return uplinkPerUs;
    }

    double downlinkPerUs() {
        return downlinkPerUs;
    }

    void add(SimUpload upload) {
        upload.next = uploads;
        uploads = upload;
        shareUplink();
    }

    void remove(SimUpload upload) {
        keepMappings();
        uploads = FluidFlow.without(uploads, upload);
        shareUplink();
    }

    void add(SimDownload download) {
        download.next = downloads;
        downloads = download;
    }

    void remove(SimDownload download) {
        keepMappings();
        downloads = FluidFlow.without(downloads, download);
        shareDownlink();
    }

    /** A frozen home neither sends nor reads, and its transfers keep their places. */
    void freeze(boolean freeze) {
        keepMappings();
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

    /** Those that have bytes left to send. */
    int movingUploads() {
        int moving = 0;
        for (SimUpload upload = uploads; upload != null; upload = upload.next) {
            moving += upload.bytesToGoal() > 0 ? 1 : 0;
        }
        return moving;
    }

    void shareUplink() {
        int moving = movingUploads();
        double level = frozen ? 0 : moving < 2 ? uplinkPerUs : fairUplink(moving);
        for (SimUpload upload = uploads; upload != null; upload = upload.next) {
            double share = upload.contentPerUs(level);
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

    private double fairUplink(int moving) {
        double[] lines = new double[moving];
        int count = 0;
        for (SimUpload upload = uploads; upload != null; upload = upload.next) {
            if (upload.bytesToGoal() > 0) {
                lines[count++] = upload.holderLinePerUs();
            }
        }
        return Trunk.fairLevel(lines, uplinkPerUs);
    }

    void shareDownlink() {
        double level = frozen ? 0 : Double.POSITIVE_INFINITY;
        double wanted = 0;
        int count = 0;
        for (SimDownload download = downloads; download != null; download = download.next) {
            wanted += download.wantedPerUs();
            count++;
        }
        if (wanted > contentInPerUs && !frozen) {
            double[] wants = new double[count];
            for (SimDownload download = downloads; download != null; download = download.next) {
                wants[--count] = download.wantedPerUs();
            }
            level = Trunk.fairLevel(wants, contentInPerUs);
        }
        for (SimDownload download = downloads; download != null; download = download.next) {
            download.setRate(Math.min(download.wantedPerUs(), level));
            download.arm();
        }
    }
}
