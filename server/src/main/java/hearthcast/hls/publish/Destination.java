package hearthcast.hls.publish;

import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.SequencedMap;

/** Where titles are published. Nobody can see a title until it is committed. Thread-safe. */
public interface Destination {
    int newTitleId() throws IOException;

    /** Signs and stores contents by segment key. Durable on return, and safe to repeat. */
    void put(SequencedMap<Long, byte[]> segments) throws IOException;

    /** Lists the title, in place of any other of its name. */
    void commit(Title title) throws IOException;

    /** Deletes a live track's segments below a sequence number. */
    void trim(int title, int track, int beforeSequence) throws IOException;

    /** Deletes what was stored for a title that will never be committed. */
    void discard(int title) throws IOException;
}
