package hearthcast.server.viewing;

import hearthcast.client.directory.ReportCodec;
import hearthcast.client.viewing.ViewSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** What each of a scheduler's homes last told of its own last few minutes. Thread-safe. */
final class Diaries {
    /** The viewers of one scheduler of the largest fleet, after another has failed. The longest silent make way. */
    private static final int MOST_HOMES = 1 << 18;

    private static final long KEPT_MS = 2 * ViewSample.LONGEST_INTERVAL_MS;

    /** @param minutes packed, which takes a fraction of the memory of the objects */
    private record Kept(long home, long atMs, String isp, String release, float trouble, byte[] minutes) {
        Diary read(long nowMs) {
            try {
                return new Diary(home, nowMs - atMs, isp, release, ReportCodec.unpackStints(minutes));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final SequencedMap<Long, Kept> byHome = new LinkedHashMap<>();

    /** Returns the time since that home's last, or for how long one is kept if there is none. */
    long put(Diary diary, long nowMs) {
        Kept kept = new Kept(
                diary.home(),
                nowMs,
                diary.isp(),
                diary.release(),
                (float) diary.trouble(),
                ReportCodec.packStints(diary.minutes()));
        synchronized (this) {
            Kept before = byHome.putLast(kept.home, kept);
            while (byHome.size() > MOST_HOMES || nowMs - byHome.firstEntry().getValue().atMs > KEPT_MS) {
                byHome.pollFirstEntry();
            }
            return before == null ? KEPT_MS : nowMs - before.atMs;
        }
    }

    synchronized Optional<Diary> of(long home, long nowMs) {
        return Optional.ofNullable(byHome.get(home))
                .filter(kept -> nowMs - kept.atMs <= KEPT_MS)
                .map(kept -> kept.read(nowMs));
    }

    /** Of those that have had any trouble, and have reported within a round of polls. */
    List<Diary> worst(Predicate<Diary> isWanted, int most, long nowMs) {
        List<Kept> all;
        synchronized (this) {
            all = List.copyOf(byHome.values());
        }
        return all.stream()
                .filter(kept -> kept.trouble > 0 && nowMs - kept.atMs <= ViewSample.LONGEST_INTERVAL_MS)
                .sorted(Comparator.comparingDouble(Kept::trouble).reversed())
                .map(kept -> kept.read(nowMs))
                .filter(isWanted)
                .limit(most)
                .toList();
    }
}
