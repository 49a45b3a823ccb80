package hearthcast.publisher.upload;

import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Pause;
import hearthcast.origin.host.OriginWatch;
import hearthcast.server.directory.Keepers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Chooses which origins a publisher asks, and waits out those that are starting, slow or away. Thread-safe. */
final class OriginCalls {
    /** For origins that are still starting, until one has been heard from. */
    private static final Duration START_PATIENCE = Duration.ofSeconds(10);

    /** For a broken line or a restart, counted from the last answer. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** An origin that has failed an upload comes last for this long. */
    private static final Duration TRIED_LAST = Duration.ofMinutes(1);

    /** For this long, no call that begins is taken from another origin in its favour. */
    private static final Duration JUST_FAILED = Duration.ofSeconds(5);

    /** Writes that take longer than this cannot keep up with a live ladder. */
    static final Duration SLOW_WRITE = Duration.ofMillis(250);

    /** A call is taken from an origin whose write has taken this long, if another can have it. */
    static final Duration HUNG_WRITE = Duration.ofSeconds(2);

    static final Duration RETRY_AFTER = Duration.ofMillis(500);

    /** A channel's keepers and two more. Each further origin would only hand the upload to the same keepers again. */
    private static final int MOST_TRIED = Keepers.COUNT + 2;

    interface Call<T> {
        T on(Server origin) throws IOException;
    }

    private final long openedNs = System.nanoTime();

    private final Map<Server, Long> failedNs = new ConcurrentHashMap<>();

    /** By title, the {@link Keepers#bits} of all that it has known as keepers. */
    private final Map<Integer, Long> everKept = new ConcurrentHashMap<>();

    private volatile boolean answered;
    private final OriginWatch watch;
    private final Headway headway;

    OriginCalls(OriginWatch watch, Headway headway) {
        this.watch = watch;
        this.headway = headway;
    }

    /** Whether none of a live edition's keepers answers just now, though other origins do. */
    boolean lacksKeepers(int title) throws InterruptedIOException {
        List<Server> keepers = keepers(title);
        return watch.all().size() > keepers.size() && !watch.anyAnswers(keepers) && watch.anyAnswers(watch.all());
    }

    List<Server> keepers(int title) {
        List<Server> keepers = Keepers.of(title, watch.all());
        watch.need(keepers);
        everKept.merge(title, Keepers.bits(keepers), (known, more) -> known | more);
        return keepers;
    }

    /** A past keeper would otherwise be left with the last copy of what has long left the window. */
    List<Server> mayHold(int title) {
        long kept = Keepers.bits(keepers(title)) | everKept.getOrDefault(title, 0L);
        return among(kept);
    }

    List<Server> among(long bits) {
        return Keepers.among(bits, watch.all());
    }

    /** Repeats an attempt for as long as a broken line or a restart may take, and says why it waits. */
    <T> T persist(OriginClient.Attempt<T> attempt, Consumer<String> trouble) throws IOException {
        return persist(attempt, trouble, _ -> answered);
    }

    <T> T persist(OriginClient.Attempt<T> attempt, Consumer<String> trouble, Predicate<String> mayPass)
            throws IOException {
        long startNs = System.nanoTime();
        while (true) {
            try {
                return attempt.run();
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                String why = String.valueOf(e.getMessage());
                if (!mayPass.test(why)
                        || Math.min(System.nanoTime() - startNs, headway.idleNs()) > PATIENCE.toNanos()) {
                    throw e;
                }
                trouble.accept(why);
                Pause.of(RETRY_AFTER);
            }
        }
    }

    byte[] call(Server origin, String method, String path, byte[] body) throws IOException {
        return call(origin, method, path, body, false);
    }

    /** While no origin answers probes, the line may only be full, so the call is left to run. */
    byte[] call(Server origin, String method, String path, byte[] body, boolean isNeeded) throws IOException {
        boolean stores = method.equals("PUT");
        long startNs = System.nanoTime();
        return watch.call(
                origin,
                method,
                path,
                body,
                () -> watch.isDown(origin)
                        || (stores && (isNeeded ? watch.isStuck(origin) : lags(origin, HUNG_WRITE, startNs))));
    }

    /** Whether its disk takes longer than this for a write, while an origin is much quicker that had not just failed when the call began. */
    boolean lags(Server origin, Duration most, long startNs) {
        return watch.all().stream()
                .anyMatch(other -> lagsBehind(origin, most, other) && !hadJustFailed(other, startNs));
    }

    private boolean lagsBehind(Server origin, Duration most, Server other) {
        long writeMs = watch.writeMs(origin);
        OriginWatch.Standing quicker = watch.standing(other);
        return writeMs > most.toMillis() && quicker != null && quicker.writeMs() * OriginWatch.QUICKER < writeMs;
    }

    private boolean hadJustFailed(Server origin, long startNs) {
        Long atNs = failedNs.get(origin);
        return atNs != null && startNs - atNs < JUST_FAILED.toNanos();
    }

