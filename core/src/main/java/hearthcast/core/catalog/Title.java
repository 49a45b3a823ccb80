package hearthcast.core.catalog;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One edition of a title. Ids count up from 0, and only a restore of the catalogue can give one out again.
 *
 * @param popularity yesterday's share of all requests
 * @param announcedViewers the audience that the operator expects across all regions, or 0
 * @param nonce what each of its manifests must state
 * @param programme shared by the editions that a player may follow without reloading: random, or 0 for none
 * @param parity whether every segment's manifest vouches for parity, so that boxes may hold {@link Sliver}s of that too
 */
public record Title(
        int id,
        String name,
        List<Track> tracks,
        boolean live,
        double popularity,
        int announcedViewers,
        Nonce nonce,
        long programme,
        boolean parity) {
    public Title {
        tracks = List.copyOf(tracks);
    }

    /** A title with no parity. */
    public Title(
            int id,
            String name,
            List<Track> tracks,
            boolean live,
            double popularity,
            int announcedViewers,
            Nonce nonce,
            long programme) {
        this(id, name, tracks, live, popularity, announcedViewers, nonce, programme, false);
    }

    /** A title with no nonce and no programme. To change a title, use the methods that keep them. */
    public Title(int id, String name, List<Track> tracks, boolean live, double popularity, int announcedViewers) {
        this(id, name, tracks, live, popularity, announcedViewers, Nonce.NONE, 0, false);
    }

    public Title withTracks(List<Track> tracks) {
        return new Title(id, name, tracks, live, popularity, announcedViewers, nonce, programme, parity);
    }

    public Title withAudience(double popularity, int announcedViewers) {
        return new Title(id, name, tracks, live, popularity, announcedViewers, nonce, programme, parity);
    }

    public Title withNonce(Nonce nonce) {
        return new Title(id, name, tracks, live, popularity, announcedViewers, nonce, programme, parity);
    }

    public Title withProgramme(long programme) {
        return new Title(id, name, tracks, live, popularity, announcedViewers, nonce, programme, parity);
    }

    public Title withParity(boolean parity) {
        return new Title(id, name, tracks, live, popularity, announcedViewers, nonce, programme, parity);
    }

    /** The id alone does not tell, since a restore can give it out again. */
    public boolean isSameEdition(Title other) {
        return id == other.id && nonce.equals(other.nonce);
    }

    /** The track so many rungs down the ladder, or its lowest. */
    public int descend(int track, int rungs) {
        int reached = track;
        for (int left = Math.min(rungs, tracks.size()); left > 0 && hasLower(reached); left--) {
            reached = lower(reached);
        }
        return reached;
    }

    public int rungsBelow(int track) {
        int rungs = 0;
        for (int at = track; rungs < tracks.size() && hasLower(at); at = lower(at)) {
            rungs++;
        }
        return rungs;
    }

    /** Whether every rung below the track is known to have the same moment at each number. */
    public boolean hasProvenRungs(int track) {
        return IntStream.range(0, rungsBelow(track))
                .noneMatch(
                        down -> tracks.get(segmentTrack(descend(track, down))).lowerUnproven());
    }

    /** Whether {@code track} is {@code top} or a rung below it. */
    public boolean isWithin(int track, int top) {
        int rungs = rungsBelow(top) - rungsBelow(track);
        return rungs >= 0 && descend(top, rungs) == track;
    }

    /** The highest rung of the track's ladder. */
    public int top(int track) {
        int top = track;
        int first = isPartTrack(track) ? Track.partsOf(0) : 0;
        for (int other = first; other < first + tracks.size(); other++) {
            top = isWithin(top, other) ? other : top;
        }
        return top;
    }

    public int lowest(int track) {
        return descend(track, Integer.MAX_VALUE);
    }

    private boolean hasLower(int track) {
        return lower(track) != Track.NONE;
    }

    /** Part tracks form a ladder of their own, which ends above the first rung that has none. */
    private int lower(int track) {
        if (track < tracks.size()) {
            return tracks.get(track).lower();
        }
        int below = isPartTrack(track) ? lower(Track.segmentsOf(track)) : Track.NONE;
        return hasParts(below) ? Track.partsOf(below) : Track.NONE;
    }

    /** Whether this track's segments also come in parts, on {@link Track#partsOf}. */
    public boolean hasParts(int track) {
        return live
                && track >= 0
                && track < tracks.size()
                && tracks.size() <= Track.MOST_WITH_PARTS
                && tracks.get(track).partMs() > 0;
    }

    public boolean hasParts() {
        return live && IntStream.range(0, tracks.size()).anyMatch(this::hasParts);
    }

    public boolean isPartTrack(int track) {
        return hasParts(Track.segmentsOf(track));
    }

    /** The track whose parts this one has, or else itself. */
    public int segmentTrack(int track) {
        return isPartTrack(track) ? Track.segmentsOf(track) : track;
    }

    /** Also those that {@link #tracks} does not list: keys, deltas and parts. */
    public @Nullable Track track(int number) {
        if (number == Track.KEYS) {
            return Track.OF_KEYS;
        }
        if (number < tracks.size()) {
            return tracks.get(number);
        }
        if (isPartTrack(number)) {
            return tracks.get(Track.segmentsOf(number)).inParts(lower(number));
        }
        return live && number == Track.DELTAS ? tracks.getFirst() : null;
    }
}
