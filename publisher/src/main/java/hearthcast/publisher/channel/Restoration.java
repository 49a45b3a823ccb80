package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.index.Pages;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * {@link Mending} for a finished recording. What origins have lost goes back under its own keys, so the index stays as it is, and
 * nothing is listed. See journal/recall.md. For one thread.
 */
final class Restoration {
    /** A box that is busy looks like none, so a pass that has brought nothing is repeated once. */
    private static final int VAIN_PASSES = 2;

    private final EditionStore store;
    private final LiveStream reader;
    private final Executor background;
    private final TitleIndex index;
    private final Map<Long, Piece> lost = new HashMap<>();

    /** Those that have lost something. A mending puts back in place only what is of its own edition. */
    private final Deque<Integer> editions = new ArrayDeque<>();

    private @Nullable Pass pass;
    private int vainPasses;
    private long headwayMs;
    private boolean hasRestored;

    private record Pass(LiveTitle title, Mending mending, Mending.Confirmed share) {}

    /** @param reader has the encoder's listing */
    Restoration(EditionStore store, Recording recording, LiveStream reader, Executor background, long nowMs)
            throws IOException {
        this.store = store;
        this.reader = reader;
        this.background = background;
        this.index = recording.index().inheritedFrom(recording.edition());
        this.headwayMs = nowMs;
        index.files().values().stream()
                .flatMap(List::stream)
                .filter(piece -> piece.inline() == null)
                .forEach(piece -> lost.put(piece.key(recording.edition()), piece));
        for (int id : editionsWithLosses()) {
            lost.keySet().removeAll(store.stock(id));
        }
        editions.addAll(editionsWithLosses());
    }

    boolean isBusy() {
        return !editions.isEmpty();
    }

    boolean hasRestored() {
        return hasRestored;
    }

    void poll(long nowMs) {
        if (!isBusy()) {
            return;
        }
        int edition = editions.getFirst();
        Pass current = pass != null ? pass : begin(edition, nowMs);
        current.mending.poll(store, current.share, nowMs);
        for (EditionPart part : current.title.files.takeUnsent()) {
            if (restore(EditionPart.key(edition, part), part.content().get())) {
                hasRestored = true;
                vainPasses = 0;
                headwayMs = nowMs;
            }
        }
        pass = current.mending.isBusy() ? current : null;
        if (nowMs - headwayMs >= LiveChannel.RETURN_MS
                || (pass == null
                        && (vainPasses >= VAIN_PASSES || !editionsWithLosses().contains(edition)))) {
            editions.removeFirst();
            pass = null;
            vainPasses = 0;
            headwayMs = nowMs;
        }
    }

    private Pass begin(int edition, long nowMs) {
        vainPasses++;
        Map<String, List<Piece>> files = new HashMap<>(index.files());
        files.values().removeIf(file -> file.stream().noneMatch(piece -> piece.edition() == edition));
        TitleIndex share = index.with(index.playlists(), files, index.notes(), Pages.NONE);
        LiveTitle title = new LiveTitle(reader.live().source, reader.live().calendar, _ -> {});
        title.files.adopt(share, 0);
        Mending mending = new Mending(title, reader.source(), new Pager(title.files), background);
        var confirmed = new Mending.Confirmed(share, SegmentKey.of(edition, TrackLayout.INDEX_TRACK, 0));
        mending.beforeEnd(store, confirmed, nowMs);
        return new Pass(title, mending, confirmed);
    }

    /** What cannot be stored stays lost, which the publisher reports as it exits. */
    private boolean restore(long key, byte[] content) {
        Piece piece = lost.get(key);
        if (piece == null || !piece.matches(content)) {
            return false;
        }
        try {
            store.putBack(key, content);
        } catch (IOException | BadInput _) {
            return false;
        }
        lost.remove(key);
        return true;
    }

    private Set<Integer> editionsWithLosses() {
        return lost.keySet().stream().map(SegmentKey::title).collect(Collectors.toSet());
    }
}
