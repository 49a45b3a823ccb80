package hearthcast.server.ledger;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Statement;
import hearthcast.protocol.auth.HomeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps the accounts that {@code bench ledger} invents out of any export that has a real box. They stay in a ledger for good. */
public final class BenchAccounts {
    /** The last there can be. */
    public static final int REGION = 255;

    private final ClusterSpec spec;
    private boolean hasRealBox;
    private long invented;

    public BenchAccounts(ClusterSpec spec) {
        this.spec = spec;
    }

    public static boolean isRegionFree(ClusterSpec spec) {
        return spec.regions().size() <= REGION;
    }

    /** Puts a pass of its own before these, which then get only the rows that count. */
    public List<Consumer<Statement>> passes(List<Consumer<Statement>> others) {
        List<Consumer<Statement>> all = new ArrayList<>();
        all.add(row -> {
            hasRealBox |= row.credit().receipts() > 0 && !isInvented(row.credit());
            invented += row.credit().receipts() > 0 && isInvented(row.credit()) ? 1 : 0;
        });
        others.forEach(pass -> all.add(row -> {
            if (!hasRealBox || !isInvented(row.credit())) {
                pass.accept(row);
            }
        }));
        return all;
    }

    public long leftOut() {
        return hasRealBox ? invented : 0;
    }

    private boolean isInvented(Earned row) {
        return HomeId.region(row.box()) == REGION && isRegionFree(spec);
    }
}
