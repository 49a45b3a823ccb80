package hearthcast.hls.publish;

import hearthcast.BadInput;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.hls.Layout;
import hearthcast.hls.Line;
import hearthcast.hls.Piece;
import hearthcast.hls.TitleIndex;
import hearthcast.hls.publish.Edition.Part;
import hearthcast.hls.publish.LiveFiles.Placed;
import hearthcast.hls.publish.Reference.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the playlists that an encoder keeps writing. Each change sends the new segments, then an index that lists
 * them, so no playlist ever names a segment that the origin lacks. The caller supplies the time and calls
 * {@link #poll} again and again, from one thread.
 */
public final class LiveStream {
    private static final long TRIM_EVERY_MS = 30_000;

    /** Enough that a gateway which has just heard of an index can still fetch it. */
    private static final int INDEXES_KEPT = 64;

    private final PackageFolder folder;
    private final HlsPackage source;
    private final LiveFiles files;
    private final List<Followed> followed = new ArrayList<>();
    private final List<Placed> sessionFiles = new ArrayList<>();
    private final Deque<List<Part>> unsent = new ArrayDeque<>();
    private final long endAfterMs;
    private final Consumer<String> notices;

    private int title = -1;
    private int indexes;
    private long changedAtMs;
    private long trimmedAtMs;
    private boolean ended;
    private Map<String, List<Piece>> retained = Map.of();

    /** One media playlist. */
    private static final class Followed {
        final LiveWindow window;
        Playlist latest;
        List<Object> stamp = List.of();

        @Nullable
        String problem;

        Followed(LiveWindow window, Playlist latest) {
            this.window = window;
            this.latest = latest;
        }
    }

    /**
     * Reads the package as it stands. Throws {@link BadInput} if it cannot be followed.
     *
     * @param endAfterMs how long EXT-X-ENDLIST is held back, in case the encoder is only restarting
     * @param notices hears of restarts, and of playlists that could not be read
     */
    public LiveStream(Path playlist, long endAfterMs, Consumer<String> notices) {
        this.folder = new PackageFolder(playlist);
        this.source = HlsPackage.read(folder);
        this.files = new LiveFiles(folder);
        this.endAfterMs = endAfterMs;
        this.notices = notices;
        for (Playlist media : source.media()) {
            Line trickPlay = media.find("EXT-X-I-FRAMES-ONLY");
            if (trickPlay != null) {
                throw new BadInput(media.path() + " line " + trickPlay.number() + " (" + trickPlay.tag()
                        + "): not supported in a live stream");
            }
            LiveWindow window = new LiveWindow(files, Layout.FIRST_MEDIA_TRACK + followed.size());
            window.update(media);
            followed.add(new Followed(window, media));
        }
        Playlist multivariant = source.multivariant();
        if (multivariant != null) {
            multivariant
                    .references()
                    .filter(reference -> reference.kind() != Kind.PLAYLIST)
                    .forEach(reference -> sessionFiles.add(files.place(reference, Layout.ASSET_TRACK)));
        }
    }

    /** The path of the top playlist, under the title's URL. */
    public String entry() {
        return folder.entry();
    }

    /** Sends the first window and lists the title. */
    public Title start(Destination destination, String name, long nowMs) throws IOException {
        title = destination.newTitleId(name);
        changedAtMs = nowMs;
        trimmedAtMs = nowMs;
        snapshot(nowMs);
        Title live = new Title(
                title, name, tracks(unsent.stream().flatMap(List::stream).toList()), true, 0, 0);
        try {
            flush(destination);
        } catch (IOException e) {
            Upload.discard(destination, title, e);
            throw e;
        }
        destination.commit(live);
        return live;
    }

    /** Publishes whatever is new, and tells whether the stream goes on. After a failure, the next call takes up where it left off. */
    public boolean poll(Destination destination, long nowMs) throws IOException {
        flush(destination);
        if (ended) {
            return false;
        }
        boolean changed = false;
        for (Followed playlist : followed) {
            changed |= reread(playlist);
        }
        if (changed) {
            changedAtMs = nowMs;
        }
        boolean ending = nowMs - changedAtMs >= endAfterMs && followed.stream().allMatch(one -> one.latest.isEnded());
        if (changed || ending) {
            ended = ending;
            snapshot(nowMs);
            flush(destination);
        }
        if (nowMs - trimmedAtMs >= TRIM_EVERY_MS) {
            trimmedAtMs = nowMs;
            trim(destination);
        }
        return !ended;
    }

    /** A line for the operator. */
    public String status() {
        Playlist first = followed.getFirst().latest;
        return "Live: " + first.path() + " has reached segment "
                + (first.number("EXT-X-MEDIA-SEQUENCE") + first.segments().size() - 1);
    }

    /** A playlist that cannot be read is tried again at every poll: the encoder may be halfway through writing it. */
    private boolean reread(Followed playlist) {
        String path = playlist.latest.path();
        try {
            BasicFileAttributes file = folder.attributes(path);
            List<Object> stamp = List.of(file.lastModifiedTime(), file.size(), String.valueOf(file.fileKey()));
            if (stamp.equals(playlist.stamp)) {
                return false;
            }
            Playlist multivariant = source.multivariant();
            Playlist read =
                    PlaylistReader.read(folder, path, multivariant == null ? Map.of() : multivariant.variables());
            if (read.isMultivariant()) {
                throw new BadInput(path + " now lists playlists, not segments");
            }
            boolean first = playlist.stamp.isEmpty();
            if (playlist.window.update(read)) {
                notices.accept(path + " started over or skipped ahead; players will see a discontinuity");
            }
            boolean changed = !first || !read.text().equals(playlist.latest.text());
            playlist.latest = read;
            playlist.stamp = stamp;
            playlist.problem = null;
            return changed;
        } catch (BadInput e) {
            if (!String.valueOf(e.getMessage()).equals(playlist.problem)) {
                playlist.problem = e.getMessage();
                notices.accept("Waiting: " + e.getMessage());
            }
            return false;
        }
    }

    private void snapshot(long nowMs) {
        Map<String, String> playlists = new HashMap<>();
        source.playlists().forEach(playlist -> playlists.put(playlist.path(), playlist.text()));
        followed.forEach(one -> playlists.put(one.latest.path(), one.window.render(ended, nowMs)));
        sessionFiles.forEach(placed -> placed.listedAt(nowMs));
        retained = files.retained(nowMs);
        byte[] index = new TitleIndex(folder.entry(), playlists, retained, source.rungs()).toBytes();
        unsent.addAll(Upload.batches(files.takeUnsent()));
        unsent.add(List.of(new Part(Layout.INDEX_TRACK, indexes++, index.length, () -> index)));
    }

    private void flush(Destination destination) throws IOException {
        while (!unsent.isEmpty()) {
            destination.put(Upload.read(title, unsent.getFirst()));
            unsent.removeFirst();
        }
    }

    private void trim(Destination destination) throws IOException {
        int[] oldest = new int[Layout.KEY_TRACK + 1];
        Arrays.fill(oldest, Integer.MAX_VALUE);
        retained.values().stream()
                .flatMap(List::stream)
                .forEach(piece -> oldest[piece.track()] = Math.min(oldest[piece.track()], piece.sequence()));
        oldest[Layout.INDEX_TRACK] = indexes - INDEXES_KEPT;
        for (int track = 0; track < oldest.length; track++) {
            if (oldest[track] > 0 && oldest[track] < Integer.MAX_VALUE) {
                destination.trim(title, track, oldest[track]);
            }
        }
    }

    /** No rung stands in for another: nobody can know beforehand that an encoder will keep them in step. */
    private List<Track> tracks(List<Part> firstWindow) {
        List<Track> tracks = new ArrayList<>();
        for (int track = 0; track < Layout.FIRST_MEDIA_TRACK + followed.size(); track++) {
            int number = track;
            double meanBytes = firstWindow.stream()
                    .filter(part -> part.track() == number)
                    .mapToInt(Part::length)
                    .average()
                    .orElse(1);
            Playlist pace = source.media().get(Math.max(0, track - Layout.FIRST_MEDIA_TRACK));
            tracks.add(Edition.track(
                    (long) meanBytes, Layout.MAX_PIECE_BYTES, Edition.meanSegmentMs(pace), 0, Track.NONE));
        }
        return tracks;
    }
}
