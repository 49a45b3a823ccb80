package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.publisher.live.LiveBacklog;
import hearthcast.publisher.live.LiveRounds;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * A programme goes on in a new edition when origins have failed, and they may have lost some of its past. This sends again what none
 * in reach holds, if the encoder still lists the same bytes. The edge does not wait for it. For one thread at a time.
 */
final class Mending {
    /** After the origins or the source have failed it. */
    private static final long RETRY_MS = 2_000;

    private final LiveTitle title;
    private final LiveSource source;
    private final Executor background;
    private final LiveRounds<Mending, Boolean> rounds = new LiveRounds<>();
    private final Deque<Reference> lost = new ArrayDeque<>();
    private @Nullable FutureTask<Set<Long>> stocktaking;
    private boolean isDue;
    private volatile boolean ownsEdition;
    private long retryMs = Long.MIN_VALUE;
    private int failures;

    Mending(LiveTitle title, LiveSource source, Executor background) {
        this.title = title;
        this.source = source;
        this.background = background;
    }

    void onNewEdition() {
        begin(true);
    }

    /** The edition's last publisher may have died while it mended. */
    void onTakeover() {
        begin(false);
    }

    private void begin(boolean isEditionNew) {
        ownsEdition = isEditionNew;
        isDue = true;
        stocktaking = null;
        failures = 0;
    }

    boolean isBusy() {
        return isDue || rounds.isRunning(this) || !lost.isEmpty();
    }

    /** Takes a turn's worth, and tells whether the index has changed. */
    boolean poll(EditionStore store, long nowMs) {
        if (nowMs >= retryMs && !rounds.isRunning(this)) {
            if (isDue) {
                takeStock(store, nowMs);
            } else if (!lost.isEmpty() && lost.getLast().url() == null) {
                return mend(nowMs);
            } else if (!lost.isEmpty()) {
                rounds.start(this, () -> mend(nowMs));
            }
        }
        return rounds.await(false, nowMs).contains(true);
    }

    private void takeStock(EditionStore store, long nowMs) {
        FutureTask<Set<Long>> task = stocktaking;
        if (task == null) {
            task = new FutureTask<>(() -> stock(store, title.files.earlierEditions()));
            stocktaking = task;
            background.execute(task);
        }
        if (task.state() == Future.State.SUCCESS) {
            isDue = false;
            failures = 0;
            lost.clear();
            if (title.files.findLost(task.resultNow())) {
                source.files().filter(title.files::isLost).distinct().forEach(lost::add);
            }
        } else if (task.isDone()) {
            stocktaking = null;
            retryMs = nowMs + RETRY_MS;
            // An earlier edition's keepers may stay away, and nothing is trimmed meanwhile.
            isDue = ++failures < LiveBacklog.TRIES;
        }
    }

    private static Set<Long> stock(EditionStore store, List<Integer> editions) throws IOException {
        Set<Long> held = new HashSet<>();
        for (int edition : editions) {
            held.addAll(store.stock(edition));
        }
        return held;
    }

    /** From the newest back, since most players are there. An index is dear, so it asks for one only at the last. */
    private boolean mend(long nowMs) {
        int most = lost.getLast().url() == null ? LiveBacklog.LOCAL_TURN : LiveBacklog.FETCHED_TURN;
        for (long bytes = 0; !lost.isEmpty() && bytes < LiveBacklog.TURN_BYTES && most > 0; most--) {
            Reference file = lost.getLast();
            try {
                byte[] content =
                        title.source.read(file, PackageFiles.MAX_FILE_BYTES).bytes();
                title.files.mend(file, content, ownsEdition);
                bytes += content.length;
            } catch (BadInput | UncheckedIOException e) {
                if (!PackageFiles.isMissing(e) && ++failures < LiveBacklog.TRIES) {
                    retryMs = nowMs + RETRY_MS;
                    break;
                }
            }
            failures = 0;
            lost.removeLast();
            title.hasReadOn.set(true);
        }
        return lost.isEmpty();
    }
}
