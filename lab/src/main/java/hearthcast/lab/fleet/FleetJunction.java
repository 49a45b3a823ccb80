package hearthcast.lab.fleet;

import hearthcast.lab.rig.Overlay;
import hearthcast.lab.rig.Plan;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Has all of a fleet's lanes share one bundle for each fleet of another host, since among a hundred hosts two lanes seldom have
 * two packets for each other at once. It always goes to the same lane there, which passes the packets on.
 */
final class FleetJunction implements Tunnel.Junction {
    private final Plan plan;
    private final Overlay overlay;
    private final Map<Integer, Tunnel.Bundle> byFleet = new ConcurrentHashMap<>();
    private final AtomicReferenceArray<@Nullable Tunnel> tunnels = new AtomicReferenceArray<>(Overlay.MOST_LANES);

    FleetJunction(Plan plan, Overlay overlay) {
        this.plan = plan;
        this.overlay = overlay;
    }

    void add(int lane, Tunnel tunnel) {
        tunnels.set(lane, tunnel);
    }

    /** A host whose fleets have fewer lanes than this one's has to pass some packets on through its sockets. */
    @Override
    public Tunnel.Bundle bundleFor(long socket, long to) {
        int host = overlay.hostOf(to);
        return host == plan.hostIndex()
                ? new Tunnel.Bundle(socket)
                : byFleet.computeIfAbsent(
                        host * Overlay.MOST_LANES + Overlay.laneOf(to) / plan.lanes(), _ -> new Tunnel.Bundle(socket));
    }

    @Override
    public @Nullable Tunnel tunnelOf(long to) {
        return tunnels.get(Overlay.laneOf(to));
    }
}
