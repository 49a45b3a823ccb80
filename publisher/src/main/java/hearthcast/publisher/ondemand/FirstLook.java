package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.client.index.Piece;
import hearthcast.common.io.Crc;
import hearthcast.origin.format.Format;
import hearthcast.origin.format.Shape;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.SteadyReading;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A file of an on-demand package as it was before any was read, to which its later readings are held. Neither HTTP nor a folder
 * offers a snapshot. A new date or ETag may only mean another server or a fresh copy, so then the bytes decide. Thread-safe.
 */
final class FirstLook {
    private static final int SAMPLE_BYTES = 4096;

    /** Past the tables that two encodes share, and not so far that a server without ranges has much to send. */
    private static final int FURTHEST_SAMPLE = 64 << 10;

    /** Together over a second, in which a server that dates each answer anew shows that. */
    private static final int MOST_LOOKS = 8;

    private static final Duration LOOKS_APART = Duration.ofMillis(200);

    final Reference reference;
    final Stat stat;
    final Shape shape;

    private final PackageFiles source;
    private final boolean isFinished;
    private final long sampleAt;
    private final int sampleBytes;
    private final int sampleCrc;
    private final String place;
    private final Set<List<Long>> piecesRead = new HashSet<>();
    private volatile boolean hasMoved;
    private Stat lastSeen;

    /** How often an answer has had another version than the one before. */
    private int versionChanges;

    private boolean movedUnread;

    /** @param isFinished false if an encoder may still add to it, which leaves the listed bytes as they are, or delete it */
    FirstLook(PackageFiles source, Reference reference, boolean isFinished) {
        this.source = source;
        this.reference = reference;
        this.isFinished = isFinished;
        Content head = source.head(reference);
        stat = head.stat();
        lastSeen = stat;
        place = placeOf(head);
        shape = Shape.of(head.bytes(), stat.size(), reference.isSealed());
        // Ciphertext differs from its first block on, so the bytes that came with its size will do.
        boolean isHead = shape.format().isUnframed();
        sampleBytes = mayGrow() ? 0 : (int) Math.min(stat.size(), isHead ? Format.HEAD_BYTES : SAMPLE_BYTES);
        sampleAt = isHead || mayGrow() ? 0 : Math.min((stat.size() - sampleBytes) / 2, FURTHEST_SAMPLE);
        sampleCrc = sample(head);
    }

    /** @param from the file, by one of its URLs */
    byte[] read(Reference from, Piece piece) {
        Content content;
        try {
            long size = mayGrow() ? HttpSource.ANY_SIZE : stat.size();
            content = source.read(from.as(reference.role()), piece.offset(), piece.length(), size);
        } catch (BadInput e) {
            boolean isResized = e.getCause() instanceof HttpSource.Refused refused && refused.isResized();
            throw isResized ? new BadInput(e.getMessage() + "; " + SteadyReading.WAY_ON, e) : e;
        }
        int at = (int) (sampleAt - Math.min(sampleAt, piece.offset()));
        if (piece.offset() <= sampleAt
                && sampleAt + sampleBytes <= piece.end()
                && Crc.of(Arrays.copyOfRange(content.bytes(), at, at + sampleBytes)) != sampleCrc) {
            throw SteadyReading.changed(reference.shown());
        }
        if (!content.stat().version().equals(stat.version())) {
            hasMoved = true;
        }
        note(content, piece);
        return content.bytes();
    }

    /**
     * Throws {@link BadInput} if one of them got another version before some of its bytes were first read, so that nothing
     * shows whether those have changed. Servers that each have their own versions show that by changing back and forth.
     */
    static void checkVersions(Collection<FirstLook> files) {
        FirstLook moved =
                files.stream().filter(FirstLook::movedUnread).findFirst().orElse(null);
        for (int looks = 0; moved != null && files.stream().noneMatch(FirstLook::hasVaried); looks++) {
            if (looks == MOST_LOOKS || moved.reference.url() == null) {
                throw SteadyReading.changedOrVaries(moved.reference.shown());
            }
            LockSupport.parkNanos(LOOKS_APART.toNanos());
            moved.note(moved.source.head(moved.reference), null);
        }
    }

    private synchronized boolean movedUnread() {
        return movedUnread;
    }

    private synchronized boolean hasVaried() {
        return versionChanges > 1;
    }

    /** A mirror's versions, or another session's, say nothing of the first look's. */
    private synchronized void note(Content answer, @Nullable Piece piece) {
        boolean isNew = piece != null && piecesRead.add(List.of(piece.offset(), piece.end()));
        if (!mayGrow() && placeOf(answer).equals(place)) {
            versionChanges += answer.stat().isRewriteOf(lastSeen) ? 1 : 0;
            lastSeen = answer.stat();
            movedUnread |= isNew && versionChanges > 0 && sampleBytes < stat.size();
        }
    }

    private static String placeOf(Content answer) {
        return answer.url() == null ? "" : Urls.shown(answer.url());
    }

    /**
     * Looks again, and tells whether it has had another version, so that all of it has to be read again. Throws
     * {@link BadInput} if it is another file.
     */
    boolean hasMoved() {
        if (!isFinished) {
            return hasMoved && !mayGrow();
        }
        Content now = source.head(reference);
        note(now, null);
        boolean moved = hasMoved || !now.stat().version().equals(stat.version());
        if (now.stat().size() != stat.size() || ((moved || stat.version().isEmpty()) && sample(now) != sampleCrc)) {
            throw SteadyReading.changed(reference.shown());
        }
        return moved;
    }

    private boolean mayGrow() {
        return !isFinished && !reference.isWhole();
    }

    private int sample(Content head) {
        return Crc.of(
                sampleAt + sampleBytes <= head.bytes().length
                        ? Arrays.copyOfRange(head.bytes(), (int) sampleAt, (int) sampleAt + sampleBytes)
                        : source.read(reference, sampleAt, sampleBytes, stat.size())
                                .bytes());
    }
}
