package hearthcast.core.scheduler;

import hearthcast.protocol.message.Router;

/**
 * What one shard thinks of a box.
 *
 * @param lending whether it has joined and is beating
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
        double stays,
        Router router,
        boolean ipv6) {
    static final BoxReport UNKNOWN =
            new BoxReport(false, false, false, 0, 0, 0, 0, 0, 0, Router.PORT_RESTRICTED, false);
}
