package hearthcast.hls.publish;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.hls.publish.Edition.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Publishes an on-demand edition: every segment first, then one commit that makes the whole title appear. */
public final class Upload {
    private static final int BATCH_BYTES = 8 << 20;
    private static final int BATCH_SEGMENTS = 256;
    private static final int MAX_THREADS = 8;

    private final Destination destination;
    private final Consumer<String> progress;
    private final AtomicLong sentBytes = new AtomicLong();
    private volatile boolean cancelled;

    /** {@code progress} hears a line after every batch, from any thread. */
    public Upload(Destination destination, Consumer<String> progress) {
        this.destination = destination;
        this.progress = progress;
    }

    public Title publish(Edition edition, String name) throws IOException, InterruptedException {
        int id = destination.newTitleId();
        try {
            send(id, edition.parts());
        } catch (IOException | InterruptedException | RuntimeException e) {
            discard(destination, id, e);
            throw e;
        }
        // A commit that fails may still have happened, so from here on nothing is discarded.
        Title title = new Title(id, name, edition.tracks(), false, 0, 0);
        destination.commit(title);
        return title;
    }

    static void discard(Destination destination, int title, Exception cause) {
        try {
            destination.discard(title);
        } catch (IOException also) {
            cause.addSuppressed(also);
        }
    }

    private void send(int title, List<Part> parts) throws IOException, InterruptedException {
        long totalBytes = parts.stream().mapToLong(Part::length).sum();
        int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors() + 1);
        try (var pool = Executors.newFixedThreadPool(threads)) {
            List<Future<Boolean>> sent = new ArrayList<>();
            for (List<Part> batch : batches(parts)) {
                Callable<Boolean> task = () -> !cancelled && sendBatch(title, batch, totalBytes);
                sent.add(pool.submit(task));
            }
            try {
                for (Future<Boolean> batch : sent) {
                    batch.get();
                }
            } finally {
                cancelled = true;
            }
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }

    private boolean sendBatch(int title, List<Part> batch, long totalBytes) throws IOException {
        destination.put(read(title, batch));
        long sent = sentBytes.addAndGet(batch.stream().mapToLong(Part::length).sum());
        progress.accept(
                "Uploaded %,.1f of %,.1f MB (%d%%)".formatted(sent / 1e6, totalBytes / 1e6, 100 * sent / totalBytes));
        return true;
    }

    static SequencedMap<Long, byte[]> read(int title, List<Part> batch) {
        SequencedMap<Long, byte[]> segments = new LinkedHashMap<>();
        for (Part part : batch) {
            segments.put(
                    SegmentKey.of(title, part.track(), part.sequence()),
                    part.content().get());
        }
        return segments;
    }

    static List<List<Part>> batches(List<Part> parts) {
        List<List<Part>> batches = new ArrayList<>();
        long bytes = 0;
        for (Part part : parts) {
            if (batches.isEmpty()
                    || bytes + part.length() > BATCH_BYTES
                    || batches.getLast().size() == BATCH_SEGMENTS) {
                batches.add(new ArrayList<>());
                bytes = 0;
            }
            batches.getLast().add(part);
            bytes += part.length();
        }
        return batches;
    }
}
