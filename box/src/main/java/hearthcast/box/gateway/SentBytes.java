package hearthcast.box.gateway;

import hearthcast.client.Fetched;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.Played.Count;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Counts the bytes that players are sent by where they came from. A download accounts for as many as it had, in however many
 * ranges they go. Any more are from the home's own cache. Thread-safe.
 */
final class SentBytes {
    private static final int MOST_SEGMENTS = 512;

    private record Unsent(long bytes, long centralBytes) {}

    private final SequencedMap<Long, Unsent> downloads = new LinkedHashMap<>();

    synchronized void onFetched(Fetched fetched) {
        if (fetched.from() != Fetched.From.CACHE) {
            downloads.putLast(fetched.segment(), new Unsent(fetched.content().length, fetched.centralBytes()));
        }
        if (downloads.size() > MOST_SEGMENTS) {
            downloads.pollFirstEntry();
        }
    }

    /** A segment has been put together from these parts, whose downloads now account for it. */
    synchronized void onJoined(long segment, long[] parts) {
        for (long part : parts) {
            Unsent unsent = downloads.remove(part);
            if (unsent != null) {
                downloads.merge(
                        segment,
                        unsent,
                        (one, other) -> new Unsent(one.bytes + other.bytes, one.centralBytes + other.centralBytes));
            }
        }
    }

    synchronized void onSent(long segment, int bytes, Played played) {
        Unsent unsent = downloads.getOrDefault(segment, new Unsent(0, 0));
        long downloaded = Math.min(bytes, unsent.bytes);
        long central = downloaded == 0 ? 0 : unsent.centralBytes * downloaded / unsent.bytes;
        downloads.replace(segment, new Unsent(unsent.bytes - downloaded, unsent.centralBytes - central));
        played.add(Count.CENTRAL, central);
        played.add(Count.PEER, downloaded - central);
        played.add(Count.CACHE, bytes - downloaded);
    }
}
