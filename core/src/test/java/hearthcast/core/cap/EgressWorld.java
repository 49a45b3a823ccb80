package hearthcast.core.cap;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.cap.Quota.Grant;
import hearthcast.core.cap.Quota.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Senders and origins in virtual time, which checks every second against the cap. Origins send all that they may. Control moves
 * their shares by the rules of leases: only after a confirmation, or once a lease has been outlasted.
 */
final class EgressWorld {
    static final long STEP_US = 10_000;
    static final long CAP = 1_000_000;
    private static final int STEPS_PER_S = 100;
    private static final long SETTLES_US = 1_500_000;

    record Version(int number, long cap, long[] shares, Floors floors) {}

    private record Delivery(long atUs, Host to, Runnable action) {}

    abstract class Host {
        final long id;
        final double pace = 1 + random.nextDouble(-1e-3, 1e-3);
        boolean isUp;
        boolean hearsControl = true;
        long pausedUntilUs;
        long clockLeadUs;
        Version version;
        long adoptedUs;
        int settledVersion;
        long sentBytes;

        Host(long id) {
            this.id = id;
        }

        long clockUs() {
            return clockLeadUs + (long) ((double) nowUs * pace);
        }

        boolean runs() {
            return isUp && version != null && nowUs >= pausedUntilUs;
        }

        /** With no memory, and no directory until it hears control. */
        void restart() {
            isUp = true;
            version = null;
            clockLeadUs = random.nextBoolean() ? clockLeadUs : random.nextLong(1L << 40);
        }

        abstract void begin();

        abstract void step(boolean isTick);
    }

    final class Sender extends Host {
        Quota quota;
        long demandBytesPerS = 5_000;
        int datagramBytes = 200;
        double owedBytes;
        int waitingBytes;

        Sender(long id) {
            super(id);
        }

        @Override
        void begin() {
            quota = new Quota(this::clockUs, random.nextLong());
            waitingBytes = 0;
        }

        @Override
        void step(boolean isTick) {
            owedBytes =
                    Math.min(owedBytes + (double) demandBytesPerS / STEPS_PER_S, demandBytesPerS / 4.0 + datagramBytes);
            for (; owedBytes >= datagramBytes && quota.tryTake(datagramBytes); owedBytes -= datagramBytes) {
                send(this, datagramBytes);
            }
            quota.endWait(waitingBytes, true);
            waitingBytes = (int) owedBytes / datagramBytes * datagramBytes;
            quota.beginWait(waitingBytes);
            if (isTick || waitingBytes > 0) {
                List<Long> listed = origins.stream().map(origin -> origin.id).toList();
                long floor = version.floors.bySender().get(id);
                for (Request request : quota.poll(new Quota.Standing(id, floor, listed))) {
                    Origin origin = origins.get((int) request.origin());
                    post(this, origin, () -> origin.answer(this, request));
                }
            }
        }
    }

    final class Origin extends Host implements Reservations.Share {
        Reservations reservations;
        long contentBytesPerS;
        long renewedUs = -ShareLease.OUTLASTED_US;
        long leasedUntilUs;
        long held;
        boolean seemsBusy = true;

        Origin(long id) {
            super(id);
        }

        @Override
        void begin() {
            leasedUntilUs = 0;
            contentBytesPerS = 0;
            reservations = new Reservations(this::clockUs, random.nextLong(), this);
        }

        @Override
        void step(boolean isTick) {
            if (isTick) {
                reservations.onDemand(seemsBusy ? CAP : 0);
                reservations.follow();
            }
            send(this, Math.min(contentBytesPerS, bytesPerS()) / STEPS_PER_S);
        }

        void answer(Sender sender, Request request) {
            Grant grant = reservations.onRequest(request);
            post(this, sender, () -> sender.quota.onGrant(grant));
        }

        @Override
        public Floors floors() {
            return version.floors;
        }

        @Override
        public long bytesPerS() {
            return nowUs < leasedUntilUs ? version.shares[(int) id] : 0;
        }

        @Override
        public long lastingBytesPerS() {
            return nowUs + Quota.TERM_US < leasedUntilUs ? bytesPerS() : 0;
        }

        @Override
        public void limitContent(long bytesPerS) {
            contentBytesPerS = bytesPerS;
        }
    }

    final Random random;
    final List<Origin> origins;
    final List<Sender> senders;
    final List<Host> hosts;

    /** Each is a pair of hosts, of which the second does not hear the first. */
    final Set<List<Host>> cuts = new HashSet<>();

    double loss;
    long mostDelayUs = 20_000;
    long nowUs;
    long cap = CAP;

    private final long seed;
    private final double floorsPart;
    private final List<Version> versions = new ArrayList<>();
    private final PriorityQueue<Delivery> network = new PriorityQueue<>(Comparator.comparingLong(Delivery::atUs));
    private final long[] sent = new long[STEPS_PER_S];
    private final long[] allowed = new long[STEPS_PER_S];
    private int step;

    EgressWorld(long seed, int originCount, int senderCount, double floorsPart) {
        this.seed = seed;
        this.floorsPart = floorsPart;
        random = new Random(seed);
        origins = LongStream.range(0, originCount).mapToObj(Origin::new).toList();
        senders = LongStream.range(100, 100 + senderCount).mapToObj(Sender::new).toList();
        hosts = Stream.<Host>concat(origins.stream(), senders.stream()).toList();
        versions.add(new Version(0, cap, new long[originCount], floors()));
        hosts.forEach(Host::restart);
    }

