package hearthcast.publisher.channel;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.live.LiveBacklog;
import hearthcast.publisher.live.LiveFiles.Lookalike;
import hearthcast.publisher.live.LiveRounds;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A standing audit of a listed edition. It compares all that the last index needs with what the origins in reach hold, and sends again
 * what they lack: pages from memory, and files from the encoder if that still lists the same bytes, or else from boxes. It does not ask why they are missing,
 * or who listed them. The edge does not wait for it, and the end does. For one thread at a time.
 */
final class Mending {
    /** Between two audits, and a millisecond more for each segment, which the origins have to list. */
    private static final long EVERY_MS = 20_000;

    /** After the origins or the source have failed it. */
    private static final long RETRY_MS = 500;

    /** The last index that the origins have confirmed, and its key. */
    record Confirmed(TitleIndex index, long key) {}

    private record Findings(int edition, Set<Long> missing, boolean lacksHead, int needed, Map<Integer, Long> newest) {}

    /** @param dealtWith from the first on; the last of them may have failed */
    private record Turn(List<Reference> files, int dealtWith, boolean hasFailed) {}

    private final LiveTitle title;
    private final LiveSource source;
    private final Pager pager;
    private final Executor background;
    private final Recall recall;
    private final LiveRounds<Mending, Turn> rounds = new LiveRounds<>();

    /** What this pass has yet to read, newest first, since most players are there. */
    private final Deque<Reference> unread = new ArrayDeque<>();

    /** For the next pass, which has the tokens of a later listing. */
    private final Set<Lookalike> failed = new HashSet<>();

    private @Nullable FutureTask<Findings> audit;
    private boolean isUnaudited;
    private long auditMs = Long.MIN_VALUE;
    private long retryMs = Long.MIN_VALUE;
    private boolean hasRoom;
    private boolean needsIndex;
    private boolean hasUntold;

    /** Since the last new loss. The encoder is asked again as boxes are, since a 404 or a half-written playlist may pass. */
    private int auditsOfLoss;

    Mending(LiveTitle title, LiveSource source, Pager pager, Executor background) {
        this.title = title;
        this.source = source;
        this.pager = pager;
        this.background = background;
        this.recall = new Recall(title);
    }

    /** Nobody else has written it, so an earlier edition's segments can have their own places again. */
    void onNewEdition() {
        hasRoom = true;
        isUnaudited = true;
        audit = null;
        auditMs = Long.MIN_VALUE;
        unread.clear();
        failed.clear();
        recall.reset();
    }

    /** A new programme has nothing to audit yet. */
    void onNewProgramme(long nowMs) {
        auditMs = nowMs + EVERY_MS;
    }

    /** Whether origins must keep the places below those that are listed. If not, it will never use them. */
    boolean keepsRoom() {
        hasRoom &= isBusy();
        return hasRoom;
    }

    boolean isBusy() {
        return isUnaudited || rounds.isRunning(this) || !unread.isEmpty() || !failed.isEmpty() || recall.isBusy();
    }

    /** Audits it now, and for the last time. Origins that cannot tell hold up no end. */
    void beforeEnd(EditionStore store, Confirmed last, long nowMs) {
        audit = new FutureTask<>(() -> audit(store, last));
        audit.run();
        heed(audit, true, nowMs);
        recall.beforeEnd();
        isUnaudited = false;
        auditMs = Long.MAX_VALUE;
    }

    /** The encoder has gone on after all. */
    void onNoEnd(long nowMs) {
        auditMs = nowMs;
    }

    /** Takes a turn's worth. */
    void poll(EditionStore store, Confirmed last, long nowMs) {
        // What is on its way would pass for lost, so audits and turns do not overlap.
        if (audit == null && nowMs >= auditMs && !rounds.isRunning(this) && !title.files.hasUnsent()) {
            audit = new FutureTask<>(() -> audit(store, last));
            background.execute(audit);
        }
        if (audit != null && audit.isDone()) {
            heed(audit, false, nowMs);
        }
        if (audit == null && nowMs >= retryMs && !rounds.isRunning(this)) {
            takeTurn(nowMs);
        }
        rounds.await(false, nowMs).forEach(turn -> onTurn(turn, nowMs));
        if (audit == null && unread.isEmpty() && !rounds.isRunning(this) && recall.isBusy()) {
            recall.poll(store, hasRoom);
            needsIndex |= !recall.isBusy() && title.files.pollHasMoved();
        }
        if (hasUntold && !isBusy()) {
            tellOfLosses();
        }
    }

