package hearthcast.core.scheduler;

/**
 * What one shard thinks of a box.
 *
 * @param lending whether its term has room for a lease
 * @param doubted whether it has failed a viewer, or missed a roll call, and not been heard from since
 * @param trust from 0 to 1; below a tenth the box gets no work
 * @param stays the predicted chance that it stays online for another minute
 */
public record BoxReport(
        boolean known,
        boolean lending,
        boolean doubted,
        int slots,
        int leased,
        int shelves,
        long measuredBytesPerS,
        double trust,
        double stays) {
    static final BoxReport UNKNOWN = new BoxReport(false, false, false, 0, 0, 0, 0, 0, 0);
}
