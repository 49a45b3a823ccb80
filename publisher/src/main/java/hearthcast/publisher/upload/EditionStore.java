package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.host.SourceLink;
import hearthcast.origin.source.SourceAccess;
import hearthcast.transport.media.Location;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where editions' segments are signed and kept. Thread-safe. */
public interface EditionStore {
    /** Whether it is sure that no copy is left of any index of a live edition. */
    boolean isLost(int title) throws IOException;

    /**
     * Signs and stores contents by segment key. Durable on return, and safe to repeat. It waits out no failure.
     *
     * @param term that of a {@link EditionFence#claim}, or 0 for an edition's first publisher
     * @throws Superseded if there has been a later claim
     * @throws TermUnknown if that cannot be told
     */
    void put(SequencedMap<Long, byte[]> segments, int term) throws IOException;

    /** The same for a live edition that has yet to be listed, which nobody else can have claimed. */
    default void putUnlisted(SequencedMap<Long, byte[]> segments) throws IOException {
        put(segments, 0);
    }

    /** Stores again what a listed live edition has had under this key. That takes no term, since no key gets a new content. */
    default void putBack(long key, byte[] content) throws IOException {
        put(new TreeMap<>(Map.of(key, content)), Integer.MAX_VALUE);
    }

    /** The same as {@link #put}, but it waits out a broken line, and tells how many bytes have arrived and why it is waiting. */
    default void upload(SequencedMap<Long, byte[]> segments, LongConsumer progress, Consumer<String> trouble)
            throws IOException {
        put(segments, 0);
    }

    /** Signs live parts, and gives them to an origin, which keeps them only for a while. See {@link EditionCatalogue#takesParts}. */
    default void putParts(SequencedMap<Long, byte[]> parts) throws IOException {
        throw new BadInput("this destination takes no parts");
    }

    /** Signs those of the contents that have a location, where they are to stay. */
    default List<SourceLink> signLinks(Map<Long, byte[]> segments, Map<Long, Location> locations) {
        throw new BadInput("this destination cannot serve titles in place");
    }

    /**
     * Like {@link #upload}, for links of one title.
     *
     * @param areMoreToCome whether the title still has links that need the access which they came with
     */
    default void link(
            int title, List<SourceLink> links, SourceAccess access, boolean areMoreToCome, Consumer<String> trouble)
            throws IOException {
        throw new BadInput("this destination cannot serve titles in place");
    }

    /** By origin, those of these keys of one title that it reads from these places with this access. It waits out a broken line. */
    default Map<String, Set<Long>> linked(
            int title, Map<Long, Location> places, SourceAccess access, Consumer<String> trouble) throws IOException {
        throw new BadInput("this destination cannot serve titles in place");
    }

    /** Changes whenever the URLs or headers of an in-place title do. */
    default long linksVersion(int title) throws IOException {
        return 0;
    }

    /** Gives one origin, which {@link #hashes} has named, what it was left without. It waits out no failure, and a slow disk only if the origin {@code isNeeded}. */
    default void supply(
            String origin,
            int title,
            SequencedMap<Long, byte[]> segments,
            List<SourceLink> links,
            SourceAccess access,
            boolean isNeeded)
            throws IOException {
        put(segments, 0);
    }

    /** What each origin holds of these keys of one title. It waits out a broken line. */
    Stocktake hashes(List<Long> keys, Consumer<String> trouble) throws IOException;

    /** The keys that the origins hold of a title between them. */
    Set<Long> stock(int title) throws IOException;

    /** Those that would outlive any one origin and any one site, as far as the cluster has a second. */
    default Set<Long> safeStock(int title) throws IOException {
        return stock(title);
    }

    /** The key of the newest stored segment on each of a title's tracks, by track. */
    default Map<Integer, Long> newest(int title) throws IOException {
        return stock(title).stream().collect(Collectors.toMap(SegmentKey::track, key -> key, Math::max));
    }

    /**
     * By its place in the cluster, the time on the calendar of each keeper of a live edition that has ever told it. Under that place's
     * complement is its time had nobody set it since its start, which outvotes a calendar that was.
     */
    Map<Integer, Long> clocks(int title) throws IOException;

    /** A stored segment's content. */
    byte @Nullable [] read(long key) throws IOException;

    /** The same for a live part, while origins have it. */
    default byte @Nullable [] readPart(long key) throws IOException {
        return read(key);
    }

    /**
     * A live segment's verified content as boxes give it to a viewer, if any does. It neither blocks nor fails.
     *
     * @param newest the last key that is listed of its rendition
     */
    CompletableFuture<Optional<byte[]>> recall(long key, long newest);

    /** Deletes a live track's segments below a sequence number. */
    void trim(int title, int track, int beforeSequence) throws IOException;
}
