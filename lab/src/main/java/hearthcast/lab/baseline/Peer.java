package hearthcast.lab.baseline;

/** What a tracker knows about one box. */
final class Peer {
    private static final int FORGOTTEN_AFTER_US = Seeder.ANNOUNCE_EVERY_US + 1_000_000;

    final long id;
    long advertisedBytesPerS;
    long measuredBytesPerS;
    long address;
    long ipv6;
    boolean behindRouter;
    int loadPercent;
    int pagesKnown;
    long heardUs;
    long[] relayed = {};

    /** When it was last told to relay something. */
    long orderedUs = Long.MIN_VALUE / 2;

    Peer(long id, long advertisedBytesPerS) {
        this.id = id;
        this.advertisedBytesPerS = advertisedBytesPerS;
        this.measuredBytesPerS = advertisedBytesPerS * 3 / 4;
    }

    boolean isAlive(long nowUs) {
        return nowUs - heardUs < FORGOTTEN_AFTER_US;
    }

    boolean relays(long swarm) {
        for (long each : relayed) {
            if (each == swarm) {
                return true;
            }
        }
        return false;
    }

    void onReport(long bytesPerS) {
        measuredBytesPerS = (measuredBytesPerS + bytesPerS) / 2;
    }
}
