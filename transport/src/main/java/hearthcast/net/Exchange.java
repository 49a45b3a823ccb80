package hearthcast.net;

import hearthcast.core.transfer.Source;
import hearthcast.net.seal.Proof;
import hearthcast.net.seal.SourceEnd;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection to an origin on which something has been asked. The loop's thread owns it. */
public interface Exchange {
    /** Null unless the holder knows the secret of a genuine ticket. Call once. */
    @Nullable
    SourceEnd authenticate(Source source);

    /** Sends part of the response. The array must not change afterwards. Ignored once the connection is gone. */
    void send(byte[] bytes, int offset, int length);

    /** Bytes given to {@link #send} that have not left this machine. */
    long unsentBytes();

    /** Drops the connection and whatever is unsent. The listener is not called afterwards. */
    void reset();

    /** The listener is called at most once, and at once if the holder is already done. */
    void onClosed(Consumer<Proof> listener);
}
