package hearthcast.lab.check;

import static hearthcast.lab.report.Findings.seconds;

import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import hearthcast.protocol.Scatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Promise 3 for a share of the boxes. Rows come in any order, and are judged up to a time before which none is missing.
 *
 * <p>A lease counts from its start up to, not including, its end or the moment the box spent it. One holder's
 * rows for a lease count as one span; the same lease at another holder takes another slot. Every time stamp may
 * be off by the clock error, so each lease is shortened by that at both ends, a rise in slots counts that much earlier
 * and a fall that much later. What is left is a violation on any true clock.
 */
final class SlotRule {
    private static final int NAMED_LEASES = 8;
    private static final long NOT_SPENT = Long.MAX_VALUE;
    private static final Comparator<Change> IN_ORDER =
            Comparator.comparingLong(Change::atUs).thenComparingLong(change -> -change.slots());

    private final Findings findings;
    private final Naming naming;
    private final Long2ObjectHashMap<Box> boxes = new Long2ObjectHashMap<>();
    private long judgedUntilUs = Long.MIN_VALUE;
    private long leases;

    private record Change(long atUs, long slots) {}

    SlotRule(Findings findings, Naming naming) {
        this.findings = findings;
        this.naming = naming;
    }

    void slots(long box, long atUs, long slots) {
        box(box, atUs).changes.add(new Change(atUs, slots));
    }

    void lease(long lease, long box, long holder, long fromUs, long untilUs) {
        // A bid that brought nothing holds no slot, and its number may be leased later.
        if (fromUs != untilUs) {
            leases++;
            box(box, fromUs).leases.add(lease, holder, fromUs, untilUs);
        }
    }

    void spent(long lease, long box, long atUs) {
        box(box, atUs).spent.add(lease, 0, atUs, atUs);
    }

    long leases() {
        return leases;
    }

    /** Judges every moment before {@code untilUs}, and forgets what has ended by then. */
    void judge(long untilUs, long errorUs) {
        boxes.forEachLong((id, box) -> {
            leases -= box.leases.mergeRepeats();
            applySpent(box);
            if (box.leases.size > 0) {
                sweep(id, box, untilUs, errorUs);
            }
            box.leases.dropEndedBy(untilUs);
            box.spent.dropEndedBy(untilUs);
        });
        judgedUntilUs = untilUs;
    }

    private Box box(long id, long atUs) {
        if (atUs < judgedUntilUs) {
            findings.unproven(Promise.SLOTS, "a row for box " + naming.box().apply(id) + " came too late to judge");
        }
        return boxes.computeIfAbsent(id, (long _) -> new Box());
    }

    private static void applySpent(Box box) {
        if (box.spent.size > 0) {
            Long2LongHashMap spentAt = new Long2LongHashMap(2 * box.spent.size, 0.65f, NOT_SPENT);
            for (int i = 0; i < box.spent.size; i++) {
                spentAt.put(box.spent.lease(i), Math.min(spentAt.get(box.spent.lease(i)), box.spent.untilUs(i)));
            }
            for (int i = 0; i < box.leases.size; i++) {
                box.leases.endBy(i, spentAt.get(box.leases.lease(i)));
            }
        }
    }

