package hearthcast.server.origin;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.Listing;
import hearthcast.client.hls.TrackLayout;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.common.process.Pause;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.Keepers;
import hearthcast.server.source.SourceAccess;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The publisher's side of the origins. Thread-safe, and every call may be repeated. An upload goes to any one origin,
 * which passes it on, so it crosses the publisher's line once. A refusal is thrown as {@link BadInput}, and
 * an {@link IOException} means that no origin could be used.
 */
public final class OriginClient implements AutoCloseable {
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
    private static final Duration HUNG_WRITE = Duration.ofSeconds(2);

    private static final Duration RETRY_AFTER = Duration.ofMillis(500);

    /** A channel's keepers and two more. Each further origin would only hand the upload to the same keepers again. */
    private static final int MOST_TRIED = Keepers.COUNT + 2;

    /** In the cluster's folder. */
    private static final String SPOOL = "spool";

    private static final int TITLES_PER_CALL = 200;
    private static final int MAX_SEGMENTS_PER_UPLOAD = 256;

    /** An answer of 20 KB, for which an origin reads the head of so many files. */
    private static final int HASHES_PER_CALL = 512;

    /** An origin that fails so many of those calls running is spared the rest, since a hung disk takes the timeout each time. */
    private static final int MOST_MISSES = 2;

    /** Something to try with the origins. */
    public interface Attempt<T> {
        T run() throws IOException;
    }

    private interface Call<T> {
        T on(Server origin) throws IOException;
    }

    /** Picks the origin for an upload. */
    private interface Choice {
        int run(Call<Integer> upload) throws IOException;
    }

    private final OriginAddresses addresses;
    private final OriginWatch watch;
    private final Spool spool;
    private final SecondCopies secondCopies;
    private final long openedNs = System.nanoTime();
    private final Headway headway = new Headway(System::nanoTime);
    private final SliceSize sliceSize = new SliceSize();
    private final Map<Server, Long> failedNs = new ConcurrentHashMap<>();

    /** By title, the {@link Keepers#bits} of all that it has known as keepers. */
    private final Map<Integer, Long> everKept = new ConcurrentHashMap<>();

    private final Map<Integer, KnownRuns> knownRuns = new ConcurrentHashMap<>();

    private volatile boolean answered;
    private volatile long retired;

    private OriginClient(ClusterDir cluster) {
        addresses = new OriginAddresses(cluster.spec().origins());
        watch = new OriginWatch(AdminClient.operator(cluster), addresses);
        spool = new Spool(cluster.path().resolve(SPOOL), Runtime.getRuntime().maxMemory() / 4);
        secondCopies = new SecondCopies(watch, spool);
    }

    public static OriginClient open(ClusterDir cluster) {
        return new OriginClient(cluster);
    }

    /** Uses these origins from now on, in place of those of the cluster's file. */
    public void follow(List<Server> inDirectory) throws InterruptedIOException {
        if (addresses.follow(inDirectory)) {
            watch.awaitFirstProbes();
        }
    }

    /** The same, and its live uploads tell the origins that it no longer writes to those that are retired. */
    public void follow(Listing listing) throws InterruptedIOException {
        follow(listing.settings().spec().origins());
        CapSplit split = listing.settings().cap();
        retired = IntStream.range(0, split.shares().size())
                .filter(origin -> split.tenure(origin).retired())
                .mapToLong(origin -> 1L << origin)
                .sum();
    }

    /** On return the segments are on the disk of every origin that is well, and of one at least. */
    public void put(List<Segment> signed) throws IOException {
        put(signed, _ -> {});
    }

    /** {@code progress} hears how many bytes have arrived, manifests included. Repeating the call resumes it. */
    public void put(List<Segment> signed, LongConsumer progress) throws IOException {
        put(signed, "", progress, false, call -> onAny(titleOf(signed), HUNG_WRITE, call));
    }

    /** Stores them at the origin of this name, whatever the others hold. If it {@code isNeeded}, a slow disk or a full heap is waited for. */
    public void putAt(String origin, List<Segment> signed, boolean isNeeded) throws IOException {
        Predicate<String> mayPass = why -> isNeeded && why.endsWith(Intake.BUSY);
        put(signed, "", _ -> {}, isNeeded, call -> persist(() -> call.on(named(origin)), _ -> {}, mayPass));
    }

