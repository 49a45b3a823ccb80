package hearthcast.publisher.dash;

import hearthcast.publisher.live.LiveRounds;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Address;
import hearthcast.publisher.read.SegmentIndexBox;
import hearthcast.publisher.read.SegmentIndexBox.Index;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives a live MPD's representations that are one file, as an ad may be, the segments of their indexes. */
final class IndexedFiles {
    private static final long RETRY_MS = 1000;

    /** One of them. An index that has been read is not read again while its period is listed. */
    private final class Entry {
        final LiveTitle.Trouble trouble = title.new Trouble();
        volatile @Nullable Index index;
        long dueMs = Long.MIN_VALUE;

        Entry read(Reference range) {
            index = trouble.attempt(() -> SegmentIndexBox.index(title.source, range, 0));
            return this;
        }
    }

    private final LiveTitle title;
    private final LiveRounds<Entry, Entry> rounds = new LiveRounds<>();
    private final Map<List<String>, Entry> entries = new HashMap<>();
    private final Set<String> told = new HashSet<>();

    IndexedFiles(LiveTitle title) {
        this.title = title;
    }

    /** Tells whether the manifest has gained segments. */
    boolean cut(Mpd mpd, long nowMs) {
        List<Representation> whole =
                mpd.representations().stream().filter(Representation::isOneFile).toList();
        for (Representation one : whole) {
            Address range = one.index();
            Entry entry = entries.computeIfAbsent(keyOf(one), _ -> new Entry());
            if (range != null && entry.index == null && nowMs >= entry.dueMs && !rounds.isRunning(entry)) {
                entry.dueMs = nowMs + RETRY_MS;
                Reference file = entry.trouble.check(() -> one.reference(range, Kind.SEGMENT));
                if (file != null && file.url() == null) {
                    entry.read(file);
                } else if (file != null) {
                    rounds.start(entry, () -> entry.read(file));
                }
            }
        }
        rounds.await(false, nowMs);
        boolean gained = false;
        for (Representation one : whole) {
            Index index = entries.getOrDefault(keyOf(one), new Entry()).index;
            if (index != null && !index.segments().isEmpty()) {
                mpd.list(one, index);
                gained = true;
            } else if ((index != null || one.index() == null) && told.add(one.type())) {
                title.notices.accept(
                        one.bad("it is one file with no index of segments, and is left out of a live stream")
                                .getMessage());
            }
        }
        return gained;
    }

    /** Forgets those that a manifest which has yet to be cut does not list. */
    void retain(Mpd mpd) {
        entries.keySet()
                .retainAll(new HashSet<>(
                        mpd.representations().stream().map(IndexedFiles::keyOf).toList()));
    }

    private static List<String> keyOf(Representation one) {
        return List.of(one.period().key(), Long.toString(one.period().startMs()), one.key());
    }
}
