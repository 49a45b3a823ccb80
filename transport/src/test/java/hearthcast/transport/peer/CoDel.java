package hearthcast.transport.peer;

/** Decides what a queue drops, by RFC 8289. */
final class CoDel {
    private static final int TARGET_US = 5_000;
    private static final int INTERVAL_US = 100_000;

    private long aboveUntilUs;
    private long nextDropUs;
    private int count;
    private int lastCount;
    private boolean dropping;

    boolean drops(long waitedUs, long leavesUs) {
        aboveUntilUs = waitedUs < TARGET_US ? 0 : aboveUntilUs == 0 ? leavesUs + INTERVAL_US : aboveUntilUs;
        boolean standing = aboveUntilUs != 0 && leavesUs >= aboveUntilUs;
        dropping &= standing;
        if (!standing || (dropping && leavesUs < nextDropUs)) {
            return false;
        } else if (dropping) {
            count++;
        } else {
            count = leavesUs - nextDropUs < 16 * INTERVAL_US ? Math.max(1, count - lastCount) : 1;
            lastCount = count;
            nextDropUs = leavesUs;
            dropping = true;
        }
        nextDropUs += (long) (INTERVAL_US / Math.sqrt(count));
        return true;
    }
}
