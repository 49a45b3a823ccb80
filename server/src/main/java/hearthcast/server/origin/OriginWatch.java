package hearthcast.server.origin;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Pause;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Knows which origins answer, by asking each twice a second. A large call to a frozen origin looks just like one over a
 * slow line, so callers give up on the word of these small probes and not on a short timeout. Thread-safe.
 */
final class OriginWatch implements AutoCloseable {
    private static final Duration PROBE_EVERY = Duration.ofMillis(500);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    /** A disk is to blame only if another's is so many times quicker. Under load, all are slow. */
    static final int QUICKER = 4;

    /** Under the 30 s that a listener gives a request to arrive. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

    /**
     * An origin's answer to a probe.
     *
     * @param lacking segments of the catalogue that it cannot supply
     * @param unshared changes whenever it takes an upload that some other origin did not get
     * @param relinked changes whenever its links or headers change and some other origin's may not have
     * @param stuck whether its disk has stopped answering
     * @param writeMs see {@link DiskWatch#writeMs}
     */
    record Standing(
            long lacking,
            long unshared,
            long relinked,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean stuck,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long writeMs) {
        /** What an origin of an earlier version has for {@code relinked}. */
        static final long NOT_KEPT = 0;
    }

    private final AdminClient http;
    private final Function<OriginWatch, List<Server>> origins;
    private final Supplier<List<Server>> probed;
    private final Map<Server, Standing> standings = new ConcurrentHashMap<>();

    /** The round of each silent origin's last probe, and the round since which each of the others has answered. */
    private final Map<Server, Long> silentIn = new ConcurrentHashMap<>();

    private final Map<Server, Long> answeringSince = new ConcurrentHashMap<>();

    private final Set<Server> heard = ConcurrentHashMap.newKeySet();
    private final Set<Server> probing = ConcurrentHashMap.newKeySet();
    private final Thread prober;

    /** Takes over the client. */
    OriginWatch(AdminClient http, Supplier<List<Server>> origins) {
        this(http, _ -> origins.get(), origins);
    }

    OriginWatch(AdminClient http, OriginAddresses addresses) {
        this(http, watch -> addresses.now(watch::wasNeverHeard), addresses::candidates);
    }

    private OriginWatch(AdminClient http, Function<OriginWatch, List<Server>> origins, Supplier<List<Server>> probed) {
        this.http = http;
        this.probed = probed;
        this.origins = origins;
        prober = Thread.ofVirtual().name("origin-watch").start(this::keepProbing);
    }

    List<Server> all() {
        return origins.apply(this);
    }

    /** Those that answered their last probe, or have had none yet. */
    List<Server> reachable() {
        return all().stream().filter(origin -> !isSilent(origin)).toList();
    }

    boolean isSilent(Server origin) {
        return silentIn.containsKey(origin);
    }

    private boolean wasNeverHeard(Server origin) {
        return isSilent(origin) && !heard.contains(origin);
    }

    /** Whether it was silent while another answered, which a full or broken line of the caller's does not explain. */
    boolean isDown(Server origin) {
        Long round = silentIn.get(origin);
        return round != null && answeringSince.values().stream().anyMatch(since -> since <= round);
    }

    /** Whether it says that its disk has stopped answering, while another's is well. */
    boolean isStuck(Server origin) {
        Standing own = standings.get(origin);
        return own != null
                && own.stuck()
                && standings().values().stream()
                        .anyMatch(other ->
                                !other.stuck() && other.writeMs() * QUICKER < DiskWatch.LONGEST_WRITE.toMillis());
    }

    /** How long its disk took for a write, at its last probe. Zero if that is not known. */
    long writeMs(Server origin) {
        Standing standing = standings.get(origin);
        return standing == null ? 0 : standing.writeMs();
    }

    /** Of those that answered their last probe. */
    Map<Server, Standing> standings() {
        Map<Server, Standing> inUse = new HashMap<>(standings);
        inUse.keySet().retainAll(all());
        return inUse;
    }

    void awaitFirstProbes() throws InterruptedIOException {
        while (prober.isAlive() && !standings.keySet().containsAll(reachable())) {
            Pause.of(LOOK_EVERY);
        }
    }

    /** Gives up once the origin has fallen silent. */
    byte[] call(Server origin, String method, String path, byte[] body) throws IOException {
        return call(origin, method, path, body, () -> isSilent(origin));
    }

    byte[] call(Server origin, String method, String path, byte[] body, BooleanSupplier giveUp) throws IOException {
        FutureTask<byte[]> answer =
                new FutureTask<>(() -> http.withTimeout(CALL_TIMEOUT).send(origin, method, path, body));
        Thread.startVirtualThread(answer);
        try {
            return await(answer, giveUp);
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException(origin.name() + ": " + e.getMessage(), e);
        } finally {
            answer.cancel(true);
        }
    }

    /** The task's result, or its failure as it was thrown. */
    static <T> T await(Future<T> task, BooleanSupplier giveUp) throws IOException {
        while (true) {
            try {
                return task.get(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                if (giveUp.getAsBoolean()) {
                    throw new IOException("no answer", e);
                }
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException cause -> throw cause;
                    case RuntimeException cause -> throw cause;
                    case null, default -> throw new IllegalStateException(e);
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
    }

    @Override
    public void close() {
        prober.interrupt();
        http.close();
    }

    private void keepProbing() {
        try {
            for (long next = 0; ; next++) {
                long round = next;
                List<Server> listed = probed.get();
                standings.keySet().retainAll(listed);
                answeringSince.keySet().retainAll(listed);
                silentIn.keySet().retainAll(listed);
                listed.stream()
                        .filter(probing::add)
                        .forEach(origin -> Thread.startVirtualThread(() -> probe(origin, round)));
                Thread.sleep(PROBE_EVERY);
            }
        } catch (InterruptedException closing) {
            standings.clear();
        }
    }

    private void probe(Server origin, long round) {
        try {
            standings.put(origin, http.withTimeout(PROBE_TIMEOUT).get(origin, OriginRoutes.STANDING, Standing.class));
            heard.add(origin);
            silentIn.remove(origin);
            answeringSince.putIfAbsent(origin, round);
        } catch (IOException | BadInput e) {
            answeringSince.remove(origin);
            silentIn.put(origin, round);
            standings.remove(origin);
        } finally {
            probing.remove(origin);
        }
    }
}
