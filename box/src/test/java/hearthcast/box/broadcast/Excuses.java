package hearthcast.box.broadcast;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.box.broadcast.StagedOrigins.Loss;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.util.Collection;

/**
 * All that the rules let pass, each with the page of the manual that allows it. journal/random-broadcasts.md has the reasons for
 * those that are not from limits.md. A new one needs a second reader.
 */
final class Excuses {
    private static final int LEAST_LEAP = 100_000;
    private static final int LAST_MOMENTS_MS = 3 * Story.SEGMENT_MS;

    /** So many of the newest segments are in no page. */
    private static final int UNPAGED_MS = 3 * Story.SEGMENT_MS;

    private final Staging stage;
    private final Story story;

    Excuses(Staging stage) {
        this.stage = stage;
        story = stage.story();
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
        long endMs = (shot.moment + 1L) * Story.SEGMENT_MS;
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

    /** An encoder's shot is not owed for a time that the other one has covered, or that either excuse above takes. */
    boolean mayNeverBeGiven(Shot shot, Collection<Shot> given, boolean isMpd) {
        return mayLeaveRecording(shot)
                || given.stream()
                        .filter(other -> !other.encoder.equals(shot.encoder))
                        .anyMatch(other -> other.moment >= shot.moment || mayLagAtTakeover(isMpd));
    }

    /** publishing.md: a publisher that cannot reach every origin may leap, and only later viewers get the past. */
    boolean mayHaveLeapt(boolean isMpd, long ahead, int sinceEdition) {
        if (!isMpd) {
            return ahead >= LEAST_LEAP;
        }
        boolean hasReason = stage.origins().haveFailed()
                || story.has(Kind.CUT)
                || story.all(Kind.START).count() > 1;
        return hasReason && stage.control().isReplaced(sinceEdition);
    }

    /** publishing.md: one that cannot read the past begins a new programme, and joins the past to it later. */
    boolean mayPastBeOutOfReach() {
        return stage.origins().haveFailed();
    }

    /** publishing.md: a recording leaves out a rendition that hangs, and a changed ladder is followed. */
    boolean mayHaveLeftLadder(String urlOrRendition) {
        String rendition = urlOrRendition.replace("hearthcast-auto-", "").substring(0, 2);
        return rendition.matches("v[0-9]|au|su")
                && story.all(Kind.ABSENT, Kind.LAG, Kind.UNREADABLE, Kind.RESTART)
                        .anyMatch(
                                one -> (one.kind() == Kind.ABSENT || one.namesRendition()) && one.concerns(rendition));
    }

    /** The same for a recording, which needs it to be so near the end. */
    boolean mayHaveHungAtTheEnd(String rendition) {
        return story.all(Kind.ABSENT, Kind.LAG, Kind.UNREADABLE, Kind.RESTART)
                .filter(one -> one.kind() == Kind.ABSENT || one.namesRendition())
                .anyMatch(one -> one.concerns(rendition)
                        && (one.untilMs() + LAST_MOMENTS_MS >= story.endMs() || story.has(Kind.SHUTDOWN)));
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
                && !story.has(Trait.EVENT)
                && !story.has(Trait.DASH)
                && !hasTimestamps;
    }

    /** An ad that goes on needs no seam, whichever airing or encoder each segment is from. */
    static boolean areOneAd(Shot before, Shot after) {
        return before.isAd && after.isAd && after.serial == before.serial + 1;
    }

    /** Whoever begins to publish a sliding window may go on at its edge. The manual does not say so. */
    boolean isBacklog(Shot shot, long publishingMs) {
        return !story.has(Trait.EVENT) && (shot.moment + 1L) * Story.SEGMENT_MS < publishingMs;
    }
}
