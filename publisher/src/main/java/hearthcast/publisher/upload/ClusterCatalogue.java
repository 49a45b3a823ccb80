package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Publication;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.Predecessor;
import hearthcast.server.control.Removals;
import hearthcast.server.scheduler.ParityGate;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's control replicas, and what this publisher knows of its editions there. */
final class ClusterCatalogue implements EditionCatalogue {
    /** The titles of a library share one look at the catalogue for this long. */
    private static final Duration LISTING_HOLDS = Duration.ofSeconds(5);

    /** A server that takes longer to give its status costs a title its parity. As for a rollout. */
    private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(3);

    /** With one origin of ten left, that many fail once in 100,000 times. */
    private static final int MOST_DRAWS = 32;

    private final AtomicLong listedVersion = new AtomicLong();

    private final long beganNs = System.nanoTime();

    /** The same as one of control's stamps, once control has answered. */
    private final AtomicLong since = new AtomicLong(-1);

    private final SecureRandom random = new SecureRandom();

    /** By id. One stays as it was begun, claimed or first found, so nothing is signed for an edition that has taken its id since. */
    private final Map<Integer, Nonce> nonces = new ConcurrentHashMap<>();

    /** Those of the editions that have parity. */
    private final Set<Nonce> coded = ConcurrentHashMap.newKeySet();

    /** The drafts that each upload resumes. */
    private final Map<Integer, List<Integer>> resumed = new ConcurrentHashMap<>();

    private @Nullable Listing listing;

    private long listingNs;

    private @Nullable ParityGate gate;

    private long gateNs;

    private volatile int expectedViewers;

    /** The live edition that it last wrote, which control's last word may not have yet. */
    private volatile int written = -1;

    private final ControlClient control;
    private final OriginClient origins;
    private final ClusterDir cluster;

    ClusterCatalogue(ClusterDir cluster, ControlClient control, OriginClient origins) {
        this.cluster = cluster;
        this.control = control;
        this.origins = origins;
    }

    @Override
    public int begin(String name, String fingerprint, boolean inPlace) throws IOException {
        int id = draw(name, fingerprint, inPlace);
        // The second look is dear in a library's upload, and it alone shows which drafts are this one's now.
        if (!fingerprint.isEmpty()
                && !otherDrafts(listing(), id, draft -> draft.name().equals(name))
                        .isEmpty()) {
            resumed.put(id, otherDrafts(listingNow(), id, draft -> draft.nonce().equals(nonce(id))));
        }
        return id;
    }

    @Override
    public int newTitleId(String name) throws IOException {
        return drawLive(name, () -> "");
    }

    /** An id decides which origins keep the edition, so one whose keepers are all down is passed over. */
    private int drawLive(String name, Supplier<String> fingerprint) throws IOException {
        int id = draw(name, fingerprint.get(), false);
        for (int draws = 1; draws < MOST_DRAWS && origins.fence().lacksKeepers(id); draws++) {
            id = draw(name, fingerprint.get(), false);
        }
        return id;
    }

    private int draw(String name, String fingerprint, boolean inPlace) throws IOException {
        if (isRemoved(name)) {
            throw new BadInput(Removals.refusal(name));
        }
        Nonce nonce = Nonce.draw(random);
        int id = control.begin(name, fingerprint, inPlace, nonce);
        nonces.put(id, nonce);
        return id;
    }

