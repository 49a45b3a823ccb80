package hearthcast.client;

import hearthcast.BadInput;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.directory.Excerpt;
import hearthcast.client.directory.Played;
import hearthcast.client.index.LiveOrder;
import hearthcast.client.index.Pages;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.viewer.Refusal;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A viewer inside an application: it fetches and verifies segments, and uploads nothing. Thread-safe. An internal error
 * fails its requests and leaves the application running.
 */
public final class ViewerClient implements SegmentFetcher, AutoCloseable {
    /** How long {@link #close} waits for a callback on the network thread, which may want a lock that its caller holds. */
    private static final long CALLBACK_WAIT_US = 2_000_000;

    private final Resources folder = new Resources();
    private final Loop loop;
    private final HomeHost host;
    private final GivenIds ids;
    private final Backstop backstop;

    /** By title's name and key, those pages of its last index that {@link #liveOrder} has needed. */
    private final Map<String, Map<Long, byte[]>> keptPages = new ConcurrentHashMap<>();

    private record Followed(String name, int track) {}

    /** What {@link #liveOrder} last listed, under the catalogue's ids. */
    private final Map<Followed, List<Long>> lastOrders = new ConcurrentHashMap<>();

    private ViewerClient(Resources resources, JoinFile join, Path dataDir, @Nullable String region) throws IOException {
        resources.add(folder).add(FolderLock.take(dataDir));
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        loop = resources.add(new Loop("hearthcast-viewer", failure::complete));
        DatagramSocket socket = DatagramSocket.bind(loop, Addresses.ANY);
        host = resources.add(new HomeHost(loop, socket, join, region, dataDir));
        backstop = resources.add(new Backstop());
        ids = new GivenIds(host::catalog);
        var _ = failure.thenAccept(problem -> {
            host.abandon(problem);
            loop.close();
        });
        host.start(HomeHost.Extras.NONE);
    }

    /**
     * Enrols, unless {@code dataDir} holds an identity already. Blocks, trying again, until a server has answered;
     * interrupt the thread to give up.
     *
     * @param joinFile the cluster's {@code join.json}
     * @param dataDir keeps this viewer's identity and the last catalogue
     * @param region null for the cluster's first
     * @throws BadInput if the join file, folder or region cannot be used
     */
    public static ViewerClient connect(Path joinFile, Path dataDir, @Nullable String region) throws IOException {
        JoinFile join = JoinFile.read(joinFile);
        return Resources.opening(resources -> new ViewerClient(resources, join, dataDir, region));
    }

