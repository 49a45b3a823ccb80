package hearthcast.origin.host;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.ReadBuffers;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Reads every stored segment over and over, slowly, so that rot is found while another origin still has a copy. */
final class Scrub implements Chores.Round {
    /** A tenth of one spinning disk, and 1.4 TB a day. */
    private static final long BYTES_PER_S = 16_000_000;

    /** What a seek costs, in bytes that could have been read meanwhile. */
    private static final int BYTES_PER_FILE = 64 << 10;

    /** Waking for each small file would cost more than checking it. */
    private static final int BYTES_PER_WAKE = 1 << 20;

    private static final int BYTES_PER_LINK = 2 << 10;
    private static final Duration REST = Duration.ofMinutes(1);

    /** Checksums find nearly all rot, for a fraction of the CPU. So many of the files get the full check regardless. */
    private static final int FULL_ONE_IN = 16;

    private final ReadBuffers buffers = new ReadBuffers();
    private final OriginStore store;
    private final Supplier<Catalog> catalog;
    private final Repair repair;
    private final DiskWatch disk;
    private long owedBytes;

    Scrub(OriginStore store, Supplier<Catalog> catalog, Repair repair, DiskWatch disk) {
        this.disk = disk;
        this.store = store;
        this.catalog = catalog;
        this.repair = repair;
    }

    /** In a new order each time, so that an origin which restarts often still comes to every title. */
    @Override
    public Duration run() throws IOException, InterruptedException {
        List<Title> titles = new ArrayList<>(catalog.get().titles());
        Collections.shuffle(titles);
        for (Title title : titles) {
            try {
                for (long key : store.files(title.id())) {
                    pay(disk.read(() -> check(key)));
                }
                pay((long) store.allLinks(title.id()).size() * BYTES_PER_LINK);
            } catch (IOException | DirectoryIteratorException _) {
                // The repair meets the same fault and reports it, and the other titles still need their turn.
            }
            repair.suspect(title.id());
        }
        return REST;
    }

    /** Returns the bytes read. */
    private int check(long key) {
        int size = ThreadLocalRandom.current().nextInt(FULL_ONE_IN) == 0 ? -1 : store.sizeIfUnchanged(key, buffers);
        if (size >= 0) {
            return size;
        }
        Segment segment = store.read(key);
        if (segment == null) {
            repair.suspect(SegmentKey.title(key));
        }
        return segment == null ? 0 : segment.content().length;
    }

    private void pay(long readBytes) throws InterruptedException {
        owedBytes += BYTES_PER_FILE + readBytes;
        if (owedBytes >= BYTES_PER_WAKE) {
            Thread.sleep(Duration.ofSeconds(owedBytes).dividedBy(BYTES_PER_S));
            owedBytes = 0;
        }
    }
}