    /** The same for a live edition that has yet to be listed. What only one origin takes is also kept here. */
    public void putUnlisted(List<Segment> signed) throws IOException {
        put(signed, "&live=1", _ -> {}, false, call -> onAny(titleOf(signed), HUNG_WRITE, call));
        secondCopies.keep(signed);
    }

    /**
     * The same once it is listed. Throws {@link Superseded} if a later term has been {@linkplain #claim claimed}, and
     * {@link TermUnknown} if no origin can tell.
     */
    public void putInTerm(List<Segment> signed, int term) throws IOException {
        int title = titleOf(signed);
        KnownRuns runs = knownRuns.computeIfAbsent(title, _ -> new KnownRuns());
        Map<Integer, List<Long>> inReach = new HashMap<>();
        watch.standings().forEach((origin, standing) -> inReach.put(origin.index(), standing.runs()));
        runs.meet(inReach);
        try {
            putListed(signed, "&term=" + term + "&runs=" + runs.names());
        } catch (TermUnknown doubt) {
            long circle = everKept.getOrDefault(title, 0L);
            inReach.clear();
            for (var word : words(title, doubt).entrySet()) {
                if (word.getValue().term() > term) {
                    throw new Superseded();
                }
                circle |= word.getValue().circle();
                inReach.put(word.getKey(), word.getValue().runs());
            }
            boolean hasMetMore = runs.meet(inReach);
            KnownRuns.Verdict verdict = runs.judge(circle, inReach.keySet());
            boolean isUnbroken = verdict == KnownRuns.Verdict.UNBROKEN;
            if (!isUnbroken && !hasMetMore) {
                throw new TermUnknown(String.valueOf(doubt.getMessage()), verdict == KnownRuns.Verdict.OPEN);
            }
            try {
                putListed(
                        signed, "&term=" + term + "&runs=" + runs.names() + (isUnbroken ? "&unbroken=" + circle : ""));
            } catch (TermUnknown still) {
                throw new TermUnknown(String.valueOf(still.getMessage()), verdict != KnownRuns.Verdict.BROKEN);
            }
        }
        runs.onTaken(inReach.keySet());
    }

    /** Of those that answer, by index. If none does, the doubt stands. */
    private Map<Integer, Fence.Word> words(int title, TermUnknown doubt) throws IOException {
        String path = OriginRoutes.TERM + "?title=" + title;
        try {
            return onEachUnstuck(watch.all(), origin -> Map.entry(origin.index(), word(origin, "GET", path))).stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException _) {
            throw doubt;
        }
    }

    private Fence.Word word(Server origin, String method, String path) throws IOException {
        return Json.MAPPER.readValue(call(origin, method, path, new byte[0]), Fence.Word.class);
    }

    /**
     * Makes sure that no later term of a live edition has been granted, or will be, and tells whether it could. A claim needs
     * every keeper, so one that vouches is enough for that.
     */
    public boolean closeToClaims(int title, int term) throws InterruptedIOException {
        String path = OriginRoutes.TERM + "?title=" + title + "&term=" + term;
        try {
            return onEachUnstuck(
                            keepers(title),
                            origin -> Json.MAPPER.readValue(call(origin, "DELETE", path, new byte[0]), Boolean.class))
                    .contains(true);
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException | BadInput _) {
            return false;
        }
    }

    /** Whether every keeper of a live edition answers, and none has heard that another has replaced it. */
    public boolean isCurrentAtAllKeepers(int title) throws IOException {
        String path = OriginRoutes.REPLACED + "?title=" + title;
        List<Server> keepers = keepers(title);
        List<Boolean> answers = onKeepers(
                title,
                origin -> keepers.contains(origin)
                        && !Json.MAPPER.readValue(call(origin, "GET", path, new byte[0]), Boolean.class));
        return Collections.frequency(answers, true) == keepers.size();
    }

    /** Whether no index of a live edition can come back, from the spool or with a keeper that is away. */
    public boolean isLost(int title) throws IOException {
        int indexes = SegmentKey.rendition(SegmentKey.of(title, TrackLayout.INDEX_TRACK, 0));
        // In this order, since the spool forgets what the origins have taken.
        return spool.keys().stream().noneMatch(key -> SegmentKey.rendition(key) == indexes)
                && isCurrentAtAllKeepers(title)
                && !newest(title).containsKey(TrackLayout.INDEX_TRACK);
    }

