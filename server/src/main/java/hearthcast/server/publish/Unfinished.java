package hearthcast.server.publish;

import hearthcast.server.format.Aes128;
import hearthcast.server.format.Aes128.Opened;
import hearthcast.server.format.Containers;
import hearthcast.server.publish.Locks.Lock;
import hearthcast.server.publish.Rendition.Segment;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a live rendition's files that were listed before they were finished, since what homes have fetched cannot be
 * mended. Some packagers' files never look finished. So one that stays as it is passes in the end, and those after it are
 * held only while they are new. For one thread at a time.
 */
final class Unfinished {
    /** How many segments' time a file may stand still. A player at the edge has three in hand. */
    private static final int PATIENCE_SEGMENTS = 2;

    private static final long MOST_PATIENCE_MS = 20_000;

    /** Timestamps tell a length only to within a frame of sound or two, or a tenth if the duration is rounded. */
    private static final int LENGTH_ERROR_MS = 200;

    /** So many sizes in a row fit a transport stream by chance once in 1,600. */
    private static final int SURE_SIZES = 3;

    private enum Sign {
        NONE,
        /** Its timestamps fall short of its duration, as they also do where an encoder lost its input. */
        SHORT,
        /** It ends inside a packet or a box, or without its cipher's padding. */
        CUT
    }

    private record Held(long number, int size, long sinceMs) {}

    private final Function<Reference, byte[]> keysAndMaps;
    private @Nullable Held held;
    private boolean wasFinished;

    /** How many segments in a row have had a size that encrypted packets can have. */
    private int packetSizes;

    /** @param keysAndMaps gives no bytes for one that is not at hand */
    Unfinished(Function<Reference, byte[]> keysAndMaps) {
        this.keysAndMaps = keysAndMaps;
    }

    /**
     * Whether the segment has to wait.
     *
     * @param isNewest whether none is listed after it
     * @param isYoung whether the newest has been listed for less than a segment's time
     */
    boolean holds(long number, Segment segment, byte[] content, boolean isNewest, boolean isYoung, long nowMs) {
        Sign sign = signOf(segment, content);
        if (sign == Sign.CUT || (sign == Sign.SHORT && isNewest)) {
            if (held == null || held.number != number || held.size != content.length) {
                held = new Held(number, content.length, nowMs);
            }
            long patienceMs = Math.min((long) PATIENCE_SEGMENTS * segment.durationMs(), MOST_PATIENCE_MS);
            if (nowMs - held.sinceMs < patienceMs && (wasFinished || (isNewest && isYoung))) {
                return true;
            }
        }
        if (content.length == 0) {
            return isNewest && isYoung; // Subtitles may stay so.
        }
        wasFinished = sign == Sign.NONE;
        packetSizes = Aes128.mayHoldPackets(content.length) ? Math.min(packetSizes + 1, SURE_SIZES) : 0;
        return false;
    }

    private Sign signOf(Segment segment, byte[] content) {
        Reference file = segment.reference();
        if (file == null || !file.isWhole()) {
            return Sign.NONE; // A range has the length that was listed, and cannot grow.
        }
        Lock lock = file.lock();
        Opened opened = lock == null
                ? null
                : Aes128.open(keysAndMaps.apply(lock.key()), lock.iv(), content).orElse(null);
        boolean lacksPadding = opened != null
                ? !opened.isPadded()
                : file.isSealed() && packetSizes == SURE_SIZES && !Aes128.mayHoldPackets(content.length);
        byte[] clear = opened != null ? opened.bytes() : content;
        if (lacksPadding || Containers.isCutShort(clear)) {
            return Sign.CUT;
        }
        Reference map = segment.initialization();
        int leastMs = segment.durationMs() - Math.max(LENGTH_ERROR_MS, segment.durationMs() / 10);
        return Containers.lengthMs(clear, () -> map == null ? new byte[0] : keysAndMaps.apply(map))
                                .orElse(leastMs)
                        < leastMs
                ? Sign.SHORT
                : Sign.NONE;
    }
}
