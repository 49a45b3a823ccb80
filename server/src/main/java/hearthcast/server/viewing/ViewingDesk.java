package hearthcast.server.viewing;

import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.directory.Listing;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewSample;
import hearthcast.client.viewing.ViewTally;
import hearthcast.core.catalog.Title;
import hearthcast.core.isp.IspTable;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.health.Voices;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the samples of viewing that a scheduler's homes report, and answers control and the operator. A shard's thread only leaves a
 * sample in the tray: filing one can grow a large table, or wait for a reader. See journal/stalls-of-shards.md. Thread-safe.
 */
public final class ViewingDesk {
    /** Takes a list of homes, for the {@link Diary} of each that has one. */
    public static final String HOMES = "/viewing/homes";

    /** For the diaries of those that fare worst, with {@code ?title=NAME} if only its viewers are wanted. */
    public static final String WORST_HOMES = "/viewing/worst-homes";

    public static final int MOST_WORST_HOMES = 10;

    /** The ISP of homes that no prefix covers. */
    public static final String UNLISTED = "(unlisted)";

    static final String COUNT = "/viewing/count";

    /** Samples are filed so many together, which keeps the code and the tables in the processor's cache. */
    static final int BATCH = 256;

    /** Some seconds of the largest fleet's. More are dropped. */
    private static final int MOST_IN_TRAY = 64 * BATCH;

    /** More than a household has at once. */
    private static final int MOST_PLAYERS = 8;

    private static final Pattern RELEASE = Pattern.compile("[0-9][0-9A-Za-z.+-]{0,23}");

    /** Each gives null for a number that it does not know. */
    record Names(IntFunction<@Nullable String> titles, IntFunction<@Nullable String> regions) {}

    private record Told(long home, long address, ViewSample sample, long atMs) {}

    private final Queue<Told> tray = new ConcurrentLinkedQueue<>();
    private final AtomicInteger inTray = new AtomicInteger();
    private final Executor clerk;
    private final Names names;
    private final Supplier<IspTable> isps;
    private final LongSupplier clockMs;
    private final ViewWindow window = new ViewWindow();
    private final Diaries diaries = new Diaries();

    ViewingDesk(Names names, Supplier<IspTable> isps, LongSupplier clockMs, Executor clerk) {
        this.clerk = clerk;
        this.names = names;
        this.isps = isps;
        this.clockMs = clockMs;
    }

    public static ViewingDesk serve(
            AdminServer admin, Supplier<Listing> listing, Supplier<IspTable> isps, LongSupplier clockMs) {
        Names names = new Names(id -> nameOf(id, listing.get()), number -> {
            List<RegionSpec> regions = listing.get().settings().spec().regions();
            return number < regions.size() ? regions.get(number).name() : null;
        });
        ViewingDesk desk = new ViewingDesk(names, isps, clockMs, Thread::startVirtualThread);
        admin.route(
                "POST",
                COUNT,
                Access.SERVER,
                request -> AdminReply.json(desk.answer(Set.copyOf(List.of(request.json(Cohort[].class))))));
        admin.route(
                "POST",
                HOMES,
                Access.ADMIN,
                request -> AdminReply.json(LongStream.of(request.json(long[].class))
                        .mapToObj(desk::diaryOf)
                        .flatMap(List::stream)
                        .toList()));
        admin.route(
                "GET",
                WORST_HOMES,
                Access.ADMIN,
                request -> AdminReply.json(desk.worstHomes(request.optional("title"))));
        return desk;
    }

    public static @Nullable String nameOf(int id, Listing listing) {
        Title title = listing.catalog().title(id);
        return title == null ? null : title.name();
    }

    /** The home has shown that it gets answers at this address. Never waits. */
    public void hear(long home, long address, ViewSample sample) {
        if (inTray.get() < MOST_IN_TRAY) {
            tray.add(new Told(home, address, sample, clockMs.getAsLong()));
            if (inTray.incrementAndGet() % BATCH == 0) {
                clerk.execute(this::emptyTray);
            }
        }
    }

    private synchronized void emptyTray() {
        for (int left = inTray.get(); left > 0; left--) {
            inTray.decrementAndGet();
            Told told = tray.remove();
            file(told.home, told.address, told.sample, told.atMs);
        }
    }

    private void file(long home, long address, ViewSample sample, long nowMs) {
        String region = names.regions.apply(HomeId.region(home));
        String listed = isps.get().place(address).isp();
        String isp = listed.isEmpty() ? UNLISTED : listed;
        String release = RELEASE.matcher(sample.release()).matches() ? sample.release() : "other";
        long sinceLastMs = diaries.put(new Diary(home, 0, isp, release, sample.minutes()), nowMs);
        // However often a home speaks, it stands for little more time than has passed. Its last report may have been
        // slow.
        long intervalMs = Math.min(sample.intervalMs(), 2 * sinceLastMs);
        long spanMs = Math.min(intervalMs, ViewSample.SPAN_MS);
        long watchedMs = sample.titles().stream()
                .mapToLong(stint -> stint.get(ViewTally.WATCHED_MS))
                .sum();
        if (region == null || spanMs == 0) {
            return;
        }
        double weight = (double) intervalMs / (double) Math.max(spanMs, watchedMs / MOST_PLAYERS);
        for (Stint stint : sample.titles()) {
            String title = names.titles.apply(stint.title());
            if (title != null) {
                window.add(
                        new ViewWindow.Source(Voices.network(address), region, isp, release, title),
                        stint,
                        weight,
                        nowMs);
            }
        }
    }

    ViewWindow.Answer answer(Set<Cohort> wanted) {
        emptyTray();
        return window.answer(wanted, clockMs.getAsLong());
    }

    List<Diary> diaryOf(long home) {
        emptyTray();
        return diaries.of(home, clockMs.getAsLong()).stream().toList();
    }

    List<Diary> worstHomes(@Nullable String title) {
        emptyTray();
        return diaries.worst(diary -> diary.isOf(title, names.titles), MOST_WORST_HOMES, clockMs.getAsLong());
    }
}
