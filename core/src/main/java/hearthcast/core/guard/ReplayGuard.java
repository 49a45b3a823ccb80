package hearthcast.core.guard;

/**
 * Refuses an ask or a ticket that has been seen before. It keeps each home's highest number and a window of those just below. A
 * sweep forgets the homes that were silent since the last one, which takes two to four minutes. An ask replayed later
 * than that costs a few grants, which only the home itself could use, and a pass is over by then.
 */
public final class ReplayGuard {
    public enum Verdict {
        NEW,
        REPEATED,
        TOO_OLD
    }

    private static final int WINDOW = 16;
    private static final long MOST_NUMBER = (1L << (Long.SIZE - 1 - WINDOW)) - 1;

    /** Set on a home's state by a sweep, and cleared by its next ask. */
    private static final long SILENT = Long.MIN_VALUE;

    private static final long SWEEP_EVERY_US = 120_000_000 / HomeTable.PARTS;
    private static final int MOST_HOMES_PER_PART = (1 << 23) / HomeTable.PARTS;

    private final HomeTable states;
    private int swept;
    private long sweptUs;

    public ReplayGuard(long salt) {
        states = new HomeTable(salt);
    }

    public Verdict admit(long home, long number) {
        if (number <= 0 || number > MOST_NUMBER) {
            return Verdict.REPEATED;
        }
        long state = states.get(home) & ~SILENT;
        long highest = state >>> WINDOW;
        long seen = state & ((1 << WINDOW) - 1);
        if (number > highest) {
            seen = (number - highest < WINDOW ? seen << (number - highest) : 0) & ((1 << WINDOW) - 1) | 1;
            highest = number;
        } else if (highest - number >= WINDOW) {
            return Verdict.TOO_OLD;
        } else if ((seen >>> (highest - number) & 1) != 0) {
            return Verdict.REPEATED;
        } else {
            seen |= 1L << (highest - number);
        }
        int part = states.partOf(home);
        while (states.size(part) >= MOST_HOMES_PER_PART) {
            sweep(part);
        }
        states.put(home, highest << WINDOW | seen);
        return Verdict.NEW;
    }

    public long peek(long home) {
        return states.peek(home);
    }

    public long highest(long home) {
        return (states.get(home) & ~SILENT) >>> WINDOW;
    }

    public void onTick(long nowUs) {
        if (nowUs - sweptUs >= SWEEP_EVERY_US) {
            sweptUs = nowUs;
            swept = (swept + 1) % HomeTable.PARTS;
            sweep(swept);
        }
    }

    private void sweep(int part) {
        states.update(part, state -> (state & SILENT) != 0 ? 0 : state | SILENT);
    }
}
