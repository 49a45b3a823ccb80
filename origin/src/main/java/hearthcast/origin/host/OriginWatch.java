package hearthcast.origin.host;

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
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which origins answer, by probing them. A large call to a frozen origin looks just like one over a
 * slow line, so callers give up on the word of these small probes and not on a short timeout. Thread-safe.
 *
 * <p>A few origins are each probed twice a second. Of many, only those in doubt are, and the rest take turns.
 */
public final class OriginWatch implements AutoCloseable {
    private static final Duration PROBE_EVERY = Duration.ofMillis(500);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    /** Up to so many are all probed in every round. */
    private static final int FEW = 3;

    /** Each has its turn within 20 s, before a listener would close the idle connection. */
    private static final int MOST_ROUNDS_APART = 40;

    /** A call or a write that takes longer puts its origin in doubt. */
    private static final Duration DOUBT_AFTER = Duration.ofMillis(250);

    /** A disk is to blame only if another's is so many times quicker. Under load, all are slow. */
    public static final int QUICKER = 4;

    /** Under the 30 s that a listener gives a request to arrive. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

    /**
     * An origin's answer to a probe.
     *
     * @param lacking segments of the catalogue that it cannot supply
     * @param unshared changes whenever it takes an upload that the asker did not get, or any origin if the asker gave no index
     * @param relinked changes whenever its links or headers change and some other origin's may not have
     * @param stuck whether its disk has stopped answering
     * @param writeMs see {@link DiskWatch#writeMs}
     * @param readsThrough always true, or origins and publishers of 0.6.0 would have every origin keep every channel
     * @param frozen the ids of those that it keeps and that stand still
     * @param incomplete the ids of those that it keeps and lacks some of
     * @param idle whether it has no share of the cap, as when it is cut off from the other servers
     * @param runs see {@link Fence#runs}
     * @param calendarMs its time, or 0 from an origin of 0.6.0
     * @param unsetMs the same had nobody set it since its start, or 0 up to 0.7.0
     */
    public record Standing(
            long lacking,
            long unshared,
            long relinked,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean stuck,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long writeMs,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean readsThrough,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> frozen,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> incomplete,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean idle,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> runs,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long calendarMs,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long unsetMs) {
        Standing(long lacking, long unshared, long relinked, boolean stuck, long writeMs) {
            this(lacking, unshared, relinked, stuck, writeMs, true, List.of(), List.of(), false, List.of(), 0, 0);
        }
    }

    /** The first and last of an origin's unbroken run of like probes. */
    private record Rounds(long first, long last) {
        Rounds until(Rounds later) {
            return new Rounds(first, later.last);
        }
    }

    private static final long FIRST_AHEAD_MS = System.currentTimeMillis() - steadyMs();

    private final AdminClient http;
    private final Duration callTimeout;
    private final String probePath;
    private final Function<OriginWatch, List<Server>> origins;
    private final Supplier<List<Server>> probed;
    private final Map<Server, Standing> standings = new ConcurrentHashMap<>();

    private final Map<Server, List<Long>> aheadMs = new ConcurrentHashMap<>();
    private final Map<Server, Rounds> silentIn = new ConcurrentHashMap<>();
    private final Map<Server, Rounds> answeredIn = new ConcurrentHashMap<>();
    private final Set<Server> doubted = ConcurrentHashMap.newKeySet();

    private final Set<Server> heard = ConcurrentHashMap.newKeySet();
    private final Set<Server> probing = ConcurrentHashMap.newKeySet();
    private final Thread prober;

    /** Takes over the client. */
    OriginWatch(AdminClient http, Server me, Supplier<List<Server>> origins) {
        this(http, me, origins, CALL_TIMEOUT);
    }

    OriginWatch(AdminClient http, Server me, Supplier<List<Server>> origins, Duration callTimeout) {
        this(http, "?for=" + me.index(), _ -> origins.get(), origins, callTimeout);
    }

    public OriginWatch(AdminClient http, OriginAddresses addresses) {
        this(http, "", watch -> addresses.now(watch::wasNeverHeard), addresses::candidates, CALL_TIMEOUT);
    }

