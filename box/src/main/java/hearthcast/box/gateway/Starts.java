package hearthcast.box.gateway;

import hearthcast.client.SegmentFetcher;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/** Tells the viewer where a player is about to start, from the playlists that it asks for. Thread-safe. */
final class Starts {
    private final SegmentFetcher fetcher;

    Starts(SegmentFetcher fetcher) {
        this.fetcher = fetcher;
    }

    /** Boxes are found while the index is fetched. A film is taken to start at its beginning, and a channel's relays serve all of it. */
    void onRequest(Title title, Target target) {
        if (target.isBare() && !fetcher.isRevoked()) {
            picture(title).ifPresent(track -> fetcher.prepare(SegmentKey.of(title.id(), track, 0)));
        }
    }

    private static Optional<Integer> picture(Title title) {
        return IntStream.range(TrackLayout.FIRST_MEDIA_TRACK, title.tracks().size())
                .boxed()
                .max(Comparator.comparingInt(track -> title.tracks().get(track).kbps()));
    }
}
