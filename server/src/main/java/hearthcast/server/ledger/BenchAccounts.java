package hearthcast.server.ledger;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.core.ledger.Earned;
import hearthcast.protocol.auth.HomeId;
import java.util.List;

/** Keeps the accounts that {@code bench ledger} invents out of any export that has a real box. They stay in a ledger for good. */
public final class BenchAccounts {
    /** The last there can be. */
    public static final int REGION = 255;

    private final ClusterSpec spec;
    private boolean hasRealBox;
    private long leftOut;

    public BenchAccounts(ClusterSpec spec) {
        this.spec = spec;
    }

    public static boolean isRegionFree(ClusterSpec spec) {
        return spec.regions().size() <= REGION;
    }

    /** Each has to be given all rows, one after the other. The second hands on those that count. */
    public List<Payouts.Pass> passes(Payouts.Pass rows) {
        return List.of((row, _) -> hasRealBox |= !isInvented(row), (row, ceilingBytes) -> {
            if (hasRealBox && isInvented(row)) {
                leftOut++;
            } else {
                rows.accept(row, ceilingBytes);
            }
        });
    }

    public long leftOut() {
        return leftOut;
    }

    private boolean isInvented(Earned row) {
        return HomeId.region(row.box()) == REGION && isRegionFree(spec);
    }
}
