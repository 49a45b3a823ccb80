package hearthcast.publisher.live;

import hearthcast.origin.format.Aes128;
import hearthcast.origin.format.Aes128.Opened;
import hearthcast.origin.format.Containers;
import hearthcast.publisher.read.Locks.Lock;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition.Segment;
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

    /** After so many files in a row that did not look finished, that is taken for the packager's way. */
    private static final int HABIT = 2;

    /** So many sizes in a row fit a transport stream by chance once in 1,600. */
    private static final int SURE_SIZES = 3;

    private enum Sign {
        NONE,
        /** Its timestamps fall short of its duration, as they also do where an encoder lost its input. */
        SHORT,
        /** It ends inside a packet or a box, or without its cipher's padding. */
        CUT
    }

    /** What a manifest has after a segment. */
    interface Sequel {
        /** Whether the packager has gone on to a later segment. It may take a request. */
        boolean hasBegun();
    }

    private record Held(long number, int size, long sinceMs, boolean hasGrown) {}

    private final Function<Reference, byte[]> keysAndMaps;
    private @Nullable Held held;
    private boolean hasPassed;
    private boolean wasFinished;
    private int oddInARow;

    /** The most in any file of full length. If that is one, a whole fragment is a whole segment, however short. */
    private long mostFragments;

    /** How many segments in a row have had a size that encrypted packets can have. */
    private int packetSizes;

    /** @param keysAndMaps gives no bytes for one that is not at hand */
    Unfinished(Function<Reference, byte[]> keysAndMaps) {
        this.keysAndMaps = keysAndMaps;
    }

    /**
     * Whether the segment has to wait.
     *
     * @param mayGrow whether its packager is known to show files while it writes them, so that their looks prove nothing
     * @param isYoung whether the newest has been listed for less than a segment's time
     */
    boolean holds(
            long number, Segment segment, byte[] content, Sequel sequel, boolean mayGrow, boolean isYoung, long nowMs) {
        Reference file = segment.reference();
        if (file == null || !file.isWhole()) {
            return false; // A range has the length that was listed, and cannot grow.
        }
        if (held == null || held.number != number || held.size != content.length) {
            // A restarted encoder's file may have the number of one that has passed.
            held = new Held(number, content.length, nowMs, held != null && held.number == number && !hasPassed);
            hasPassed = false;
        }
        long stillMs = nowMs - held.sinceMs;
        long patienceMs = Math.min((long) PATIENCE_SEGMENTS * segment.durationMs(), MOST_PATIENCE_MS);
        boolean isOpen = mayGrow || held.hasGrown;
        Sign sign = signOf(segment, file, content);
        if (sign == Sign.CUT && wasFinished && stillMs < patienceMs) {
            return true;
        }
        boolean isInDoubt = sign == Sign.NONE
                // Subtitles may stay empty.
                ? (isOpen && stillMs < patienceMs / 2) || (content.length == 0 && isYoung)
                : stillMs < patienceMs && (isOpen || oddInARow < HABIT || isYoung);
        if (isInDoubt && !sequel.hasBegun()) {
            return true;
        }
        if (content.length == 0) {
            return false;
        }
        hasPassed = true;
        wasFinished = sign != Sign.CUT;
        oddInARow = sign == Sign.NONE ? 0 : Math.min(oddInARow + 1, HABIT);
        packetSizes = Aes128.mayHoldPackets(content.length) ? Math.min(packetSizes + 1, SURE_SIZES) : 0;
        return false;
    }

    private Sign signOf(Segment segment, Reference file, byte[] content) {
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
        long fragments = Containers.fragments(clear);
        if (Containers.fallsShort(clear, () -> map == null ? clear : keysAndMaps.apply(map), segment.durationMs())) {
            return fragments == 1 && mostFragments == 1 ? Sign.NONE : Sign.SHORT;
        }
        mostFragments = Math.max(mostFragments, fragments);
        return Sign.NONE;
    }
}
