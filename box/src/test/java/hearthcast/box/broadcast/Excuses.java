package hearthcast.box.broadcast;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.box.broadcast.StagedOrigins.Loss;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that the rules let pass, each with the page of the manual that allows it. journal/random-broadcasts.md has the reasons for
 * those that are not from limits.md. A new one needs a second reader.
 */
final class Excuses {
    private static final int LEAST_LEAP = 100_000;
    private static final int LAST_MOMENTS_MS = 3 * Story.SEGMENT_MS;

    /** So many of the newest segments are in no page. */
    private static final int UNPAGED_MS = 3 * Story.SEGMENT_MS;

    /** A publisher that nothing has hindered for so long has joined what it lacked, and homes have its ladder. */
    private static final int RECOVERY_MS = 7 * Story.SEGMENT_MS;

    private static final int RETURN_MS = 30_000;

    /** A gateway has given a request up so long after it came, and a publisher has acted on what it found. */
    private static final int PATIENCE_MS = 10_000;

    private static final Kind[] SOURCE_FAULTS = {
        Kind.KILL,
        Kind.PAUSE,
        Kind.RESTART,
        Kind.SHUTDOWN,
        Kind.LAG,
        Kind.UNREADABLE,
        Kind.BLACKOUT,
        Kind.ABSENT,
        Kind.STORES,
        Kind.CUT,
        Kind.CONTROL,
        Kind.LOSS
    };
    private static final Kind[] SUPPLY_FAULTS = {Kind.OUTAGE, Kind.REFUSALS, Kind.SHORTAGE, Kind.REBOOT};

    private final Staging stage;
    private final Story story;

    /** When the last stretch of {@link #RECOVERY_MS} began in which all was well. */
    private long calmFromMs = -1;

    /** When an edition was last listed while the past was out of reach. */
    private long blindMs = Long.MIN_VALUE;

    /** When one was last listed whose encoder's past may have taken the place of another's that was unread. */
    private long replacedMs = Long.MIN_VALUE;

    /** The last edition whose publisher could not be sure of the numbers that players had seen. */
    private int unsureEdition = -1;

    Excuses(Staging stage) {
        this.stage = stage;
        story = stage.story();
    }

    void onPublishing() {
        if (stage.nowMs() < story.endMs()
                && !isRecent(RECOVERY_MS, SOURCE_FAULTS)
                && !isRecent(RECOVERY_MS, SUPPLY_FAULTS)) {
            calmFromMs = stage.nowMs() - RECOVERY_MS;
        }
    }

    /** @param isNewEncoder whether players have had another encoder's segments */
    void onListed(int edition, boolean isNewEncoder) {
        long sinceMs = stage.nowMs() - PATIENCE_MS;
        blindMs = stage.origins().wasPastAwaySince(sinceMs) ? stage.nowMs() : blindMs;
        boolean replacesPast = isNewEncoder && stage.origins().hasPromisedSince(sinceMs);
        replacedMs = replacesPast ? stage.nowMs() : replacedMs;
        if (stage.origins().haveFailedSince(Math.min(sinceMs, stage.origins().indexedBeforeMs(edition)))
                || mayLackPast()) {
            unsureEdition = edition;
        }
    }

    private boolean isRecent(int withinMs, Kind... kinds) {
        return story.all(kinds)
                .anyMatch(one -> one.atMs() <= stage.nowMs() && stage.nowMs() - one.untilMs() < withinMs);
    }

    /** limits.md: segments that only lost disks had are refused. {@code shot} is null for any other file, or if it is not known. */
    boolean mayBeLostWithDisks(Shot shot) {
        return stage.origins().losses.stream()
                .anyMatch(loss ->
                        shot == null || !isMedia(loss) || shot.bytes.equals(new String(loss.content(), ISO_8859_1)));
    }

    /** limits.md: if lost disks had the only index or page, the recording has only what the next encoder lists. */
    boolean hasLostIndexOrPage() {
        return stage.origins().losses.stream().anyMatch(loss -> !isMedia(loss));
    }

    /** The same for one shot, or its own loss. A page can take only what was old enough to be in it. */
    boolean mayLeaveRecording(Shot shot) {
        long endMs = endMs(shot);
        return stage.origins().losses.stream().anyMatch(loss -> switch (SegmentKey.track(loss.key())) {
            case TrackLayout.INDEX_TRACK -> endMs <= loss.atMs() + Story.SEGMENT_MS;
            case TrackLayout.ASSET_TRACK, Track.KEYS -> endMs <= loss.atMs() - UNPAGED_MS;
            default -> shot.bytes.equals(new String(loss.content(), ISO_8859_1));
        });
    }

    private static boolean isMedia(Loss loss) {
        int track = SegmentKey.track(loss.key());
        return track >= TrackLayout.FIRST_MEDIA_TRACK && track != Track.KEYS;
    }

    /** limits.md: two HLS encoders are taken to be equally far behind. One that is down or held up lags too. */
    boolean mayLagAtTakeover(boolean isMpd) {
        return story.hasPlaylists()
                && !isMpd
                && (story.has(Trait.SPARE_LAG) || story.has(Kind.LAG, Kind.UNREADABLE, Kind.RESTART));
    }

