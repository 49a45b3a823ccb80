package hearthcast.box.gateway;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/** Where in a live edition each player stands, however long it pauses. Thread-safe. */
final class Rewinders {
    private static final int MOST = 16;

    private record Place(long segment, boolean isFetched) {}

    private final SequencedMap<Caller, Place> places = new LinkedHashMap<>();

    synchronized void onAsked(Caller caller, long segment) {
        places.putLast(caller, new Place(segment, false));
        if (places.size() > MOST) {
            places.pollFirstEntry();
        }
    }

    synchronized void onFetched(long segment) {
        places.replaceAll((_, place) -> place.segment == segment ? new Place(segment, true) : place);
    }

    /** The last segment that it asked for, if it got that. */
    synchronized OptionalLong placeOf(Caller caller) {
        Place place = places.get(caller);
        return place == null || !place.isFetched ? OptionalLong.empty() : OptionalLong.of(place.segment);
    }
}
