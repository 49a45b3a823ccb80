package hearthcast.origin.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.BusyTitles;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Handler;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.Keepers;
import hearthcast.server.scheduler.Arguments;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What publishers and other origins may ask of an origin. */
public final class OriginRoutes {
    public static final String SEGMENTS = "/origin/segments";
    public static final String SLICE = "/origin/slice";
    static final String HANDED = "/origin/handed";
    static final String TITLE = "/origin/title";
    static final String MANIFESTS = "/origin/manifests";
    public static final String HASHES = "/origin/hashes";
    public static final String RESUMED = "/origin/resumed";
    static final String STANDING = "/origin/standing";
    public static final String NEWEST = "/origin/newest";
    public static final String TERM = "/origin/term";
    public static final String STOCK = "/origin/stock";
    static final String INVENTORY = "/origin/inventory";
    static final String READING = "/origin/reading";
    public static final String REPLACED = "/origin/replaced";
    public static final String COPIES = "/origin/copies";
    public static final String LINKS = "/origin/links";
    public static final String HEADERS = "/origin/headers";
    public static final String LINK_COPIES = "/origin/link-copies";
    public static final int MAX_UPLOAD_BYTES = Manifest.MAX_SEGMENT_BYTES + Manifest.BYTES;

    public static final int HASH_BYTES = 32;

    /** A page of manifests takes 5 MB. */
    private static final int MANIFESTS_PER_PAGE = 8_192;

    /** An answer with copies ends with the segment that passes this size. */
    static final int COPIES_BYTES = 8 << 20;

    /** How long an upload waits for the other origins: a live one must not fall behind its encoder. */
    private static final Duration LIVE_PATIENCE = Duration.ofSeconds(1);

    private static final Duration PATIENCE = Duration.ofSeconds(12);

    /** The manifests of segments that these earlier drafts may hold already. */
    public record Resumed(List<Integer> drafts, List<byte[]> manifests) {
        public Resumed {
            drafts = List.copyOf(drafts);
            manifests = List.copyOf(manifests);
        }
    }

    private interface Route {
        AdminReply handle(OriginRoutes routes, AdminRequest request) throws IOException;
    }

    private final OriginStore store;
    private final Fence fence;
    private final DirectorySync directory;
    private final OtherOrigins peers;
    private final OwnChannels own;
    private final StalledChannels stalled;
    private final Repair repair;
    private final PartialUploads partials;
    private final DiskWatch disk;
    private final BooleanSupplier isIdle;
    private final LongConsumer onStored;
    private final DiskCalls writers = new DiskCalls("origin-write");
    private final DiskCalls readers = new DiskCalls("origin-read");
    private final BusyTitles uploading = new BusyTitles();

    OriginRoutes(
            OriginStore store,
            DirectorySync directory,
            OtherOrigins peers,
            Repair repair,
            PartialUploads partials,
            OwnChannels own,
            StalledChannels stalled,
            BooleanSupplier isIdle,
            LongConsumer onStored) {
        this.store = store;
        this.fence = new Fence(store);
        this.directory = directory;
        this.peers = peers;
        this.repair = repair;
        this.partials = partials;
        this.disk = store.disk();
        this.own = own;
        this.stalled = stalled;
        this.isIdle = isIdle;
        this.onStored = onStored;
    }

