package hearthcast.publisher.upload;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decides which of a channel's publishers may write a live edition. Thread-safe. */
public interface EditionFence {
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

    /** Whether they all answer, of a replaced edition too. */
    boolean areKeepersInReach(int title) throws IOException;

    /** Has control count this publisher among those that may claim a listed edition and write it. */
    void standBy(int title) throws IOException;

    /** Takes that back. Not safe to repeat. */
    void standDown(int title) throws IOException;

    /** Whether a live edition's keepers are all down, or those in reach have all restarted and not all cleanly, so that nobody can claim it. */
    boolean haveKeepersCrashed(int title) throws IOException;

    /** How many control has counted, up to this call. */
    int standbys(int title) throws IOException;
}
