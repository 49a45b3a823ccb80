package hearthcast.publisher.live;

import hearthcast.BadInput;
import hearthcast.client.index.TrackLayout;
import hearthcast.publisher.live.LiveFiles.Placed;
import hearthcast.publisher.parts.LiveParts;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.TrackSizes;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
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
public final class LiveTitle {
    /** How many segments its publisher stayed behind, since files grew after they were listed. */
    private static final String BEHIND_NOTE = "behind";

    /** The most fillers that coming back into step with other rungs is worth. */
    static final int MOST_FILLERS = 1024;

    /** A rung fills a skip of so many numbers, since another may still list them. Past ten minutes' worth, all skip. */
    private static final int MOST_SKIPPED = 320;

    /** The same for a track that is no rung, and for a rung that starts ahead of the first. */
    private static final int SLACK = 16;

    /** So far back a track has room for a past that is read late: over a day of 2 s segments. The rest goes on the asset track. */
    private static final int PAST_SEGMENTS = 50_000;

    /** A track may be in a ladder of each manifest. */
    private record Place(String ladder, int track) {}

    public final PackageFiles source;
    public final LiveFiles files = new LiveFiles();
    public final Stowage stowage = new Stowage();
    public final LiveTimestamps timestamps;
    public final LiveDates dates;
    public final LiveParts parts;
    final LiveMixing mixing = new LiveMixing(PAST_SEGMENTS);
    public final Consumer<String> notices;
    public final InstantSource calendar;

    /** What the manifests that were last rendered leave for a successor. */
    public final Map<String, String> notes = new ConcurrentHashMap<>();

    /** Set as each further segment is read, which may be long before the rest of its batch is, and it is taken. */
    public final AtomicBoolean hasReadOn = new AtomicBoolean();

    /** When the newest segment that a playlist has taken was made, by the calendar. Zero if none has. */
    public final AtomicLong madeMs = new AtomicLong();

    /** How many segments all its tracks stay behind, once waiting for one has not helped. Rungs have to stay in step. */
    final AtomicInteger behind = new AtomicInteger();

    /** Whether its source has given an older playlist between two newer ones. */
    public volatile boolean hasMirrors;
    /** Whether it has playlists of sound beside its pictures, and the encoder dates none. */
    public volatile boolean needsDates;

    public volatile boolean hasFallback;

    /** Whether it is only ever looked at. */
    public volatile boolean isLookout;

    /** Whether an earlier programme may yet be put before it. Set before anything is read. */
    public volatile boolean needsRoom;

    private final Map<String, Long> offsets = new HashMap<>();
    private final Map<Place, Long> offsetsOfRungs = new HashMap<>();
    private final Map<Integer, String> ladders = new HashMap<>();
    /** By ladder, the sequence at which a run last began. */
    private final Map<String, Integer> starts = new HashMap<>();

    private int tracks = TrackLayout.FIRST_MEDIA_TRACK;

    public LiveTitle(Input input, InstantSource calendar, Consumer<String> notices) {
        this(new PackageFiles(input, true), calendar, notices);
        this.source.tellTo(this.notices);
    }

    public LiveTitle(PackageFiles source, InstantSource calendar, Consumer<String> notices) {
        this.calendar = calendar;
        this.dates = new LiveDates(calendar);
        this.source = source;
        this.timestamps = new LiveTimestamps(source);
        this.notices = notices;
        this.parts = new LiveParts(notices);
    }

    /** Reports why something has to wait, once for each reason. For one thread at a time. */
    public final class Trouble {
        private @Nullable RuntimeException last;

        /** Null if it fails in a way that a later try may not. */
        public <T> @Nullable T attempt(Supplier<@Nullable T> step) {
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
        public <T> @Nullable T check(Supplier<@Nullable T> step) {
            RuntimeException before = last;
            T result = attempt(step);
            last = result == null ? last : before;
            return result;
        }

        /** Why the last attempt failed, if it did. */
        public @Nullable RuntimeException last() {
            return last;
        }
    }