    private OriginWatch(
            AdminClient http,
            String query,
            Function<OriginWatch, List<Server>> origins,
            Supplier<List<Server>> probed,
            Duration callTimeout) {
        this.http = http;
        this.callTimeout = callTimeout;
        this.probePath = OriginRoutes.STANDING + query;
        this.probed = probed;
        this.origins = origins;
        prober = Thread.ofVirtual().name("origin-watch").start(this::keepProbing);
    }

    public List<Server> all() {
        return origins.apply(this);
    }

    /** Those that answered their last probe, or have had none yet. */
    public List<Server> reachable() {
        return all().stream().filter(origin -> !isSilent(origin)).toList();
    }

    /** These are needed, so any that was unwell is probed in the next round. */
    public void need(List<Server> needed) {
        for (Server origin : needed) {
            Standing last = standings.get(origin);
            if (last == null || last.stuck || last.writeMs > DOUBT_AFTER.toMillis()) {
                doubted.add(origin);
            }
        }
    }

    public boolean isSilent(Server origin) {
        return silentIn.containsKey(origin);
    }

    private boolean wasNeverHeard(Server origin) {
        return isSilent(origin) && !heard.contains(origin);
    }

    /** Whether it was silent while another answered, which a full or broken line of the caller's does not explain. */
    public boolean isDown(Server origin) {
        Rounds silent = silentIn.get(origin);
        return silent != null
                && answeredIn.values().stream()
                        .anyMatch(other -> other.first <= silent.last && other.last >= silent.first);
    }

    /** Whether it says that its disk has stopped answering, while another's is well. */
    public boolean isStuck(Server origin) {
        Standing own = standings.get(origin);
        return own != null
                && own.stuck()
                && standings().values().stream()
                        .anyMatch(other ->
                                !other.stuck() && other.writeMs() * QUICKER < DiskWatch.LONGEST_WRITE.toMillis());
    }

    /** Whether it could serve no viewer, at its last probe. */
    public boolean isIdle(Server origin) {
        Standing standing = standings.get(origin);
        return standing != null && standing.idle();
    }

    /** How long its disk took for a write, at its last probe. Zero if that is not known. */
    public long writeMs(Server origin) {
        Standing standing = standings.get(origin);
        return standing == null ? 0 : standing.writeMs();
    }

    /** Those of its calendar and its {@link #unsetMs} that it has told, as they would have gone on since. */
    public List<Long> clocksMs(Server origin) {
        return aheadMs.getOrDefault(origin, List.of()).stream()
                .map(ahead -> steadyMs() + ahead)
                .toList();
    }

    /** What this process's calendar would show, had nobody set it since its start. */
    static long unsetMs() {
        return FIRST_AHEAD_MS + steadyMs();
    }

    private static long steadyMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Null unless it answered its last probe. */
    public @Nullable Standing standing(Server origin) {
        return standings.get(origin);
    }

    /** Of those that answered their last probe. */
    public Map<Server, Standing> standings() {
        Map<Server, Standing> inUse = new HashMap<>(standings);
        inUse.keySet().retainAll(all());
        return inUse;
    }

    public void awaitFirstProbes() throws InterruptedIOException {
        while (prober.isAlive() && !standings.keySet().containsAll(reachable())) {
            Pause.of(LOOK_EVERY);
        }
    }

