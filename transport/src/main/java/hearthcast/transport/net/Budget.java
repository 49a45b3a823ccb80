package hearthcast.transport.net;

import java.util.function.LongConsumer;

/** How many bytes a box may send. */
public interface Budget {
    /** Takes up to {@code wanted} bytes and returns how many may be sent now. */
    long take(long wanted, long nowUs);

    /** The rate that can be sustained. */
    long bytesPerS();

    /** Nothing was waiting to be sent until now. */
    default void onIdle(long nowUs) {}

    /** The same budget, telling {@code meter} of all bytes before they are sent. */
    default Budget metered(LongConsumer meter) {
        Budget inner = this;
        return new Budget() {
            @Override
            public long take(long wanted, long nowUs) {
                long taken = inner.take(wanted, nowUs);
                if (taken > 0) {
                    meter.accept(taken);
                }
                return taken;
            }

            @Override
            public long bytesPerS() {
                return inner.bytesPerS();
            }

            @Override
            public void onIdle(long nowUs) {
                inner.onIdle(nowUs);
            }
        };
    }
}
