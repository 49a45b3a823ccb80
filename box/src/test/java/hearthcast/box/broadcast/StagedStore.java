package hearthcast.box.broadcast;

import hearthcast.BadInput;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.upload.EditionStore;
import hearthcast.publisher.upload.Stocktake;
import hearthcast.publisher.upload.Superseded;
import hearthcast.publisher.upload.TermUnknown;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** {@link StagedOrigins} as one publisher reaches them, by the rules of {@code OriginClient}. No box has a copy. */
final class StagedStore implements EditionStore {
    private final Staging stage;
    private final PublisherLine line;
    private final StagedOrigins origins;
    private final Map<Long, byte[]> spool;

    StagedStore(Staging stage, PublisherLine line, String host) {
        this.stage = stage;
        this.line = line;
        origins = stage.origins();
        spool = origins.spoolOf(host);
    }

    static int latestTerm(List<StagedOrigin> some, int title) {
        return some.stream().mapToInt(origin -> origin.term(title)).max().orElse(0);
    }

    static Map<Integer, Long> newest(List<StagedOrigin> some, int title) {
        Map<Integer, Long> newest = new HashMap<>();
        for (StagedOrigin origin : some) {
            Long key = origin.keys().lower(SegmentKey.of(title + 1, 0, 0));
            while (key != null && SegmentKey.title(key) == title) {
                newest.merge(SegmentKey.track(key), key, Math::max);
                key = origin.keys().lower(SegmentKey.withSequence(key, 0));
            }
        }
        return newest;
    }

    @Override
    public void put(SequencedMap<Long, byte[]> segments, int term) throws IOException {
        List<StagedOrigin> keepers = line.toOrigins();
        int title = SegmentKey.title(segments.firstEntry().getKey());
        if (term < latestTerm(keepers, title)) {
            throw new Superseded();
        } else if (keepers.stream().noneMatch(origin -> origin.vouched.contains(title))) {
            throw new TermUnknown("no origin can vouch for the edition");
        }
        keepers.forEach(origin -> origin.raise(title, term, stage.nowMs()));
        store(keepers, segments);
    }

    @Override
    public void putUnlisted(SequencedMap<Long, byte[]> segments) throws IOException {
        store(line.toOrigins(), segments);
    }

    @Override
    public void putBack(long key, byte[] content) throws IOException {
        store(line.toOrigins(), new TreeMap<>(Map.of(key, content)));
    }

    private void store(List<StagedOrigin> keepers, SequencedMap<Long, byte[]> segments) throws IOException {
        for (var segment : segments.entrySet()) {
            long key = segment.getKey();
            line.beforeStoring(key);
            byte[] held = StagedOrigins.read(keepers, key);
            if (held != null && !Arrays.equals(held, segment.getValue())) {
                throw new BadInput(SegmentKey.format(key) + " is already published with other bytes");
            }
            byte[] before = origins.confirmed.put(key, segment.getValue());
            if (before != null && !Arrays.equals(before, segment.getValue())) {
                stage.breach("key-has-two-contents", SegmentKey.format(key));
            }
            for (StagedOrigin origin : keepers) {
                origin.store(key, segment.getValue(), stage.nowMs());
                if (SegmentKey.track(key) == TrackLayout.INDEX_TRACK) {
                    origin.vouched.add(SegmentKey.title(key));
                }
            }
            if (keepers.size() < origins.all.size()) {
                spool.put(key, segment.getValue());
            }
            origins.onPublished(key);
            if (SegmentKey.track(key) == TrackLayout.INDEX_TRACK) {
                origins.onIndexed(SegmentKey.title(key), stage.nowMs());
            }
        }
    }

    @Override
    public void putParts(SequencedMap<Long, byte[]> parts) throws IOException {
        line.toOrigins().forEach(origin -> parts.forEach(origin.parts::putIfAbsent));
        parts.keySet().forEach(origins::onPublished);
    }

    @Override
    public boolean isLost(int title) throws IOException {
        List<StagedOrigin> keepers = line.toOrigins();
        int indexes = SegmentKey.rendition(SegmentKey.of(title, TrackLayout.INDEX_TRACK, 0));
        return spool.keySet().stream().noneMatch(key -> SegmentKey.rendition(key) == indexes)
                && keepers.size() == origins.all.size()
                && !stage.control().isReplaced(title)
                && !newest(keepers, title).containsKey(TrackLayout.INDEX_TRACK);
    }

    @Override
    public Stocktake hashes(List<Long> keys, Consumer<String> trouble) throws IOException {
        Map<String, Map<Long, byte[]>> byOrigin = new TreeMap<>();
        for (StagedOrigin origin : line.toOrigins()) {
            Map<Long, byte[]> hashes = new HashMap<>();
            keys.stream().filter(origin.keys()::contains).forEach(key -> hashes.put(key, Sha256.of(origin.read(key))));
            byOrigin.put("origin-" + origins.all.indexOf(origin), hashes);
        }
        return new Stocktake(byOrigin, List.of(), List.of());
    }

    @Override
    public Set<Long> stock(int title) throws IOException {
        Set<Long> stock = new TreeSet<>();
        line.toOrigins().forEach(origin -> stock.addAll(origin.keys(title)));
        return stock;
    }

    @Override
    public Set<Long> safeStock(int title) throws IOException {
        Set<Long> stock = stock(title);
        origins.all.forEach(origin -> stock.retainAll(origin.isInReach ? origin.keys(title) : Set.of()));
        return stock;
    }

    @Override
    public Map<Integer, Long> newest(int title) throws IOException {
        return newest(line.toOrigins(), title);
    }

    @Override
    public Map<Integer, Long> clocks(int title) {
        long nowMs = stage.strands().now().toEpochMilli();
        return Map.of(0, nowMs, 1, nowMs);
    }

    @Override
    public byte[] read(long key) throws IOException {
        return StagedOrigins.read(line.toOrigins(), key);
    }

    @Override
    public byte[] readPart(long key) throws IOException {
        return line.toOrigins().stream()
                .map(origin -> origin.parts.get(key))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> recall(long key, long newest) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public void trim(int title, int track, int beforeSequence) throws IOException {
        line.toOrigins();
        origins.delete(SegmentKey.of(title, track, 0), SegmentKey.of(title, track, beforeSequence));
    }
}
