package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.hls.TrackLayout;
import hearthcast.server.publish.LiveFiles.Placed;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the manifests of one live title share: the source, the files, and the numbering of tracks and segments.
 * Thread-safe.
 *
 * <p>Viewers step between rungs at the same sequence number. Rungs start, and restart, at slightly different moments, so
 * each ladder keeps the difference between its sequence numbers and the encoder's, and a rung that starts takes it up.
 */
final class LiveTitle {
    /** The most fillers that keeping a rung in step is worth, and room for one that starts behind the first. */
    private static final int SLACK = 16;

    /** In all the windows together, which keeps an index within what a small box has memory for. */
    private static final int MOST_SEGMENTS = 50_000;

    final PackageFiles source;
    final LiveFiles files = new LiveFiles();
    final LiveTimestamps timestamps;
    final LiveSeams seams = new LiveSeams();
    final Consumer<String> notices;
    final InstantSource calendar;

    private final Map<String, Long> offsets = new HashMap<>();
    private final Map<Integer, String> ladders = new HashMap<>();
    private int tracks = TrackLayout.FIRST_MEDIA_TRACK;

    private boolean isWindowFull;
    private int earlier;

    LiveTitle(Input input, InstantSource calendar, Consumer<String> notices) {
        this(new PackageFiles(input, true), calendar, notices);
        this.source.tellTo(this.notices);
    }

    LiveTitle(PackageFiles source, InstantSource calendar, Consumer<String> notices) {
        this.calendar = calendar;
        this.source = source;
        this.timestamps = new LiveTimestamps(source);
        this.notices = notices;
    }

    /** Reports why something has to wait, once for each reason. For one thread at a time. */
    final class Trouble {
        private @Nullable RuntimeException last;

        /** Null if it fails in a way that a later try may not. */
        <T> @Nullable T attempt(Supplier<@Nullable T> step) {
            try {
                T result = step.get();
                last = null;
                return result;
            } catch (BadInput | UncheckedIOException e) {
                if (last == null || !String.valueOf(e.getMessage()).equals(last.getMessage())) {
                    notices.accept("Waiting: " + e.getMessage());
                }
                last = e;
                return null;
            }
        }

        /** The same for a step that leads up to the attempt, and whose success ends no trouble. */
        <T> @Nullable T check(Supplier<@Nullable T> step) {
            RuntimeException before = last;
            T result = attempt(step);
            last = result == null ? last : before;
            return result;
        }

        /** Why the last attempt failed, if it did. */
        @Nullable
        RuntimeException last() {
            return last;
        }
    }

    /** Reads and places a key, an initialisation segment or a side file. */
    Placed place(Reference file) {
        return files.place(file, source.readBeside(file));
    }

    /** How many tracks the catalogue has to list. */
    synchronized int tracks() {
        return tracks;
    }

    /** How many segments each rendition's window may have. */
    synchronized int mostSegments() {
        return MOST_SEGMENTS / Math.max(1, tracks - TrackLayout.FIRST_MEDIA_TRACK);
    }

    synchronized void onWindowFull() {
        if (!isWindowFull) {
            isWindowFull = true;
            notices.accept(
                    "The window has reached %,d segments, and slides from now on; publish the finished package for all of it"
                            .formatted(MOST_SEGMENTS));
        }
    }

    /** Ladders that start from now on leave sequence numbers for so many segments before their first. */
    synchronized void leaveRoom(int segments) {
        earlier = Math.max(earlier, segments);
    }

    synchronized void reserveTracks(int count) {
        tracks = Math.max(tracks, count);
    }

    synchronized int newTrack(String where) {
        Edition.checkTracks(where, tracks + 1 - TrackLayout.FIRST_MEDIA_TRACK);
        return tracks++;
    }

    /** The sequence number for the encoder's segment {@code number}, with which a run starts on this track. */
    synchronized int startRun(int track, String ladder, long number) {
        ladders.put(track, ladder);
        int next = files.nextSequence(track);
        int ladderNext = ladders.keySet().stream()
                .filter(other -> ladder.equals(ladders.get(other)))
                .mapToInt(files::nextSequence)
                .max()
                .orElse(0);
        long inStep = offsets.containsKey(ladder) ? number + offsets.getOrDefault(ladder, 0L) : -1;
        if (inStep >= next && inStep <= (next == 0 ? ladderNext : next) + SLACK) {
            return (int) inStep;
        }
        int sequence = ladderNext == 0
                ? (int) Math.min(number, (long) SLACK + earlier)
                : next == 0 ? ladderNext : Math.min(ladderNext, next + SLACK);
        onSequence(track, ladder, number, sequence);
        return sequence;
    }

    /** Whether no viewer can step to this track, or from it, so that its numbers need not stay in step. */
    synchronized boolean isOnlyRung(int track) {
        return Collections.frequency(ladders.values(), ladders.get(track)) == 1;
    }

    synchronized void onSequence(int track, String ladder, long number, int sequence) {
        ladders.put(track, ladder);
        offsets.put(ladder, sequence - number);
    }
}
