package hearthcast.server.scheduler;

import hearthcast.client.cluster.Server;
import hearthcast.client.directory.RoutedSocket;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.Reserver;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.daemon.LoopWatch;
import hearthcast.daemon.ServerSockets;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Tuning;
import hearthcast.server.control.FleetHealth;
import hearthcast.server.directory.DirectorySync;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One shard's thread and socket. The directory gives the shard its place in the ring, and may move it. */
final class ShardHost implements AutoCloseable {
    /** A busy shard reads in batches, since a wake-up costs more than a decision. An answer waits at most this long. */
    private static final int READ_EVERY_US = 5_000;

    /** Far more often than boxes beat, or metrics are scraped. */
    private static final long COUNT_ISPS_EVERY_US = 1_000_000;

    private final Loop loop;
    private final DatagramSocket socket;
    private final int region;
    private final int local;
    private final Quota quota;
    private final DirectorySync directory;
    private final AdminServer admin;
    private final Wiring wiring;
    private final IspSeries isps;

    private @Nullable Shard shard;
    private volatile int index = -1;

    ShardHost(
            Server me,
            int region,
            int local,
            Quota quota,
            DirectorySync directory,
            AdminServer admin,
            Wiring wiring,
            IspSeries isps) {
        this.isps = isps;
        this.region = region;
        this.local = local;
        this.quota = quota;
        this.directory = directory;
        this.admin = admin;
        this.wiring = wiring;
        loop = new Loop("shard-" + local);
        try {
            socket = ServerSockets.prepare(
                    DatagramSocket.bind(loop, Addresses.of(me.listenAt(me.port() + local))),
                    "shard-" + local,
                    admin.metrics());
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
        LoopWatch.report(loop, "shard-" + local, admin);
        admin.health(
                "ring-" + local, () -> index < 0 ? "control does not list this shard; see `hearthcast apply`" : null);
    }

    /** From any thread. */
    void followDirectory() {
        loop.execute(() -> {
            int place = directory.placeInRing(local);
            if (place != index && place >= 0) {
                moveTo(place);
            }
            index = place;
            if (shard != null) {
                shard.drain(directory.isDrained());
                shard.onDrained(directory.drainedPlaces());
            }
        });
    }

    /** From any thread. Empty until the shard has been in the ring. */
    Optional<Object> ask(Function<Shard, Object> question) {
        return loop.call(() -> Optional.ofNullable(shard).map(question));
    }

    @Override
    public void close() {
        socket.close();
        loop.close();
    }

    /** Origins that are down are their own problem. One that no datagram can reach from here looks well. */
    private boolean isApartFromOrigins(Counters<ShardCounter> counters) {
        return counters.get(ShardCounter.NOW_CENTRAL_BYTES_PER_S) == 0
                && directory
                        .listing()
                        .layout()
                        .isApartFromOrigins(directory.standing(local).sender());
    }

    private void step(RecentCounts recent) {
        recent.step();
        loop.after(RecentCounts.STEP_US, () -> step(recent));
    }

    private void countIsps(Shard running) {
        isps.add(running.pollIspBytes());
        loop.after(COUNT_ISPS_EVERY_US, () -> countIsps(running));
    }

    private void moveTo(int place) {
        if (shard != null) {
            shard.moveTo(place);
        } else {
            shard = Hosted.start(
                            loop,
                            new RoutedSocket(socket, directory),
                            wiring,
                            host -> directory.deskBefore(
                                    new Reserver<>(
                                            host,
                                            directory,
                                            quota,
                                            () -> directory.standing(local),
                                            env -> new Shard(env, region, place, directory, directory, Tuning.DEFAULT)),
                                    host))
                    .next()
                    .core();
            shard.passWordsTo(directory.voices());
            socket.dedicate(READ_EVERY_US, ShardSeries.times(admin.metrics(), Integer.toString(local)));
            admin.metrics().counters(shard.counters(), ShardSeries::of, "shard", Integer.toString(local));
            RecentCounts recent = new RecentCounts(shard.counters());
            recent.reportTo(admin.metrics(), Integer.toString(local));
            step(recent);
            countIsps(shard);
            Counters<ShardCounter> counters = shard.counters();
            admin.metrics()
                    .gauge(
                            FleetHealth.APART_FROM_ORIGINS,
                            "1 if it hears no origin, and shares neither IPv4 nor IPv6 with any.",
                            () -> isApartFromOrigins(counters) ? 1 : 0);
        }
    }
}
