package hearthcast.server.publish;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Publication;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.control.ControlClient;
import hearthcast.server.origin.Claim;
import hearthcast.server.origin.OriginClient;
import hearthcast.server.origin.SourceLink;
import hearthcast.server.source.SourceAccess;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A cluster: segments are signed here and go to its origins, and the title goes to its control replicas. */
public final class ClusterDestination implements Destination, AutoCloseable {
    /** The titles of a library share one look at the catalogue for this long. */
    private static final Duration LISTING_HOLDS = Duration.ofSeconds(5);

    /** Starts a fingerprint. The rest is random, so that no two standbys are given one draft. */
    private static final String TAKEOVER = "takeover ";

    private final ClusterDir cluster;
    private final OriginClient origins;
    private final ControlClient control;
    private final AtomicLong listedVersion = new AtomicLong();
    private @Nullable Listing listing;
    private long listingNs;

    public ClusterDestination(ClusterDir cluster, ControlClient control) {
        this.cluster = cluster;
        var _ = signer();
        origins = OriginClient.open(cluster);
        this.control = control;
    }

    /** Nothing is resumed while an origin is down, since it could hold other bytes under the draft's keys. */
    @Override
    public int begin(String name, String fingerprint, boolean inPlace) throws IOException {
        return control.begin(name, !fingerprint.isEmpty() && origins.allAnswer() ? fingerprint : "", inPlace);
    }

    @Override
    public @Nullable Title current(String name) throws IOException {
        return listing().titleNamed(name);
    }

    @Override
    public @Nullable Title currentNow(String name) throws IOException {
        return control.listing().titleNamed(name);
    }

    @Override
    public int beginTakeover(String name) throws IOException {
        return control.begin(name, TAKEOVER + UUID.randomUUID(), false);
    }

    @Override
    public boolean isTakeover(int title) throws IOException {
        Publication publication = control.listing().pageOf(title).publications().get(title);
        return publication != null && publication.fingerprint().startsWith(TAKEOVER);
    }

    @Override
    public @Nullable Claim claim(int title) throws IOException {
        return origins.claim(title);
    }

    @Override
    public void put(SequencedMap<Long, byte[]> segments, int term) throws IOException {
        origins.putInTerm(sign(segments), term);
    }

    @Override
    public void putUnlisted(SequencedMap<Long, byte[]> segments) throws IOException {
        origins.putUnlisted(sign(segments));
    }

    @Override
    public void upload(SequencedMap<Long, byte[]> segments, LongConsumer progress, Consumer<String> trouble)
            throws IOException {
        List<Segment> signed = sign(segments);
        origins.persist(
                () -> {
                    origins.put(signed, progress);
                    return true;
                },
                trouble);
    }

    @Override
    public boolean isInPlace(int title) throws IOException {
        return listing().isInPlace(title);
    }

    @Override
    public void link(
            SequencedMap<Long, byte[]> segments,
            Map<Long, Location> locations,
            SourceAccess access,
            Consumer<String> trouble)
            throws IOException {
        Signer signer = signer();
        List<SourceLink> links = segments.entrySet().stream()
                .map(segment -> new SourceLink(
                        signer.sign(segment.getKey(), segment.getValue()).manifest(),
                        Objects.requireNonNull(locations.get(segment.getKey()))))
                .toList();
        origins.persist(
                () -> {
                    origins.link(SegmentKey.title(segments.firstEntry().getKey()), access, links);
                    return true;
                },
                trouble);
    }

    @Override
    public Map<Long, byte[]> hashes(int title) throws IOException {
        Map<Long, byte[]> hashes = new HashMap<>();
        origins.manifests(title).forEach((key, manifest) -> hashes.put(key, manifest.sha256()));
        return hashes;
    }

    @Override
    public Map<Long, byte[]> hashes(int title, Consumer<String> trouble) throws IOException {
        return origins.persist(() -> hashes(title), trouble);
    }

    @Override
    public Set<Long> stock(int title) throws IOException {
        return origins.stock(title);
    }

    @Override
    public Map<Integer, Long> newest(int title) throws IOException {
        return origins.newest(title);
    }

    @Override
    public byte @Nullable [] read(long key) throws IOException {
        Segment segment = origins.read(key);
        return segment == null ? null : segment.content();
    }

    @Override
    public void list(Title title) throws IOException {
        listedVersion.accumulateAndGet(control.commit(title), Math::max);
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
        control.discard(title);
    }

    @Override
    public void close() {
        origins.close();
    }

    private synchronized Listing listing() throws IOException {
        if (listing == null || System.nanoTime() - listingNs > LISTING_HOLDS.toNanos()) {
            listing = control.listing();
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
                .map(segment -> signer.sign(segment.getKey(), segment.getValue()))
                .toList();
    }
}
