package hearthcast.server.control;

import hearthcast.client.directory.Gap;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.auth.HomeId;
import java.util.random.RandomGenerator;

/**
 * Where ids and versions go on after a loss. Those that control gave out and forgot are still in use, by homes and by
 * bytes on origins and boxes, and so are those of any earlier restore of the same backup.
 *
 * <p>Each skip grows with the backup's age, so a later restore starts above an earlier one and never runs into it. It
 * grows fastest while the backup is young, when restores are closest together. Without an age to go by, it is random.
 */
final class Skips {
    private static final long TITLES = 1L << 16;
    private static final long SERIALS = 1L << 28;
    private static final long VERSIONS = 1L << 20;
    private static final double TITLES_PER_S = 1 / 60.0;
    private static final double SERIALS_PER_S = 512;
    private static final double YOUNG_S = 600;

    /** A calendar that is years ahead must not use up the ids. */
    private static final int MOST_IS_ONE_IN = 4;

    private final ControlState.Image image;
    private final int titleAtLoss;
    private final long nowMs;
    private final long ageMs;
    private final double chance;

    Skips(ControlState.Image image, Losses losses, long nowMs, RandomGenerator random) {
        this.image = image;
        titleAtLoss = losses.nextTitle();
        this.nowMs = nowMs;
        ageMs = Math.max(0, nowMs - image.backedUpMs());
        chance = ageMs == 0 || losses.recoveries() > 0 ? random.nextDouble() : 0;
    }

    /** Counted from the backup's own next id, since what servers know of later ones may be gone at the next restore. */
    int nextTitle() {
        return (int) Math.max(
                past(titleAtLoss, SegmentKey.MAX_TITLES, TITLES + forAge(TITLES, TITLES_PER_S)),
                past(image.nextTitle(), SegmentKey.MAX_TITLES, TITLES));
    }

    /** An earlier restore of an older backup skipped further, and only the servers' settings tell where to. */
    long nextSerial(ServerSettings heard) {
        long next = past(image.nextSerial(), HomeId.serial(-1), SERIALS + forAge(SERIALS, SERIALS_PER_S));
        for (Gap earlier : heard.gapsSince(image.view().settings())) {
            long since = (long) (SERIALS_PER_S * Math.max(0, nowMs - earlier.resumedIn()) / 1e3);
            next = Math.max(next, past(earlier.firstSerial(), HomeId.serial(-1), SERIALS + since));
        }
        return next;
    }

    long version(long heard) {
        return Math.max(Math.max(image.view().version() + ageMs, heard), nowMs) + (long) (VERSIONS * (1 + chance));
    }

    private long forAge(long least, double perS) {
        double ageS = ageMs / 1e3;
        double doublings = Math.log1p(ageS / YOUNG_S) / Math.log(2);
        return (long) (perS * ageS + least * (doublings / 2 + chance));
    }

    private static long past(long next, long limit, long skip) {
        return next + Math.min(skip, (limit - next) / MOST_IS_ONE_IN);
    }
}
