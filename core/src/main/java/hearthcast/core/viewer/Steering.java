package hearthcast.core.viewer;

import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.Objects;

/**
 * Which rung one stream should be on. Three things lower it: the home's own line, what shards advise, and a player that
 * has a rung of its own in mind.
 */
final class Steering {
    /** A player that has ignored the advice so many times in a row is taken to have chosen. */
    private static final int STUBBORN = 2;

    private final Downlink downlink;
    private int ceiling;
    private int limit = Track.NONE;
    private int advisedSequence = -1;
    private int advisedTrack;
    private int deviations;
    private long allowedUs = Integer.MAX_VALUE;

    Steering(Downlink downlink, int track) {
        this.downlink = downlink;
        this.ceiling = track;
    }

    /** The highest track to read ahead on. */
    int ceiling() {
        return ceiling;
    }

    boolean hasAdvised() {
        return advisedSequence >= 0;
    }

    boolean isStubborn() {
        return deviations >= STUBBORN;
    }

    /** The track that the player has been told for this segment, or {@link Track#NONE}. */
    int advised(int sequence) {
        return sequence == advisedSequence && !isStubborn() ? advisedTrack : Track.NONE;
    }

    void onRequest(int sequence, int track, boolean mayDowngrade) {
        boolean follows = sequence == advisedSequence && track == advisedTrack;
        deviations = follows || mayDowngrade ? 0 : track == ceiling ? deviations + 1 : 1;
        ceiling = follows ? ceiling : track;
    }

    void onAdvice(int sequence, int top, int track) {
        advisedSequence = sequence;
        advisedTrack = track;
        ceiling = deviations == 0 ? top : ceiling;
    }

    /** Nothing is read ahead, so each segment has to come within the time that its request allows. */
    void allow(long timeUs) {
        allowedUs = timeUs;
    }

    /** A shard has said which track supply can sustain. */
    void limitTo(int track) {
        limit = track;
    }

    /** Whether supply falls short of this track. */
    boolean isLimited(Title title, int track) {
        return limit != Track.NONE && limit != track && title.isWithin(limit, track);
    }

    /** The best track, from this one down, that both supply and the line can sustain. */
    int sustainable(Title title, int top) {
        Track rung = Objects.requireNonNull(title.track(top));
        return fitting(
                title, isLimited(title, top) ? limit : top, Math.min(rung.segmentMs() * 1_000L, allowedUs) * 92 / 100);
    }

    /** The best track, from this one down, that the home's own line can carry in this time. */
    int fitting(Title title, int from, long timeUs) {
        int track = downlink.restraint().limit(title, from);
        for (int rungs = title.rungsBelow(track);
                rungs > 0 && !downlink.carries(title.tracks().get(track).segmentBytes(), timeUs);
                rungs--) {
            track = title.descend(track, 1);
        }
        return track;
    }
}