    /** Whether all of a live edition's keepers in reach have restarted cleanly, and have had no index of it since. */
    public boolean areRestarting(int title) throws InterruptedIOException {
        List<Fence.Word> words = wordsIfNoneVouches(title);
        return !words.isEmpty() && words.stream().allMatch(word -> word.runs().size() > 1);
    }

    /** The same, but one of them had not stopped cleanly; or none is in reach, though other origins are. */
    public boolean haveCrashed(int title) throws InterruptedIOException {
        return lacksKeepers(title)
                || wordsIfNoneVouches(title).stream()
                        .anyMatch(word -> word.runs().size() == 1);
    }

    private List<Fence.Word> wordsIfNoneVouches(int title) throws InterruptedIOException {
        String path = OriginRoutes.TERM + "?title=" + title;
        try {
            List<Fence.Word> words = onEachUnstuck(keepers(title), origin -> word(origin, "GET", path));
            return words.stream().anyMatch(Fence.Word::vouches) ? List.of() : words;
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException | BadInput _) {
            return List.of();
        }
    }

    private void putListed(List<Segment> signed, String query) throws IOException {
        try {
            put(
                    signed,
                    "&listed=1&retired=" + retired + query,
                    _ -> {},
                    false,
                    call -> onAny(titleOf(signed), SLOW_WRITE, call));
            secondCopies.keep(signed);
        } catch (IOException e) {
            String failures = String.valueOf(e.getMessage());
            throw failures.contains(Fence.UNCONFIRMED) ? new TermUnknown(failures) : e;
        } catch (BadInput refusal) {
            if (isOvertaken(refusal)) {
                throw new Superseded();
            }
            throw refusal;
        }
    }

    /** Whether there may be anything to {@link #resume}. */
    public boolean hasSpooled() throws IOException {
        return spool.hasFiles();
    }

    /** Sends the live segments that earlier publishers of this name, with this cluster folder, could not give two origins. */
    public void resume(String name, Listing listing) throws IOException {
        secondCopies.resume(name, listing);
    }

    /**
     * Returns once all of a live title that has ended is on {@linkplain Sites#areEnough enough} origins.
     *
     * @param patience how long it waits while no copy is added
     * @param waiting hears how many segments are short of copies, at first
     * @return how many still are
     */
    public int awaitCopies(int title, Duration patience, IntConsumer waiting) throws IOException {
        int fewest = Integer.MAX_VALUE;
        long untilNs = 0;
        while (watch.all().size() > 1) {
            Long index = persist(() -> newest(title), _ -> {}).get(TrackLayout.INDEX_TRACK);
            int left = persist(() -> secondCopies.countShort(title, index == null ? null : read(index)), _ -> {});
            if (left > 0 && fewest == Integer.MAX_VALUE) {
                waiting.accept(left);
            }
            if (left < fewest) {
                fewest = left;
                untilNs = System.nanoTime() + patience.toNanos();
            }
            if (left == 0 || System.nanoTime() - untilNs >= 0) {
                return left;
            }
            Pause.of(RETRY_AFTER);
        }
        return 0;
    }

    /** How many of the segments that a live title's newest index lists are on no origin in reach. */
    public int countLost(int title) throws IOException {
        if (watch.all().size() == 1) {
            return 0; // No second copy was promised.
        }
        Long index = newest(title).get(TrackLayout.INDEX_TRACK);
        Inventory inventory = index == null ? null : Inventory.of(read(index));
        if (inventory == null) {
            return 0;
        }
        Set<Long> lost = new HashSet<>(inventory.listed());
        for (int edition : inventory.editions()) {
            lost.removeAll(stock(edition));
        }
        return lost.size();
    }

    /**
     * Shuts a live edition's publishers out of every origin of its {@linkplain Fence circle}. Null if that cannot be done, or they might have used keys
     * that no origin knows of. Throws {@link Superseded} if another publisher is claiming it too.
     */
    public @Nullable Claim claim(int title) throws IOException {
        return claim(title, 0);
    }

    /** Claims the last term that there is. */
    public @Nullable Claim seal(int title) throws IOException {
        return claim(title, Integer.MAX_VALUE);
    }