    /** Asks them now, and returns with the first answer. */
    public boolean anyAnswers(List<Server> asked) throws InterruptedIOException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            threads.invokeAny(asked.stream()
                    .<Callable<Standing>>map(origin -> () -> ask(origin))
                    .toList());
            return true;
        } catch (ExecutionException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private Standing ask(Server origin) throws IOException {
        return http.withTimeout(PROBE_TIMEOUT).get(origin, probePath, Standing.class);
    }

    /** Gives up once the origin has fallen silent. */
    byte[] call(Server origin, String method, String path, byte[] body) throws IOException {
        return call(origin, method, path, body, () -> isSilent(origin));
    }

    public byte[] call(Server origin, String method, String path, byte[] body, BooleanSupplier giveUp)
            throws IOException {
        return call(origin, () -> http.withTimeout(callTimeout).send(origin, method, path, body), giveUp);
    }

    /** For a large answer, which may take as long as a slow link needs, and may hold probes up in that link's queue. */
    byte[] download(Server origin, String path, byte[] question) throws IOException {
        AtomicLong arrivedNs = new AtomicLong(System.nanoTime() - PROBE_TIMEOUT.toNanos());
        AdminClient patient = http.withTimeoutForSilence(callTimeout, () -> arrivedNs.set(System.nanoTime()));
        return call(
                origin,
                () -> patient.send(origin, "POST", path, question),
                () -> isSilent(origin) && System.nanoTime() - arrivedNs.get() >= PROBE_TIMEOUT.toNanos());
    }

    private byte[] call(Server origin, Callable<byte[]> exchange, BooleanSupplier giveUp) throws IOException {
        FutureTask<byte[]> answer = new FutureTask<>(exchange);
        Thread.startVirtualThread(answer);
        long startNs = System.nanoTime();
        try {
            return await(answer, () -> {
                if (System.nanoTime() - startNs > DOUBT_AFTER.toNanos()) {
                    doubted.add(origin);
                }
                return giveUp.getAsBoolean();
            });
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            doubted.add(origin);
            throw new IOException(origin.name() + ": " + e.getMessage(), e);
        } finally {
            answer.cancel(true);
        }
    }

    /** The task's result, or its failure as it was thrown. */
    public static <T> T await(Future<T> task, BooleanSupplier giveUp) throws IOException {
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

    public static boolean endsWithin(Future<?> task, Duration limit) throws InterruptedIOException {
        try {
            task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException _) {
            // Its failure is for whoever takes its result.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        return task.isDone();
    }

    @Override
    public void close() {
        prober.interrupt();
        http.close();
    }

    private void keepProbing() {
        int firstTurn = ThreadLocalRandom.current().nextInt(MOST_ROUNDS_APART);
        try {
            for (long next = 0; ; next++) {
                long round = next;
                List<Server> listed = probed.get();
                standings.keySet().retainAll(listed);
                answeredIn.keySet().retainAll(listed);
                silentIn.keySet().retainAll(listed);
                int apart = listed.size() <= FEW ? 1 : Math.min(listed.size(), MOST_ROUNDS_APART);
                for (int place = 0; place < listed.size(); place++) {
                    Server origin = listed.get(place);
                    boolean isNew = !isSilent(origin) && !standings.containsKey(origin);
                    boolean isDue = doubted.remove(origin) || isNew || (round + firstTurn + place) % apart == 0;
                    if (isDue && probing.add(origin)) {
                        Thread.startVirtualThread(() -> probe(origin, round));
                    }
                }
                Thread.sleep(PROBE_EVERY);
            }
        } catch (InterruptedException closing) {
            standings.clear();
        }
    }

    private void probe(Server origin, long round) {
        try {
            long askedMs = steadyMs();
            Standing standing = ask(origin);
            // A slow answer does not show when it was made.
            if (standing.calendarMs != 0
                    && (steadyMs() - askedMs <= DOUBT_AFTER.toMillis() || !aheadMs.containsKey(origin))) {
                aheadMs.put(
                        origin,
                        Stream.of(standing.calendarMs, standing.unsetMs)
                                .filter(ms -> ms != 0)
                                .map(ms -> ms - steadyMs())
                                .toList());
            }
            standings.put(origin, standing);
            heard.add(origin);
            silentIn.remove(origin);
            answeredIn.merge(origin, new Rounds(round, round), Rounds::until);
        } catch (IOException | BadInput e) {
            answeredIn.remove(origin);
            if (silentIn.merge(origin, new Rounds(round, round), Rounds::until).first == round) {
                doubted.add(origin); // One lost probe must not rule it out until its next turn.
            }
            standings.remove(origin);
        } finally {
            probing.remove(origin);
        }
    }
}
