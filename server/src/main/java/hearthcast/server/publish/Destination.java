package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.Predecessor;
import hearthcast.server.origin.Claim;
import hearthcast.server.origin.SourceLink;
import hearthcast.server.origin.Stocktake;
import hearthcast.server.source.SourceAccess;
import hearthcast.transport.media.Location;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where titles are published. Nobody can see a title until it is committed. Thread-safe. */
public interface Destination {
    /** An id for a new edition of this name. It resumes unfinished uploads with the same fingerprint, if that is not empty. */
    int begin(String name, String fingerprint, boolean inPlace) throws IOException;

    /** An id for a new live edition. */
    default int newTitleId(String name) throws IOException {
        return begin(name, "", false);
    }

    /** What it signs and lists an edition with, once it has begun, found or claimed that. */
    default Nonce nonce(int title) {
        return Nonce.NONE;
    }

    /** The edition that this name leads to. */
    @Nullable
    Title current(String name) throws IOException;

    /** The same, with every change made before this call. */
    default @Nullable Title currentNow(String name) throws IOException {
        return current(name);
    }

    /** Whether this published edition may yet turn out to have been purged, so that only a new one is sure to last. */
    default boolean isInDoubt(int title) throws IOException {
        return false;
    }

    /** By control's last word, for which it does not wait. */
    boolean hasFallback(int title);

    /** An id for an edition in which a standby carries a channel on. */
    int beginTakeover(String name) throws IOException;

    /** Whether this published edition was begun so. */
    boolean isTakeover(int title) throws IOException;

    /** The name's present edition, and the replaced ones that players may finish. None is from before an {@code unpublish}. */
    List<Title> editionsOf(String name) throws IOException;

    /** Shuts out a live edition's other publishers. Null if that is not certain, or not all the keys that they used are known. */
    @Nullable
    Claim claim(int title) throws IOException;

    /** The last claim of an edition: no later one succeeds. */
    @Nullable
    Claim seal(int title) throws IOException;

    /** Makes sure that no later term than this has been claimed, or will be, and tells whether it could. It shuts nobody out. */
    boolean closeToClaims(int title, int term) throws IOException;

    /** Whether a clean restart of the origins may be all that holds a live edition's publisher up. */
    boolean isRestarting(int title) throws IOException;

    /** Whether every origin that keeps a live edition answers, and none has heard that another has replaced it. */
    boolean isCurrentAtAllKeepers(int title) throws IOException;

    /** Whether it is sure that no copy is left of any index of a live edition. */
    boolean isLost(int title) throws IOException;

    /** Has control count this publisher among those that may claim a listed edition and write it. */
    void standBy(int title) throws IOException;

    /** Takes that back. Not safe to repeat. */
    void standDown(int title) throws IOException;

    /** Whether a live edition's keepers are all down, or those in reach have all restarted and not all cleanly, so that nobody can claim it. */
    boolean haveKeepersCrashed(int title) throws IOException;

    /** How many control has counted, up to this call. */
    int standbys(int title) throws IOException;

    /**
     * Signs and stores contents by segment key. Durable on return, and safe to repeat. It waits out no failure.
     *
     * @param term that of a {@link #claim}, or 0 for an edition's first publisher
     * @throws hearthcast.server.origin.Superseded if there has been a later claim
     * @throws hearthcast.server.origin.TermUnknown if that cannot be told
     */
    void put(SequencedMap<Long, byte[]> segments, int term) throws IOException;

    /** The same for a live edition that has yet to be listed, which nobody else can have claimed. */
    default void putUnlisted(SequencedMap<Long, byte[]> segments) throws IOException {
        put(segments, 0);
    }

    /** The same, but it waits out a broken line, and tells how many bytes have arrived and why it is waiting. */
    default void upload(SequencedMap<Long, byte[]> segments, LongConsumer progress, Consumer<String> trouble)
            throws IOException {
        put(segments, 0);
    }

    /** Whether this published edition's media stay in the service's own store. */
    default boolean isInPlace(int title) throws IOException {
        return false;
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

    /** Keeps the title's present links from being lost unnoticed, though too few origins have them. */
    default void requireLinks(int title) throws IOException {}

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

    /** A stored segment's content. */
    byte @Nullable [] read(long key) throws IOException;

    /** Lists the title, in place of any other of its name. */
    void list(Title title) throws IOException;

    /** The same for an edition that carries on another's programme. Throws {@link hearthcast.server.origin.Superseded} if that has changed. */
    void list(Title title, Predecessor after) throws IOException;

    /** Returns once players can find what has been listed. */
    default void awaitPlayers() throws IOException {}

    default void commit(Title title) throws IOException {
        list(title);
        awaitPlayers();
    }

    /** Deletes a live track's segments below a sequence number. */
    void trim(int title, int track, int beforeSequence) throws IOException;

    /** Deletes what was stored for a title that will never be committed. */
    void discard(int title) throws IOException;
}