    /** Tries origins in the title's order, so that two publishers of one stream meet at the same one. One that is cut off from the other servers, or whose disk lags, comes late. */
    <T> T onAny(int title, Duration slowWrite, Call<T> call) throws IOException {
        return onceStarted(() -> {
            failedNs.values().removeIf(atNs -> System.nanoTime() - atNs > TRIED_LAST.toNanos());
            List<Exception> failures = new ArrayList<>();
            List<Server> usable = candidates(Keepers.ranked(title, watch.all())).stream()
                    .limit(MOST_TRIED)
                    .toList();
            List<Server> lagging = usable.stream()
                    .filter(origin -> lags(origin, slowWrite, System.nanoTime()))
                    .toList();
            // The others would only hand a live upload to its first keeper.
            List<Server> serving = keepers(title).stream()
                    .filter(origin -> !watch.isIdle(origin))
                    .toList();
            for (Server origin : usable.stream()
                    .sorted(Comparator.<Server, Boolean>comparing(failedNs::containsKey)
                            .thenComparing(lagging::contains)
                            .thenComparing(origin -> !serving.contains(origin)))
                    .toList()) {
                try {
                    return onOrQuicker(origin, usable, call);
                } catch (InterruptedIOException e) {
                    throw e;
                } catch (IOException | Unauthorized e) {
                    failedNs.put(origin, System.nanoTime());
                    failures.add(e);
                }
            }
            // The line is at fault, and the first origin still has the part that arrived.
            failedNs.clear();
            throw noOrigin(failures);
        });
    }

    /**
     * A call is not taken from a slow disk for an origin that has just failed, since that may fail again. So it goes on, and is
     * meanwhile offered to each quicker one again and again.
     */
    private <T> T onOrQuicker(Server origin, List<Server> others, Call<T> call) throws IOException {
        FutureTask<T> first = new FutureTask<>(() -> call.on(origin));
        Thread.startVirtualThread(first);
        try {
            while (!OriginWatch.endsWithin(first, HUNG_WRITE)) {
                for (Server other : others) {
                    if (failedNs.containsKey(other) && lagsBehind(origin, HUNG_WRITE, other) && !first.isDone()) {
                        try {
                            T result = call.on(other);
                            failedNs.remove(other);
                            failedNs.put(origin, System.nanoTime());
                            return result;
                        } catch (InterruptedIOException e) {
                            throw e;
                        } catch (IOException | Unauthorized _) {
                            failedNs.put(other, System.nanoTime());
                        }
                    }
                }
            }
            return OriginWatch.await(first, () -> false);
        } finally {
            first.cancel(true);
        }
    }

    List<byte[]> onEach(String method, String path, byte[] body) throws IOException {
        return onEach(origin -> call(origin, method, path, body));
    }

    /** An origin whose disk is stuck is asked, since only one file may hang, but is not waited for long. */
    <T> List<T> onEach(Call<T> call) throws IOException {
        watch.need(watch.all());
        long untilNs = System.nanoTime() + RETRY_AFTER.toNanos();
        return onEach(watch.all(), call, _ -> true, origin -> watch.isStuck(origin) && System.nanoTime() - untilNs > 0);
    }

    /** If they are all down, the other origins answer with what they have, which is most often nothing. */
    <T> List<T> onKeepers(int title, Call<T> call) throws IOException {
        try {
            return onEachUnstuck(keepers(title), call);
        } catch (IOException e) {
            if (!lacksKeepers(title)) {
                throw e;
            }
            return onEachUnstuck(watch.all(), call);
        }
    }

    /** For what a live channel waits on: an origin whose disk is stuck counts as one that is down. */
    <T> List<T> onEachUnstuck(List<Server> among, Call<T> call) throws IOException {
        return onEach(among, call, origin -> !watch.isStuck(origin), watch::isStuck);
    }

    /** Asks all at once, and returns the answers of those that gave one. */
    <T> List<T> onEach(List<Server> among, Call<T> call, Predicate<Server> isAsked, Predicate<Server> isLeftToRun)
            throws IOException {
        return onceStarted(() -> {
            Map<Server, FutureTask<T>> calls = new LinkedHashMap<>();
            candidates(among).stream()
                    .filter(isAsked)
                    .forEach(origin -> calls.put(origin, new FutureTask<>(() -> call.on(origin))));
            calls.values().forEach(Thread::startVirtualThread);
            List<T> answers = new ArrayList<>();
            List<Exception> failures = new ArrayList<>();
            for (Map.Entry<Server, FutureTask<T>> each : calls.entrySet()) {
                try {
                    answers.add(OriginWatch.await(each.getValue(), () -> isLeftToRun.test(each.getKey())));
                } catch (InterruptedIOException e) {
                    throw e;
                } catch (IOException | Unauthorized e) {
                    failures.add(e);
                }
            }
            if (answers.isEmpty()) {
                throw noOrigin(failures);
            }
            return answers;
        });
    }

    Server named(String name) throws IOException {
        return watch.all().stream()
                .filter(origin -> origin.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IOException(name + " has left the cluster"));
    }

    List<Server> candidates(List<Server> among) {
        List<Server> usable =
                among.stream().filter(origin -> !watch.isDown(origin)).toList();
        return usable.isEmpty() ? among : usable;
    }

    private <T> T onceStarted(OriginClient.Attempt<T> attempt) throws IOException {
        while (true) {
            try {
                T result = attempt.run();
                answered = true;
                return result;
            } catch (IOException e) {
                if (answered || System.nanoTime() - openedNs > START_PATIENCE.toNanos()) {
                    throw e;
                }
                Pause.of(RETRY_AFTER);
            }
        }
    }

    private static IOException noOrigin(List<Exception> failures) {
        if (!failures.isEmpty() && failures.stream().allMatch(Unauthorized.class::isInstance)) {
            throw (Unauthorized) failures.getFirst();
        }
        return new IOException(failures.stream()
                .map(Exception::getMessage)
                .collect(Collectors.joining("; ", "no origin can be used (", ")")));
    }

    /** The {@link Keepers#bits} of all that it has known as this title's keepers. */
    long everKept(int title) {
        return everKept.getOrDefault(title, 0L);
    }
}
