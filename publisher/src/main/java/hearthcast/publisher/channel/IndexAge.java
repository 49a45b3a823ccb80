package hearthcast.publisher.channel;

import hearthcast.client.index.TitleIndex;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * How long ago a live index took its newest segment. That decides how much of another encoder's window is in the recording, so no two
 * machines' calendars are compared for it. The index notes each keeper's time, and a successor asks the same keepers again.
 */
final class IndexAge {
    static final String NOTE = "clocks";

    /** How old its newest segment already was, when it was taken. */
    static final String LATE_NOTE = "late";

    private IndexAge() {}

    /** How long ago its newest segment was made. */
    static long missedMs(TitleIndex index, Map<Integer, Long> clocks, InstantSource calendar) {
        return ms(index, clocks, calendar) + lateMs(index);
    }

    static long lateMs(TitleIndex index) {
        return Long.parseLong(index.notes().getOrDefault(LATE_NOTE, "0"));
    }

    /** @param clocks by each origin's place in the cluster */
    static String note(Map<Integer, Long> clocks) {
        return clocks.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(clock -> clock.getKey() + "=" + clock.getValue())
                .collect(Collectors.joining(" "));
    }

    /**
     * The median, since an origin's calendar may have been set meanwhile. The publishers' calendars only break a tie, or stand in
     * where origins or the index are of 0.6.0.
     */
    static long ms(TitleIndex index, Map<Integer, Long> clocks, InstantSource calendar) {
        return ms(index.notes().getOrDefault(NOTE, ""), index.writtenMs(), clocks, calendar);
    }

    static long ms(String note, long writtenMs, Map<Integer, Long> clocks, InstantSource calendar) {
        List<Long> ages = new ArrayList<>();
        for (String noted : note.split(" ", -1)) {
            String[] fields = noted.split("=", 2);
            Long nowMs = noted.isEmpty() ? null : clocks.get(Integer.valueOf(fields[0]));
            if (nowMs != null) {
                ages.add(nowMs - Long.parseLong(fields[1]));
            }
        }
        if (ages.size() % 2 == 0) {
            // A publisher of 0.4.0 does not date its indexes.
            ages.add(writtenMs == 0 ? 0 : calendar.millis() - writtenMs);
        }
        return Math.max(0, ages.stream().sorted().toList().get(ages.size() / 2));
    }
}
