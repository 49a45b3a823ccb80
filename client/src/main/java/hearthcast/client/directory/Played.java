package hearthcast.client.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.health.Experience;
import hearthcast.client.viewing.RecentViewing;
import hearthcast.client.viewing.ViewSample;
import hearthcast.common.io.Json;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What has been played, and from where. Only a home knows that, so each tells a scheduler after it has polled for the
 * directory, which is paced for any number of homes. It is the homes' own word, and pays nobody.
 * Thread-safe.
 */
public final class Played {
    /** A scheduler's counter of the bytes that its homes have reported, by {@code source}. */
    public static final String BYTES = "scheduler_played_bytes";

    /** A scheduler's counter of {@link Count#HANDOVERS}. */
    public static final String HANDOVERS = "scheduler_fallback_handovers";

    /** Ends the names of the counters of what homes have played and may or may not be in the two above. */
    public static final String UNCONFIRMED = "_unconfirmed";

    public static final String ROUTE = "/played";
    public static final int MAX_REPORT_BYTES = 1_024;
    private static final int EDITIONS_PER_REPORT = 16;
    private static final String NO_REPORT = "this is no report from an enrolled home";

    /** A look-up of a title waits behind a report. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** More than a home plays between two polls. A longer backlog takes several reports. */
    private static final long MOST_PER_REPORT = 1L << 32;

