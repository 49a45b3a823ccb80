package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.Listing;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.common.process.Pause;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.host.Fence;
import hearthcast.origin.host.Intake;
import hearthcast.origin.host.Inventory;
import hearthcast.origin.host.KnownRuns;
import hearthcast.origin.host.OriginAddresses;
import hearthcast.origin.host.OriginRoutes;
import hearthcast.origin.host.OriginWatch;
import hearthcast.origin.host.OtherOrigins;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.Keepers;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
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
    /** In the cluster's folder. */
    private static final String SPOOL = "spool";

    private static final int MAX_SEGMENTS_PER_UPLOAD = 256;

    /** An answer of 20 KB, for which an origin reads the head of so many files. */
    static final int HASHES_PER_CALL = 512;

    /** An origin that fails so many of those calls running is spared the rest, since a hung disk takes the timeout each time. */
    private static final int MOST_MISSES = 2;

    /** Something to try with the origins. */
    public interface Attempt<T> {
        T run() throws IOException;
    }

    /** Picks the origin for an upload. */
    private interface Choice {
        int run(OriginCalls.Call<Integer> upload) throws IOException;
    }

    private final OriginAddresses addresses;
    private final OriginWatch watch;
    private final OriginCalls calls;
    private final OriginFence fence;
    private final OriginLinks links;
    private final PartUploads parts;
    private final Spool spool;
    private final SecondCopies secondCopies;
    private final Headway headway = new Headway(System::nanoTime);
    private final SliceSize sliceSize = new SliceSize();
    private final Map<Integer, KnownRuns> knownRuns = new ConcurrentHashMap<>();

    private volatile long retired;
    private volatile boolean hasProbed;

    private OriginClient(ClusterDir cluster) {
        addresses = new OriginAddresses(cluster.spec().origins());
        watch = new OriginWatch(AdminClient.operator(cluster), addresses);
        calls = new OriginCalls(watch, headway);
        fence = new OriginFence(watch, calls);
        links = new OriginLinks(calls, headway);
        parts = new PartUploads(watch);
        spool = new Spool(cluster.path().resolve(SPOOL), Runtime.getRuntime().maxMemory() / 4);
        secondCopies = new SecondCopies(watch, spool);
    }

    public static OriginClient open(ClusterDir cluster) {
        return new OriginClient(cluster);
    }

    public OriginFence fence() {
        return fence;
    }

    public OriginLinks links() {
        return links;
    }

    /** Repeats an attempt for as long as a broken line or a restart may take, and says why it waits. */
    public <T> T persist(Attempt<T> attempt, Consumer<String> trouble) throws IOException {
        return calls.persist(attempt, trouble);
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
        put(signed, "", progress, false, call -> calls.onAny(titleOf(signed), OriginCalls.HUNG_WRITE, call));
    }

    /** Stores them at the origin of this name, whatever the others hold. If it {@code isNeeded}, a slow disk or a full heap is waited for. */
    public void putAt(String origin, List<Segment> signed, boolean isNeeded) throws IOException {
        Predicate<String> mayPass = why -> isNeeded && why.endsWith(Intake.BUSY);
        put(signed, "", _ -> {}, isNeeded, call -> calls.persist(() -> call.on(calls.named(origin)), _ -> {}, mayPass));
    }

    /** The same for a live edition that has yet to be listed. What only one origin takes is also kept here. */
    public void putUnlisted(List<Segment> signed) throws IOException {
        put(signed, "&live=1", _ -> {}, false, call -> calls.onAny(titleOf(signed), OriginCalls.HUNG_WRITE, call));
        secondCopies.keep(signed);
    }

    /**
     * The same once it is listed. Throws {@link Superseded} if a later term has been {@linkplain OriginFence#claim claimed}, and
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
            long circle = calls.everKept(title);
            inReach.clear();
            for (var word : fence.words(title, doubt).entrySet()) {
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

    /** Gives a live segment that was confirmed earlier to its edition's keepers, or to one at least. */
    void putBack(Segment signed) throws IOException {
        byte[] body = SegmentCodec.encode(List.of(signed));
        calls.onEachUnstuck(
                calls.keepers(titleOf(List.of(signed))),
                origin -> calls.call(origin, "PUT", OriginRoutes.COPIES, body));
    }

    /** On return one of their edition's keepers has these live parts, in memory. */
    public void putParts(List<Segment> signed) throws IOException {
        parts.send(calls.candidates(calls.keepers(titleOf(signed))), SegmentCodec.encode(signed));
    }

    /** Whether no index of a live edition can come back, from the spool or with a keeper that is away. */
    public boolean isLost(int title) throws IOException {
        int indexes = SegmentKey.rendition(SegmentKey.of(title, TrackLayout.INDEX_TRACK, 0));
        // In this order, since the spool forgets what the origins have taken.
        return spool.keys().stream().noneMatch(key -> SegmentKey.rendition(key) == indexes)
                && fence.isCurrentAtAllKeepers(title)
                && !newest(title).containsKey(TrackLayout.INDEX_TRACK);
    }

    private void putListed(List<Segment> signed, String query) throws IOException {
        try {
            put(
                    signed,
                    "&listed=1&title=" + titleOf(signed) + "&retired=" + retired + query,
                    _ -> {},
                    false,
                    call -> calls.onAny(titleOf(signed), OriginCalls.SLOW_WRITE, call));
            secondCopies.keep(signed);
        } catch (IOException e) {
            String failures = String.valueOf(e.getMessage());
            throw failures.contains(Fence.UNCONFIRMED) ? new TermUnknown(failures) : e;
        } catch (BadInput refusal) {
            if (OriginFence.isOvertaken(refusal)) {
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
            Long index = calls.persist(() -> newest(title), _ -> {}).get(TrackLayout.INDEX_TRACK);
            int left = calls.persist(() -> secondCopies.countShort(title, index == null ? null : read(index)), _ -> {});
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
            Pause.of(OriginCalls.RETRY_AFTER);
        }
        return 0;
    }

    /** How many of the segments that a live title's newest index lists are on no origin in reach. */
    public int countLost(int title) throws IOException {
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

    private static int titleOf(List<Segment> signed) {
        return SegmentKey.title(SegmentCodec.key(signed.getFirst()));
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

    public boolean allAnswer() throws InterruptedIOException {
        watch.awaitFirstProbes();
        return watch.reachable().size() == watch.all().size();
    }

    /** Has each origin take these segments from the drafts that their upload resumes. Returns the keys that any now has. */
    public Set<Long> takeOver(List<Integer> drafts, List<byte[]> manifests) throws IOException {
        byte[] json = Json.MAPPER.writeValueAsBytes(new OriginRoutes.Resumed(drafts, manifests));
        Set<Long> stored = calls.onEach("PUT", OriginRoutes.RESUMED, json).stream()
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
            OriginCalls.Call<Map.Entry<String, ByteBuffer>> ask = origin -> {
                if (misses.getOrDefault(origin.name(), 0) >= MOST_MISSES) {
                    throw new IOException(origin.name() + " keeps failing");
                }
                return Map.entry(
                        origin.name(),
                        ByteBuffer.wrap(calls.call(origin, "POST", OriginRoutes.HASHES + "?nonce=" + nonce, json)));
            };
            Consumer<String> whenAllFail = trouble.andThen(_ -> misses.clear());
            List<Map.Entry<String, ByteBuffer>> answers = calls.persist(() -> calls.onEach(ask), whenAllFail);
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
                calls.onEach(origin -> Map.entry(origin, calls.call(origin, "GET", path, new byte[0])))) {
            for (long key : Json.MAPPER.readValue(answer.getValue(), long[].class)) {
                holders.computeIfAbsent(key, _ -> new ArrayList<>()).add(answer.getKey());
            }
        }
        return holders;
    }

    /** The key of the newest segment on each of a title's tracks, by track. */
    public Map<Integer, Long> newest(int title) throws IOException {
        String path = OriginRoutes.NEWEST + "?title=" + title;
        return byTrack(calls.onKeepers(title, origin -> calls.call(origin, "GET", path, new byte[0])).stream()
                .flatMap(json -> Arrays.stream(Json.MAPPER.readValue(json, Long[].class))));
    }

    /** See {@link EditionStore#clocks}. It waits only for the first probes. */
    public Map<Integer, Long> clocks(int title) throws IOException {
        if (!hasProbed) {
            watch.awaitFirstProbes();
            hasProbed = true;
        }
        Map<Integer, Long> clocks = new HashMap<>();
        calls.keepers(title).forEach(keeper -> {
            List<Long> own = watch.clocksMs(keeper);
            for (int nth = 0; nth < own.size(); nth++) {
                clocks.put(nth == 0 ? keeper.index() : ~keeper.index(), own.get(nth));
            }
        });
        return clocks;
    }

    static Map<Integer, Long> byTrack(Stream<Long> keys) {
        return keys.collect(Collectors.toMap(SegmentKey::track, key -> key, Math::max));
    }

    /** Null if no origin in reach holds it. */
    public @Nullable Segment read(long key) throws IOException {
        OriginCalls.Call<List<Segment>> copy = origin -> OtherOrigins.copies(watch, origin, List.of(key));
        List<List<Segment>> answers = calls.onKeepers(SegmentKey.title(key), copy);
        if (answers.stream().allMatch(List::isEmpty) && watch.all().size() > Keepers.COUNT) {
            answers = calls.onEachUnstuck(watch.all(), copy);
        }
        return answers.stream().flatMap(List::stream).findFirst().orElse(null);
    }

    /** The same for a live part. */
    public @Nullable Segment readPart(long key) throws IOException {
        return calls.onKeepers(SegmentKey.title(key), origin -> OtherOrigins.partCopy(watch, origin, key)).stream()
                .flatMap(List::stream)
                .findFirst()
                .orElse(null);
    }

    /** Deletes the segments that have left a live track's window. An origin that misses this gets the next, and a slow disk is not waited for. */
    public void trim(int title, int track, int beforeSequence) throws IOException {
        String query = "?title=" + title + "&track=" + track + "&before=" + beforeSequence;
        long floor = SegmentKey.of(title, track, beforeSequence);
        spool.forget(key -> SegmentKey.rendition(key) == SegmentKey.rendition(floor) && key < floor);
        long startNs = System.nanoTime();
        calls.onEach(
                calls.mayHold(title),
                origin -> calls.call(origin, "DELETE", OriginRoutes.SEGMENTS + query, new byte[0]),
                _ -> true,
                origin -> calls.lags(origin, OriginCalls.SLOW_WRITE, startNs));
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
                held = Json.MAPPER.readValue(calls.call(origin, "PUT", path + held, slice, isNeeded), Integer.class);
            } finally {
                sliceSize.onAnswer(size, held - before, Duration.ofNanos(System.nanoTime() - startNs));
            }
            headway.onSlice(name, held, body.length);
            progress.accept(held);
        }
        return held;
    }
}
