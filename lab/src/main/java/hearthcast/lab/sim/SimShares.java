package hearthcast.lab.sim;

import hearthcast.client.directory.CapSplit;
import hearthcast.core.cap.CapTable;
import hearthcast.core.cap.Reservations;
import hearthcast.core.cap.ShareLease;
import hearthcast.core.cap.ShareWarden;
import hearthcast.lab.sim.net.Incarnation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Divides the cap among origins, by the product's split, leases and warden under every policy. Control's replicas and
 * the witnesses always have the newest directory, and an origin gets it from any that it reaches. It acts between windows.
 */
final class SimShares {
    private static final long TICK_US = 250_000;

    private record Version(long number, CapTable<SimServer> table) {}

    private record Holder(Incarnation process, ShareLease<SimServer> lease, Reservations reservations) {}

    private final Studio studio;
    private final List<SimServer> origins;
    private final Quorum control;
    private final List<SimServer> witnesses;
    private final SplittableRandom random;
    private final Map<Integer, Holder> holders = new TreeMap<>();
    private final Map<SimServer, ShareWarden<SimServer>> wardens = new HashMap<>();

    /** What each origin has on its disk. */
    private final List<Version> stored;

    private CapSplit split;
    private Version newest;

    SimShares(Studio studio, List<SimServer> origins, Quorum control, List<SimServer> witnesses) {
        this.studio = studio;
        this.origins = origins;
        this.control = control;
        this.witnesses = witnesses;
        random = new SplittableRandom(studio.world.scenario().seed());
        split = CapSplit.NONE.change(studio.world.capBytesPerS(), origins.size(), 1);
        for (int origin = 0; origin < origins.size(); origin++) {
            split = split.claim(origin, origins.get(origin).name(), 1).pledge(origin, 1);
        }
        newest = version(1);
        stored = new ArrayList<>(Collections.nCopies(origins.size(), newest));
        // A lone origin is its own quorum, so its lease never changes.
        if (origins.size() > 1) {
            studio.lanes.every(TICK_US, this::tick);
        }
    }

    /** For an origin's new process. */
    ShareLease<SimServer> lease(int origin, Incarnation process) {
        return new ShareLease<>(origin, stored.get(origin).table, process.nowUs());
    }

    /** Renews the lease for as long as the process runs. */
    void keep(int origin, Incarnation process, ShareLease<SimServer> lease, Reservations reservations) {
        lease.lend(true, process.nowUs());
        holders.put(origin, new Holder(process, lease, reservations));
    }

    private void tick() {
        holders.forEach((origin, holder) -> {
            if (origins.get(origin).isRunning()) {
                follow(origin, holder);
                holder.lease.poll(holder.process.nowUs()).forEach(renewal -> renew(origin, holder, renewal));
                confirm(origin, holder);
                // A rival's origin never looks at its share.
                holder.reservations.follow();
            }
        });
        if (control.canCommit()) {
            review(control.leader());
        }
    }

    private void follow(int origin, Holder holder) {
        SimServer own = origins.get(origin);
        if (stored.get(origin).number < newest.number
                && (reachesAny(own, control.members()) || reachesAny(own, witnesses))) {
            stored.set(origin, newest);
            holder.lease.follow(newest.table, holder.process.nowUs());
        }
    }

    private void renew(int origin, Holder holder, ShareLease.Renewal<SimServer> renewal) {
        SimServer own = origins.get(origin);
        for (SimServer grantor : renewal.grantors()) {
            send(own, grantor, () -> {
                if (control.members().contains(grantor)) {
                    warden(grantor).onRenewal(origin, renewal.footing(), studio.lanes.nowUs());
                }
                Holder peer = holders.get(origins.indexOf(grantor));
                ShareLease.Leave leave = peer == null
                        ? new ShareLease.Leave(newest.table.grantedBytesPerS(origin), false)
                        : peer.lease.onRenewal(origin, renewal.termsVersion(), renewal.binding(), peer.process.nowUs());
                send(grantor, own, () -> holder.lease.onLeave(renewal, grantor, leave));
            });
        }
    }

    private void confirm(int origin, Holder holder) {
        Version version = stored.get(origin);
        if (version.table.holdings().get(origin).cutInVersion() > 0
                && holder.lease.mayConfirm(holder.process.nowUs())
                && !holder.reservations.isOverdrawn()) {
            send(origins.get(origin), control.leader(), () -> commit(now -> now.confirm(origin, version.number)));
        }
    }

    private void review(SimServer leader) {
        ShareWarden<SimServer> warden = warden(leader);
        ShareWarden.Findings<SimServer> found = warden.poll(newest.table, studio.lanes.nowUs());
        for (ShareWarden.Inquiry<SimServer> inquiry : found.inquiries()) {
            SimServer asked = inquiry.server();
            send(leader, asked, () -> {
                long number = (origins.contains(asked) ? stored.get(origins.indexOf(asked)) : newest).number;
                send(asked, leader, () -> warden.onVersion(inquiry, number));
            });
        }
        if (found.changeShares()) {
            commit(now -> now.review(found.absent(), found.back(), found.expired(), newest.number + 1)
                    .withoutSurpluses(found.lapsed()));
        }
    }

    private ShareWarden<SimServer> warden(SimServer replica) {
        return wardens.computeIfAbsent(replica, _ -> new ShareWarden<>(studio.lanes.nowUs()));
    }

    private void commit(UnaryOperator<CapSplit> command) {
        CapSplit next = command.apply(split);
        if (control.canCommit() && !next.equals(split)) {
            split = next;
            newest = version(newest.number + 1);
        }
    }

    private Version version(long number) {
        Map<Integer, SimServer> byIndex = new TreeMap<>();
        origins.forEach(origin -> byIndex.put(byIndex.size(), origin));
        return new Version(number, split.table(byIndex, control.members(), witnesses));
    }

    private boolean reachesAny(SimServer one, List<SimServer> others) {
        return others.stream().anyMatch(other -> other.isRunning() && connects(one, other));
    }

    private boolean connects(SimServer one, SimServer other) {
        return studio.network.connects(one.machine(), other.machine());
    }

    /** A message waits for a frozen process, and is lost on a dead one. */
    private void send(SimServer from, SimServer to, Runnable task) {
        Incarnation process = to.machine().running();
        if (process != null && connects(from, to)) {
            long delayUs = studio.world.scenario().network().schedulerRttUs() / 2
                    + studio.network.drawLateUs(from.machine(), to.machine(), random);
            studio.lanes.at(studio.lanes.nowUs() + delayUs, () -> process.call(task));
        }
    }
}
