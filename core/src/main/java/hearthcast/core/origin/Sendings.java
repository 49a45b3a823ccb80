package hearthcast.core.origin;

import hearthcast.protocol.Counters;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Honoured;
import hearthcast.protocol.transfer.Source;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * An origin's short queue, in which a higher level cuts off a lower. The transport sends in that order, and the queue is
 * reckoned to drain at the origin's rate. This only decides who waits: the cap is kept by the {@link EgressLimiter}.
 */
final class Sendings {
    /** The highest level waits this long at most, and each lower one a step less. Its holder can then still try elsewhere. */
    private static final double LONGEST_WAIT_S = 0.4;

    /** No transfer holds a connection for longer. */
    private static final long LONGEST_US = 15_000_000;

    private static final Merit[] LEVELS = Merit.values();

    private final Counters<OriginCounter> counters;

    private final List<SequencedSet<Sending>> byLevel = new ArrayList<>();
    private final double[] backlogBytes = new double[LEVELS.length];
    private final SequencedSet<Sending> open = new LinkedHashSet<>();
    private long drainedUs;

    Sendings(Counters<OriginCounter> counters) {
        this.counters = counters;
        for (int level = 0; level < LEVELS.length; level++) {
            byLevel.add(new LinkedHashSet<>());
        }
    }

    /** Makes room for a transfer at this level, or returns false if it would wait too long. */
    boolean admit(Merit level, long bytesPerS, long nowUs) {
        drain(bytesPerS, nowUs);
        double mostBytes = (double) bytesPerS * LONGEST_WAIT_S;
        if (bytesPerS == 0 || backlogFrom(level.ordinal()) > mostBytes * (level.ordinal() + 1) / LEVELS.length) {
            return false;
        }
        for (int lower = 0; lower < level.ordinal(); lower++) {
            while (!byLevel.get(lower).isEmpty() && backlogFrom(0) > mostBytes) {
                cutOff(byLevel.get(lower).getLast());
            }
        }
        return true;
    }

    /** At most one of the two tasks runs, once. */
    Source.Upload add(Merit level, double bytes, Runnable cutOff, Runnable missing, long nowUs) {
        Sending sending = new Sending(level.ordinal(), bytes, cutOff, missing, nowUs);

        byLevel.get(sending.level).add(sending);
        open.add(sending);
        backlogBytes[sending.level] += bytes;
        return sending;
    }

    void onTick(long bytesPerS, long nowUs) {
        drain(bytesPerS, nowUs);
        while (!open.isEmpty() && nowUs - open.getFirst().sinceUs >= LONGEST_US) {
            cutOff(open.getFirst());
        }
    }

    private void drain(long bytesPerS, long nowUs) {
        double sent = (double) (nowUs - drainedUs) * (double) bytesPerS / 1e6;
        drainedUs = nowUs;
        for (int level = LEVELS.length - 1; level >= 0 && sent > 0; level--) {
            while (!byLevel.get(level).isEmpty() && sent > 0) {
                Sending oldest = byLevel.get(level).getFirst();
                double taken = Math.min(sent, oldest.leftBytes);
                sent -= taken;
                oldest.leftBytes -= taken;
                backlogBytes[level] -= taken;
                if (oldest.leftBytes == 0) {
                    oldest.leave();
                }
            }
        }
    }

    private double backlogFrom(int level) {
        double bytes = 0;
        for (int each = level; each < LEVELS.length; each++) {
            bytes += byLevel.get(each).isEmpty() ? 0 : backlogBytes[each];
        }
        return bytes;
    }

    private void cutOff(Sending sending) {
        if (sending.cutOff()) {
            counters.increment(OriginCounter.UPLOADS_CUT_OFF);
        }
    }

    private final class Sending extends Honoured {
        final int level;
        final long sinceUs;
        double leftBytes;
        private final Runnable missing;

        Sending(int level, double bytes, Runnable cutOff, Runnable missing, long nowUs) {
            super(cutOff);
            this.missing = missing;
            this.level = level;
            leftBytes = bytes;
            sinceUs = nowUs;
        }

        @Override
        public int level() {
            return level;
        }

        @Override
        public void onMissing() {
            if (open.contains(this)) {
                end(Proof.NONE);
                missing.run();
            }
        }

        void leave() {
            backlogBytes[level] -= leftBytes;
            leftBytes = 0;
            byLevel.get(level).remove(this);
        }

        @Override
        protected void onEnd() {
            leave();
            open.remove(this);
        }
    }
}