    private @Nullable Claim claim(int title, int leastTerm) throws IOException {
        String path = OriginRoutes.TERM + "?title=" + title;
        List<Server> circle = keepers(title);
        List<Fence.Word> before = wordOfAll(circle, "GET", path);
        long gone =
                before.stream().mapToLong(Fence.Word::retired).reduce(0, (a, b) -> a | b) & ~Keepers.bits(watch.all());
        while (!isWhole(circle, before, gone)) {
            long named = (named(before) & ~gone) | Keepers.bits(circle);
            circle = among(named);
            before = Keepers.bits(circle) == named ? wordOfAll(circle, "GET", path) : List.of();
        }
        int latest = before.stream().mapToInt(Fence.Word::term).max().orElse(Integer.MAX_VALUE);
        Set<Long> outlived = before.stream()
                .filter(word -> word.term() == latest)
                .flatMap(word -> word.started().stream())
                .collect(Collectors.toSet());
        Predicate<Fence.Word> hidesNothing =
                word -> word.vouches() || word.runs().stream().limit(1).anyMatch(outlived::contains);
        if (latest == Integer.MAX_VALUE || !before.stream().allMatch(hidesNothing)) {
            return null;
        }
        int term = Math.max(leastTerm, latest + 1);
        List<Fence.Word> after = wordOfAll(circle, "PUT", path + "&term=" + term);
        return after.isEmpty()
                        || !isWhole(circle, after, gone)
                        || !after.stream().allMatch(hidesNothing)
                ? null
                : new Claim(term, byTrack(after.stream().flatMap(word -> word.newest().stream())));
    }

    private static boolean isWhole(List<Server> circle, List<Fence.Word> words, long gone) {
        return (named(words) & ~gone & ~Keepers.bits(circle)) == 0;
    }

    private static long named(List<Fence.Word> words) {
        return words.stream()
                .mapToLong(word -> word.circle() != 0 ? word.circle() : -1L >>> (Long.SIZE - word.origins()))
                .reduce(0, (a, b) -> a | b);
    }

    /** Whether none of a live edition's keepers answers just now, though other origins do. */
    public boolean lacksKeepers(int title) throws InterruptedIOException {
        List<Server> keepers = keepers(title);
        return watch.all().size() > keepers.size() && !watch.anyAnswers(keepers) && watch.anyAnswers(watch.all());
    }

    private List<Server> keepers(int title) {
        List<Server> keepers = Keepers.of(title, watch.all());
        watch.need(keepers);
        everKept.merge(title, Keepers.bits(keepers), (known, more) -> known | more);
        return keepers;
    }

    /** A past keeper would otherwise be left with the last copy of what has long left the window. */
    private List<Server> mayHold(int title) {
        long kept = Keepers.bits(keepers(title)) | everKept.getOrDefault(title, 0L);
        return watch.allReadThrough() ? among(kept) : watch.all();
    }

    private List<Server> among(long bits) {
        return Keepers.among(bits, watch.all());
    }

    private static int titleOf(List<Segment> signed) {
        return SegmentKey.title(SegmentCodec.key(signed.getFirst()));
    }

    /** Empty unless every one of them answers. */
    private List<Fence.Word> wordOfAll(List<Server> circle, String method, String path) throws IOException {
        try {
            List<Fence.Word> words = onEachUnstuck(circle, origin -> word(origin, method, path));
            return words.size() == circle.size() ? words : List.of();
        } catch (BadInput refusal) {
            if (isOvertaken(refusal)) {
                throw new Superseded();
            }
            return List.of(); // An origin of an earlier version has no fence.
        } catch (IOException e) {
            if (circle.size() == watch.all().size() || !watch.anyAnswers(watch.all())) {
                throw e;
            }
            return List.of();
        }
    }

    private static boolean isOvertaken(BadInput refusal) {
        return String.valueOf(refusal.getMessage()).endsWith(Fence.OVERTAKEN);
    }

