package hearthcast.publisher.parts;

import hearthcast.origin.format.CmafChunks;
import hearthcast.origin.format.CmafChunks.Fragment;
import hearthcast.publisher.parts.PartSource.Made;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a segment's chunks into parts. Packagers make a chunk of every frame, and each part costs a manifest and a lease at
 * every hop. Parts end at even fractions of the segment, so all rungs have as many, whatever their frame rates.
 */
final class PartCutter {
    /** Each part adds its length to the delay, and relays were sized for two a second. */
    private static final int USUAL_US = 500_000;

    /** A longer chunk is a part by itself. */
    private static final int LONGEST_GATHERED_US = USUAL_US * 3 / 5;

    private record Cut(int end, long ticks, boolean isIndependent) {}

    private final CmafChunks fragments;
    private final long timescale;
    private final long expectedUs;
    private final int stepUs;
    private final PartSource.Sink sink;
    private long ticks;
    private long dueUs;
    /** Where the last part that was given ends. */
    private Cut given = new Cut(0, 0, false);
    /** One that is probably the last, and waits a moment for the end so that it can say so. */
    private @Nullable Cut held;
    /** Of the chunks since the last cut. */
    private @Nullable Fragment first;

    /** @param expectedUs how long the segment should last */
    PartCutter(CmafChunks fragments, long expectedUs, PartSource.Sink sink) {
        this.fragments = fragments;
        this.timescale = fragments.timescale();
        this.expectedUs = expectedUs;
        this.stepUs = targetUs(expectedUs, 0);
        this.sink = sink;
        dueUs = stepUs;
    }

    /** @param chunkUs 0 if unknown */
    static int targetUs(long segmentUs, long chunkUs) {
        long stepUs = segmentUs / Math.max(1, Math.round((double) segmentUs / USUAL_US));
        return Math.clamp(chunkUs > LONGEST_GATHERED_US ? chunkUs : stepUs, 1, Integer.MAX_VALUE);
    }

    /** Gives the parts that the bytes so far complete. */
    void cut() throws IOException {
        for (Fragment chunk = fragments.next(); chunk != null; chunk = fragments.next()) {
            first = first == null ? chunk : first;
            ticks += chunk.ticks();
            long atUs = micros(ticks);
            long chunkUs = micros(chunk.ticks());
            boolean isNearEnd = Math.abs(atUs - expectedUs) < stepUs / 4;
            if (held != null && !isNearEnd) {
                give(held, false);
            }
            if (held == null && (chunkUs > LONGEST_GATHERED_US || atUs + chunkUs / 2 >= dueUs)) {
                dueUs = ((atUs + chunkUs / 2) / stepUs + 1) * stepUs;
                held = new Cut(chunk.end(), ticks, first.isIndependent());
                first = null;
                if (!isNearEnd) {
                    give(held, false);
                }
            }
        }
    }

    /** The source says that the segment has ended. Proxies say that too when an encoder dies, so a short one is left open. */
    void finish() throws IOException {
        if (fragments.isCutShort() || isShort()) {
            throw new IOException("a segment ended early");
        }
        boolean isIndependent = held != null ? held.isIndependent : first != null && first.isIndependent();
        give(new Cut(fragments.size(), ticks, isIndependent), true);
    }

    /** Whether the chunks so far are clearly less than the segment should be. */
    boolean isShort() {
        return micros(ticks) < expectedUs - stepUs / 4;
    }

    /** Of the chunks so far, in ticks of which a second has so many. */
    long length(long perSecond) {
        return Math.round((double) ticks * (double) perSecond / (double) timescale);
    }

    private void give(Cut cut, boolean isLast) throws IOException {
        int durationUs = Math.clamp(micros(cut.ticks) - micros(given.ticks), 0, Integer.MAX_VALUE);
        sink.accept(new Made(fragments.copy(given.end, cut.end), durationUs, cut.isIndependent, isLast));
        given = cut;
        held = null;
    }

    private long micros(long some) {
        return Math.round(1e6 * (double) some / (double) timescale);
    }
}
