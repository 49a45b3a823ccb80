package hearthcast.origin;

import hearthcast.media.Location;
import hearthcast.media.Manifest;
import java.util.Objects;

/** A segment whose content stays in the service's own store: its signed manifest, and where to read it. */
public record Link(byte[] manifest, Location location) {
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
