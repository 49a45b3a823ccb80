package hearthcast.client.directory;

import hearthcast.core.cap.CapTable;
import hearthcast.core.cap.ShareLease;
import hearthcast.core.cap.ShareWarden;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The product's split, leases and warden on servers in virtual time. Control's log is one list, which its replicas apply
 * late. After every step it checks that the origins together may not send more than the cap.
 */
final class LeaseWorld {
    static final long CAP = 1_200_000;
    private static final long TICK_US = 100_000;
    private static final long ELECTION_US = 5_000_000;

    private record Version(CapSplit split, CapTable<Host> table) {}

    private record Event(long atUs, long order, Runnable task) {}

    final class Host {
        final int origin;
        private final double rate = 1 + (random.nextBoolean() ? 1e-3 : -1e-3);
        private final long bootUs = random.nextInt(1 << 30);
        final Set<Host> deafTo = new HashSet<>();
        boolean up = true;
        boolean lends = true;

        /** Until then it takes no newer directory, though it answers. */
        long lagsUntilUs;

        long pausedUntilUs;
        int version = 1;
        private boolean heardControl;
        private @Nullable ShareLease<Host> lease;
        private @Nullable ShareWarden<Host> warden;

        private Host(int origin) {
            this.origin = origin;
            hosts.add(this);
        }

        void crash() {
            up = false;
            heardControl = false;
            lease = null;
            warden = null;
        }

        long bytesPerS() {
            return lease == null ? 0 : lease.bytesPerS(clockUs());
        }

        private ShareWarden<Host> warden() {
            if (warden == null) {
                warden = new ShareWarden<>(clockUs());
            }
            return warden;
        }

        private long clockUs() {
            return bootUs + (long) ((double) nowUs * rate);
        }

        private boolean runs() {
            return up && nowUs >= pausedUntilUs;
        }

        private boolean reaches(Host other) {
            return runs() && other.runs() && !deafTo.contains(other) && !other.deafTo.contains(this);
        }

        private boolean findsMost(List<Host> of, Predicate<Host> so) {
            return 2 * of.stream().filter(this::reaches).filter(so).count() > of.size();
        }

        private CapTable<Host> table() {
            return log.get(version).table;
        }

        private void adopt(int newer) {
            if (newer > version) {
                version = newer;
                if (lease != null) {
                    lease.follow(table(), clockUs());
                }
            }
        }
    }

    final Random random;
    final List<Host> hosts = new ArrayList<>();
    final List<Host> controls;
    final List<Host> witnesses = new ArrayList<>();
    final Map<Integer, Host> origins = new TreeMap<>();
    long nowUs;
    long questions;

    /** By index. An origin of 0.5.0 pledges without one. */
    IntPredicate claimsSeat = _ -> true;

    /** Of messages, those that are lost, and as many again that take seconds. */
    double loss;

    private final long seed;
    private final List<Version> log = new ArrayList<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
    private long sent;
    private Host leader;

    /** The cap, or an earlier one until control says that a cut is in force. */
    private long promised = CAP;

    LeaseWorld(long seed, int count) {
        this.seed = seed;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        controls = Stream.generate(() -> new Host(-1)).limit(3).toList();
        leader = controls.getFirst();
        Stream.generate(() -> new Host(-1)).limit(5).forEach(witnesses::add);
        for (int origin = 0; origin < count; origin++) {
            origins.put(origin, new Host(origin));
        }
        append(CapSplit.NONE);
        append(CapSplit.NONE.change(CAP, count, 1));
    }

    CapSplit split() {
        return log.getLast().split;
    }

    Host origin(int index) {
        return hosts.reversed().stream()
                .filter(host -> host.origin == index)
                .findFirst()
                .orElseThrow();
    }

    /** A paused origin counts, since it could wake at any moment. */
    double usableShare() {
        return (double) usable() / (double) split().bytesPerS();
    }

    void setCap(long bytesPerS) {
        commit((split, version) -> split.change(bytesPerS, origins.keySet(), version));
    }

    void add(int index) {
        origins.put(index, new Host(index));
        setCap(split().bytesPerS());
    }

    void retire(int index) {
        origins.remove(index);
        setCap(split().bytesPerS());
    }

    void stopRetired() {
        hosts.stream()
                .filter(host -> host.origin >= 0 && !origins.containsValue(host))
                .toList()
                .forEach(this::destroy);
        commit((split, _) -> split.withRetiredStopped());
    }

    void move(int index) {
        destroy(origin(index));
        origins.put(index, new Host(index));
        commit((split, version) -> split.move(index, version).change(split.bytesPerS(), origins.keySet(), version));
    }

    /** The one that it replaces runs on. */
    void replaceWitness(int place) {
        witnesses.set(place, new Host(-1));
        commit(CapSplit::withOtherGrantors);
    }

    void cutOff(List<Host> side) {
        for (Host other : hosts) {
            if (!side.contains(other)) {
                other.deafTo.addAll(side);
                side.forEach(host -> host.deafTo.add(other));
            }
        }
    }

    void mend() {
        for (Host host : hosts) {
            host.deafTo.clear();
            host.up = true;
        }
    }

    boolean canCommit() {
        return leader.findsMost(controls, _ -> true);
    }