    /** Done before there is anything to serve, so that a caller is told to try again and not that it is wrong. */
    static void serve(AdminServer admin, Intake intake, Supplier<@Nullable OriginRoutes> routes) {
        int small = Listener.DEFAULT_MAX_BODY_BYTES;
        admin.route(
                "PUT",
                SEGMENTS,
                Access.ADMIN,
                MAX_UPLOAD_BYTES,
                intake::upload,
                writing(routes, OriginRoutes::putWhole));
        admin.route(
                "PUT", SLICE, Access.ADMIN, MAX_UPLOAD_BYTES, intake::slice, writing(routes, OriginRoutes::putSlice));
        admin.route(
                "PUT",
                HANDED,
                Access.SERVER,
                MAX_UPLOAD_BYTES,
                intake::handed,
                writing(routes, OriginRoutes::putHanded));
        admin.route("DELETE", SEGMENTS, Access.ADMIN, small, writing(routes, OriginRoutes::trim));
        admin.route("DELETE", TITLE, Access.ADMIN, small, writing(routes, OriginRoutes::purge));
        admin.route("GET", MANIFESTS, Access.SERVER, small, reading(routes, OriginRoutes::manifests));
        admin.route("PUT", MANIFESTS, Access.ADMIN, small, writing(routes, OriginRoutes::resign));
        admin.route("POST", HASHES, Access.SERVER, small, reading(routes, OriginRoutes::hashes));
        admin.route("PUT", RESUMED, Access.ADMIN, MAX_UPLOAD_BYTES, writing(routes, OriginRoutes::takeOver));
        admin.route("GET", NEWEST, Access.SERVER, small, reading(routes, OriginRoutes::newest));
        admin.route("GET", TERM, Access.SERVER, small, reading(routes, OriginRoutes::word));
        admin.route("PUT", TERM, Access.ADMIN, small, writing(routes, OriginRoutes::claim));
        admin.route("DELETE", TERM, Access.ADMIN, small, writing(routes, OriginRoutes::closeToClaims));
        admin.route("GET", INVENTORY, Access.SERVER, small, reading(routes, OriginRoutes::inventory));
        admin.route("POST", READING, Access.SERVER, small, reading(routes, OriginRoutes::readCopies));
        admin.route("GET", REPLACED, Access.SERVER, small, reading(routes, OriginRoutes::isReplaced));
        admin.route("GET", STOCK, Access.SERVER, small, reading(routes, OriginRoutes::stock));
        admin.route(
                "PUT", COPIES, Access.SERVER, MAX_UPLOAD_BYTES, intake::copy, writing(routes, OriginRoutes::putCopies));
        admin.route("POST", COPIES, Access.SERVER, small, intake::answer, reading(routes, OriginRoutes::copies));
        admin.route(
                "PUT", LINKS, Access.ADMIN, MAX_UPLOAD_BYTES, intake::upload, writing(routes, OriginRoutes::putLinks));
        admin.route("GET", LINKS, Access.SERVER, small, reading(routes, OriginRoutes::summary));
        admin.route("PUT", HEADERS, Access.ADMIN, small, writing(routes, OriginRoutes::putHeaders));
        admin.route(
                "PUT",
                LINK_COPIES,
                Access.SERVER,
                MAX_UPLOAD_BYTES,
                intake::copy,
                writing(routes, OriginRoutes::putLinkCopies));
        admin.route("POST", LINK_COPIES, Access.SERVER, small, reading(routes, OriginRoutes::linkCopies));
        admin.route("GET", STANDING, Access.SERVER, small, on(routes, OriginRoutes::standing));
        admin.route("GET", BusyTitles.PATH, Access.SERVER, small, reading(routes, (self, _) -> self.busy()));
    }

    private static Handler writing(Supplier<@Nullable OriginRoutes> routes, Route route) {
        return on(routes, (self, request) -> self.writers.call(() -> route.handle(self, request)));
    }

    /** A disk that hangs on writes may still be read. */
    private static Handler reading(Supplier<@Nullable OriginRoutes> routes, Route route) {
        return on(routes, (self, request) -> self.readers.call(() -> route.handle(self, request)));
    }

    private static Handler on(Supplier<@Nullable OriginRoutes> routes, Route route) {
        return request -> {
            OriginRoutes started = routes.get();
            return started == null ? AdminReply.error(503, "the origin is starting") : route.handle(started, request);
        };
    }

