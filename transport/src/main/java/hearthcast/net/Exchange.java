package hearthcast.net;

import hearthcast.core.auth.Ticket;

/** One holder's request as a source sees it: well formed, but with its ticket unchecked. The loop's thread owns it. */
public interface Exchange {
    /** Hears that the holder is done. */
    @FunctionalInterface
    interface Closed {
        /** Both are zero if the connection ended without a proof. */
        void closed(int provenBytes, long proof);
    }

    Ticket ticket();

    int first();

    /** One past the last chunk. */
    int end();

    /** Sends part of the response. The array must not change afterwards. Ignored once the connection is gone. */
    void send(byte[] bytes, int offset, int length);

    /** Bytes given to {@link #send} that have not left this machine. */
    long unsentBytes();

    /** Drops the connection and whatever is unsent. The listener is not called afterwards. */
    void reset();

    /** The listener is called at most once, and at once if the holder is already done. */
    void onClosed(Closed listener);
}
