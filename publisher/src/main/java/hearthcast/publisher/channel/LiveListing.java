package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex.Rung;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.LiveTrack.Match;
import hearthcast.publisher.read.Declared;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.Rendition.Grade;
import hearthcast.publisher.read.TrackSizes;
import hearthcast.publisher.upload.EditionCatalogue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Keeps a live title's tracks in the catalogue true. It commits on a thread of its own, so segments never wait for control. */
final class LiveListing {
    /** Rungs are out of step for a moment whenever one restarts before another. */
    private static final int STEADY_SEGMENTS = 3;

    private static final long CHECK_EVERY_MS = 250;
    private static final long RETRY_MS = 5000;

    private final Executor background;
    private final Consumer<String> notices;
    private volatile Title title;
    private volatile boolean committing;
    private volatile long nextCheckMs = Long.MIN_VALUE;
    private long agreedAtMs = Long.MAX_VALUE;

    LiveListing(Title title, Executor background, Consumer<String> notices) {
        this.background = background;
        this.title = title;
        this.notices = notices;
    }

    /** As players can find it. */
    Title title() {
        return title;
    }

    /** What origins watch for standing still: each rung, and separate audio as one of no bandwidth. Subtitles may pause. */
    static List<Rung> watched(List<LiveTrack> current) {
        Map<Integer, Grade> grades = new HashMap<>();
        Map<Integer, LiveTrack> graded = new HashMap<>();
        for (LiveTrack track : current) {
            Grade grade = track.grade();
            if (track.hasHadSegments() && (grade != null || track.isSound())) {
                grades.putIfAbsent(track.track(), grade == null ? new Grade(0, "", Declared.NOTHING) : grade);
                graded.putIfAbsent(track.track(), track);
            }
        }
        return new Ladder(grades)
                .rungs((upper, lower) -> Objects.requireNonNull(graded.get(upper))
                        .isSeamlessWith(Objects.requireNonNull(graded.get(lower))));
    }

    private static Ladder ladder(List<LiveTrack> current) {
        Map<Integer, Grade> grades = new HashMap<>();
        for (LiveTrack track : current) {
            if (track.grade() != null && !track.run().isEmpty()) {
                grades.putIfAbsent(track.track(), track.grade());
            }
        }
        return new Ladder(grades);
    }

    /** The catalogue's entries for {@code count} tracks. One that is not current keeps what was {@code listed}. */
    static List<Track> describe(int count, List<LiveTrack> current, List<Track> listed) {
        Map<Integer, LiveTrack> running = new HashMap<>();
        current.stream().filter(one -> !one.run().isEmpty()).forEach(one -> running.putIfAbsent(one.track(), one));
        Ladder ladder = ladder(current);
        int paceMs = running.keySet().stream()
                .min(Integer::compare)
                .map(running::get)
                .map(first -> first.describe(Track.NONE).segmentMs())
                .orElse(TrackSizes.NOMINAL_SEGMENT_MS);
        List<Track> tracks = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            LiveTrack track = running.get(number);
            if (track != null) {
                IntFunction<Match> match = other -> track.matchWith(running.getOrDefault(other, track));
                int lower = ladder.lower(number, other -> match.apply(other) != Match.APART);
                Track described = track.describe(lower);
                tracks.add(
                        lower == Track.NONE || match.apply(lower) == Match.PROVEN
                                ? described
                                : described.withLowerUnproven());
            } else if (number < listed.size() && (number >= TrackLayout.FIRST_MEDIA_TRACK || running.isEmpty())) {
                Track old = listed.get(number);
                tracks.add(TrackSizes.track(old.segmentBytes(), old.largestBytes(), old.segmentMs(), 0, Track.NONE));
            } else {
                tracks.add(TrackSizes.track(1, LiveFiles.MAX_PIECE_BYTES, paceMs, 0, Track.NONE));
            }
        }
        return tracks;
    }

    void update(EditionCatalogue catalogue, int count, List<LiveTrack> current, int segmentMs, long nowMs) {
        Title listed = title;
        if (committing || nowMs < nextCheckMs) {
            return;
        }
        nextCheckMs = nowMs + CHECK_EVERY_MS;
        List<Track> tracks = describe(count, current, listed.tracks());
        // Origins go by the listed pace when they look for channels that stand still.
        boolean agrees = shape(tracks).equals(shape(listed.tracks()))
                && tracks.getFirst().segmentMs() <= listed.tracks().getFirst().segmentMs() * 3L / 2;
        agreedAtMs = agrees ? nowMs : Math.min(agreedAtMs, nowMs);
        if (count > listed.tracks().size() || nowMs - agreedAtMs > (long) STEADY_SEGMENTS * segmentMs) {
            committing = true;
            background.execute(() -> commit(catalogue, listed.withTracks(tracks).withAudience(0, 0), nowMs));
        }
    }

    private void commit(EditionCatalogue catalogue, Title next, long nowMs) {
        try {
            catalogue.commit(next);
            title = next;
        } catch (IOException | BadInput e) {
            notices.accept("The ladder has changed, and cannot be listed yet: " + e.getMessage());
            nextCheckMs = nowMs + RETRY_MS;
        } finally {
            committing = false;
        }
    }

    /** Each track's lower rung, whether that is proven, whether it has had a segment to be sized by, and its parts. */
    private static List<String> shape(List<Track> tracks) {
        return tracks.stream()
                .map(track -> track.lower() + " " + track.lowerUnproven() + " " + (track.segmentBytes() > 1) + " "
                        + track.partMs())
                .toList();
    }
}