    /** The last thing before a clean stop. A disk that hangs is not waited for. */
    void stop() throws IOException {
        if (!disk.isStuck()) {
            fence.stop(this::isLive);
        }
    }

    private AdminReply putWhole(AdminRequest request) throws IOException {
        return take(request.body(), request, AdminReply.empty());
    }

    private AdminReply putSlice(AdminRequest request) throws IOException {
        int totalBytes = Arguments.upTo(request, "of", MAX_UPLOAD_BYTES);
        PartialUploads.Progress progress = partials.add(
                request.query("upload"), Arguments.upTo(request, "at", totalBytes), totalBytes, request.body());
        byte[] whole = progress.whole();
        AdminReply held = AdminReply.json(progress.heldBytes());
        return whole == null ? held : take(whole, request, held);
    }

    /** Without a term they were confirmed earlier, and say nothing of who writes the edition now. */
    private AdminReply putCopies(AdminRequest request) throws IOException {
        List<Segment> segments = decode(request.body());
        if (request.optional("term") == null) {
            repair.accept(segments);
            return AdminReply.empty();
        }
        long circle = request.optional("circle") == null ? own.with(peers.all()) : request.number("circle");
        Fence.titles(segments).forEach(title -> fence.widen(title, circle));
        Fence.Roll roll = roll(request);
        fence.putCopies(segments, term(request));
        fence.note(segments, roll);
        segments.forEach(this::onPublished);
        return AdminReply.empty();
    }

    private AdminReply putLinks(AdminRequest request) throws IOException {
        Links sent = request.json(Links.class);
        if (sent.title() < 0 || sent.title() >= SegmentKey.MAX_TITLES) {
            throw new BadInput("there is no title id " + sent.title());
        }
        Links stored = store.publish(sent, request.optional("more") != null);
        uploading.touch(stored.title());
        long unshared = peers.unshared();
        peers.share(peers.all(), LINK_COPIES, Json.MAPPER.writeValueAsBytes(stored), PATIENCE);
        if (peers.unshared() != unshared) {
            peers.onRelinked();
        }
        return AdminReply.empty();
    }

    private AdminReply summary(AdminRequest request) throws IOException {
        return AdminReply.json(store.summary(Arguments.title(request)));
    }

    private AdminReply putHeaders(AdminRequest request) throws IOException {
        Links.NewHeaders sent = request.json(Links.NewHeaders.class);
        List<Integer> changed = new ArrayList<>();
        for (int title : sent.titles()) {
            if (store.replaceHeaders(title, sent.headers())) {
                changed.add(title);
                peers.onRelinked();
            }
        }
        return AdminReply.json(changed);
    }

    private AdminReply putLinkCopies(AdminRequest request) throws IOException {
        store.put(request.json(Links.class));
        return AdminReply.empty();
    }

    private AdminReply linkCopies(AdminRequest request) throws IOException {
        return AdminReply.json(disk.list(
                () -> store.links(Arguments.title(request), List.of(request.json(Long[].class)))));
    }

    /** An upload to a live edition that it does not keep goes to an origin that does. */
    private AdminReply take(byte[] body, AdminRequest request, AdminReply stored) throws IOException {
        List<Segment> segments = decode(body);
        List<Integer> titles = Fence.titles(segments);
        for (int title : titles) {
            List<Segment> its = segments.stream()
                    .filter(one -> SegmentKey.title(SegmentCodec.key(one)) == title)
                    .toList();
            byte[] itsBody = titles.size() == 1 ? body : SegmentCodec.encode(its);
            boolean isLive = request.optional("live") != null || request.optional("listed") != null || isLive(title);
            if (isLive && !own.keeps(title)) {
                handOver(title, itsBody, request);
            } else {
                storeAndShare(title, isLive, its, itsBody, request);
            }
        }
        return stored;
    }

