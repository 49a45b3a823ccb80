package hearthcast.protocol.transfer;

import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A box or the origin, as the serving side of a transport sees it. Called on the core's thread. */
public interface Source {
    /** An upload that holds a slot. */
    @FunctionalInterface
    interface Upload {
        /** Stands for no upload: the source lacks the segment, and the transport says so. */
        Upload MISSING = _ -> {};

        /**
         * Call it when the holder has closed the transfer or the connection is gone. Pass the holder's
         * proof, or {@link Proof#NONE}. A proof still counts after the upload was cut off.
         */
        void end(Proof proof);

        /** Call it before {@link #end} if the store turns out to lack the segment. */
        default void onMissing() {}

        /** An origin sends the higher first, and otherwise the older. It never changes. */
        default int level() {
            return 0;
        }
    }

    /**
     * What a ticket's transfer is encrypted under.
     *
     * @param provenAddress one that the ticket shows its holder to receive at, which needs no further proof, or 0
     */
    record Secret(Key key, long provenAddress) {}

    /** Cheap, and changes nothing. Null for a forged ticket, and from a source that serves no real transport. */
    default @Nullable Secret secret(Ticket presented) {
        return null;
    }

    /** The {@link Upload#level} that the ticket would get if it were genuine. Cheap, and changes nothing. */
    default int level(Ticket presented) {
        return 0;
    }

    /** Asks how long the queue on the source's own line is, of someone who is no holder. The answer may never come. */
    default void measureQueue(LongConsumer queueUs) {}

    /**
     * Checks the lease and takes a slot, or returns null to turn the holder away.
     *
     * @param cutOff run by the core if the lease expires or is pre-empted; the transport then drops the connection
     */
    @Nullable
    Upload open(Ticket ticket, int first, int end, Runnable cutOff);
}
