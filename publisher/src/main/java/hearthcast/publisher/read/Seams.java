package hearthcast.publisher.read;

import hearthcast.common.io.Sha256;
import hearthcast.origin.format.Aes128;
import hearthcast.origin.format.Framing;
import hearthcast.publisher.read.Locks.Lock;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds whether the rungs of an HLS package on demand can be mixed in one stream, from the beginning of every segment. */
public final class Seams {
    /** Most segments show their framing within this, which spares a server the rest. */
    private static final int FIRST_BYTES = 128 << 10;

    private final Map<Segment, Optional<Framing>> framings = new ConcurrentHashMap<>();
    private final Map<Reference, byte[]> keysAndMaps = new ConcurrentHashMap<>();
    private final BiFunction<Reference, Integer, byte[]> heads;
    private final int readsAtOnce;

    /** @param heads at most so many bytes from the start of a segment, a key or an initialisation */
    public Seams(BiFunction<Reference, Integer, byte[]> heads, int readsAtOnce) {
        this.heads = heads;
        this.readsAtOnce = readsAtOnce;
    }

    /** A player decrypts every segment of a stream as its playlist says, so the key and the IV are a part of it. */
    public static Optional<Framing> framing(Segment segment, byte[] content, Function<Reference, byte[]> files) {
        Reference map = segment.initialization();
        Lock lock = lockOf(segment);
        if (segment.reference() != null && !segment.reference().isWhole()) {
            return Optional.empty(); // A gateway mixes only whole files.
        }
        if (lock == null) {
            return Framing.of(content, map == null ? new byte[0] : files.apply(map));
        }
        // No initialisation can be put before a segment that is encrypted whole.
        return map != null
                ? Optional.empty()
                : Framing.of(Aes128.head(files.apply(lock.key()), lock.iv(), content, Framing.HEAD_BYTES), new byte[0])
                        .map(clear -> clear.and(secret(segment, files)));
    }

    public boolean fit(List<Segment> these, List<Segment> those) {
        return Ladder.isAligned(these, those)
                && IntStream.range(0, these.size())
                        .boxed()
                        .gather(Gatherers.windowFixed(readsAtOnce))
                        .allMatch(some -> !some.stream()
                                .gather(Gatherers.mapConcurrent(readsAtOnce, at -> fit(these.get(at), those.get(at))))
                                .toList()
                                .contains(false));
    }

    private boolean fit(Segment one, Segment other) {
        return framing(one).isPresent() && framing(one).equals(framing(other));
    }

    private Optional<Framing> framing(Segment segment) {
        Optional<Framing> known = framings.get(segment);
        if (known == null) {
            known = Optional.ofNullable(segment.reference()).flatMap(file -> read(segment, file));
            framings.put(segment, known);
        }
        return known;
    }

    private Optional<Framing> read(Segment segment, Reference file) {
        byte[] head = heads.apply(file, FIRST_BYTES);
        Optional<Framing> found = framing(segment, head, this::keyOrMap);
        return found.isPresent() || head.length < FIRST_BYTES
                ? found
                : framing(segment, heads.apply(file, Framing.HEAD_BYTES), this::keyOrMap);
    }

    private byte[] keyOrMap(Reference file) {
        return keysAndMaps.computeIfAbsent(file, _ -> heads.apply(file, Framing.HEAD_BYTES));
    }

    private static String secret(Segment segment, Function<Reference, byte[]> files) {
        Lock lock = lockOf(segment);
        return lock == null ? "" : Sha256.hex(files.apply(lock.key())) + " " + lock.iv();
    }

    private static @Nullable Lock lockOf(Segment segment) {
        return segment.reference() == null ? null : segment.reference().lock();
    }
}
