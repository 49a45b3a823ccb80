package hearthcast.origin.host;

import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.host.Relister.Relisted;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.Urls;
import hearthcast.protocol.transfer.Segment;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows a link, or if its URL has expired, the one that the title's manifests now list for the same file. Either way it
 * gives only the bytes that were signed. Fresh URLs expire too, so they are not stored, and only those of the titles that were
 * read last are kept. Thread-safe; reads block.
 */
final class FreshUrls {
    /** Every read may be billed. So manifests are read no more often than this, or than the next if they were of no use. */
    private static final Duration AFTER_USE = Duration.ofSeconds(1);

    private static final Duration AFTER_NO_USE = Duration.ofSeconds(5);

    private static final int HEAP_BYTES_PER_SEGMENT = 2000;

    /** What a title takes besides, in segments. */
    private static final int TITLE_WEIGHT = 100;

    /** The source answered, and with other bytes than were signed. */
    static final class Changed extends IOException {
        private static final long serialVersionUID = 1;

        Changed(SourceLink link) {
            super(Urls.shown(link.location().url()) + " has changed since it was published");
        }
    }

    interface Fetch {
        byte[] get() throws IOException;
    }

    /** One reading of a title's manifests. It goes on when the viewer who began it has given up. */
    private final class Reading {
        final SourceAccess access;
        final FutureTask<Relisted> task;
        volatile long endedNs;
        volatile int segments;
        volatile boolean wasOfUse;

        Reading(int title, SourceAccess access) {
            this.access = access;
            task = new FutureTask<>(() -> {
                try {
                    Relisted listed = relister.list(title, indexOf(title), access);
                    segments = listed.segments();
                    return listed;
                } finally {
                    endedNs = clockNs.getAsLong();
                    trim();
                }
            });
        }

        boolean isListed() {
            return task.state() == Future.State.SUCCESS;
        }

        boolean isOld() {
            return task.isDone() && clockNs.getAsLong() - endedNs >= (wasOfUse ? AFTER_USE : AFTER_NO_USE).toNanos();
        }

        byte[] read(SourceLink link) throws IOException {
            byte[] content = checked(link, OriginWatch.await(task, () -> false).read(link.key()));
            wasOfUse = true;
            return content;
        }
    }

    private final Relister relister;
    private final LongFunction<@Nullable Segment> stored;
    private final LongSupplier clockNs;
    private final LongAdder readBytes = new LongAdder();
    private final long mostSegments;

    /** By title, the least recently used first. */
    private final SequencedMap<Integer, Reading> readings = new LinkedHashMap<>();

    /** @param stored gives a segment on the origin's disk */
    FreshUrls(Relister relister, LongFunction<@Nullable Segment> stored, LongSupplier clockNs, long heapBytes) {
        this.relister = relister;
        this.stored = stored;
        this.clockNs = clockNs;
        this.mostSegments = heapBytes / HEAP_BYTES_PER_SEGMENT;
    }

    /** @param linked reads the link's own URL, which is still tried when a fresh one fails */
    byte[] read(SourceLink link, SourceAccess access, Fetch linked) throws IOException {
        int title = SegmentKey.title(link.key());
        Reading tried = listed(title, access);
        IOException failure = null;
        if (tried != null) {
            try {
                return tried.read(link);
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                failure = e;
            }
        }
        try {
            return checked(link, linked.get());
        } catch (Refused | Changed e) {
            Reading next = access.session().tops().isEmpty() ? null : newest(title, access);
            if (next == null || next == tried) {
                throw Objects.requireNonNullElse(failure, e);
            }
            try {
                return next.read(link);
            } catch (IOException also) {
                if (next.isListed()) {
                    throw also;
                }
                throw e instanceof Changed ? e : new IOException(e.getMessage() + ", and " + also.getMessage(), also);
            }
        }
    }

    long readBytes() {
        return readBytes.sum();
    }

    /** Null unless the last reading has succeeded. */
    private synchronized @Nullable Reading listed(int title, SourceAccess access) {
        Reading known = readings.get(title);
        if (known == null || !known.access.equals(access)) {
            return null;
        }
        readings.putLast(title, known);
        return known.isListed() ? known : null;
    }

    private synchronized Reading newest(int title, SourceAccess access) {
        Reading known = readings.get(title);
        if (known != null && known.access.equals(access) && !known.isOld()) {
            return known;
        }
        Reading begun = new Reading(title, access);
        readings.putLast(title, begun);
        Thread.ofPlatform().daemon().name("origin-relist").start(begun.task); // It reads the index from disk.
        return begun;
    }

    private synchronized void trim() {
        long held = readings.values().stream()
                .mapToLong(one -> one.segments + TITLE_WEIGHT)
                .sum();
        while (held > mostSegments && readings.size() > 1) {
            held -= readings.pollFirstEntry().getValue().segments + TITLE_WEIGHT;
        }
    }

    private TitleIndex indexOf(int title) throws IOException {
        Segment index = stored.apply(SegmentKey.of(title, TrackLayout.INDEX_TRACK, 0));
        if (index == null) {
            throw new IOException("its URLs cannot be renewed while this origin lacks its index");
        }
        return TitleIndex.fromBytes(index.content());
    }

    private byte[] checked(SourceLink link, byte[] content) throws Changed {
        readBytes.add(content.length);
        if (!link.claim().matches(content)) {
            throw new Changed(link);
        }
        return content;
    }
}
