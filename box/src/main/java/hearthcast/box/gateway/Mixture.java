package hearthcast.box.gateway;

import hearthcast.client.index.Piece;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an edition's automatic streams have been given. The gateway cannot tell which rung a player had last, so every segment of
 * an MP4 brings its initialisation. But that makes a browser drop pictures up to the next key frame, and a live ladder that has
 * stopped being seamless may have segments which begin without one. So there a player that plays on gets none. Thread-safe.
 */
final class Mixture {
    private static final int MOST_REMEMBERED = 16;

    private record Place(int track, int sequence) {}

    /** By top track, the furthest sequence that came from a lower one. */
    private final Map<Integer, Integer> lastLower = new HashMap<>();

    /** The track of the stream that a player is on, and of the initialisation that it has there, if that is known. */
    private record Decoder(int stream, int track) {}

    private record Seat(Caller caller, int ladder) {}

    private final SequencedMap<Seat, Decoder> decoders = new LinkedHashMap<>();

    private final SequencedSet<Place> unmixed = new LinkedHashSet<>();

    private final Set<Integer> offered = new HashSet<>();

    /** These tracks, and those that an MPD has offered before, of which a publisher of 0.7.0 keeps no note. */
    synchronized Set<Integer> offer(Set<Integer> tracks) {
        offered.addAll(tracks);
        return Set.copyOf(offered);
    }

    /** An initialisation on its way to a player. One that breaks off may or may not have reached the decoder. */
    final class Gift implements AutoCloseable {
        private final Seat seat;
        private final Decoder given;
        private boolean isInDoubt;

        private Gift(Seat seat, Decoder given) {
            this.seat = seat;
            this.given = given;
        }

        /** It counts from its first byte, since the player's next request may come before word of the last. */
        void onBegun() {
            Decoder before = remember(seat, given);
            isInDoubt = given.track != (before != null && before.stream == given.stream ? before.track : given.stream);
        }

        void onTaken() {
            isInDoubt = false;
        }

        @Override
        public void close() {
            if (isInDoubt) {
                var _ = remember(seat, new Decoder(given.stream, Track.NONE));
            }
        }
    }

    /** @param track the one whose initialisation this stream's player may be about to get */
    Gift gift(Caller caller, Title title, int stream, int track) {
        return new Gift(new Seat(caller, title.top(stream)), new Decoder(stream, track));
    }

    private synchronized @Nullable Decoder remember(Seat seat, Decoder decoder) {
        Decoder before = decoders.putLast(seat, decoder);
        if (decoders.size() > MOST_REMEMBERED) {
            decoders.pollFirstEntry();
        }
        return before;
    }

    /** It starts again, from the stream's own rung. */
    synchronized void onMapAsked(Caller caller) {
        decoders.keySet().removeIf(seat -> seat.caller.equals(caller));
    }

    synchronized boolean hasLowerDecoder(Caller caller) {
        return decoders.entrySet().stream()
                .anyMatch(
                        last -> last.getKey().caller.equals(caller) && last.getValue().track != last.getValue().stream);
    }

    /**
     * The track whose segments a player can decode without another initialisation, or {@link Track#NONE} if that cannot be told.
     * One that has turned to another variant has loaded that one's.
     *
     * @param stream the track that it asks for
     */
    synchronized int decodable(Caller caller, int ladder, int stream, boolean isAuto) {
        Seat seat = new Seat(caller, ladder);
        Decoder last = decoders.get(seat);
        if (last != null && isAuto && last.stream == stream) {
            return last.track;
        }
        decoders.remove(seat);
        return stream;
    }

    /** Notes that this segment of a top rung is being sent, or a lower rung's in its place. */
    synchronized boolean needsInitialization(Piece top, boolean isSeamless, boolean isLower) {
        if (isLower) {
            lastLower.merge(top.track(), top.sequence(), Math::max);
        }
        if (isSeamless) {
            unmixed.removeIf(place -> place.track == top.track());
            return true;
        }
        int before = top.sequence() - 1;
        boolean playsOn =
                unmixed.contains(new Place(top.track(), before)) && before > lastLower.getOrDefault(top.track(), -1);
        unmixed.addLast(new Place(top.track(), top.sequence()));
        if (unmixed.size() > MOST_REMEMBERED) {
            unmixed.removeFirst();
        }
        return !playsOn;
    }
}
