package hearthcast.lab.rig;

import hearthcast.lab.scenario.Event.Side;
import java.util.List;
import java.util.Set;

/**
 * What a host's supervisor tells the processes under it.
 *
 * @param zeroNs the {@link System#nanoTime} of the scenario's time 0, which one machine's processes share
 */
public record Bulletin(Phase phase, long zeroNs, List<Cut> cuts) {
    public static final Bulletin PREPARING = new Bulletin(Phase.PREPARING, 0, List.of());

    public enum Phase {
        /** Time 0 is not known yet. */
        PREPARING,
        RUNNING,
        /** Fleets are to close their records and end. */
        FINISHED
    }

    /** One partition in force: a server's datagram addresses, and who cannot reach them. */
    public record Cut(List<Long> addresses, Set<Side> from) {}

    public boolean isCut(long address, Side side) {
        for (int i = 0; i < cuts.size(); i++) {
            if (cuts.get(i).from.contains(side) && cuts.get(i).addresses.contains(address)) {
                return true;
            }
        }
        return false;
    }

    /** True time since the start. */
    public long nowUs() {
        return Math.floorDiv(System.nanoTime() - zeroNs, 1_000);
    }
}
