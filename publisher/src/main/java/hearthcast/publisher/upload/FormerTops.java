package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds the URLs at which players started a title, and which the edition that replaces it lacks. */
public final class FormerTops {
    private FormerTops() {}

    /** {@code manifests} are the paths of the new edition's. Empty, too, if the origins cannot tell just now. */
    public static Optional<String> notice(EditionStore store, Title replaced, Collection<String> manifests) {
        TitleIndex index;
        try {
            Long key = replaced.live()
                    ? store.newest(replaced.id()).get(TrackLayout.INDEX_TRACK)
                    : Long.valueOf(SegmentKey.of(replaced.id(), TrackLayout.INDEX_TRACK, 0));
            byte[] bytes = key == null ? null : store.read(key);
            if (bytes == null) {
                return Optional.empty();
            }
            index = TitleIndex.fromBytes(bytes);
        } catch (IOException | BadInput _) {
            return Optional.empty();
        }
        String folder = "/" + Uris.encodePath(replaced.name()) + "/";
        String lost = index.playlists().entrySet().stream()
                .filter(text -> text.getKey().equals(index.entry())
                        || TitleIndex.isMpd(text.getValue())
                        || text.getValue().contains("#EXT-X-STREAM-INF"))
                .filter(text -> !manifests.contains(text.getKey()))
                .map(text -> folder + Uris.encodePath(text.getKey()))
                .sorted()
                .collect(Collectors.joining(" or "));
        return lost.isEmpty()
                ? Optional.empty()
                : Optional.of("The new edition has no " + lost + ", so new players get 404 there; " + folder
                        + " leads to any edition's top playlist.");
    }
}
