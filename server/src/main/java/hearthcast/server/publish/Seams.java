package hearthcast.server.publish;

import hearthcast.client.hls.PlaylistLine;
import hearthcast.common.io.Sha256;
import hearthcast.server.format.Aes128;
import hearthcast.server.format.Framing;
import hearthcast.server.publish.Locks.Lock;
import hearthcast.server.publish.Rendition.Segment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether the rungs of an HLS package on demand can be mixed in one stream. An encoding changes only at a
 * discontinuity (RFC 8216, 4.3.2.3), so it reads the segment after each, and the first, the middle one and the last.
 */
final class Seams {
    private final Set<Integer> afterBreaks = new TreeSet<>();
    private final Map<Segment, Optional<Framing>> framings = new HashMap<>();
    private final Function<Reference, byte[]> heads;

    /** @param heads the first {@link Framing#HEAD_BYTES} of a segment, a key or an initialisation */
    Seams(Collection<String> playlists, Function<Reference, byte[]> heads) {
        this.heads = heads;
        for (String text : playlists) {
            int segments = 0;
            for (PlaylistLine line : PlaylistLine.split(text)) {
                segments += line.isUri() ? 1 : 0;
                if (line.tag().equals("EXT-X-DISCONTINUITY") || line.tag().equals("EXT-X-MAP")) {
                    afterBreaks.add(segments);
                }
            }
        }
    }

    /** A player decrypts every segment of a stream as its playlist says, so the key and the IV are a part of it. */
    static Optional<Framing> framing(Segment segment, byte[] content, Function<Reference, byte[]> files) {
        Reference map = segment.initialization();
        Lock lock = lockOf(segment);
        if (lock == null) {
            return Framing.of(content, map == null ? new byte[0] : files.apply(map));
        }
        // No initialisation can be put before a segment that is encrypted whole.
        return map != null
                ? Optional.empty()
                : Framing.of(Aes128.head(files.apply(lock.key()), lock.iv(), content, Framing.HEAD_BYTES), new byte[0])
                        .map(clear -> clear.and(secret(segment, files)));
    }

    boolean fit(List<Segment> these, List<Segment> those) {
        if (!Ladder.isAligned(these, those)) {
            return false;
        }
        for (int at = 0; at < these.size(); at++) {
            if (!secret(these.get(at), heads).equals(secret(those.get(at), heads))) {
                return false;
            }
        }
        return Stream.concat(Stream.of(0, these.size() / 2, these.size() - 1), afterBreaks.stream())
                .filter(at -> at < these.size())
                .allMatch(at -> framing(these.get(at)).isPresent()
                        && framing(these.get(at)).equals(framing(those.get(at))));
    }

    private Optional<Framing> framing(Segment segment) {
        Reference file = segment.reference();
        return file == null
                ? Optional.empty()
                : framings.computeIfAbsent(segment, _ -> framing(segment, heads.apply(file), heads));
    }

    private static String secret(Segment segment, Function<Reference, byte[]> files) {
        Lock lock = lockOf(segment);
        return lock == null ? "" : Sha256.hex(files.apply(lock.key())) + " " + lock.iv();
    }

    private static @Nullable Lock lockOf(Segment segment) {
        return segment.reference() == null ? null : segment.reference().lock();
    }
}
