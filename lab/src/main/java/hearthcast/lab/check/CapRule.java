package hearthcast.lab.check;

import static hearthcast.lab.report.Findings.seconds;

import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** Promise 5: no window of one second, wherever it starts, holds more than the cap. Rows come in any order. */
final class CapRule {
    static final long SECOND_US = 1_000_000;

    private final Findings findings;
    private final long capBytes;
    private final Long2LongHashMap pending = new Long2LongHashMap(0);
    private final ArrayDeque<Sent> window = new ArrayDeque<>();
    private long windowBytes;
    private long busiestBytes;
    private long judgedUntilUs = Long.MIN_VALUE;
    private long quietUntilUs = Long.MIN_VALUE;

    private record Sent(long atUs, long bytes) {}

    /** A cap of 0 is unknown: the busiest second is measured, and nothing is judged. */
    CapRule(Findings findings, long capBytesPerS) {
        this.findings = findings;
        this.capBytes = capBytesPerS;
    }

    void egress(long atUs, long bytes) {
        if (atUs < judgedUntilUs) {
            findings.unproven(Promise.CAP, "the egress at " + seconds(atUs) + " came too late to judge");
        } else if (bytes > 0) {
            pending.put(atUs, pending.get(atUs) + bytes);
        }
    }

    /** Judges the windows that end before {@code untilUs}, and reports at most one violation a second. */
    void judge(long untilUs, long windowUs) {
        LongArrayList due = new LongArrayList();
        pending.forEachLong((atUs, _) -> {
            if (atUs < untilUs) {
                due.addLong(atUs);
            }
        });
        long[] times = due.toLongArray();
        Arrays.sort(times);
        for (long atUs : times) {
            window.add(new Sent(atUs, pending.remove(atUs)));
            windowBytes += window.getLast().bytes();
            while (window.getFirst().atUs() <= atUs - windowUs) {
                windowBytes -= window.removeFirst().bytes();
            }
            busiestBytes = Math.max(busiestBytes, windowBytes);
            if (capBytes > 0 && windowBytes > capBytes && atUs >= quietUntilUs) {
                quietUntilUs = atUs + SECOND_US;
                findings.add(
                        Promise.CAP,
                        atUs,
                        () -> "in the second up to %s, the origin sent %d bytes against a cap of %d"
                                .formatted(seconds(atUs), windowBytes, capBytes));
            }
        }
        judgedUntilUs = untilUs;
    }

    long busiestBytes() {
        return busiestBytes;
    }
}
