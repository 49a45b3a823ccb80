package hearthcast.core.scheduler;

import hearthcast.core.isp.Locality;
import hearthcast.protocol.message.Router;
import java.util.Optional;

/**
 * What one shard thinks of a box.
 *
 * @param lending whether it has joined and is beating
 * @param doubted whether it has failed a viewer, or missed a roll call, and not been heard from since
 * @param trust from 0 to 1; below a tenth the box gets no work
 * @param stays the predicted chance that it stays online for another minute
 * @param locality empty while there is no table of ISPs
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
        boolean ipv6,
        Optional<Locality> locality) {
    static final BoxReport UNKNOWN =
            new BoxReport(false, false, false, 0, 0, 0, 0, 0, 0, Router.PORT_RESTRICTED, false, Optional.empty());
}