    @Override
    public CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        long askedNs = System.nanoTime();
        return counted(ids.fetch(
                segment,
                key -> backstop.guard(
                        host.fetch(key, deadline, startup, mayDowngrade && hasProvenRungs(key)), askedNs, deadline)));
    }

    @Override
    public void prepare(long segment) {
        tell(segment, host::prepare);
    }

    @Override
    public void followsSlowly(long segment) {
        tell(segment, host::followsSlowly);
    }

    @Override
    public CompletableFuture<Integer> outlook(long segment) {
        long key = ids.listedKey(segment);
        return !ids.isSuperseded(segment) && hasProvenRungs(key)
                ? host.outlook(key)
                : SegmentFetcher.super.outlook(segment);
    }

    /** An application goes by numbers alone, so on any other ladder a lower rung could give it another moment. */
    private boolean hasProvenRungs(long segment) {
        Title title = host.catalog().title(SegmentKey.title(segment));
        return title != null && title.hasProvenRungs(SegmentKey.track(segment));
    }

    @Override
    public void readAhead(Duration duration) {
        host.readAhead(duration);
    }

    @Override
    public CompletableFuture<Fetched> fetchNewest(long from, Duration deadline) {
        return counted(newest(from, deadline));
    }

    /**
     * The keys of all that a live track offers now, in playing order, each under the edition that has it. It follows the
     * title's programme through takeovers. Blocks to look the title up, and then for at most the deadline to fetch its index.
     * Pages of that are kept, so a call that is refused for want of time leaves less to the next. It never passes over a segment
     * that the publisher has yet to read: it lists a key that is refused until then, or ends before it.
     *
     * @throws RefusedException if either is refused
     * @throws IOException if the index cannot be read
     */
    public List<Long> liveOrder(Title title, int track, Duration deadline) throws IOException, InterruptedException {
        if (!title.live() || track < TrackLayout.FIRST_MEDIA_TRACK) {
            throw new IllegalArgumentException("track " + track + " of " + title.name() + " is no live rendition");
        }
        var _ = host.lookUpTitle(title.name());
        List<Title> editions = host.catalog().editionsOf(title.name());
        Title newest = editions.stream()
                .filter(edition -> edition.live() && edition.programme() == title.programme())
                .reduce((_, later) -> later)
                .orElseThrow(HomeHost::unknownTitle);
        Map<Integer, Integer> given = new LinkedHashMap<>();
        editions.forEach(edition -> given.put(edition.id(), ids.give(edition).id()));
        int listedBy = ids.give(newest).id();
        long askedNs = System.nanoTime();
        TitleIndex index = newestIndex(listedBy, askedNs, deadline);
        Map<Long, byte[]> pages = keptPages.computeIfAbsent(title.name(), _ -> new ConcurrentHashMap<>());
        pages.keySet()
                .retainAll(
                        index.pages().pieces().map(page -> page.key(listedBy)).collect(Collectors.toSet()));
        LiveOrder.PageReader reader = page -> {
            byte[] content = pages.get(page.key(listedBy));
            if (content == null || !page.matches(content)) {
                content = fetchPage(page, listedBy, askedNs, deadline);
                pages.put(page.key(listedBy), content);
            }
            return content;
        };
        List<Long> order = new ArrayList<>();
        Map<Integer, Long> edges = new HashMap<>();
        Followed followed = new Followed(title.name(), track);
        List<Long> listed = LiveOrder.of(
                index,
                newest.id(),
                track,
                List.copyOf(given.keySet()),
                reader,
                lastOrders.getOrDefault(followed, List.of()));
        lastOrders.put(followed, listed);
        for (long key : listed) {
            int id = Objects.requireNonNull(given.get(SegmentKey.title(key)));
            order.add(SegmentKey.of(id, SegmentKey.track(key), SegmentKey.sequence(key)));
            edges.merge(SegmentKey.rendition(order.getLast()), order.getLast(), Math::max);
        }
        edges.values().forEach(this::onPublished);
        return Collections.unmodifiableList(order);
    }

    @Override
    public void onPublished(long segment) {
        tell(segment, host::onPublished);
    }

    @Override
    public CompletableFuture<Integer> liveEdge(int rendition) {
        long key = SegmentKey.inRendition(rendition, 0);
        return ids.isSuperseded(key)
                ? CompletableFuture.completedFuture(-1)
                : host.liveEdge(SegmentKey.rendition(ids.listedKey(key)));
    }

    @Override
    public @Nullable Title findTitle(String name) {
        return given(host.findTitle(name));
    }

    @Override
    public @Nullable Title lookUpTitle(String name) {
        return given(host.lookUpTitle(name));
    }

    @Override
    public void refreshCatalog() {
        host.refreshCatalog();
    }

    @Override
    public void onPlayedFromCache(long segment) {
        tell(segment, host::onPlayedFromCache);
    }

    @Override
    public boolean isRevoked() {
        return host.isRevoked();
    }

    /** A large one is fetched as it is read, so reading a title that was never looked up may block, or be refused. */
    @Override
    public Catalog catalog() {
        Excerpt held = host.directory().listing();
        return ids.give(held.isWhole() ? held.catalog() : new FetchingCatalog(host, held.version()));
    }

    /** Open requests fail with {@link IllegalStateException}. Callbacks may call it too, so it holds no lock while they run. */
    @Override
    public void close() {
        host.close();
        backstop.close();
        loop.closeWithin(CALLBACK_WAIT_US);
        folder.close();
    }

    private CompletableFuture<Fetched> newest(long from, Duration deadline) {
        long askedNs = System.nanoTime();
        return ids.fetch(from, key -> backstop.guard(host.fetchNewest(key, deadline), askedNs, deadline));
    }

    /** While too few origins answer, nobody vouches that an old index is the newest. One that has ended needs nobody's word. */
    private TitleIndex newestIndex(int edition, long askedNs, Duration deadline)
            throws IOException, InterruptedException {
        long first = SegmentKey.of(edition, TrackLayout.INDEX_TRACK, 0);
        try {
            return TitleIndex.fromBytes(await(newest(first, deadline)).content());
        } catch (RefusedException refused) {
            int edge = refused.reason() == Refusal.UNAVAILABLE ? await(liveEdge(SegmentKey.rendition(first))) : -1;
            TitleIndex last = edge < 0 ? null : TitleIndex.fromBytes(fetchWithin(first + edge, askedNs, deadline));
            if (last == null || !last.hasEnded()) {
                throw refused;
            }
            return last;
        }
    }

    private byte[] fetchWithin(long segment, long askedNs, Duration deadline) throws InterruptedException {
        return await(ids.fetch(
                        segment, key -> backstop.guard(host.fetch(key, deadline, true, false), askedNs, deadline)))
                .content();
    }

    private byte[] fetchPage(Piece page, int listedBy, long askedNs, Duration deadline)
            throws IOException, InterruptedException {
        onPublished(page.key(listedBy) + Pages.FOLLOWED_BY);
        byte[] content = fetchWithin(page.key(listedBy), askedNs, deadline);
        if (!page.matches(content)) {
            throw new IOException(
                    "page " + SegmentKey.format(page.key(listedBy)) + " is not the one that the index named");
        }
        return content;
    }

    private static <T> T await(CompletableFuture<T> request) throws InterruptedException {
        try {
            return request.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /** What the application is given counts as played. */
    private CompletableFuture<Fetched> counted(CompletableFuture<Fetched> request) {
        var _ = request.thenAccept(got -> {
            host.directory().played().add(Played.Count.PEER, got.content().length - got.centralBytes());
            host.directory().played().add(Played.Count.CENTRAL, got.centralBytes());
        });
        return request;
    }

    private @Nullable Title given(@Nullable Title listed) {
        return listed == null ? null : ids.give(listed);
    }

    private void tell(long segment, LongConsumer news) {
        if (!ids.isSuperseded(segment)) {
            news.accept(ids.listedKey(segment));
        }
    }
}