    void run(double seconds) {
        for (long untilUs = nowUs + (long) (seconds * 1e6); nowUs < untilUs; nowUs += STEP_US, step++) {
            sent[step % STEPS_PER_S] = 0;
            boolean isTick = step % (Quota.TICK_US / STEP_US) == 0;
            if (isTick) {
                moveShares();
                hosts.stream()
                        .filter(host -> host.isUp && nowUs >= host.pausedUntilUs)
                        .forEach(this::follow);
            }
            deliver();
            for (Host host : hosts) {
                if (host.runs()) {
                    // One that wakes from a pause has a timer that is overdue.
                    host.step(isTick || nowUs - host.pausedUntilUs < STEP_US);
                }
            }
            check();
        }
    }

    /** What these send a second, over so long. */
    long rateOf(List<? extends Host> some, double seconds) {
        long before = some.stream().mapToLong(host -> host.sentBytes).sum();
        run(seconds);
        return (long) ((double) (some.stream().mapToLong(host -> host.sentBytes).sum() - before) / seconds);
    }

    long floor() {
        return (long) ((double) cap * floorsPart / senders.size());
    }

    void mend() {
        cuts.clear();
        origins.forEach(origin -> origin.seemsBusy = true);
        loss = 0;
        mostDelayUs = 20_000;
        for (Host host : hosts) {
            host.hearsControl = true;
            host.pausedUntilUs = Math.min(host.pausedUntilUs, nowUs);
            if (!host.isUp) {
                host.restart();
            }
        }
    }

    private Floors floors() {
        Map<Long, Long> each = new HashMap<>();
        senders.forEach(sender -> each.put(sender.id, floor()));
        return new Floors(cap, each);
    }

    private void send(Host host, long bytes) {
        host.sentBytes += bytes;
        sent[step % STEPS_PER_S] += bytes;
    }

    private void post(Host from, Host to, Runnable action) {
        for (int copies = random.nextInt(20) == 0 ? 2 : 1; copies > 0; copies--) {
            if (!cuts.contains(List.of(from, to)) && random.nextDouble() >= loss) {
                network.add(new Delivery(nowUs + random.nextLong(mostDelayUs), to, action));
            }
        }
    }

    private void deliver() {
        while (!network.isEmpty() && network.peek().atUs <= nowUs) {
            Delivery due = network.poll();
            if (due.to.runs()) {
                due.action.run();
            } else if (nowUs < due.to.pausedUntilUs) {
                network.add(new Delivery(due.to.pausedUntilUs, due.to, due.action));
            }
        }
    }

    private void follow(Host host) {
        Version newest = versions.getLast();
        if (host.hearsControl && !newest.equals(host.version)) {
            boolean isStarting = host.version == null;
            host.version = newest;
            host.adoptedUs = nowUs;
            if (isStarting) {
                host.begin();
            }
        }
        boolean hasSettled = host.hearsControl && newest.equals(host.version) && nowUs - host.adoptedUs >= SETTLES_US;
        if (host instanceof Origin origin) {
            if (host.hearsControl && (nowUs - origin.renewedUs >= ShareLease.RENEW_US || origin.leasedUntilUs == 0)) {
                origin.renewedUs = nowUs;
                origin.leasedUntilUs = nowUs + ShareLease.LEASE_US;
            }
            hasSettled = hasSettled && !origin.reservations.isOverdrawn();
            origin.held = hasSettled ? newest.shares[(int) origin.id] : origin.held;
        }
        host.settledVersion = hasSettled ? newest.number : host.settledVersion;
    }

    private void moveShares() {
        Version last = versions.getLast();
        List<Origin> present = origins.stream()
                .filter(origin -> nowUs - origin.renewedUs < 3 * ShareLease.RENEW_US)
                .toList();
        long[] shares = last.shares.clone();
        for (Origin origin : origins) {
            if (nowUs - origin.renewedUs >= ShareLease.OUTLASTED_US) {
                origin.held = 0;
                origin.settledVersion = last.number;
            }
        }
        for (Origin origin : origins) {
            long target = present.contains(origin) ? cap / present.size() : 0;
            long free = cap - origins.stream().mapToLong(other -> other.held).sum() + origin.held;
            shares[(int) origin.id] = Math.min(target, Math.max(shares[(int) origin.id], free));
            origin.held = Math.max(origin.held, shares[(int) origin.id]);
        }
        if (cap != last.cap || !Arrays.equals(shares, last.shares)) {
            versions.add(new Version(last.number + 1, cap, shares, floors()));
        }
    }

    /** A lower cap is in force once every server has confirmed it, as {@code set} waits for. */
    private void check() {
        int oldest = hosts.stream().mapToInt(host -> host.settledVersion).min().orElseThrow();
        allowed[step % STEPS_PER_S] = versions.subList(oldest, versions.size()).stream()
                .mapToLong(Version::cap)
                .max()
                .orElseThrow();
        long most = Arrays.stream(allowed).max().orElseThrow();
        long bytes = Arrays.stream(sent).sum();
        // Clocks drift by a thousandth, for which an origin's limiter leaves ten times as much.
        if (bytes > most + most / 1_000) {
            assertThat(bytes)
                    .as("seed %d, the second up to %.2f s", seed, nowUs / 1e6)
                    .isLessThanOrEqualTo(most);
        }
    }
}
