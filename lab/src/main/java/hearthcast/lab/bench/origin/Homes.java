package hearthcast.lab.bench.origin;

import hearthcast.lab.rig.DelayLine;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.OriginDialer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Homes that take turns to fetch from an origin, each by the product's own dialer, and never wait for an answer. */
final class Homes implements AutoCloseable {
    private static final int TURN_US = 1_000;

    // Beyond these the generator would drown in its own connections, and read nothing in time.
    private static final int NEW_PER_TURN = 16;
    private static final int MOST_OPEN = 8_000;
    private static final long MOST_LATE_US = 250_000;

    private final Film film;
    private final StandInShard desk;
    private final long origin;
    private final AtomicInteger open = new AtomicInteger();
    private final List<Loop> loops;
    private final List<OriginDialer> dialers;

    Homes(Film film, StandInShard desk, long origin, int homes, int threads) {
        this.film = film;
        this.desk = desk;
        this.origin = origin;
        loops = IntStream.range(0, threads)
                .mapToObj(thread -> new Loop("homes-" + thread))
                .toList();
        dialers = IntStream.range(0, Math.ceilDiv(homes, threads) * threads)
                .mapToObj(home -> new OriginDialer(loops.get(home % threads)))
                .toList();
    }

    /** Over loopback the origin pays for waking each reader, which costs more than a refusal. A real line spares it that. */
    void readUnwoken() {
        loops.forEach(loop -> new DelayLine(loop).workInTurns(TURN_US));
    }

    OriginTrial offer(OriginTrial trial) {
        for (int thread = 0; thread < loops.size(); thread++) {
            ask(trial, loops.get(thread), new Mac(), thread);
        }
        return trial;
    }

    @Override
    public void close() {
        loops.forEach(Loop::close);
    }

    private void ask(OriginTrial trial, Loop loop, Mac mac, int from) {
        if (from < trial.requests) {
            loop.at(trial.dueUs(from), () -> {
                long nowUs = Loop.nowUs();
                int request = from;
                for (int made = 0;
                        made < NEW_PER_TURN && request < trial.requests && trial.dueUs(request) <= nowUs;
                        request += loops.size()) {
                    boolean isNew = !dialers.get(request % dialers.size()).keeps(origin);
                    if (isNew && (open.get() >= MOST_OPEN || nowUs - trial.dueUs(request) > MOST_LATE_US)) {
                        trial.onUnsent();
                    } else {
                        made += isNew ? 1 : 0;
                        new Fetch(trial, request, loop).start(mac);
                    }
                }
                ask(trial, loop, mac, request);
            });
        }
    }

    private final class Fetch implements Dialer.Receiver {
        private final OriginTrial trial;
        private final int request;
        private final int file;
        private final Loop.Timer patience;
        private Dialer.Call call = _ -> {};
        private int position;

        Fetch(OriginTrial trial, int request, Loop loop) {
            this.trial = trial;
            this.request = request;
            file = trial.file(request);
            patience = loop.at(trial.dueUs(request) + OriginTrial.PATIENCE_US, this::onBroken);
        }

        void start(Mac mac) {
            int home = request % dialers.size();
            open.incrementAndGet();
            call = dialers.get(home)
                    .dial(origin, desk.lease(mac, HomeId.of(0, 0, home + 1L), Film.key(file)), 0, Chunks.COUNT, this);
        }

        @Override
        public void onBytes(ByteBuffer body) {
            if (!film.has(file, position, body)) {
                trial.wrong.increment();
                onBroken();
                return;
            }
            position += body.remaining();
            if (position == film.fileBytes()) {
                close();
                trial.onDone(request);
            }
        }

        @Override
        public void onTurnedAway(boolean missing) {
            close();
            trial.onRefused(request);
        }

        @Override
        public void onBroken() {
            close();
            trial.onFailed();
        }

        private void close() {
            open.decrementAndGet();
            patience.cancel();
            call.close(Proof.NONE);
        }
    }
}