    /** If its keepers are all gone, the publisher goes on in a new edition, which has others. */
    private void handOver(int title, byte[] body, AdminRequest request) throws IOException {
        String query = "?title=" + title + "&term=" + term(request)
                + Stream.of("listed", "runs", "unbroken", "retired")
                        .filter(name -> request.optional(name) != null)
                        .map(name -> "&" + name + "=" + URLEncoder.encode(request.query(name), UTF_8))
                        .collect(Collectors.joining());
        try {
            peers.handOver(own.keepers(title), HANDED + query, body);
        } catch (IOException e) {
            throw new IOException("title id " + title + Fence.UNCONFIRMED + " (" + e.getMessage() + ")", e);
        }
    }

    /** It is taken even if this origin's directory names other keepers, so that nothing goes round in a circle. */
    private AdminReply putHanded(AdminRequest request) throws IOException {
        List<Segment> segments = decode(request.body());
        List<Integer> titles = Fence.titles(segments);
        if (titles.size() != 1) {
            throw new BadInput("give segments of one title");
        }
        storeAndShare(titles.getFirst(), true, segments, request.body(), request);
        return AdminReply.empty();
    }

    /** If no keeper vouches, they may all be new, and the term is with those that kept the edition before. */
    private boolean confirms(int title, int term, long circle) throws IOException {
        List<Server> keepers = own.otherKeepers(title);
        List<Server> rest = peers.reachable().stream()
                .filter(peer -> !keepers.contains(peer))
                .toList();
        return fence.confirm(title, term, peers.words(keepers, title, circle, LIVE_PATIENCE))
                || fence.confirm(title, term, peers.words(rest, title, circle, LIVE_PATIENCE));
    }

    /** Stores first, so that what this origin refuses goes no further. */
    private void storeAndShare(int title, boolean isLive, List<Segment> segments, byte[] body, AdminRequest request)
            throws IOException {
        int term = term(request);
        List<Server> others = isLive ? own.otherKeepers(title) : peers.all();
        // The circle, if the publisher has found that none of its disks has gone back.
        long unbroken = request.optional("unbroken") == null ? 0 : request.number("unbroken");
        long circle = fence.widen(title, own.with(others) | unbroken);
        String runs = request.optional("runs");
        boolean isTermKnown = request.optional("listed") == null
                || fence.vouches(title)
                || (unbroken & own.with(List.of())) != 0
                || confirms(title, term, circle);
        if (!isTermKnown || (runs != null && !fence.isAmong(runs))) {
            throw new IOException("title id " + title + Fence.UNCONFIRMED);
        }
        Fence.Roll roll = roll(request);
        List<Long> written = fence.put(segments, term);
        fence.note(segments, roll);
        uploading.touch(title);
        try {
            String path =
                    COPIES + "?term=" + term + "&circle=" + fence.widen(title, circle) + "&retired=" + roll.retired();
            peers.share(others, path, body, isLive(title) ? LIVE_PATIENCE : PATIENCE);
        } catch (BadInput taken) {
            store.retract(written);
            repair.suspect(title);
            throw taken;
        }
        segments.forEach(this::onPublished);
    }

    private Fence.Roll roll(AdminRequest request) {
        List<Long> started = peers.standings().values().stream()
                .flatMap(peer -> peer.runs().stream().limit(1))
                .toList();
        return new Fence.Roll(
                term(request), started, request.optional("retired") == null ? 0 : request.number("retired"));
    }

    private void onPublished(Segment segment) {
        onStored.accept(SegmentCodec.key(segment));
        repair.live().onPublished(SegmentCodec.key(segment));
    }

    private static List<Segment> decode(byte[] body) {
        List<Segment> segments = SegmentCodec.decode(body);
        if (segments == null) {
            throw new BadInput("the body is not a series of signed segments");
        }
        return segments;
    }

    private boolean isLive(int id) {
        Title title = directory.catalog().title(id);
        return title != null && title.live();
    }

