package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Publication;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.Predecessor;
import hearthcast.server.origin.Claim;
import hearthcast.server.origin.OriginClient;
import hearthcast.server.origin.SourceLink;
import hearthcast.server.origin.Stocktake;
import hearthcast.server.origin.Superseded;
import hearthcast.server.source.SourceAccess;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cluster: segments are signed here and go to its origins, and the title goes to its control replicas. */
public final class ClusterDestination implements Destination, AutoCloseable {
    /** The titles of a library share one look at the catalogue for this long. */
    private static final Duration LISTING_HOLDS = Duration.ofSeconds(5);

    private static final Duration FOLLOW_EVERY = Duration.ofSeconds(2);

    /** Long enough for an origin's host to restart. */
    private static final Duration SECOND_COPY_PATIENCE = Duration.ofMinutes(2);

    /** With one origin of ten left, that many fail once in 100,000 times. */
    private static final int MOST_DRAWS = 32;

    private final ClusterDir cluster;

    private final OriginClient origins;
    private final ControlClient control;
    private final AtomicLong listedVersion = new AtomicLong();
    private final SecureRandom random = new SecureRandom();

    /** By id. One stays as it was begun, claimed or first found, so nothing is signed for an edition that has taken its id since. */
    private final Map<Integer, Nonce> nonces = new ConcurrentHashMap<>();

    /** The drafts that each upload resumes. */
    private final Map<Integer, List<Integer>> resumed = new ConcurrentHashMap<>();

    private final Thread follower;
    private @Nullable Listing listing;
    private long listingNs;

    private volatile int expectedViewers;

    /** The live edition that it last wrote, which control's last word may not have yet. */
    private volatile int written = -1;

    public ClusterDestination(ClusterDir cluster, ControlClient control) {
        this.cluster = cluster;
        var _ = signer();
        origins = OriginClient.open(cluster);
        this.control = control;
        follower = Thread.ofVirtual().name("origin-addresses").start(this::keepFollowing);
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
        for (int draws = 1; draws < MOST_DRAWS && origins.lacksKeepers(id); draws++) {
            id = draw(name, fingerprint.get(), false);
        }
        return id;
    }