    /** The newest first. */
    private static List<Integer> otherDrafts(Listing listing, int own, Predicate<Publication> wanted) {
        return listing.pages().stream()
                .flatMap(page -> page.drafts().entrySet().stream())
                .filter(draft -> draft.getKey() != own && wanted.test(draft.getValue()))
                .map(Map.Entry::getKey)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    @Override
    public Nonce nonce(int title) {
        return nonces.getOrDefault(title, Nonce.NONE);
    }

    @Override
    public Title settleParity(Title begun) throws IOException {
        boolean parity = ParityGate.concerns(begun) && gate().admits(begun);
        if (parity) {
            coded.add(begun.nonce());
        }
        return begun.withParity(parity);
    }

    /** A scheduler before 0.7.0 would pack such a title otherwise than control, so each has to answer. Origins only lack the routes. */
    @Override
    public boolean takesParts() throws IOException {
        ServerSettings settings = listing().settings();
        List<Server> asked = settings.spec().servers().stream()
                .filter(server -> server.role() != Role.LEDGER)
                .toList();
        try (AdminClient client = AdminClient.operator(cluster)) {
            ServerSurvey<ServerStatus> survey = ServerSurvey.of(client, asked, SURVEY_TIMEOUT);
            return survey.answers().values().stream().allMatch(server -> server.has(ServerStatus.TAKES_PARITY))
                    && survey.failures().keySet().stream()
                            .allMatch(server -> server.role() == Role.ORIGIN
                                    || (server.role() == Role.CONTROL && settings.hasStamps()));
        }
    }

    boolean hasParity(int title) {
        return coded.contains(nonce(title));
    }

    private synchronized ParityGate gate() throws IOException {
        if (gate == null || System.nanoTime() - gateNs > LISTING_HOLDS.toNanos()) {
            try (AdminClient client = AdminClient.operator(cluster)) {
                gate = ParityGate.of(
                        ServerSurvey.of(client, listing().settings().spec().servers(), SURVEY_TIMEOUT));
            }
            gateNs = System.nanoTime();
        }
        return gate;
    }

    @Override
    public @Nullable Title current(String name) throws IOException {
        return found(listing().titleNamed(name));
    }

    @Override
    public @Nullable Title currentNow(String name) throws IOException {
        return found(listingNow().titleNamed(name));
    }

    private @Nullable Title found(@Nullable Title title) {
        if (title != null) {
            nonces.putIfAbsent(title.id(), title.nonce());
            if (title.parity()) {
                coded.add(title.nonce());
            }
        }
        return title;
    }

    @Override
    public boolean isInDoubt(int title) throws IOException {
        return !listing().settings().gaps().isEmpty() && control.isInDoubt(title);
    }

    @Override
    public boolean hasFallback(int title) {
        Listing last = control.lastListing();
        return last != null && last.pageOf(title).fallbacks().containsKey(title);
    }

    @Override
    public boolean isKnownToHaveEnded(int title) {
        Listing last = control.lastListing();
        return last != null && last.isKnownToHaveEnded(title);
    }

    @Override
    public long onAirSinceMs(String name, Set<Integer> ids) throws IOException {
        Listing now = listingNow();
        List<Title> editions = now.editionsOf(name);
        List<Long> programmes = editions.stream()
                .filter(edition -> ids.contains(edition.id()))
                .map(Title::programme)
                .toList();
        return editions.stream()
                .filter(edition -> programmes.contains(edition.programme()))
                .flatMap(edition -> Stream.ofNullable(now.publication(edition.id())))
                .mapToLong(Publication::atMs)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public boolean isRemoved(String name) {
        Listing last = control.lastListing();
        return last != null && since.get() >= 0 && Removals.isRemoved(last, name, since.get());
    }

    private long since() throws IOException {
        if (since.get() < 0) {
            listingNow();
        }
        return since.get();
    }

    @Override
    public int beginTakeover(String name) throws IOException {
        return drawLive(name, () -> Publication.TAKEOVER + UUID.randomUUID());
    }

    @Override
    public List<Title> editionsOf(String name) throws IOException {
        return control.listing().editionsOf(name);
    }

    @Override
    public boolean isTakeover(int title) throws IOException {
        Publication publication = control.listing().pageOf(title).publications().get(title);
        return publication != null && publication.fingerprint().startsWith(Publication.TAKEOVER);
    }

    boolean adoptNonce(int title) {
        Title listed = lastListed(title);
        if (listed != null) {
            nonces.put(title, listed.nonce());
        }
        return listed != null;
    }

    @Override
    public boolean isInPlace(int title) throws IOException {
        return listing().isInPlace(title);
    }

    @Override
    public void requireLinks(int title) throws IOException {
        control.relink(title, origins.links().linksVersion(title));
    }

    @Override
    public void list(Title title) throws IOException {
        var _ = listCounted(title, null, List.of());
    }

    @Override
    public void list(Title title, Predecessor after) throws IOException {
        var _ = listCounted(title, after, List.of());
    }

    @Override
    public boolean listCounted(Title title, @Nullable Predecessor after, List<Server> counted) throws IOException {
        Listing now = Predecessor.NONE.equals(after) ? listingNow() : null;
        if (now != null && !now.settings().hasStamps()) {
            // A replica of 0.6.0 would refuse that, so the name is only looked at, at the last moment.
            Title current = now.titleNamed(title.name());
            if (current != null && current.id() != title.id()) {
                throw new Superseded();
            }
            return listCounted(title, null, counted);
        }
        try {
            OptionalLong version = control.commit(asListed(title), after, since(), counted);
            if (version.isPresent()) {
                listedVersion.accumulateAndGet(version.getAsLong(), Math::max);
            } else {
                var _ = listingNow();
            }
            return version.isPresent();
        } catch (BadInput refusal) {
            if (String.valueOf(refusal.getMessage()).endsWith(Predecessor.CHANGED)) {
                throw new Superseded();
            }
            throw refusal;
        }
    }

    private Title asListed(Title title) {
        Title signed = title.withNonce(nonces.getOrDefault(title.id(), title.nonce()));
        return title.live() && expectedViewers > 0 ? signed.withAudience(title.popularity(), expectedViewers) : signed;
    }

    @Override
    public void awaitPlayers() throws IOException {
        synchronized (this) {
            listing = null;
        }
        long version = listedVersion.getAndSet(0);
        if (version != 0) {
            control.awaitPlayers(version);
        }
    }

    /** Through control, which reaches origins that are down, and never discards an edition that has been committed. */
    @Override
    public void discard(int title) throws IOException {
        written = written == title ? -1 : written;
        control.discard(title);
    }

    Listing listingNow() throws IOException {
        Listing now = control.listing();
        if (since.get() < 0) {
            since.compareAndSet(-1, control.stampAt(beganNs, now));
        }
        origins.follow(now);
        return now;
    }

    /** A channel does not wait for control, so this goes by its last word. */
    private @Nullable Title lastListed(int id) {
        Listing last = control.lastListing();
        return last == null ? null : last.catalog().title(id);
    }

    boolean isOfOtherEdition(long key, Nonce nonce) {
        Title listed = lastListed(SegmentKey.title(key));
        return listed != null && !listed.nonce().equals(nonce);
    }

    private synchronized Listing listing() throws IOException {
        if (listing == null || System.nanoTime() - listingNs > LISTING_HOLDS.toNanos()) {
            listing = listingNow();
            listingNs = System.nanoTime();
        }
        return listing;
    }

    /** The drafts that this upload resumes, the newest first. */
    List<Integer> resumedBy(int title) {
        return resumed.getOrDefault(title, List.of());
    }

    void onWritten(int edition) {
        written = edition;
    }

    /** -1 if there is none. */
    int lastWritten() {
        return written;
    }

    void expect(int viewers) {
        expectedViewers = viewers;
    }
}