    private AdminReply busy() throws IOException {
        Set<Integer> busy = new TreeSet<>(uploading.recent());
        busy.addAll(Inventory.neededEditions(directory.listing(), store, own::keeps));
        return AdminReply.json(busy);
    }

    private AdminReply trim(AdminRequest request) throws IOException {
        store.trim(Arguments.title(request), track(request), Arguments.upTo(request, "before", Integer.MAX_VALUE));
        return AdminReply.empty();
    }

    private AdminReply purge(AdminRequest request) throws IOException {
        int purged = Arguments.title(request);
        Title listed = directory.catalog().title(purged);
        if (listed != null) {
            // It could never be stored here again, and publishing it would find it unchanged on another origin.
            throw new BadInput(
                    "title id " + purged + " is an edition of '" + listed.name() + "'; use `hearthcast purge`");
        }
        store.purge(title -> title == purged);
        return AdminReply.empty();
    }

    /** Each key that it can supply in the edition with this nonce, followed by the content's hash, filled up with zeros. */
    private AdminReply hashes(AdminRequest request) throws IOException {
        List<Long> keys = List.of(request.json(Long[].class));
        if (keys.stream().map(SegmentKey::title).distinct().count() != 1) {
            throw new BadInput("give keys of one title");
        }
        Nonce nonce = nonce(request);
        List<Manifest> held = store.manifests(SegmentKey.title(keys.getFirst()), keys, false).stream()
                .map(Manifest::parse)
                .filter(manifest -> manifest != null && manifest.nonce().equals(nonce))
                .toList();
        ByteBuffer answer = ByteBuffer.allocate(held.size() * (Long.BYTES + HASH_BYTES));
        held.forEach(manifest -> answer.putLong(manifest.segment()).put(Arrays.copyOf(manifest.hash(), HASH_BYTES)));
        return AdminReply.bytes(answer.array());
    }

    /** With {@code from}, a page that starts at that key. An empty one is the end. */
    private AdminReply manifests(AdminRequest request) throws IOException {
        int title = Arguments.title(request);
        boolean isPaged = request.optional("from") != null;
        NavigableSet<Long> keys = store.files(title);
        keys.addAll(store.linked(title));
        List<byte[]> manifests = new ArrayList<>();
        for (List<Long> page : keys.tailSet(isPaged ? request.number("from") : 0).stream()
                .gather(Gatherers.windowFixed(MANIFESTS_PER_PAGE))
                .toList()) {
            if (manifests.isEmpty() || !isPaged) {
                manifests.addAll(store.manifests(title, page, request.optional("unsound") != null));
            }
        }
        return AdminReply.stream("application/octet-stream", out -> {
            for (byte[] signed : manifests) {
                out.write(signed);
            }
        });
    }

    private AdminReply resign(AdminRequest request) throws IOException {
        for (byte[] signed : Manifest.split(request.body())) {
            store.resign(signed);
        }
        return AdminReply.empty();
    }

    /** Answers with the keys that it now has. A listed edition is never taken apart. */
    private AdminReply takeOver(AdminRequest request) throws IOException {
        Resumed resumed = request.json(Resumed.class);
        List<Integer> drafts = resumed.drafts().stream()
                .filter(id -> id >= 0
                        && id < SegmentKey.MAX_TITLES
                        && directory.catalog().title(id) == null)
                .toList();
        List<Long> stored = new ArrayList<>();
        for (byte[] signed : resumed.manifests()) {
            Manifest claim = Manifest.parse(signed);
            if (claim == null) {
                throw new BadInput("the body is not a series of signed manifests");
            }
            uploading.touch(SegmentKey.title(claim.segment()));
            if (store.takeOver(signed, claim.segment(), drafts)) {
                stored.add(claim.segment());
            }
        }
        return AdminReply.json(stored);
    }

    private AdminReply newest(AdminRequest request) throws IOException {
        return AdminReply.json(disk.list(() -> store.newest(Arguments.title(request))));
    }

