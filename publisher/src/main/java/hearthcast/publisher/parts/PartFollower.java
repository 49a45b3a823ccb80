package hearthcast.publisher.parts;

import hearthcast.BadInput;
import hearthcast.common.process.Ambient;
import hearthcast.core.catalog.PartHeader;
import hearthcast.publisher.parts.PartSource.Made;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one rendition's parts on a thread of its own, from one segment on into the next, so that it never waits for a whole
 * segment to be stored. It ends at its first failure, or once the publisher has stopped taking segments.
 */
final class PartFollower {
    /** Of the last segment that was taken. Players cannot go far without the index that lists it. */
    private static final int MOST_AHEAD = 3;

    /** A segment that has yet to be taken, and the sequence number that it will get unless its encoder restarts. */
    record Lead(int sequence, PartSource source) {}

    interface Taker {
        /** False if the part is not wanted. */
        boolean take(PartFollower from, int sequence, int place, Made part);
    }

    private final Taker taker;
    private final BiConsumer<PartFollower, String> onFailure;
    /** Both by sequence number: the names of the segments that it has begun, and the lengths of those it has finished. */
    private final NavigableMap<Integer, String> names = new TreeMap<>();

    private final NavigableMap<Integer, Long> lengths = new TreeMap<>();
    private final Thread thread;
    private Lead lead;

    PartFollower(Lead lead, Taker taker, BiConsumer<PartFollower, String> onFailure) {
        this.lead = lead;
        this.taker = taker;
        this.onFailure = onFailure;
        names.put(lead.sequence, lead.source.name());
        thread = Ambient.here().start("live-parts", () -> follow(lead.sequence));
    }

    /** Whether it is running, and has taken that segment for that number. If so it goes by this lead, whose URLs are newer. */
    synchronized boolean goesOnFrom(Lead newer) {
        boolean agrees = thread.isAlive() && newer.source.name().equals(names.get(newer.sequence));
        if (agrees) {
            lead = newer;
            names.headMap(newer.sequence).clear();
            lengths.headMap(newer.sequence).clear();
        }
        return agrees;
    }

    void cancel() {
        thread.interrupt();
    }

    private void follow(int first) {
        try {
            int sequence = first;
            for (PartSource source = begin(sequence); source != null; source = begin(++sequence)) {
                long length = source.read(new Counted(sequence));
                synchronized (this) {
                    lengths.put(sequence, length);
                }
            }
        } catch (IOException | BadInput | UncheckedIOException e) {
            if (!Thread.currentThread().isInterrupted()) {
                onFailure.accept(this, String.valueOf(e.getMessage()));
            }
        } catch (InterruptedException cancelled) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized @Nullable PartSource begin(int sequence) {
        PartSource source = sequence - lead.sequence < MOST_AHEAD ? lead.source : null;
        for (long length : lengths.subMap(lead.sequence, sequence).values()) {
            source = source == null ? null : source.next(length);
        }
        if (source != null) {
            names.put(sequence, source.name());
        }
        return source;
    }

    private final class Counted implements PartSource.Sink {
        private final int sequence;
        private int place;
        private long bytes;

        Counted(int sequence) {
            this.sequence = sequence;
        }

        @Override
        public void accept(Made part) throws IOException {
            bytes += part.media().length;
            if (bytes > PartSource.MOST_BYTES || place + 1 >= PartHeader.MOST_PLACES) {
                throw new IOException("a segment is too large for parts");
            } else if (part.media().length == 0 && (place == 0 || !part.isLast())) {
                throw new IOException("a part is empty");
            } else if (!taker.take(PartFollower.this, sequence, place++, part)) {
                throw new IOException("its parts come too late");
            }
        }
    }
}