    private int draw(String name, String fingerprint, boolean inPlace) throws IOException {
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
    public int beginTakeover(String name) throws IOException {
        return drawLive(name, () -> Publication.TAKEOVER + UUID.randomUUID());
    }

    @Override
    public List<Title> editionsOf(String name) throws IOException {
        return control.listing().catalog().editionsOf(name);
    }

    @Override
    public boolean isTakeover(int title) throws IOException {
        Publication publication = control.listing().pageOf(title).publications().get(title);
        return publication != null && publication.fingerprint().startsWith(Publication.TAKEOVER);
    }

    @Override
    public @Nullable Claim claim(int title) throws IOException {
        return adoptNonce(title) ? origins.claim(title) : null;
    }

    @Override
    public @Nullable Claim seal(int title) throws IOException {
        return adoptNonce(title) ? origins.seal(title) : null;
    }

    @Override
    public boolean isRestarting(int title) throws IOException {
        return origins.areRestarting(title);
    }

    @Override
    public boolean isCurrentAtAllKeepers(int title) throws IOException {
        return origins.isCurrentAtAllKeepers(title);
    }

    @Override
    public boolean isLost(int title) throws IOException {
        return origins.isLost(title);
    }

    @Override
    public boolean closeToClaims(int title, int term) throws IOException {
        return origins.closeToClaims(title, term);
    }

    private boolean adoptNonce(int title) {
        Title listed = lastListed(title);
        if (listed != null) {
            nonces.put(title, listed.nonce());
        }
        return listed != null;
    }

    @Override
    public void standBy(int title) throws IOException {
        control.standBy(title);
    }

    @Override
    public void standDown(int title) throws IOException {
        control.standDown(title);
    }

    @Override
    public boolean haveKeepersCrashed(int title) throws IOException {
        return origins.haveCrashed(title);
    }

    @Override
    public int standbys(int title) throws IOException {
        Publication publication = listingNow().pageOf(title).publications().get(title);
        return publication == null ? 0 : publication.standbys();
    }

    @Override
    public void put(SequencedMap<Long, byte[]> segments, int term) throws IOException {
        if (segments.keySet().stream().anyMatch(key -> isOfOtherEdition(key, nonce(SegmentKey.title(key))))) {
            throw new Superseded();
        }
        origins.putInTerm(sign(segments), term);
        segments.keySet().forEach(key -> written = SegmentKey.title(key));
    }

    @Override
    public void putUnlisted(SequencedMap<Long, byte[]> segments) throws IOException {
        origins.putUnlisted(sign(segments));
        segments.keySet().forEach(key -> written = SegmentKey.title(key));
    }

    @Override
    public void upload(SequencedMap<Long, byte[]> segments, LongConsumer progress, Consumer<String> trouble)
            throws IOException {
        List<Segment> signed = lessResumed(sign(segments), trouble);
        origins.persist(
                () -> {
                    origins.put(signed, progress);
                    return true;
                },
                trouble);
    }

    /** Leaves out those that an origin takes from an earlier draft, for which only a manifest crosses the line. */
    private List<Segment> lessResumed(List<Segment> signed, Consumer<String> trouble) throws IOException {
        List<Integer> drafts = signed.isEmpty()
                ? List.of()
                : resumed.getOrDefault(SegmentKey.title(SegmentCodec.key(signed.getFirst())), List.of());
        if (drafts.isEmpty()) {
            return signed;
        }
        List<byte[]> manifests = signed.stream().map(Segment::manifest).toList();
        Set<Long> stored = origins.persist(() -> origins.takeOver(drafts, manifests), trouble);
        return signed.stream()
                .filter(one -> !stored.contains(SegmentCodec.key(one)))
                .toList();
    }

    @Override
    public boolean isInPlace(int title) throws IOException {
        return listing().isInPlace(title);
    }

    @Override
    public List<SourceLink> signLinks(Map<Long, byte[]> segments, Map<Long, Location> locations) {
        Signer signer = signer();
        return locations.entrySet().stream()
                .map(place -> new SourceLink(
                        sign(signer, place.getKey(), Objects.requireNonNull(segments.get(place.getKey())))
                                .manifest(),
                        place.getValue()))
                .toList();
    }

    @Override
    public void link(
            int title, List<SourceLink> links, SourceAccess access, boolean areMoreToCome, Consumer<String> trouble)
            throws IOException {
        origins.persist(
                () -> {
                    origins.link(title, access, links, areMoreToCome);
                    return true;
                },
                trouble);
    }

    @Override
    public void supply(
            String origin,
            int title,
            SequencedMap<Long, byte[]> segments,
            List<SourceLink> links,
            SourceAccess access,
            boolean isNeeded)
            throws IOException {
        if (!links.isEmpty()) {
            origins.linkAt(origin, title, access, links, isNeeded);
        }
        origins.putAt(origin, sign(segments), isNeeded);
    }

    @Override
    public Map<String, Set<Long>> linked(
            int title, Map<Long, Location> places, SourceAccess access, Consumer<String> trouble) throws IOException {
        return origins.persist(() -> origins.linked(title, access, places), trouble);
    }

    @Override
    public void requireLinks(int title) throws IOException {
        control.relink(title, linksVersion(title));
    }

    @Override
    public long linksVersion(int title) throws IOException {
        return origins.linksVersion(title);
    }

    @Override
    public Stocktake hashes(List<Long> keys, Consumer<String> trouble) throws IOException {
        return origins.hashes(keys, nonce(SegmentKey.title(keys.getFirst())), trouble);
    }

    @Override
    public Set<Long> stock(int title) throws IOException {
        return origins.stock(title);
    }

    @Override
    public Set<Long> safeStock(int title) throws IOException {
        return origins.safeStock(title);
    }

    @Override
    public Map<Integer, Long> newest(int title) throws IOException {
        return origins.newest(title);
    }

    @Override
    public byte @Nullable [] read(long key) throws IOException {
        Segment segment = origins.read(key);
        // An origin whose directory is behind may still hold an earlier edition under this id.
        Manifest claim = segment == null ? null : Manifest.parse(segment.manifest());
        return segment == null || claim == null || isOfOtherEdition(key, claim.nonce()) ? null : segment.content();
    }

    @Override
    public void list(Title title) throws IOException {
        listedVersion.accumulateAndGet(control.commit(asListed(title)), Math::max);
    }

    @Override
    public void list(Title title, Predecessor after) throws IOException {
        try {
            listedVersion.accumulateAndGet(control.commit(asListed(title), after), Math::max);
        } catch (BadInput refusal) {
            if (String.valueOf(refusal.getMessage()).endsWith(Predecessor.CHANGED)) {
                throw new Superseded();
            }
            throw refusal;
        }
    }

    /** Sends the segments of this channel that an earlier run left with too few copies. */
    public void resume(String name) throws IOException {
        if (origins.hasSpooled()) {
            Listing now = listingNow();
            Title last = now.titleNamed(name);
            try {
                if (last != null && last.live()) {
                    // Waits for origins that are starting, or the channel would find them without its end.
                    var _ = origins.newest(last.id());
                }
            } finally {
                origins.resume(name, now);
            }
        }
    }

    /** Waits until the recording of a channel that has ended would outlive any one origin. Fails if it gives up. */
    public void awaitSecondCopy(String name, Consumer<String> notices) throws IOException {
        Listing last = control.lastListing();
        Title listed = last == null ? null : last.titleNamed(name);
        int edition = Math.max(written, listed == null || !listed.live() ? -1 : listed.id());
        if (edition < 0) {
            return;
        }
        try {
            // A publisher that it took over from may have left more since this one started.
            if (last != null && origins.hasSpooled()) {
                origins.resume(name, last);
            }
        } catch (IOException e) {
            notices.accept("Cannot send what another publisher has left: " + e.getMessage());
        }
        int alone = origins.awaitCopies(
                edition,
                SECOND_COPY_PATIENCE,
                count -> notices.accept(
                        "Waiting for a second copy of %,d segments; start the other origins".formatted(count)));
        if (alone > 0) {
            throw new IOException(
                    ("%,d segments of '%s' have no second copy that is in reach. Start the other origins, which fetch them;"
                                    + " if that copy is lost first, run this again. --one-copy accepts a single copy.")
                            .formatted(alone, name));
        }
        int lost = origins.persist(() -> origins.countLost(edition), _ -> {});
        if (lost > 0) {
            throw new IOException(
                    ("%,d segments of '%s' are on no origin that is in reach. If an earlier publisher had another"
                                    + " cluster folder, run it again there, which sends what it has kept.")
                            .formatted(lost, name));
        }
    }

    /** Every live edition that is listed from now on announces so many viewers. */
    public void expect(int viewers) {
        expectedViewers = viewers;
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

    @Override
    public void trim(int title, int track, int beforeSequence) throws IOException {
        origins.trim(title, track, beforeSequence);
    }

    /** Through control, which reaches origins that are down, and never discards an edition that has been committed. */
    @Override
    public void discard(int title) throws IOException {
        written = written == title ? -1 : written;
        control.discard(title);
    }

    @Override
    public void close() {
        follower.interrupt();
        origins.close();
    }

    /** Origins are added and moved while a channel or a long upload runs. */
    private void keepFollowing() {
        while (true) {
            try {
                Thread.sleep(FOLLOW_EVERY);
                listingNow();
            } catch (IOException | BadInput _) {
                // The origins stay as they are while control is out of reach.
            } catch (InterruptedException closing) {
                return;
            }
        }
    }

    private Listing listingNow() throws IOException {
        Listing now = control.listing();
        origins.follow(now);
        return now;
    }

    private synchronized Listing listing() throws IOException {
        if (listing == null || System.nanoTime() - listingNs > LISTING_HOLDS.toNanos()) {
            listing = listingNow();
            listingNs = System.nanoTime();
        }
        return listing;
    }

    /** Read each time, since a live stream can outlast a key. */
    private Signer signer() {
        return Signer.of(cluster.manifestSigningKey());
    }

    private List<Segment> sign(SequencedMap<Long, byte[]> segments) {
        Signer signer = signer();
        return segments.entrySet().stream()
                .map(segment -> sign(signer, segment.getKey(), segment.getValue()))
                .toList();
    }

    private Segment sign(Signer signer, long key, byte[] content) {
        return signer.sign(key, nonce(SegmentKey.title(key)), content);
    }

    /** A channel does not wait for control, so this goes by its last word. */
    private @Nullable Title lastListed(int id) {
        Listing last = control.lastListing();
        return last == null ? null : last.catalog().title(id);
    }

    private boolean isOfOtherEdition(long key, Nonce nonce) {
        Title listed = lastListed(SegmentKey.title(key));
        return listed != null && !listed.nonce().equals(nonce);
    }
}
