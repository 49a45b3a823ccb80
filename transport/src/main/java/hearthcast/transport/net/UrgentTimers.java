package hearthcast.transport.net;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Timers that go ahead of a loop's backlog. Each also has an ordinary timer, which is what wakes an idle loop; a busy
 * loop looks here between any two of its tasks. The loop's thread owns it.
 */
final class UrgentTimers {
    private final PriorityQueue<Entry> entries = new PriorityQueue<>(Comparator.comparingLong(entry -> entry.atUs));
    private final Loop loop;

    UrgentTimers(Loop loop) {
        this.loop = loop;
    }

    Loop.Timer add(long atUs, Runnable task) {
        Entry entry = new Entry(atUs, task);
        entries.add(entry);
        entry.ordinary = loop.at(atUs, entry::run);
        return entry;
    }

    void runDue() {
        for (long nowUs = entries.isEmpty() ? 0 : Loop.nowUs();
                !entries.isEmpty() && entries.element().atUs <= nowUs; ) {
            entries.remove().run();
        }
    }

    /** A cancelled entry stays in the queue until its time. */
    private static final class Entry implements Loop.Timer {
        final long atUs;
        Loop.Timer ordinary = Loop.Timer.NONE;
        private @Nullable Runnable task;

        Entry(long atUs, Runnable task) {
            this.atUs = atUs;
            this.task = task;
        }

        void run() {
            Runnable due = task;
            cancel();
            if (due != null) {
                due.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
            ordinary.cancel();
        }
    }
}