    private AdminReply word(AdminRequest request) throws IOException {
        int title = Arguments.title(request);
        fence.widen(
                title,
                Keepers.bits(own.keepers(title)) | (request.optional("circle") == null ? 0 : request.number("circle")));
        return AdminReply.json(fence.word(title, peers.count() + 1));
    }

    private AdminReply claim(AdminRequest request) throws IOException {
        disk.write(() -> fence.claim(Arguments.title(request), term(request)));
        return word(request);
    }

    private AdminReply closeToClaims(AdminRequest request) throws IOException {
        return AdminReply.json(fence.closeToClaims(Arguments.title(request), term(request)));
    }

    private AdminReply stock(AdminRequest request) throws IOException {
        int title = Arguments.title(request);
        return AdminReply.json(
                request.optional("track") == null ? store.stock(title) : store.stock(title, track(request)));
    }

    private AdminReply readCopies(AdminRequest request) throws IOException {
        int title = Arguments.title(request);
        Reading reading = Reading.of(store, title, List.of(request.json(Long[].class)));
        if (!reading.unsound().isEmpty()) {
            repair.suspect(title);
        }
        return AdminReply.json(reading);
    }

    private AdminReply isReplaced(AdminRequest request) {
        int title = Arguments.title(request);
        return AdminReply.json(directory.listing().pageOf(title).replaced().containsKey(title));
    }

    private AdminReply inventory(AdminRequest request) throws IOException {
        int id = Arguments.title(request);
        Title title = directory.catalog().title(id);
        boolean isLevel = title != null && title.live() && repair.live().isSure(title);
        boolean hasIndex = !store.stock(id, TrackLayout.INDEX_TRACK).isEmpty();
        Inventory inventory = Objects.requireNonNullElse(Inventory.at(store, id), Inventory.NONE);
        boolean isLast = inventory.hasEnded() || (title != null && !title.live());
        return AdminReply.json(new Inventory.Report(inventory, hasIndex && (isLast || isLevel)));
    }

    private AdminReply copies(AdminRequest request) {
        List<Segment> found = new ArrayList<>();
        long bytes = 0;
        for (long key : request.json(long[].class)) {
            Segment segment = disk.<@Nullable Segment>read(() -> store.read(key));
            if (segment != null) {
                found.add(segment);
                bytes += SegmentCodec.bytes(segment);
            } else if (!store.damaged(SegmentKey.title(key)).isEmpty()) {
                repair.suspect(SegmentKey.title(key));
            }
            if (bytes >= COPIES_BYTES) {
                break;
            }
        }
        return AdminReply.bytes(SegmentCodec.encode(found));
    }

    private AdminReply standing(AdminRequest request) {
        long unshared = request.optional("for") == null
                ? peers.unshared()
                : peers.unsharedWith(Arguments.upTo(request, "for", Integer.MAX_VALUE));
        return AdminReply.json(new OriginWatch.Standing(
                repair.lacking(),
                unshared,
                peers.relinked(),
                disk.isStuck(),
                disk.writeMs(),
                true,
                stalled.frozenIds(),
                List.copyOf(repair.live().lacking().keySet()),
                isIdle.getAsBoolean(),
                fence.runs(),
                System.currentTimeMillis(),
                OriginWatch.unsetMs()));
    }

    private static int term(AdminRequest request) {
        return request.optional("term") == null ? 0 : Arguments.upTo(request, "term", Integer.MAX_VALUE);
    }

    private static Nonce nonce(AdminRequest request) {
        String text = request.optional("nonce");
        try {
            return text == null ? Nonce.NONE : Nonce.parse(text);
        } catch (IllegalArgumentException e) {
            throw new BadInput("'nonce' must be 32 hexadecimal digits", e);
        }
    }

    private static int track(AdminRequest request) {
        return Arguments.upTo(request, "track", SegmentKey.MAX_TRACKS - 1);
    }
}
