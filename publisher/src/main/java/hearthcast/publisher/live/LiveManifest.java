package hearthcast.publisher.live;

import hearthcast.client.index.TitleIndex;
import hearthcast.publisher.read.Reference;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One top manifest of a live title, with all that it leads to. For one thread at a time. */
public interface LiveManifest {
    long NEVER = Long.MIN_VALUE;

    /**
     * Reads the manifests, and tells whether the packager has written anything.
     *
     * @param takes whether the segments that it has added are taken too
     */
    boolean refresh(boolean takes, long nowMs);

    boolean listsSegments();

    /** Whether a listed segment has yet to be taken. */
    boolean hasUntaken();

    /** Whether some renditions have only just had a moment that others are about to get. A leap now would take it from those. */
    default boolean isInTurn() {
        return false;
    }

    /** When a segment was last seen to appear, or {@link #NEVER}. Those of the first listing may be of any age. */
    long sightedMs();

    /** Whether only the clock lists its segments, so that one is seen to appear only as it is taken. */
    default boolean isClocked() {
        return false;
    }

    /** Whether all that it would take is known to follow what players have had from another publisher. */
    boolean continuesAdopted();

    /** Whether this encoder wrote the last segments that players have had from another publisher. */
    default boolean wroteAdopted() {
        return continuesAdopted();
    }

    /** The paths that players reload: its media playlists, or the MPD. */
    Set<String> reloaded();

    /** The same, as they would be called after this index was adopted. */
    default Set<String> reloadedAfter(TitleIndex index) {
        return reloaded();
    }

    /** Whether players could start. With {@code partly}, it is enough that some rendition has a segment. */
    boolean isReady(boolean partly);

    /** Why some of it cannot be read, if so. */
    @Nullable
    RuntimeException problem();

    /** Whether the packager says that it has finished. */
    boolean isEnded();

    /** The longest that a segment lasts. */
    int segmentMs();

    /** The files that it lists now, oldest first. */
    Stream<Reference> files();

    /** Those that the packager lists now. */
    List<LiveTrack> tracks();

    /**
     * Each manifest for players, by path. What they list stays available.
     *
     * @param listedTracks how many tracks the catalogue has; a rendition on a later one is not offered yet
     */
    Map<String, String> render(boolean ended, int listedTracks);

    /** Carries on from what another publisher last gave players. Called before the first refresh. */
    void adopt(Adoption from);
}