    /** A file has grown, and its track now stays so many segments behind. */
    void onGrowth(int segments) {
        notes.merge(BEHIND_NOTE, Integer.toString(segments), BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    /** Stays as far behind as the publisher of an index with these notes, so as not to lose the ends that taught that one. */
    public void stayBehindAs(Map<String, String> earlier) {
        behind.set(Integer.parseInt(earlier.getOrDefault(BEHIND_NOTE, "0")));
        notes.compute(BEHIND_NOTE, (_, _) -> earlier.get(BEHIND_NOTE));
    }

    /** Two manifests would share files, which neither could then unseal. */
    public boolean maySeal() {
        return source.tops().size() == 1;
    }

    /** Reads and places a key, an initialisation segment or a side file. */
    public Placed place(Reference file) {
        return files.place(file, source.readBeside(file));
    }

    /** How many tracks the catalogue has to list. */
    public synchronized int tracks() {
        return tracks;
    }

    public synchronized void reserveTracks(int count) {
        tracks = Math.max(tracks, count);
    }

    synchronized int newTrack(String where) {
        TrackSizes.checkTracks(where, tracks + 1 - TrackLayout.FIRST_MEDIA_TRACK);
        return tracks++;
    }

    /**
     * The sequence number for the encoder's segment {@code number}, with which a run starts on this track.
     *
     * @param last the newest that it has at hand
     */
    synchronized int startRun(int track, String ladder, boolean fillsSkips, long number, long last) {
        return joinRun(track, ladder, fillsSkips, number, last).orElseGet(() -> {
            int next = files.nextSequence(track);
            int ladderNext = nextSequence(ladder);
            // Room is left for a past, which another rung or manifest may list further back.
            int sequence = ladderNext == 0
                    ? (int) Math.min(number, PAST_SEGMENTS)
                    : next == 0 ? ladderNext : Math.min(ladderNext, next + SLACK);
            onSequence(track, ladder, number, sequence);
            return sequence;
        });
    }

    /** The same for a track that would carry another publisher's run on at {@code sequence}. A shorter window may have begun a new one. */
    synchronized int resumeRun(int track, String ladder, long number, long last, int sequence) {
        boolean isApart = offsets.getOrDefault(ladder, sequence - number) != sequence - number;
        int at = isApart ? joinRun(track, ladder, false, number, last).orElse(sequence) : sequence;
        onSequence(track, ladder, number, at);
        return at;
    }

    /** Where the ladder has this segment. If the rung reaches further back than the one that began the run, it has used that number. */
    private OptionalInt joinRun(int track, String ladder, boolean fillsSkips, long number, long last) {
        ladders.put(track, ladder);
        Long offset = offsets.get(ladder);
        if (offset == null) {
            return OptionalInt.empty();
        }
        int next = files.nextSequence(track);
        // The first rung may have its number, and have placed nothing yet.
        int most = next == 0
                ? Math.max(nextSequence(ladder), Math.max(SLACK, starts.getOrDefault(ladder, 0))) + SLACK
                : Math.min(nextSequence(ladder) + (fillsSkips ? MOST_SKIPPED : SLACK), next + MOST_FILLERS);
        boolean follows =
                next > 0 && !offset.equals(offsetsOfRungs.get(new Place(ladder, track))) && last + offset >= next - 2;
        if (number + offset > most || (number + offset < next && !follows)) {
            return OptionalInt.empty();
        }
        offsetsOfRungs.put(new Place(ladder, track), offset);
        return OptionalInt.of((int) (number + offset));
    }

    private int nextSequence(String ladder) {
        return ladders.keySet().stream()
                .filter(track -> ladder.equals(ladders.get(track)))
                .mapToInt(files::nextSequence)
                .max()
                .orElse(0);
    }

    /** Whether no viewer can step to this track, or from it, so that its numbers need not stay in step. */
    synchronized boolean isOnlyRung(int track) {
        return Collections.frequency(ladders.values(), ladders.get(track)) == 1;
    }

    synchronized void onSequence(int track, String ladder, long number, int sequence) {
        ladders.put(track, ladder);
        starts.put(ladder, sequence);
        offsets.put(ladder, sequence - number);
        offsetsOfRungs.put(new Place(ladder, track), sequence - number);
    }
}