    /**
     * A shot is not owed if the other encoder had gone on from there before its own publisher began, or if either excuse above takes it.
     *
     * @param publishingMs since when the publisher that could see it was publishing
     */
    boolean mayNeverBeGiven(Shot shot, long publishingMs, Collection<Shot> given, boolean isMpd) {
        List<Shot> next = nearest(shot, given, 1);
        boolean isOthersTurn =
                next.stream().anyMatch(other -> !other.encoder.equals(shot.encoder) && endMs(other) <= publishingMs);
        boolean isAtTakeover = Stream.concat(next.stream(), nearest(shot, given, -1).stream())
                .anyMatch(other -> !other.encoder.equals(shot.encoder));
        return mayLeaveRecording(shot) || isOthersTurn || (isAtTakeover && mayLagAtTakeover(isMpd));
    }

    /** Those of the first moment that has any, from this one's on in that direction. */
    private static List<Shot> nearest(Shot shot, Collection<Shot> given, int direction) {
        int steps = given.stream()
                .map(other -> direction * (other.moment - shot.moment))
                .filter(away -> away >= 0)
                .min(Comparator.naturalOrder())
                .orElse(0);
        return given.stream()
                .filter(other -> other.moment == shot.moment + direction * steps)
                .toList();
    }

    private static long endMs(Shot shot) {
        return (shot.moment + 1L) * Story.SEGMENT_MS;
    }

    /** publishing.md: a publisher that cannot reach every origin may leap, as does a join, and only later viewers get the past. */
    boolean mayHaveLeapt(boolean isMpd, long ahead, int sinceEdition) {
        return unsureEdition > sinceEdition && (isMpd || ahead >= LEAST_LEAP);
    }

    /** publishing.md: one that cannot read the past begins a new programme. Ask after {@link #onListed}. */
    boolean mayBeginAfresh() {
        return blindMs == stage.nowMs();
    }

    /** The same page: it joins the past when the origins return, and waits for what they have lost of its index. */
    boolean mayLackPast() {
        return Math.max(blindMs, replacedMs) >= calmFromMs - (hasLostIndexOrPage() ? RETURN_MS : 0);
    }

    /** publishing.md: a changed ladder is followed. */
    boolean mayHaveLeftLadder(String urlOrRendition) {
        return story.all(Kind.ABSENT)
                .anyMatch(one ->
                        concerns(one, urlOrRendition) && one.atMs() <= stage.nowMs() && one.untilMs() > calmFromMs);
    }

    /** players.md: what cannot be had in time is refused. A home that meets no fault can have all that origins hold. */
    boolean maySupplyFail() {
        return isRecent(PATIENCE_MS, SUPPLY_FAULTS);
    }

    /** publishing.md: a long window's older files are refused until they are read. */
    boolean mayBeUnread() {
        return stage.origins().hasPromisedSince(stage.nowMs() - PATIENCE_MS);
    }

    /** publishing.md: an outage of control delays a new rendition. */
    boolean mayBeUnlisted(Shot shot) {
        return shot != null && mayHaveLeftLadder(shot.rendition) && isRecent(PATIENCE_MS, Kind.CONTROL);
    }

    /** low-latency.md: a request for what is still being made fails if that does not come. */
    boolean mayAwaitInVain() {
        return story.has(Trait.PARTS) && isRecent(PATIENCE_MS, SOURCE_FAULTS);
    }

    /** publishing.md: a recording leaves out a rendition that hangs, unless it returns. */
    boolean mayHaveHungAtTheEnd(String urlOrRendition) {
        return story.all(Kind.ABSENT, Kind.LAG, Kind.UNREADABLE, Kind.RESTART)
                .filter(one -> one.kind() == Kind.ABSENT || one.namesRendition())
                .anyMatch(one -> concerns(one, urlOrRendition)
                        && (one.untilMs() + LAST_MOMENTS_MS >= story.endMs() || story.has(Kind.SHUTDOWN)));
    }

    private static boolean concerns(Incident incident, String urlOrRendition) {
        String rendition = urlOrRendition.replace("hearthcast-auto-", "").substring(0, 2);
        return rendition.matches("v[0-9]|au|su") && incident.concerns(rendition);
    }

    /** publishing.md: a long window's past is listed before it is read, so one that the encoder lacks is found out late. */
    boolean mayNeverCome(Shot shot, String kind) {
        return kind.equals("segment") && (shot == null ? story.has(Trait.LOST) && story.has(Trait.DASH) : shot.isLost);
    }

    /** A window that goes on at a later number shows no restart, unless it has timestamps, as real media do and most shots do not. */
    boolean hidesRestart(Shot before, Shot after) {
        boolean hasTimestamps = story.hasBoxes() && !after.rendition.equals("su");
        return before.run != after.run
                && before.encoder.equals(after.encoder)
                && after.number > before.number
                && (!story.has(Trait.EVENT) || looksLikeAbsence(after))
                && !story.has(Trait.DASH)
                && !hasTimestamps;
    }

    /** A rendition that restarts alone, with the numbers that it would have reached, lists just what one does that was away. */
    private boolean looksLikeAbsence(Shot shot) {
        return story.all(Kind.RESTART)
                .anyMatch(one -> one.is(How.CLOCKED) && one.namesRendition() && one.concerns(shot.rendition));
    }

    /** An ad that goes on needs no seam, whichever airing or encoder each segment is from. */
    static boolean areOneAd(Shot before, Shot after) {
        return before.isAd && after.isAd && after.serial == before.serial + 1;
    }
}
