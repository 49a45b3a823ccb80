package hearthcast.publisher.ondemand;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.host.SourceLink;
import hearthcast.origin.source.SourceAccess;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.transport.media.TestSegments;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What an origin is given of a package that is published in place. */
public final class InPlaceTitle {
    private final Map<Long, Segment> segments = new HashMap<>();
    private final List<SourceLink> links = new ArrayList<>();
    private final SourceAccess access;

    public InPlaceTitle(int id, URI top, SourceAccess given) {
        Edition edition = new Edition(new Input(List.of(top.toString()), given));
        for (EditionPart part : edition.parts()) {
            long key = SegmentKey.of(id, part.track(), part.sequence());
            segments.put(key, TestSegments.SIGNER.sign(key, part.content().get()));
            if (part.location() != null) {
                links.add(new SourceLink(segment(key).manifest(), part.location()));
            }
        }
        access = edition.access();
    }

    public List<SourceLink> links() {
        return links;
    }

    public SourceAccess access() {
        return access;
    }

    public Segment segment(long key) {
        return segments.get(key);
    }

    public byte[] content(long key) {
        return segment(key).content();
    }
}