    void run(double seconds) {
        for (long endUs = nowUs + (long) (seconds * 1e6); nowUs < endUs; ) {
            long tickUs = nowUs + TICK_US;
            while (!events.isEmpty() && events.element().atUs <= tickUs) {
                Event event = events.remove();
                nowUs = event.atUs;
                event.task.run();
            }
            nowUs = tickUs;
            if (!canCommit() && nowUs % ELECTION_US == 0) {
                leader = controls.get((controls.indexOf(leader) + 1) % controls.size());
            }
            for (Host host : hosts) {
                if (host.runs()) {
                    tick(host);
                }
            }
            if (usable() > promised) {
                throw new AssertionError(
                        "seed %d at %d us: %d of %d under %s".formatted(seed, nowUs, usable(), promised, split()));
            }
        }
    }

    private long usable() {
        return hosts.stream().mapToLong(Host::bytesPerS).sum();
    }

    private void tick(Host host) {
        if (random.nextInt(3) == 0 && nowUs >= host.lagsUntilUs) {
            followDirectory(host);
        }
        if (host.equals(leader) && nowUs % (5 * TICK_US) == 0 && host.heardControl) {
            review(host);
        }
        ShareLease<Host> lease = host.lease;
        if (lease != null) {
            lease.lend(host.lends, host.clockUs());
            lease.poll(host.clockUs()).forEach(renewal -> renew(host, lease, renewal));
            if (random.nextInt(10) == 0 && lease.mayConfirm(host.clockUs())) {
                confirm(host);
            }
        } else if (host.equals(host.table().origins().get(host.origin))
                && (host.heardControl
                        || host.findsMost(
                                host.table().witnesses(), each -> each.heardControl && each.version <= host.version))) {
            host.lease = new ShareLease<>(host.origin, host.table(), host.clockUs());
        }
    }

    /** A control replica that loses its quorum goes on granting, which is worse than the product's. */
    private void followDirectory(Host host) {
        Host peer = hosts.get(random.nextInt(hosts.size()));
        if (host.reaches(leader) && canCommit()) {
            host.adopt(log.size() - 1);
            host.heardControl = true;
        } else if (host.reaches(peer) && random.nextInt(4) == 0) {
            host.adopt(peer.version);
        }
    }

    private void renew(Host host, ShareLease<Host> lease, ShareLease.Renewal<Host> renewal) {
        for (Host grantor : renewal.grantors()) {
            questions++;
            send(host, grantor, () -> {
                int origin = host.equals(grantor.table().origins().get(host.origin)) ? host.origin : -1;
                if (controls.contains(grantor)) {
                    grantor.warden().onRenewal(origin, renewal.footing(), grantor.clockUs());
                }
                if (grantor.lease != null || (grantor.origin < 0 && grantor.heardControl)) {
                    ShareLease.Leave leave = grantor.lease != null
                            ? grantor.lease.onRenewal(
                                    origin, renewal.termsVersion(), renewal.binding(), grantor.clockUs())
                            : new ShareLease.Leave(grantor.table().grantedBytesPerS(origin), false);
                    send(grantor, host, () -> lease.onLeave(renewal, grantor, leave));
                }
            });
        }
    }

    private void confirm(Host host) {
        int version = host.version;
        boolean pledges = host.table().awaitsPledge(host.origin);
        boolean confirms = host.table().holdings().get(host.origin).cutInVersion() > 0;
        if ((pledges || confirms)
                && host.findsMost(host.table().witnesses(), each -> each.heardControl && each.version >= version)) {
            send(host, leader, () -> {
                if (canCommit()) {
                    commit((split, next) -> pledges
                            ? (claimsSeat.test(host.origin) ? split.claim(host.origin, "its seat", next) : split)
                                    .pledge(host.origin, version)
                            : split.confirm(host.origin, version));
                }
            });
        }
    }

    private void review(Host control) {
        ShareWarden<Host> warden = control.warden();
        ShareWarden.Findings<Host> found = warden.poll(control.table(), control.clockUs());
        for (ShareWarden.Inquiry<Host> inquiry : found.inquiries()) {
            Host asked = inquiry.server();
            questions++;
            send(control, asked, () -> {
                int version = asked.heardControl ? asked.version : -1;
                send(asked, control, () -> warden.onVersion(inquiry, version));
            });
        }
        if (found.changeShares()) {
            send(control, control, () -> {
                if (canCommit()) {
                    commit((split, version) -> split.review(found.absent(), found.back(), found.expired(), version)
                            .withoutSurpluses(found.lapsed()));
                }
            });
        }
    }

    private void send(Host from, Host to, Runnable task) {
        if (random.nextDouble() >= loss && !to.deafTo.contains(from)) {
            deliver(to, nowUs + random.nextInt(random.nextDouble() < loss ? 15_000_000 : 40_000), task);
        }
    }

    private void deliver(Host to, long atUs, Runnable task) {
        events.add(new Event(atUs, sent++, () -> {
            if (to.runs()) {
                task.run();
            } else if (to.up) {
                deliver(to, to.pausedUntilUs, task);
            }
        }));
    }

    private void destroy(Host host) {
        host.crash();
        hosts.remove(host);
    }

    private void commit(BiFunction<CapSplit, Long, CapSplit> command) {
        CapSplit next = command.apply(split(), (long) log.size());
        if (!next.equals(split())) {
            append(next);
        }
    }

    private void append(CapSplit split) {
        log.add(new Version(split, split.table(new TreeMap<>(origins), controls, List.copyOf(witnesses))));
        promised = split.mayBePassed() ? Math.max(promised, split.bytesPerS()) : split.bytesPerS();
    }
}