    /** Whether an index has to be written, though no manifest may have changed. One is dear, so that is only after a pass. */
    boolean pollNeedsIndex() {
        boolean needs = needsIndex;
        needsIndex = false;
        return needs;
    }

    void tellOfLosses() {
        int lost = title.files.countLost();
        if (hasUntold && lost > 0) {
            title.notices.accept("%,d listed segments are on no origin in reach, and the encoder does not give them"
                    .formatted(lost));
        }
        hasUntold = false;
    }

    private static Findings audit(EditionStore store, Confirmed last) throws IOException {
        int edition = SegmentKey.title(last.key);
        Set<Long> missing = last.index.keys(edition).boxed().collect(Collectors.toCollection(HashSet::new));
        Map<Integer, Long> newest =
                missing.stream().collect(Collectors.toMap(SegmentKey::rendition, key -> key, Math::max));
        missing.add(last.key);
        int needed = missing.size();
        for (int id : missing.stream().map(SegmentKey::title).distinct().toList()) {
            missing.removeAll(store.stock(id));
        }
        return new Findings(edition, missing, missing.contains(last.key), needed, newest);
    }

    private void heed(FutureTask<Findings> done, boolean isLast, long nowMs) {
        audit = null;
        if (done.state() != Future.State.SUCCESS) {
            auditMs = nowMs + 4 * RETRY_MS;
            return;
        }
        Findings found = done.resultNow();
        isUnaudited = false;
        auditMs = nowMs + EVERY_MS + found.needed;
        needsIndex |= pager.forget(found.missing, found.edition) || found.lacksHead;
        boolean isNewLoss = title.files.setLost(found.missing, found.edition);
        hasUntold |= isNewLoss;
        auditsOfLoss = isNewLoss ? 1 : auditsOfLoss + 1;
        if (isNewLoss || (unread.isEmpty() && title.files.countLost() > 0 && (isLast || Recall.isDue(auditsOfLoss)))) {
            beginPass(_ -> true);
        }
        recall.onAudit(found.newest);
    }

    private void beginPass(Predicate<Lookalike> isDue) {
        unread.clear();
        source.files()
                .filter(file -> title.files.mayBeLost(file) && isDue.test(Lookalike.of(file)))
                .distinct()
                .forEach(unread::addFirst);
        failed.clear();
    }

    private void takeTurn(long nowMs) {
        if (unread.isEmpty() && !failed.isEmpty()) {
            beginPass(failed::contains);
        }
        if (unread.isEmpty()) {
            return;
        }
        boolean isFetched = unread.getFirst().url() != null;
        List<Reference> files = new ArrayList<>();
        while (!unread.isEmpty() && files.size() < (isFetched ? LiveBacklog.FETCHED_TURN : LiveBacklog.LOCAL_TURN)) {
            Reference file = unread.removeFirst();
            if (title.files.mayBeLost(file)) {
                files.add(file);
            }
        }
        boolean mayUseRoom = hasRoom;
        if (isFetched) {
            rounds.start(this, () -> mend(files, mayUseRoom));
        } else {
            onTurn(mend(files, mayUseRoom), nowMs);
        }
    }

    /** May run on another thread. */
    private Turn mend(List<Reference> files, boolean mayUseRoom) {
        int dealtWith = 0;
        for (long bytes = 0; dealtWith < files.size() && bytes < LiveBacklog.TURN_BYTES; ) {
            Reference file = files.get(dealtWith++);
            try {
                byte[] content = file.kind() == Reference.Kind.KEY
                        ? title.source.readBeside(file)
                        : title.source.read(file, PackageFiles.MAX_FILE_BYTES).bytes();
                title.files.mend(file, content, mayUseRoom);
                bytes += content.length;
            } catch (BadInput | UncheckedIOException e) {
                if (!PackageFiles.isMissing(e)) {
                    return new Turn(files, dealtWith, true);
                }
            }
            title.hasReadOn.set(true);
        }
        return new Turn(files, dealtWith, false);
    }

    private void onTurn(Turn turn, long nowMs) {
        turn.files.subList(turn.dealtWith, turn.files.size()).reversed().forEach(unread::addFirst);
        if (turn.hasFailed) {
            failed.add(Lookalike.of(turn.files.get(turn.dealtWith - 1)));
            retryMs = nowMs + RETRY_MS;
        }
        needsIndex |= unread.isEmpty() && title.files.pollHasMoved();
    }
}
