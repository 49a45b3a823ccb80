package hearthcast.publisher.live;

import hearthcast.client.index.IndexDeltas;

/**
 * When a live title's past goes to pages. A test binds small ones, so that a minute's broadcast meets what takes hours.
 *
 * @param pieces of a track in a page. A player that goes back reads one for each segment.
 * @param newestPieces of a track are in no page, so that no player at the edge waits for one
 * @param chars of a manifest in a page. A player that joins fetches each in turn.
 * @param newestSegments of a manifest are in no page. A gateway whose last text is a minute old then finds a new page in that.
 * @param unsealed so many of a rendition's newest segments are never sealed: more than any mirror lags
 * @param abridged so many are left out of a source's playlist at a time
 * @param rememberedInPlaylist of a run's newest segments, by which the encoder's restart is told
 * @param rememberedInTrack of the newest files, which are looked at again
 * @param deltasFromBytes an index this large gets deltas
 */
public record PageSizes(
        int pieces,
        int newestPieces,
        int chars,
        int newestSegments,
        int unsealed,
        int abridged,
        int rememberedInPlaylist,
        int rememberedInTrack,
        int deltasFromBytes) {
    /** A page has a quarter of an hour of a track, which packs to 5 KB, or two hours of a playlist with short names, to 10 KB. */
    private static final PageSizes USUAL =
            new PageSizes(512, 64, 128 << 10, 32, 128, 256, 64, 32, IndexDeltas.WORTH_FROM_BYTES);

    public static final ScopedValue<PageSizes> BOUND = ScopedValue.newInstance();

    public PageSizes {
        if (unsealed <= Math.max(rememberedInPlaylist, rememberedInTrack)) {
            throw new IllegalArgumentException("what is remembered of a run must not be sealed");
        }
    }

    public static PageSizes here() {
        return BOUND.orElse(USUAL);
    }
}