    /** The first four are bytes. The order is part of the wire format. */
    public enum Count {
        PEER,
        CENTRAL,
        /** The home's own disk or memory. */
        CACHE,
        FALLBACK,
        /** Requests sent to the fallback for a manifest, or for a file of unknown size. Only the CDN knows their bytes. */
        HANDOVERS;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * What a home has played since its last one.
     *
     * @param number the same in a repeat, and by either carrier
     * @param ageMs 0 but for a repeat
     * @param editions replaced ones that were played from the home's own cache
     * @param unconfirmed what was in earlier reports that had no answer, and may have been counted
     * @param isDoubted whether this is a repeat of one that other reports give as unconfirmed
     * @param words the home's {@link Experience}, but for a repeat
     * @param viewing one at most, and none in a repeat, since it would be stale
     */
    public record Report(
            long home,
            int epoch,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Long number,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Long ageMs,
            Map<Count, Long> counts,
            @JsonSetter(contentNulls = Nulls.SKIP) List<Integer> editions,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.SKIP)
            List<Tally> tallies,

            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Count, Long> unconfirmed,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Boolean isDoubted,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.SKIP)
            List<Long> words,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.SKIP)
            List<ViewSample> viewing) {
        /** With this sample, or what fits of it. */
        Report with(ViewSample sample) {
            return Stream.of(sample, sample.withoutMinutes())
                    .map(some -> new Report(
                            home,
                            epoch,
                            number,
                            ageMs,
                            counts,
                            editions,
                            tallies,
                            unconfirmed,
                            isDoubted,
                            words,
                            List.of(some)))
                    .filter(report -> Json.MAPPER.writeValueAsBytes(report).length <= MAX_REPORT_BYTES)
                    .findFirst()
                    .orElse(this);
        }
    }

    /** All that one start of a scheduler had been told when it answered a report, sealed under the epoch's master key. */
    public record Tally(String scheduler, double startedS, Map<Count, Long> counts, int epoch, long seal) {
        /** Ends the names of the counters in which a scheduler gives the tallies that it was shown, with the two labels below. */
        public static final String HEARD = "_heard";

        public static final String SCHEDULER = "scheduler";
        public static final String STARTED = "started";

        public Tally withSeal(long other) {
            return new Tally(scheduler, startedS, counts, epoch, other);
        }
    }

    private final Experience experience = new Experience(Loop::nowUs);
    private final RecentViewing viewing = new RecentViewing(() -> Loop.nowUs() / 1_000);
    private final Set<Integer> editions = ConcurrentHashMap.newKeySet();

    private final AtomicLongArray totals = new AtomicLongArray(Count.values().length);

    private final AtomicLongArray reported = new AtomicLongArray(Count.values().length);

    /** In a scheduler, all that it has been told is so. In a home, what it has yet to tell. */
    private final AtomicLongArray unconfirmed = new AtomicLongArray(Count.values().length);

    private final HeardReports heard = new HeardReports(System.nanoTime());

    /** A report that timed out. Its scheduler may have counted it, or may yet, so only that one is sent it again. Others are told of the doubt. */
    private record Unanswered(Report report, long sentNs, AtomicBoolean isDoubted) {}

    private final Map<URI, Unanswered> unanswered = new ConcurrentHashMap<>();
    private final AtomicBoolean isRepeating = new AtomicBoolean();

    /** The polling thread's own. */
    private long number = ThreadLocalRandom.current().nextLong(1, 1L << 52);

    /** The latest that this home was given, if any. The polling thread's own. */
    private List<Tally> tallies = List.of();

    private @Nullable URI toldLast;

    /** For the next report. The polling thread's own. */
    private Optional<ViewSample> sample = Optional.empty();

    private final Courier courier;

    /** One that tells only by HTTP, if at all. */
    public Played() {
        this(new Courier(() -> 0));
    }

    Played(Courier courier) {
        this.courier = courier;
    }

    public void add(Count count, long amount) {
        totals.addAndGet(count.ordinal(), amount);
    }

    public Map<Count, Long> counts() {
        Map<Count, Long> counts = new EnumMap<>(Count.class);
        for (Count count : Count.values()) {
            counts.put(count, totals.get(count.ordinal()));
        }
        return counts;
    }

    public void raiseTo(Map<Count, Long> counts) {
        counts.forEach((count, amount) -> totals.accumulateAndGet(count.ordinal(), amount, Math::max));
    }

    public Experience experience() {
        return experience;
    }

    public RecentViewing viewing() {
        return viewing;
    }

    /** Returns whether there is anything to tell of it. */
    boolean sampleViewing() {
        sample = viewing.take();
        return sample.isPresent();
    }

    void addEdition(int title) {
        editions.add(title);
    }

    public void reportTo(Metrics metrics, String bytes, String handovers, String... labels) {
        report(totals, "", metrics, bytes, handovers, labels);
    }

    public void reportUnconfirmedTo(Metrics metrics) {
        String help = " From reports that had no answer, so perhaps counted and perhaps not.";
        report(unconfirmed, help, metrics, BYTES + UNCONFIRMED, HANDOVERS + UNCONFIRMED);
    }

    private static void report(
            AtomicLongArray amounts, String note, Metrics metrics, String bytes, String handovers, String... labels) {
        for (Count count : Count.values()) {
            if (count == Count.HANDOVERS) {
                metrics.counter(
                        handovers,
                        "Requests sent to the fallback whose bytes are unknown." + note,
                        () -> (double) amounts.get(count.ordinal()),
                        labels);
            } else {
                String[] all = Stream.concat(Stream.of(labels), Stream.of("source", count.label()))
                        .toArray(String[]::new);
                metrics.counter(bytes, "Bytes played." + note, () -> (double) amounts.get(count.ordinal()), all);
            }
        }
    }

    boolean hasNews() {
        return IntStream.range(0, reported.length())
                        .anyMatch(count -> totals.get(count) != reported.get(count) || unconfirmed.get(count) > 0)
                || unanswered.values().stream().anyMatch(old -> !old.isDoubted.get());
    }

    /** What does not arrive goes into the next report. Returns false if the scheduler has failed. */
    boolean tell(AdminClient client, URI scheduler, Credentials me, Excerpt listing) {
        Optional<ViewSample> viewed = sample;
        sample = Optional.empty();
        if (!repeat(client, scheduler, me)) {
            return false;
        }
        unanswered.values().forEach(this::doubt);
        Map<Count, Long> news = new EnumMap<>(Count.class);
        Map<Count, Long> doubts = new EnumMap<>(Count.class);
        for (Count count : Count.values()) {
            news.put(count, Math.min(MOST_PER_REPORT, totals.get(count.ordinal()) - reported.get(count.ordinal())));
            doubts.put(count, Math.min(MOST_PER_REPORT, unconfirmed.get(count.ordinal())));
        }
        doubts.values().removeIf(amount -> amount == 0);
        editions.removeIf(id -> !listing.isReplaced(id));
        List<Integer> inUse = editions.stream().limit(EDITIONS_PER_REPORT).toList();
        if (inUse.isEmpty()
                && doubts.isEmpty()
                && viewed.isEmpty()
                && news.values().stream().noneMatch(amount -> amount > 0)
                && !hasMovedTo(scheduler)
                && !experience.hasNews()) {
            return true;
        }
        Report bare = new Report(
                me.id(), me.epoch(), ++number, 0L, news, inUse, tallies, doubts, false, experience.tell(), List.of());
        Report report = viewed.map(bare::with).orElse(bare);
        long sentNs = System.nanoTime();
        try {
            byte[] tally = send(client, scheduler, me, report);
            tallies = tally.length == 0 || !hasNews() ? List.of() : List.of(Json.MAPPER.readValue(tally, Tally.class));
            toldLast = scheduler;
            experience.onHeard();
            inUse.forEach(editions::remove);
            addReported(report);
            return true;
        } catch (HttpTimeoutException | Courier.MayHaveArrived late) {
            addReported(report);
            unanswered.put(scheduler, new Unanswered(report, sentNs, new AtomicBoolean()));
            return false;
        } catch (IOException | BadInput unheard) {
            return false;
        }
    }

    /** Tries the schedulers that have left a report unanswered, on the executor, since each may be silent still. */
    void repeatAll(AdminClient client, Credentials me, Executor executor) {
        if (!unanswered.isEmpty() && isRepeating.compareAndSet(false, true)) {
            executor.execute(() -> {
                try {
                    unanswered.keySet().forEach(scheduler -> repeat(client, scheduler, me));
                } finally {
                    isRepeating.set(false);
                }
            });
        }
    }

    /** Returns whether nothing is in doubt at this scheduler any more. */
    private boolean repeat(AdminClient client, URI scheduler, Credentials me) {
        Unanswered old = unanswered.get(scheduler);
        if (old == null) {
            return true;
        }
        long ageMs = Duration.ofNanos(System.nanoTime() - old.sentNs).toMillis();
        try {
            if (ageMs < HeardReports.KEPT.toMillis()) {
                send(
                        client,
                        scheduler,
                        me,
                        new Report(
                                me.id(),
                                me.epoch(),
                                old.report.number,
                                ageMs,
                                old.report.counts,
                                List.of(),
                                List.of(),
                                old.report.unconfirmed,
                                old.isDoubted.get(),
                                List.of(),
                                List.of()));
            } else {
                doubt(old);
            }
        } catch (IOException | BadInput failure) {
            return false;
        }
        unanswered.remove(scheduler, old);
        return true;
    }

    private void doubt(Unanswered old) {
        if (old.isDoubted.compareAndSet(false, true)) {
            addUnconfirmed(old.report.counts);
            addUnconfirmed(old.report.unconfirmed);
        }
    }

    private void addUnconfirmed(Map<Count, Long> counts) {
        counts.forEach((count, amount) -> unconfirmed.addAndGet(count.ordinal(), amount));
    }

    private byte[] send(AdminClient client, URI scheduler, Credentials me, Report report) throws IOException {
        return courier.carry(scheduler, new Inquirer.Call(ROUTE, ReportCodec.pack(report)), false, () -> {
            byte[] body = Json.MAPPER.writeValueAsBytes(report);
            return client.withTimeout(TIMEOUT).send(scheduler.resolve(path(me, body)), "POST", body, MAX_REPORT_BYTES);
        });
    }

    private void addReported(Report report) {
        report.counts.forEach((count, amount) -> reported.addAndGet(count.ordinal(), amount));
        report.unconfirmed.forEach((count, amount) -> unconfirmed.addAndGet(count.ordinal(), -amount));
    }

    /** The last scheduler may have died, and its tally should not wait for this home to play again. */
    private boolean hasMovedTo(URI scheduler) {
        return !tallies.isEmpty() && !scheduler.equals(toldLast);
    }

    /** Where a home posts this {@link Report}. */
    public static String path(Credentials me, byte[] report) {
        return ROUTE + "?seal=" + seal(new Mac().use(me.key()), report);
    }

    /** For one that has come by HTTP. */
    public static void checkSeal(Report report, byte[] body, long seal, Keyring keyring) {
        Mac mac = new Mac();
        if (!mac.useHomeKey(keyring, report.epoch, report.home) || seal(mac, body) != seal) {
            throw new BadInput(NO_REPORT);
        }
    }

    /** Adds what a home has sealed, unless it is revoked. Returns false for a report that it has had before. */
    public boolean collect(Report report, Keyring keyring) {
        if (keyring.isRevoked(report.home) || !arePossible(report.counts) || !arePossible(report.unconfirmed)) {
            throw new BadInput(NO_REPORT);
        }
        if (report.number <= 0) {
            throw new BadInput("this home runs a release before 0.6.0; upgrade it");
        }
        long nowNs = System.nanoTime();
        boolean isNew = heard.isNew(report.home, report.number, nowNs);
        if (isNew) {
            if (!heard.wasSentBeforeStart(report.ageMs, nowNs)) {
                report.counts.forEach(this::add);
                addUnconfirmed(report.unconfirmed);
            } else if (!report.isDoubted) {
                addUnconfirmed(report.counts);
                addUnconfirmed(report.unconfirmed);
            }
        }
        return isNew;
    }

    private static boolean arePossible(Map<Count, Long> counts) {
        for (Long amount : counts.values()) {
            if (amount == null || amount < 0 || amount > MOST_PER_REPORT) {
                return false;
            }
        }
        return true;
    }

    /** The route's name keeps it apart from a datagram's seal. */
    public static long seal(Mac mac, byte[] body) {
        byte[] text = (ROUTE + new String(body, UTF_8)).getBytes(UTF_8);
        return mac.of(new UnsafeBuffer(text), text.length);
    }
}
