package hearthcast.server.control;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.auth.HomeId;
import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * Where ids and versions go on after a loss. Those that control gave out and forgot are still in use, and so are those of
 * any earlier restore.
 *
 * <p>A title's id that comes twice costs the first edition's bytes and is never a wrong answer, so a skip that grows with the
 * backup's age will do. A home has nothing but its id, so serials follow the calendar, whichever backup this is. Where the
 * calendar is plainly wrong, the skips are random.
 */
final class Skips {
    private static final long TITLES = 1L << 16;
    private static final long VERSIONS = 1L << 20;
    private static final double TITLES_PER_S = 1 / 60.0;

    /** The skip of titles grows fastest while the backup is young, when restores are closest together. */
    private static final double YOUNG_S = 600;

    /** More than a catalogue can list, for a restore that has heard no server which could tell of an earlier one's titles. */
    private static final long BLIND_TITLES = 1L << 18;

    /** At this rate, the 40 bits of a serial last for 34 years from that date, of which it uses 25. */
    static final int SERIALS_PER_S = 1_024;

    private static final long SERIALS_FROM_MS =
            Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
    private static final long SERIALS_WITHOUT_CALENDAR = 1L << 28;
    private static final long MOST_SERIALS = HomeId.serial(-1);

    /** A calendar that is years ahead must not use up the ids. */
    private static final int MOST_IS_ONE_IN = 4;

    private final ControlState.Image image;
    private final int titleAtLoss;
    private final long nowMs;
    private final long ageMs;
    private final boolean isBlind;
    private final double chance;

    /** What {@code recover} leaves has no age to go by. */
    private final boolean hasAge;

    Skips(ControlState.Image image, Losses losses, long nowMs, boolean isBlind, RandomGenerator random) {
        this.image = image;
        titleAtLoss = losses.nextTitle();
        this.nowMs = nowMs;
        ageMs = Math.max(0, nowMs - image.backedUpMs());
        hasAge = ageMs > 0 && losses.recoveries() == 0;
        this.isBlind = isBlind && hasAge;
        chance = random.nextDouble();
    }

    /** Counted from the backup's own next id, since what servers know of later ones may be gone at the next restore. */
    int nextTitle() {
        double ageS = ageMs / 1e3;
        double doublings = Math.log1p(ageS / YOUNG_S) / Math.log(2);
        long forAge = (long) (TITLES_PER_S * ageS + TITLES * (doublings / 2 + (hasAge ? 0 : chance)));
        return (int) Math.max(
                past(titleAtLoss, SegmentKey.MAX_TITLES, TITLES + forAge + (isBlind ? BLIND_TITLES : 0)),
                past(image.nextTitle(), SegmentKey.MAX_TITLES, TITLES));
    }

    /**
     * How long a replica keeps so many new ids to itself, lest they outrun the calendar, from which the next restore goes on. A
     * wrong calendar only holds it to its part of that rate.
     */
    static Duration holdBack(long firstSerial, int count, long nowMs) {
        long ahead = Math.clamp(firstSerial + count - byCalendar(nowMs), 0, ClusterSpec.REPLICAS * count);
        return Duration.ofSeconds(ahead).dividedBy(SERIALS_PER_S);
    }

    /** Above those of any earlier restore, which were {@linkplain #holdBack held} to the calendar. */
    long nextSerial(ServerSettings heard) {
        long known = Math.max(
                image.nextSerial(),
                heard.gaps().stream()
                        .mapToLong(ControlRestore::firstSerial)
                        .max()
                        .orElse(0));
        long byCalendar = byCalendar(nowMs);
        boolean isCredible =
                ageMs > 0 && byCalendar > known && byCalendar < MOST_SERIALS - MOST_SERIALS / MOST_IS_ONE_IN;
        return isCredible
                ? byCalendar
                : past(known, MOST_SERIALS, (long) (SERIALS_WITHOUT_CALENDAR * (1 + chance)) + serialsIn(ageMs));
    }

    long version(long heard) {
        return Math.max(Math.max(image.view().version() + ageMs, heard), nowMs)
                + (long) (VERSIONS * (hasAge ? 1 : 1 + chance));
    }

    private static long byCalendar(long nowMs) {
        return Enrolled.FIRST_SERIAL + serialsIn(nowMs - SERIALS_FROM_MS);
    }

    private static long serialsIn(long ms) {
        return (long) (ms / 1e3 * SERIALS_PER_S);
    }

    private static long past(long next, long limit, long skip) {
        return next + Math.min(skip, (limit - next) / MOST_IS_ONE_IN);
    }
}
