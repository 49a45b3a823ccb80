package hearthcast.lab.sim.net;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order of true time, and of scheduling within one microsecond.
 *
 * <p>A calendar queue: with a million timers pending, a single heap spends its time on cache misses. A task is appended
 * to the page for its millisecond, and only the open page is kept in order. The calendar is a ring, so a task that is
 * further off than one lap is passed over until its lap comes.
 */
public sealed class Timeline permits Lane {
    private static final int PAGE_BITS = 10;
    private static final int PAGES = 1 << 15;
    private static final int MOST_SPARES = 256;

    private final @Nullable Tasks[] calendar = new Tasks[PAGES];

    /** Empty pages, by the logarithm of their capacity. Most pages hold a few far-off tasks, and must not be large. */
    private final List<ArrayDeque<Tasks>> spare =
            Stream.generate(ArrayDeque<Tasks>::new).limit(Integer.SIZE).toList();

    private Tasks open = new Tasks();
    private long openNumber;

    /** A heap of the open page's tasks: the microsecond within the page, then the place in it. */
    private long[] heap = new long[64];

    private int heapSize;
    private long nowUs;
    private long tasksRun;

    Timeline(long startUs) {
        nowUs = startUs;
        openNumber = startUs >> PAGE_BITS;
    }

    public long nowUs() {
        return nowUs;
    }

    public long tasksRun() {
        return tasksRun;
    }

    public void after(long delayUs, Runnable task) {
        at(nowUs + delayUs, task);
    }

    /** A time in the past means now. */
    public void at(long atUs, Runnable task) {
        long dueUs = Math.max(atUs, nowUs);
        if (dueUs >> PAGE_BITS == openNumber) {
            push(dueUs, open.add(dueUs, task));
        } else {
            pageOf(dueUs).add(dueUs, task);
        }
    }

    /** Runs the task after each period, for good. */
    public void every(long periodUs, Runnable task) {
        after(periodUs, () -> {
            task.run();
            every(periodUs, task);
        });
    }

    /** Runs every task due up to and including this time, which then becomes now. */
    void runUntil(long untilUs) {
        while (true) {
            while (heapSize > 0 && open.dueUs((int) heap[0]) <= untilUs) {
                int place = pop();
                nowUs = open.dueUs(place);
                tasksRun++;
                open.take(place).run();
            }
            if (openNumber >= untilUs >> PAGE_BITS) {
                nowUs = Math.max(nowUs, untilUs);
                return;
            }
            turnPage();
        }
    }

    private void turnPage() {
        open.clear();
        int slot = (int) (++openNumber & (PAGES - 1));
        Tasks next = calendar[slot];
        if (next == null) {
            return;
        }
        calendar[slot] = null;
        recycle(open);
        open = next;
        for (int place = 0; place < next.size(); place++) {
            long dueUs = next.dueUs(place);
            if (dueUs >> PAGE_BITS == openNumber) {
                push(dueUs, place);
            } else {
                pageOf(dueUs).add(dueUs, next.take(place));
            }
        }
    }

    /** The page for this time, with room for another task. */
    private Tasks pageOf(long dueUs) {
        int slot = (int) (dueUs >> PAGE_BITS & (PAGES - 1));
        Tasks page = calendar[slot];
        if (page != null && page.size() < page.capacity()) {
            return page;
        }
        Tasks larger = emptyPage(page == null ? Tasks.LEAST_CAPACITY : 2 * page.capacity());
        if (page != null) {
            for (int place = 0; place < page.size(); place++) {
                larger.add(page.dueUs(place), page.take(place));
            }
            page.clear();
            recycle(page);
        }
        calendar[slot] = larger;
        return larger;
    }

    private Tasks emptyPage(int capacity) {
        Tasks page = spare.get(Integer.numberOfTrailingZeros(capacity)).poll();
        return page == null ? new Tasks(capacity) : page;
    }

    private void recycle(Tasks page) {
        ArrayDeque<Tasks> alike = spare.get(Integer.numberOfTrailingZeros(page.capacity()));
        if (alike.size() < MOST_SPARES) {
            alike.push(page);
        }
    }

    private void push(long dueUs, int place) {
        if (heapSize == heap.length) {
            heap = Arrays.copyOf(heap, heapSize * 2);
        }
        long key = (dueUs & ((1 << PAGE_BITS) - 1)) << Integer.SIZE | place;
        int at = heapSize++;
        for (; at > 0 && heap[(at - 1) / 2] > key; at = (at - 1) / 2) {
            heap[at] = heap[(at - 1) / 2];
        }
        heap[at] = key;
    }

    private int pop() {
        int place = (int) heap[0];
        long key = heap[--heapSize];
        int at = 0;
        for (int child = 1; child < heapSize; child = 2 * at + 1) {
            child += child + 1 < heapSize && heap[child + 1] < heap[child] ? 1 : 0;
            if (key <= heap[child]) {
                break;
            }
            heap[at] = heap[child];
            at = child;
        }
        heap[at] = key;
        return place;
    }
}
