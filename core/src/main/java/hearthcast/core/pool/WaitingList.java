package hearthcast.core.pool;

import hearthcast.protocol.message.FeedDecoder;
import java.util.ArrayList;
import java.util.List;

/**
 * A live viewer's places in the queues of relays that were full. A crowd wants each segment the moment that it comes, and would
 * otherwise rest while slots fell idle. A place is a subscription for one call, and the call only ends the rest.
 */
final class WaitingList {
    /** For the same chunks. A viewer that is short has dozens of relays, and each place costs a list, a call and its refusal. */
    private static final int MOST_PLACES = 3;

    private final List<Place> places = new ArrayList<>(0);

    private static final class Place {
        final Link link;
        final Download download;
        boolean isCalled;

        Place(Link link, Download download) {
            this.link = link;
            this.download = download;
        }
    }

    void join(Link link, Download download, long nowUs) {
        int chunks = (int) link.offers(download.rung, download.sequence);
        long taken = places.stream()
                .filter(place -> place.download.equals(download)
                        && (place.link.offers(download.rung, download.sequence) & chunks) != 0)
                .count();
        if (taken >= MOST_PLACES) {
            return;
        }
        places.removeIf(place -> place.link.equals(link) && place.download.dueUs() >= download.dueUs());
        if (places.stream().noneMatch(place -> place.link.equals(link))) {
            places.add(new Place(link, download));
            link.list(List.of(download), nowUs);
        }
    }

    /** Returns whether it is a call. */
    boolean onFeed(Link link, FeedDecoder feed) {
        for (Place place : places) {
            if (place.link.equals(link) && link.onFeed(feed) && feed.chunks() != 0) {
                place.isCalled = true;
                link.onCalled();
                return true;
            }
        }
        return false;
    }

    /** Gives up the download's places whose call it has not taken, and those at boxes that have none of these chunks. */
    void keep(Download download, int chunks, long nowUs) {
        for (int at = places.size() - 1; at >= 0; at--) {
            Place place = places.get(at);
            if (place.download.equals(download)
                    && (place.isCalled || (place.link.offers(download.rung, download.sequence) & chunks) == 0)) {
                places.remove(at);
                if (!place.link.inUse) {
                    place.link.list(List.of(), nowUs);
                }
            }
        }
    }
}
