package hearthcast.publisher.upload;

import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where editions get their ids and are listed. Nobody can see one until then. Thread-safe. */
public interface EditionCatalogue {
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

    /** An on-demand edition that has just begun, as it is to be listed: with parity, if its segments will be signed so. */
    default Title settleParity(Title begun) throws IOException {
        return begun;
    }

    /** Whether a live edition may be listed with parts. It may take seconds to tell. */
    default boolean takesParts() throws IOException {
        return false;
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

    /** Whether an origin has had this live edition's last index, by control's last word. */
    default boolean isKnownToHaveEnded(int title) {
        return false;
    }

    /** When the first of these editions' programmes went on air, as far back as editions are kept. By control's calendar. */
    default long onAirSinceMs(String name, Set<Integer> editions) throws IOException {
        return Long.MAX_VALUE;
    }

    /** Whether this name has been unpublished or purged since this publisher began, by control's last word. It can then list it no more. */
    default boolean isRemoved(String name) {
        return false;
    }

    /** An id for an edition in which a standby carries a channel on. */
    int beginTakeover(String name) throws IOException;

    /** Whether this published edition was begun so. */
    boolean isTakeover(int title) throws IOException;

    /** The replaced editions that players may finish, in the order of their publication, and then the name's present one. None is from before an {@code unpublish}. */
    List<Title> editionsOf(String name) throws IOException;

    /** Whether this published edition's media stay in the service's own store. */
    default boolean isInPlace(int title) throws IOException {
        return false;
    }

    /** Keeps the title's present links from being lost unnoticed, though too few origins have them. */
    default void requireLinks(int title) throws IOException {}

    /** Lists the title, in place of any other of its name. Refused once that {@link #isRemoved}. */
    void list(Title title) throws IOException;

    /** The same in place of one edition, or of {@link Predecessor#NONE}. Throws {@link Superseded} if that has changed. */
    void list(Title title, Predecessor after) throws IOException;

    /** Either, for a title whose copies were counted on these origins. False, and nothing is listed, if one has been retired since. */
    default boolean listCounted(Title title, @Nullable Predecessor after, List<Server> origins) throws IOException {
        if (after == null) {
            list(title);
        } else {
            list(title, after);
        }
        return true;
    }

    /** Returns once players can find what has been listed. */
    default void awaitPlayers() throws IOException {}

    default void commit(Title title) throws IOException {
        list(title);
        awaitPlayers();
    }

    /** Deletes what was stored for a title that will never be committed. */
    void discard(int title) throws IOException;

    /** The same after a failure, to which it adds its own. */
    default void discard(int title, Exception cause) {
        try {
            discard(title);
        } catch (IOException also) {
            cause.addSuppressed(also);
        }
    }
}
