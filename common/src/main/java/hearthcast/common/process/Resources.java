package hearthcast.common.process;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Things opened in order, to be closed in reverse: when a start fails half way, or at the end. Thread-safe. */
public final class Resources implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Resources.class);

    private final Deque<AutoCloseable> open = new ArrayDeque<>();

    /** Opens things. */
    @FunctionalInterface
    public interface Start<T, E extends Exception> {
        T start(Resources resources) throws E;
    }

    /** If the start throws, whatever it had added is closed. Otherwise closing is up to the result. */
    public static <T, E extends Exception> T opening(Start<T, E> start) throws E {
        Resources resources = new Resources();
        try {
            return start.start(resources);
        } catch (Throwable failed) {
            resources.close();
            throw failed;
        }
    }

    public synchronized <T extends AutoCloseable> T add(T resource) {
        open.push(resource);
        return resource;
    }

    @Override
    public synchronized void close() {
        while (!open.isEmpty()) {
            try {
                open.pop().close();
            } catch (Exception e) {
                LOG.warn("could not close cleanly", e);
            }
        }
    }
}
