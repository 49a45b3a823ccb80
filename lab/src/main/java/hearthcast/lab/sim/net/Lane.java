package hearthcast.lab.sim.net;

import hearthcast.lab.record.Recorder;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A share of the machines, with a timeline, random numbers and a recorder of its own. One thread at a time runs it, and it
 * reaches other lanes' machines only by {@link #post}.
 */
public final class Lane extends Timeline {
    final SplittableRandom random;
    final UnsafeBuffer arriving = new UnsafeBuffer(new byte[0]);
    long datagrams;
    long transfers;

    private final int number;
    private final Recorder recorder;

    /** Mail for each lane. One side is filled during a window while the addressees empty the other. */
    private final Tasks[][] outboxes;

    private int filling;

    Lane(int number, int lanes, long startUs, SplittableRandom random, Recorder recorder) {
        super(startUs);
        this.number = number;
        this.random = random;
        this.recorder = recorder;
        outboxes = new Tasks[2][lanes];
        for (Tasks[] side : outboxes) {
            Arrays.setAll(side, _ -> new Tasks());
        }
    }

    public int number() {
        return number;
    }

    public Recorder recorder() {
        return recorder;
    }

    /** The delay must be at least the window of the {@link Lanes}. */
    public void post(Lane to, long delayUs, Runnable task) {
        if (to.number == number) {
            after(delayUs, task);
        } else {
            outboxes[filling][to.number].add(nowUs() + delayUs, task);
        }
    }

    /** Takes in the last window's mail, in the order of its senders, and runs to the end of this window. */
    void runWindow(List<Lane> all, long untilUs) {
        for (Lane sender : all) {
            Tasks mail = sender.outboxes[1 - filling][number];
            if (mail.size() > 0) {
                for (int place = 0; place < mail.size(); place++) {
                    at(mail.dueUs(place), mail.take(place));
                }
                mail.clear();
            }
        }
        runUntil(untilUs);
        filling = 1 - filling;
    }
}
