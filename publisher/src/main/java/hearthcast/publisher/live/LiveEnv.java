package hearthcast.publisher.live;

import java.time.InstantSource;
import java.util.concurrent.Executor;

/**
 * What a live publisher takes from its process, beside the time that each poll is given.
 *
 * @param calendar says which segments a live MPD has by now, if only the clock lists them
 * @param background runs what segments do not wait for
 */
public record LiveEnv(InstantSource calendar, Executor background) {
    public static final LiveEnv SYSTEM = new LiveEnv(InstantSource.system(), Thread::startVirtualThread);
}