    /** The count can only pass the limit where a lease starts or a fall in slots takes hold. */
    private void sweep(long id, Box box, long untilUs, long errorUs) {
        long[] starts = new long[box.leases.size];
        long[] ends = new long[starts.length];
        int count = 0;
        for (int i = 0; i < starts.length; i++) {
            starts[count] = box.leases.fromUs(i) + errorUs;
            ends[count] = box.leases.untilUs(i) - errorUs;
            count += starts[count] < ends[count] ? 1 : 0;
        }
        Arrays.sort(starts, 0, count);
        Arrays.sort(ends, 0, count);
        List<Change> changes = box.changes;
        changes.sort(IN_ORDER);

        int started = 0;
        int ended = 0;
        int changed = 0;
        int named = 0;
        while (true) {
            long nowUs = Math.min(
                    started < count ? starts[started] : Long.MAX_VALUE,
                    changed < changes.size() ? changes.get(changed).atUs() + errorUs : Long.MAX_VALUE);
            if (nowUs >= untilUs) {
                return;
            }
            while (started < count && starts[started] <= nowUs) {
                started++;
            }
            while (ended < count && ends[ended] <= nowUs) {
                ended++;
            }
            while (changed < changes.size() && changes.get(changed).atUs() + errorUs <= nowUs) {
                changed++;
            }
            long slots = changed == 0 ? 0 : changes.get(changed - 1).slots();
            for (int next = changed; next < changes.size() && changes.get(next).atUs() - errorUs <= nowUs; next++) {
                slots = Math.max(slots, changes.get(next).slots());
            }
            if (started - ended > slots && nowUs >= judgedUntilUs) {
                // Naming the leases takes a pass over them all, so it is done only for a box's first violations.
                String which = named++ < NAMED_LEASES ? ": " + heldAt(box.leases, nowUs, errorUs) : "";
                violate(id, nowUs, started - ended, slots, which);
            }
        }
    }

    private String heldAt(Spans spans, long atUs, long errorUs) {
        return IntStream.range(0, spans.size)
                .filter(i -> spans.fromUs(i) + errorUs <= atUs && atUs < spans.untilUs(i) - errorUs)
                .mapToObj(i -> naming.lease().apply(spans.lease(i)))
                .sorted()
                .limit(NAMED_LEASES)
                .collect(Collectors.joining(", "));
    }

    private void violate(long box, long atUs, int held, long slots, String which) {
        findings.add(
                Promise.SLOTS,
                atUs,
                () -> "at %s, box %s had %d leases on %d slots%s"
                        .formatted(seconds(atUs), naming.box().apply(box), held, slots, which));
    }

    private static final class Box {
        final List<Change> changes = new ArrayList<>(1);
        final Spans leases = new Spans();
        final Spans spent = new Spans();
    }

    /** Lease, start, end and holder, packed into one array. */
    private static final class Spans {
        private static final long[] NONE = {};

        private static final int WORDS = 4;
        private long[] values = NONE;
        int size;

        void add(long lease, long holder, long fromUs, long untilUs) {
            if (WORDS * size == values.length) {
                values = Arrays.copyOf(values, WORDS * (size + size / 2 + 4));
            }
            values[WORDS * size] = lease;
            values[WORDS * size + 1] = fromUs;
            values[WORDS * size + 2] = untilUs;
            values[WORDS * size + 3] = holder;
            size++;
        }

        long lease(int i) {
            return values[WORDS * i];
        }

        long fromUs(int i) {
            return values[WORDS * i + 1];
        }

        long untilUs(int i) {
            return values[WORDS * i + 2];
        }

        long holder(int i) {
            return values[WORDS * i + 3];
        }

        void endBy(int i, long atUs) {
            values[WORDS * i + 2] = Math.min(untilUs(i), atUs);
        }

        /** Returns how many rows went into earlier ones. */
        int mergeRepeats() {
            int before = size;
            if (before < 2) {
                return 0;
            }
            Long2LongHashMap places = new Long2LongHashMap(2 * before, 0.65f, -1);
            size = 0;
            for (int i = 0; i < before; i++) {
                long key = Scatter.mix(Scatter.mix(lease(i)) + holder(i));
                int place = (int) places.get(key);
                if (place < 0) {
                    places.put(key, size);
                    add(lease(i), holder(i), fromUs(i), untilUs(i));
                } else {
                    values[WORDS * place + 1] = Math.min(fromUs(place), fromUs(i));
                    values[WORDS * place + 2] = Math.max(untilUs(place), untilUs(i));
                }
            }
            return before - size;
        }

        void dropEndedBy(long atUs) {
            int before = size;
            size = 0;
            for (int i = 0; i < before; i++) {
                if (untilUs(i) >= atUs) {
                    add(lease(i), holder(i), fromUs(i), untilUs(i));
                }
            }
        }
    }
}
