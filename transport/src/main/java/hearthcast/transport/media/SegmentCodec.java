package hearthcast.transport.media;

import hearthcast.protocol.transfer.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Segments in a file or an upload: each is its signed manifest, which names and sizes it, then its content. */
public final class SegmentCodec {
    private SegmentCodec() {}

    public static int bytes(Segment segment) {
        return segment.manifest().length + segment.content().length;
    }

    public static byte[] encode(List<Segment> segments) {
        ByteBuffer out = ByteBuffer.allocate(
                segments.stream().mapToInt(SegmentCodec::bytes).sum());
        segments.forEach(segment -> out.put(segment.manifest()).put(segment.content()));
        return out.array();
    }

    /** Null unless the bytes are a whole number of segments. Nothing is verified. */
    public static @Nullable List<Segment> decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        List<Segment> segments = new ArrayList<>();
        while (in.remaining() >= Manifest.BYTES) {
            byte[] signed = new byte[Manifest.BYTES];
            in.get(signed);
            Manifest manifest = Manifest.parse(signed);
            if (manifest == null || manifest.size() > in.remaining()) {
                return null;
            }
            byte[] content = new byte[manifest.size()];
            in.get(content);
            segments.add(new Segment(signed, content));
        }
        return in.hasRemaining() ? null : segments;
    }

    /** The key that a segment's manifest claims. */
    public static long key(Segment segment) {
        Manifest manifest = Manifest.parse(segment.manifest());
        if (manifest == null) {
            throw new IllegalArgumentException("not a manifest");
        }
        return manifest.segment();
    }
}
