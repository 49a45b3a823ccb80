package hearthcast.client.hls;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a live index says of one track's parts. Those of segments that it does not list yet speak for themselves, in their
 * headers. Such a segment has parts only if it plainly continues the one before: the next media sequence number or time, the
 * same period, initialisation and keys, and no discontinuity.
 *
 * @param targetUs the packager's part target, or else the length that chunks are gathered to
 * @param recent oldest first, those of the newest listed segments whose parts were found to be exactly their content
 * @param nextSegment the sequence number after that of the track's newest listed segment
 * @param nextPart where to read on for that segment. Parts of earlier segments, such as fillers, may come first. If one of a
 *     later segment does, it has none.
 */
public record TrackParts(int targetUs, List<Parted> recent, int nextSegment, int nextPart) {
    /** A segment, and its parts that have media, which are numbered from {@code firstPart}. */
    public record Parted(int sequence, int firstPart, List<Stated> parts) {}

    /** A part, whose {@code bytes} leave out its header. */
    public record Stated(int bytes, int durationUs, boolean isIndependent) {}

    void write(DataOutputStream out) throws IOException {
        out.writeInt(targetUs);
        out.writeInt(recent.size());
        for (Parted segment : recent) {
            out.writeInt(segment.sequence);
            out.writeInt(segment.firstPart);
            out.writeInt(segment.parts.size());
            for (Stated part : segment.parts) {
                out.writeInt(part.bytes);
                out.writeInt(part.durationUs);
                out.writeBoolean(part.isIndependent);
            }
        }
        out.writeInt(nextSegment);
        out.writeInt(nextPart);
    }

    static TrackParts read(DataInputStream in) throws IOException {
        int targetUs = in.readInt();
        List<Parted> recent = new ArrayList<>();
        for (int segments = in.readInt(); segments > 0; segments--) {
            int sequence = in.readInt();
            int firstPart = in.readInt();
            List<Stated> parts = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                parts.add(new Stated(in.readInt(), in.readInt(), in.readBoolean()));
            }
            recent.add(new Parted(sequence, firstPart, parts));
        }
        return new TrackParts(targetUs, recent, in.readInt(), in.readInt());
    }
}