    private void put(List<Segment> signed, String query, LongConsumer progress, boolean isNeeded, Choice choice)
            throws IOException {
        long done = 0;
        int from = 0;
        while (from < signed.size()) {
            int until = from + 1;
            long bytes = SegmentCodec.bytes(signed.get(from));
            while (until < signed.size()
                    && until - from < MAX_SEGMENTS_PER_UPLOAD
                    && bytes + SegmentCodec.bytes(signed.get(until)) <= OriginRoutes.MAX_UPLOAD_BYTES) {
                bytes += SegmentCodec.bytes(signed.get(until++));
            }
            byte[] body = SegmentCodec.encode(signed.subList(from, until));
            long before = done;
            done += choice.run(origin -> upload(origin, body, query, isNeeded, held -> progress.accept(before + held)));
            from = until;
        }
    }

    /** Stores links of one title, in place of any that state the same. The access replaces the title's. */
    public void link(int title, SourceAccess access, List<SourceLink> links) throws IOException {
        link(title, access, links, false);
    }

    /** With {@code areMoreToCome}, the title's other links keep the access that they came with. */
    public void link(int title, SourceAccess access, List<SourceLink> links, boolean areMoreToCome) throws IOException {
        byte[] json = linksToJson(title, access, links);
        onAny(
                title,
                HUNG_WRITE,
                origin -> call(origin, "PUT", OriginRoutes.LINKS + (areMoreToCome ? "?more=1" : ""), json));
        headway.onStored();
    }

    /** Like {@link #putAt}. */
    public void linkAt(String origin, int title, SourceAccess access, List<SourceLink> links, boolean isNeeded)
            throws IOException {
        call(named(origin), "PUT", OriginRoutes.LINKS, linksToJson(title, access, links), isNeeded);
    }

    private static byte[] linksToJson(int title, SourceAccess access, List<SourceLink> links) {
        return Json.MAPPER.writeValueAsBytes(new Links(title, new Links.Permit(access, 0, List.of()), links));
    }

    /** Gives one origin new headers for in-place titles. Returns how many of them read from the headers' hosts. */
    public int replaceHeaders(Server origin, List<Integer> titles, List<SourceAccess.Header> headers)
            throws IOException {
        int changed = 0;
        for (List<Integer> some :
                titles.stream().gather(Gatherers.windowFixed(TITLES_PER_CALL)).toList()) {
            byte[] json = Json.MAPPER.writeValueAsBytes(new Links.NewHeaders(some, headers));
            changed += Json.MAPPER.readValue(call(origin, "PUT", OriginRoutes.HEADERS, json), int[].class).length;
        }
        return changed;
    }

    /** Repeats an attempt for as long as a broken line or a restart may take, and says why it waits. */
    public <T> T persist(Attempt<T> attempt, Consumer<String> trouble) throws IOException {
        return persist(attempt, trouble, _ -> answered);
    }

