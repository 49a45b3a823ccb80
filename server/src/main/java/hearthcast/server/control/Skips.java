package hearthcast.server.control;

import hearthcast.client.directory.Gap;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.auth.HomeId;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Where ids and versions go on after a loss. Those that control gave out and forgot are still in use, by homes and by
 * bytes on origins and boxes, and so are those of any earlier restore of the same backup.
 *
 * <p>Each skip grows with the backup's age, so a later restore starts above an earlier one and never runs into it. It
 * grows fastest while the backup is young, when restores are closest together. Without an age to go by, it is random.
 *
 * <p>Servers tell a restore how many titles an earlier one gave ids to. A <em>blind</em> one has heard none that could, so it
 * starts at the backup's {@link Ceiling}.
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

    /** More than a catalogue can list, which a restore that is not blind may use without a thought for the next. */
    private static final long BLIND_TITLES = 1L << 18;

    /**
     * Where a blind restore of one backup starts, as time passes. It gives out no id above that until there is a newer backup, since
     * the next would have nothing but the calendar to go by.
     */
    record Ceiling(long backedUpMs, int titleAtLoss) {
        int at(long nowMs) {
            long forAge = forAge(TITLES, TITLES_PER_S, Math.max(0, nowMs - backedUpMs), 0);
            return (int) past(titleAtLoss, SegmentKey.MAX_TITLES, TITLES + BLIND_TITLES + forAge);
        }
    }

    private final ControlState.Image image;
    private final int titleAtLoss;
    private final long nowMs;
    private final long ageMs;
    private final double chance;
    private final Optional<Ceiling> ceiling;

    Skips(ControlState.Image image, Losses losses, long nowMs, boolean isBlind, RandomGenerator random) {
        this.image = image;
        titleAtLoss = losses.nextTitle();
        this.nowMs = nowMs;
        ageMs = Math.max(0, nowMs - image.backedUpMs());
        boolean hasAge = ageMs > 0 && losses.recoveries() == 0;
        chance = hasAge ? 0 : random.nextDouble();
        ceiling = isBlind && hasAge ? Optional.of(new Ceiling(image.backedUpMs(), titleAtLoss)) : Optional.empty();
    }

    Optional<Ceiling> ceiling() {
        return ceiling;
    }

    /** Counted from the backup's own next id, since what servers know of later ones may be gone at the next restore. */
    int nextTitle() {
        long byAge = ceiling.isPresent()
                ? ceiling.get().at(nowMs)
                : past(titleAtLoss, SegmentKey.MAX_TITLES, TITLES + forAge(TITLES, TITLES_PER_S, ageMs, chance));
        return (int) Math.max(byAge, past(image.nextTitle(), SegmentKey.MAX_TITLES, TITLES));
    }

    /** An earlier restore of an older backup skipped further, and only the servers' settings tell where to. */
    long nextSerial(ServerSettings heard) {
        long next =
                past(image.nextSerial(), HomeId.serial(-1), SERIALS + forAge(SERIALS, SERIALS_PER_S, ageMs, chance));
        for (Gap earlier : heard.gapsSince(image.view().settings())) {
            long since = (long) (SERIALS_PER_S * Math.max(0, nowMs - earlier.resumedIn()) / 1e3);
            next = Math.max(next, past(earlier.firstSerial(), HomeId.serial(-1), SERIALS + since));
        }
        return next;
    }

    long version(long heard) {
        return Math.max(Math.max(image.view().version() + ageMs, heard), nowMs) + (long) (VERSIONS * (1 + chance));
    }

    private static long forAge(long least, double perS, long ageMs, double chance) {
        double ageS = ageMs / 1e3;
        double doublings = Math.log1p(ageS / YOUNG_S) / Math.log(2);
        return (long) (perS * ageS + least * (doublings / 2 + chance));
    }

    private static long past(long next, long limit, long skip) {
        return next + Math.min(skip, (limit - next) / MOST_IS_ONE_IN);
    }
}
