package hearthcast.origin;

import hearthcast.media.Location;
import hearthcast.media.Manifest;
import java.util.Objects;

/**
 * A segment whose content stays in the service's own store: its signed manifest, and where to read it.
 *
 * @param stamp given by the origin that takes it from the publisher, so that origins agree on whose link is the newer
 */
public record Link(byte[] manifest, Location location, long stamp) {
    public Link(byte[] manifest, Location location) {
        this(manifest, location, 0);
    }

    public Link {
        if (Manifest.parse(manifest) == null) {
            throw new IllegalArgumentException("not a manifest");
        }
    }

    /** What the manifest claims, unverified. */
    Manifest claim() {
        return Objects.requireNonNull(Manifest.parse(manifest));
    }

    long key() {
        return claim().segment();
    }
}
