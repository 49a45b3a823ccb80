package hearthcast.harness.baseline;

/** What a tracker knows about one box. */
final class Peer {
    private static final int FORGOTTEN_AFTER_US = 2 * Seeder.ANNOUNCE_EVERY_US + 1_000_000;
    private static final int BENCHED_US = 10_000_000;
    private static final int MAX_STRIKES = 6;

    /** A box that nobody has tried for this long gets another chance at its advertised speed. */
    private static final int SPEED_KEPT_US = 300_000_000;

    final long address;
    final long advertisedBytesPerS;
    int pagesKnown;
    long heardUs;

    private long measuredBytesPerS;
    private long measuredUs;
    private long benchedUntilUs;
    private int strikes;

    Peer(long address, long advertisedBytesPerS) {
        this.address = address;
        this.advertisedBytesPerS = advertisedBytesPerS;
        this.measuredBytesPerS = advertisedBytesPerS;
    }

    /** How fast it has been seen to be, or 0 if it should be skipped. */
    long speed(long nowUs) {
        if (nowUs - heardUs > FORGOTTEN_AFTER_US || nowUs < benchedUntilUs) {
            return 0;
        }
        return nowUs - measuredUs > SPEED_KEPT_US ? advertisedBytesPerS : measuredBytesPerS;
    }

    /** Each failure in a row keeps it off the lists twice as long. */
    void onReport(long bytesPerS, long nowUs) {
        if (bytesPerS == 0) {
            benchedUntilUs = nowUs + ((long) BENCHED_US << strikes);
            strikes = Math.min(MAX_STRIKES, strikes + 1);
        } else {
            strikes = Math.max(0, strikes - 1);
            // Slowness is believed at once, and speed by halves.
            measuredBytesPerS = Math.min(bytesPerS, (measuredBytesPerS + bytesPerS) / 2);
            measuredUs = nowUs;
        }
    }
}
