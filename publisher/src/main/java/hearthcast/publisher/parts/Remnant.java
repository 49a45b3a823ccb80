package hearthcast.publisher.parts;

import hearthcast.BadInput;
import hearthcast.client.index.TrackParts;
import hearthcast.core.catalog.PartHeader;
import hearthcast.publisher.parts.PartSource.Made;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What players may have had, in parts, of a segment that its encoder never finished. It has to keep its number, and is listed as
 * a short segment. A gap would keep the number too, but hls.js then shuns that rung for good, and Shaka Player may stand still.
 *
 * @param media empty if it can no longer be told, and only a gap will do
 */
public record Remnant(byte[] media, int durationMs) {
    private static final Remnant UNKNOWN = new Remnant(new byte[0], 1);

    /** Gives a part's content by its number, while origins have it. */
    interface Reader {
        byte @Nullable [] read(int number) throws IOException;
    }

    public boolean begins(byte[] content) {
        return content.length >= media.length && Arrays.equals(media, 0, media.length, content, 0, media.length);
    }

    /** Null if there are no parts. */
    static @Nullable Remnant of(List<Made> parts) {
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        parts.forEach(part -> joined.writeBytes(part.media()));
        long durationUs = parts.stream().mapToLong(Made::durationUs).sum();
        return joined.size() == 0 ? null : new Remnant(joined.toByteArray(), (int) Math.ceilDiv(durationUs, 1_000));
    }

    /** That of another publisher, whose last index stated this. */
    static @Nullable Remnant leftAt(Reader origins, TrackParts stated) {
        List<Made> parts = new ArrayList<>();
        try {
            for (int number = stated.nextPart(); ; number++) {
                byte[] content = origins.read(number);
                PartHeader header = content == null ? null : PartHeader.of(content);
                if (content == null || header == null || header.segment() > stated.nextSegment()) {
                    break;
                } else if (header.segment() == stated.nextSegment()) {
                    parts.add(new Made(PartHeader.media(content), header.durationUs(), false, false));
                }
            }
            // Origins forget the oldest first.
            boolean isCertain = !parts.isEmpty()
                    || (!stated.recent().isEmpty()
                            && origins.read(stated.recent().getLast().firstPart()) != null);
            return isCertain ? of(parts) : UNKNOWN;
        } catch (IOException | BadInput _) {
            return UNKNOWN;
        }
    }
}
