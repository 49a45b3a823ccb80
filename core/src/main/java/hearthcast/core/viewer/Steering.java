package hearthcast.core.viewer;

import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.Objects;

/**
 * Which rung one stream should be on. Three things lower it: the home's own line, what shards advise, and a player that
 * has a rung of its own in mind.
 */
final class Steering {
    /** A player that has insisted on one rung so many times in a row is taken to have chosen. */
    private static final int STUBBORN = 2;

    private final Downlink downlink;
    private int ceiling;
    private int limit = Track.NONE;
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

    boolean isStubborn() {
        return deviations >= STUBBORN;
    }

    void onRequest(int track, boolean mayDowngrade) {
        deviations = mayDowngrade ? 0 : track == ceiling ? deviations + 1 : 1;
        ceiling = track;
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
