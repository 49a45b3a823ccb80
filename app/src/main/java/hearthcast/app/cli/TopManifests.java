package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.directory.Listing;
import hearthcast.client.index.FallbackUrl;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.upload.OriginClient;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;

/** Completes a fallback's folder with its title's top manifest, which a home without a scheduler cannot find out. */
final class TopManifests {
    private static final int READS_AT_ONCE = 16;

    private TopManifests() {}

    /**
     * A folder stays as it is while the origins cannot tell.
     *
     * @param urls by the title's name
     */
    static void complete(Map<String, String> urls, Listing listing, ClusterDir cluster) throws IOException {
        try (OriginClient origins = OriginClient.open(cluster)) {
            origins.follow(listing.settings().spec().origins());
            AtomicBoolean isOutage = new AtomicBoolean();
            listing.titles().stream()
                    .filter(title -> urls.containsKey(title.name()))
                    .map(title -> Map.entry(title, new FallbackUrl(Objects.requireNonNull(urls.get(title.name())))))
                    .gather(Gatherers.mapConcurrent(
                            READS_AT_ONCE,
                            one -> Map.entry(
                                    one.getKey().name(), complete(one.getValue(), one.getKey(), origins, isOutage))))
                    .toList()
                    .forEach(one -> urls.put(one.getKey(), one.getValue().text()));
        }
    }

    private static FallbackUrl complete(FallbackUrl url, Title title, OriginClient origins, AtomicBoolean isOutage) {
        if (isOutage.get()) {
            return url;
        }
        try {
            Long key = title.live()
                    ? origins.newest(title.id()).get(TrackLayout.INDEX_TRACK)
                    : Long.valueOf(SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, 0));
            Segment index = key == null ? null : origins.read(key);
            return index == null ? url : withEntry(url, index.content());
        } catch (IOException | BadInput _) {
            isOutage.set(true);
            return url;
        }
    }

    private static FallbackUrl withEntry(FallbackUrl url, byte[] index) {
        try {
            FallbackUrl whole = FallbackUrl.parse(
                    url.of(Uris.encodePath(TitleIndex.fromBytes(index).entry()), ""));
            return whole.namesManifest() && whole.folder().equals(url.folder()) ? whole : url;
        } catch (IOException | BadInput _) {
            return url; // It is no package, or the URL would be too long.
        }
    }
}