    private <T> T persist(Attempt<T> attempt, Consumer<String> trouble, Predicate<String> mayPass) throws IOException {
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

    public boolean allAnswer() throws InterruptedIOException {
        watch.awaitFirstProbes();
        return watch.reachable().size() == watch.all().size();
    }

    /** Has each origin take these segments from the drafts that their upload resumes. Returns the keys that any now has. */
    public Set<Long> takeOver(List<Integer> drafts, List<byte[]> manifests) throws IOException {
        byte[] json = Json.MAPPER.writeValueAsBytes(new OriginRoutes.Resumed(drafts, manifests));
        Set<Long> stored = onEach("PUT", OriginRoutes.RESUMED, json).stream()
                .flatMap(keys -> Arrays.stream(Json.MAPPER.readValue(keys, Long[].class)))
                .collect(Collectors.toSet());
        headway.onStored();
        return stored;
    }

    /** Asks each origin about keys of one edition, a few at a time, and waits out a broken line. */
    public Stocktake hashes(List<Long> keys, Nonce nonce, Consumer<String> trouble) throws IOException {
        Map<String, Map<Long, byte[]>> held = new TreeMap<>();
        Map<String, Integer> misses = new ConcurrentHashMap<>();
        for (List<Long> some :
                keys.stream().gather(Gatherers.windowFixed(HASHES_PER_CALL)).toList()) {
            byte[] json = Json.MAPPER.writeValueAsBytes(some);
            Call<Map.Entry<String, ByteBuffer>> ask = origin -> {
                if (misses.getOrDefault(origin.name(), 0) >= MOST_MISSES) {
                    throw new IOException(origin.name() + " keeps failing");
                }
                return Map.entry(
                        origin.name(),
                        ByteBuffer.wrap(call(origin, "POST", OriginRoutes.HASHES + "?nonce=" + nonce, json)));
            };
            Consumer<String> whenAllFail = trouble.andThen(_ -> misses.clear());
            List<Map.Entry<String, ByteBuffer>> answers = persist(() -> onEach(ask), whenAllFail);
            watch.all().forEach(origin -> misses.merge(origin.name(), 1, Integer::sum));
            for (Map.Entry<String, ByteBuffer> answer : answers) {
                misses.remove(answer.getKey());
                Map<Long, byte[]> hashes = held.computeIfAbsent(answer.getKey(), _ -> new HashMap<>());
                while (answer.getValue().hasRemaining()) {
                    byte[] hash = new byte[OriginRoutes.HASH_BYTES];
                    hashes.put(answer.getValue().getLong(), hash);
                    answer.getValue().get(hash);
                }
            }
        }
        return new Stocktake(
                held,
                watch.all().stream()
                        .map(Server::name)
                        .filter(name -> !held.containsKey(name))
                        .toList(),
                watch.all());
    }

    /** Of these links of one title, the keys that each origin in reach would read from the same place in the same way, by its name. */
    public Map<String, Set<Long>> linked(int title, SourceAccess access, Map<Long, Location> places)
            throws IOException {
        List<List<Long>> parts = places.keySet().stream()
                .sorted()
                .gather(Gatherers.windowFixed(HASHES_PER_CALL))
                .toList();
        return onEach(origin -> {
                    Set<Long> same = new HashSet<>();
                    for (List<Long> keys : parts) {
                        byte[] json = call(
                                origin,
                                "POST",
                                OriginRoutes.LINK_COPIES + "?title=" + title,
                                Json.MAPPER.writeValueAsBytes(keys));
                        Links held = Json.MAPPER.readValue(json, Links.class);
                        held.links().stream()
                                .filter(link -> link.location().equals(places.get(link.key()))
                                        && held.permit().accessFor(link).equals(access))
                                .forEach(link -> same.add(link.key()));
                    }
                    return Map.entry(origin.name(), same);
                })
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Changes whenever an in-place title's URLs or headers do, by the word of the origins in reach. */
    public long linksVersion(int title) throws IOException {
        return onEach("GET", OriginRoutes.LINKS + "?title=" + title, new byte[0]).stream()
                .mapToLong(json -> Json.MAPPER
                        .readValue(json, Links.Summary.class)
                        .permit()
                        .stamp())
                .max()
                .orElseThrow();
    }

    /** The keys that the origins in reach hold of a title between them. */
    public Set<Long> stock(int title) throws IOException {
        return holders(title).keySet();
    }

    /** Those of which they hold {@linkplain Sites#areEnough enough} copies. */
    public Set<Long> safeStock(int title) throws IOException {
        Map<Long, List<Server>> holders = holders(title);
        List<Server> all = watch.all();
        holders.values().removeIf(some -> !Sites.areEnough(some, all));
        return holders.keySet();
    }

    private Map<Long, List<Server>> holders(int title) throws IOException {
        String path = OriginRoutes.STOCK + "?title=" + title;
        Map<Long, List<Server>> holders = new HashMap<>();
        for (Map.Entry<Server, byte[]> answer :
                onEach(origin -> Map.entry(origin, call(origin, "GET", path, new byte[0])))) {
            for (long key : Json.MAPPER.readValue(answer.getValue(), long[].class)) {
                holders.computeIfAbsent(key, _ -> new ArrayList<>()).add(answer.getKey());
            }
        }
        return holders;
    }

    /** The key of the newest segment on each of a title's tracks, by track. */
    public Map<Integer, Long> newest(int title) throws IOException {
        String path = OriginRoutes.NEWEST + "?title=" + title;
        return byTrack(onKeepers(title, origin -> call(origin, "GET", path, new byte[0])).stream()
                .flatMap(json -> Arrays.stream(Json.MAPPER.readValue(json, Long[].class))));
    }

    private static Map<Integer, Long> byTrack(Stream<Long> keys) {
        return keys.collect(Collectors.toMap(SegmentKey::track, key -> key, Math::max));
    }

    /** Null if no origin in reach holds it. */
    public @Nullable Segment read(long key) throws IOException {
        Call<List<Segment>> copy = origin -> OtherOrigins.copies(watch, origin, List.of(key));
        List<List<Segment>> answers = onKeepers(SegmentKey.title(key), copy);
        if (answers.stream().allMatch(List::isEmpty) && watch.all().size() > Keepers.COUNT) {
            answers = onEachUnstuck(watch.all(), copy);
        }
        return answers.stream().flatMap(List::stream).findFirst().orElse(null);
    }

    /** Deletes the segments that have left a live track's window. An origin that misses this gets the next, and a slow disk is not waited for. */
    public void trim(int title, int track, int beforeSequence) throws IOException {
        String query = "?title=" + title + "&track=" + track + "&before=" + beforeSequence;
        long floor = SegmentKey.of(title, track, beforeSequence);
        spool.forget(key -> SegmentKey.rendition(key) == SegmentKey.rendition(floor) && key < floor);
        long startNs = System.nanoTime();
        onEach(
                mayHold(title),
                origin -> call(origin, "DELETE", OriginRoutes.SEGMENTS + query, new byte[0]),
                _ -> true,
                origin -> lags(origin, SLOW_WRITE, startNs));
    }

    @Override
    public void close() {
        secondCopies.close();
        watch.close();
    }

    /** The body's hash names the upload, so any later attempt finds what the origin already has of it. */
    private int upload(Server origin, byte[] body, String query, boolean isNeeded, LongConsumer progress)
            throws IOException {
        String name = Sha256.hex(body);
        String path = OriginRoutes.SLICE + "?upload=" + name + query + "&of=" + body.length + "&at=";
        int held = 0;
        while (held < body.length) {
            int size = sliceSize.bytes();
            byte[] slice = Arrays.copyOfRange(body, held, Math.min(body.length, held + size));
            int before = held;
            long startNs = System.nanoTime();
            try {
                held = Json.MAPPER.readValue(call(origin, "PUT", path + held, slice, isNeeded), Integer.class);
            } finally {
                sliceSize.onAnswer(size, held - before, Duration.ofNanos(System.nanoTime() - startNs));
            }
            headway.onSlice(name, held, body.length);
            progress.accept(held);
        }
        return held;
    }

    private byte[] call(Server origin, String method, String path, byte[] body) throws IOException {
        return call(origin, method, path, body, false);
    }

    /** While no origin answers probes, the line may only be full, so the call is left to run. */
    private byte[] call(Server origin, String method, String path, byte[] body, boolean isNeeded) throws IOException {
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
    private boolean lags(Server origin, Duration most, long startNs) {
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
    private <T> T onAny(int title, Duration slowWrite, Call<T> call) throws IOException {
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

    private List<byte[]> onEach(String method, String path, byte[] body) throws IOException {
        return onEach(origin -> call(origin, method, path, body));
    }

    /** An origin whose disk is stuck is asked, since only one file may hang, but is not waited for long. */
    private <T> List<T> onEach(Call<T> call) throws IOException {
        watch.need(watch.all());
        long untilNs = System.nanoTime() + RETRY_AFTER.toNanos();
        return onEach(watch.all(), call, _ -> true, origin -> watch.isStuck(origin) && System.nanoTime() - untilNs > 0);
    }

    /** If they are all down, the other origins answer with what they have, which is most often nothing. */
    private <T> List<T> onKeepers(int title, Call<T> call) throws IOException {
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
    private <T> List<T> onEachUnstuck(List<Server> among, Call<T> call) throws IOException {
        return onEach(among, call, origin -> !watch.isStuck(origin), watch::isStuck);
    }

    /** Asks all at once, and returns the answers of those that gave one. */
    private <T> List<T> onEach(
            List<Server> among, Call<T> call, Predicate<Server> isAsked, Predicate<Server> isLeftToRun)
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

    private Server named(String name) throws IOException {
        return watch.all().stream()
                .filter(origin -> origin.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IOException(name + " has left the cluster"));
    }

    private List<Server> candidates(List<Server> among) {
        List<Server> usable =
                among.stream().filter(origin -> !watch.isDown(origin)).toList();
        return usable.isEmpty() ? among : usable;
    }

    private <T> T onceStarted(Attempt<T> attempt) throws IOException {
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
}
