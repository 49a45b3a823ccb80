package hearthcast.origin.host;

import hearthcast.transport.media.Location;
import hearthcast.transport.media.Manifest;
import java.util.Objects;

/**
 * A segment whose content stays in the service's own store: its signed manifest, and where to read it.
 *
 * @param stamp given by the origin that takes it from the publisher, so that origins agree on whose link is the newer
 */
public record SourceLink(byte[] manifest, Location location, long stamp) {
    public SourceLink(byte[] manifest, Location location) {
        this(manifest, location, 0);
    }

    public SourceLink {
        if (Manifest.parse(manifest) == null) {
            throw new IllegalArgumentException("not a manifest");
        }
    }

    /** What the manifest claims, unverified. */
    Manifest claim() {
        return Objects.requireNonNull(Manifest.parse(manifest));
    }

    public long key() {
        return claim().segment();
    }
}
