package hearthcast.publisher.upload;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.host.SourceLink;
import hearthcast.origin.source.SourceAccess;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Segments are signed here, and go to a cluster's origins. */
final class ClusterStore implements EditionStore {
    private final ClusterDir cluster;
    private final OriginClient origins;
    private final ClusterCatalogue catalogue;
    private final BoxCopies boxes;

    ClusterStore(ClusterDir cluster, OriginClient origins, ClusterCatalogue catalogue, BoxCopies boxes) {
        this.cluster = cluster;
        this.origins = origins;
        this.catalogue = catalogue;
        this.boxes = boxes;
    }

    @Override
    public boolean isLost(int title) throws IOException {
        return origins.isLost(title);
    }

    @Override
    public void put(SequencedMap<Long, byte[]> segments, int term) throws IOException {
        if (segments.keySet().stream()
                .anyMatch(key -> catalogue.isOfOtherEdition(key, catalogue.nonce(SegmentKey.title(key))))) {
            throw new Superseded();
        }
        origins.putInTerm(sign(segments), term);
        segments.keySet().forEach(key -> catalogue.onWritten(SegmentKey.title(key)));
    }

    @Override
    public void putUnlisted(SequencedMap<Long, byte[]> segments) throws IOException {
        origins.putUnlisted(sign(segments));
        segments.keySet().forEach(key -> catalogue.onWritten(SegmentKey.title(key)));
    }

    @Override
    public void putBack(long key, byte[] content) throws IOException {
        if (!catalogue.adoptNonce(SegmentKey.title(key))) {
            throw new Superseded();
        }
        origins.putBack(sign(signer(), key, content));
    }

    @Override
    public void putParts(SequencedMap<Long, byte[]> parts) throws IOException {
        origins.putParts(sign(parts));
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
                : catalogue.resumedBy(SegmentKey.title(SegmentCodec.key(signed.getFirst())));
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
                    origins.links().link(title, access, links, areMoreToCome);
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
            origins.links().linkAt(origin, title, access, links, isNeeded);
        }
        origins.putAt(origin, sign(segments), isNeeded);
    }

    @Override
    public Map<String, Set<Long>> linked(
            int title, Map<Long, Location> places, SourceAccess access, Consumer<String> trouble) throws IOException {
        return origins.persist(() -> origins.links().linked(title, access, places), trouble);
    }

    @Override
    public long linksVersion(int title) throws IOException {
        return origins.links().linksVersion(title);
    }

    @Override
    public Stocktake hashes(List<Long> keys, Consumer<String> trouble) throws IOException {
        return origins.hashes(keys, catalogue.nonce(SegmentKey.title(keys.getFirst())), trouble);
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
    public Map<Integer, Long> clocks(int title) throws IOException {
        return origins.clocks(title);
    }

    @Override
    public byte @Nullable [] read(long key) throws IOException {
        return contentOf(key, origins.read(key));
    }

    @Override
    public byte @Nullable [] readPart(long key) throws IOException {
        return contentOf(key, origins.readPart(key));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> recall(long key, long newest) {
        return boxes.fetch(key, newest);
    }

    private byte @Nullable [] contentOf(long key, @Nullable Segment segment) {
        // An origin whose directory is behind may still hold an earlier edition under this id.
        Manifest claim = segment == null ? null : Manifest.parse(segment.manifest());
        return segment == null || claim == null || catalogue.isOfOtherEdition(key, claim.nonce())
                ? null
                : segment.content();
    }

    @Override
    public void trim(int title, int track, int beforeSequence) throws IOException {
        origins.trim(title, track, beforeSequence);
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
        int title = SegmentKey.title(key);
        return signer.sign(key, catalogue.nonce(title), content, catalogue.hasParity(title));
    }
}
