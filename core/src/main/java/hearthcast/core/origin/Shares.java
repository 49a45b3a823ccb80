package hearthcast.core.origin;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Splits the cap among shards in proportion to what each wants, so that a viewer fares alike wherever it asks. */
final class Shares {
    private static final long SILENT_US = 1_000_000;

    /** Split evenly whatever is wanted, so that a quiet shard can still rescue a transfer or seed a relay. */
    private static final double EVEN_SHARE = 0.08;

    private record Want(long bytesPerS, long heardUs) {}

    private final Map<Long, Want> wants = new TreeMap<>();
    private long totalBytesPerS;

    long lend(long shard, long wantedBytesPerS, long capBytesPerS, long nowUs) {

        Want before = wants.put(shard, new Want(wantedBytesPerS, nowUs));
        totalBytesPerS += wantedBytesPerS - (before == null ? 0 : before.bytesPerS);
        double byWant = Math.min((double) totalBytesPerS, (double) capBytesPerS * (1 - EVEN_SHARE));
        double own = totalBytesPerS == 0 ? 0 : byWant * (double) wantedBytesPerS / (double) totalBytesPerS;
        return (long) (own + ((double) capBytesPerS - byWant) / wants.size());
    }

    void forgetSilent(long nowUs) {
        wants.values().removeIf(want -> nowUs - want.heardUs > SILENT_US);
        totalBytesPerS = wants.values().stream().mapToLong(Want::bytesPerS).sum();
    }

    /** A bit for each of the first 64 of these shards that has not been heard lately. */
    long silent(List<Long> shards) {
        long silent = 0;
        for (int place = 0; place < Math.min(Long.SIZE, shards.size()); place++) {
            silent |= wants.containsKey(shards.get(place)) ? 0 : 1L << place;
        }
        return silent;
    }

    Set<Long> shards() {
        return wants.keySet();
    }
}
