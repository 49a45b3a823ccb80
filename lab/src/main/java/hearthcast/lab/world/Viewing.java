package hearthcast.lab.world;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.Dice.Use;
import java.util.SplittableRandom;

/** A cursor over one viewer's requests. They do not depend on what became of earlier ones. */
public final class Viewing {
    private final Scenario scenario;
    private final Programme programme;
    private final SplittableRandom random;
    private long joinsUs;
    private long leavesUs;
    private long dueUs;
    private long changesTitleUs = Long.MAX_VALUE;
    private int title;
    private int sequence;
    private int segments;
    private int number;
    private boolean startup;

    Viewing(Scenario scenario, Programme programme, Dice dice, HomeNumbers.Block block, int home) {
        this.scenario = scenario;
        this.programme = programme;
        random = dice.stream(Use.VIEWING, home, 0);
        leavesUs = scenario.durationUs();
        dueUs = random.nextInt(scenario.catalog().segmentUs());
        if (block.event() == HomeNumbers.NO_EVENT) {
            chooseTitle();
        } else {
            int place = dice.shuffle(Use.CROWD, block.first(), home - block.first(), block.count());
            join((Event.Crowd) scenario.events().get(block.event()), block.event(), (place + 0.5) / block.count());
        }
    }

    /** When the viewer appears: 0 unless it came with an event. */
    public long joinsUs() {
        return joinsUs;
    }

    /** No request is due at or after this time. */
    public long leavesUs() {
        return leavesUs;
    }

    /** When the current request is due, or {@link Long#MAX_VALUE} if there are no more. */
    public long dueUs() {
        return dueUs < leavesUs ? dueUs : Long.MAX_VALUE;
    }

    /** The segment asked for, on the top rung. */
    public long segment() {
        return SegmentKey.of(title, 0, sequence);
    }

    /** Whether this is the first request after joining or changing title. Ordinary viewers are in mid-title at 0. */
    public boolean startup() {
        return startup;
    }

    /** Counts this viewer's requests from 0. */
    public int number() {
        return number;
    }

    public void advance() {
        number++;
        sequence++;
        dueUs += scenario.catalog().segmentUs();
        startup = sequence == segments || dueUs >= changesTitleUs;
        if (startup) {
            chooseTitle();
        }
    }

    private void chooseTitle() {
        title = programme.drawTitle(random);
        segments = scenario.catalog().segmentsPerTitle();
        sequence = random.nextInt(segments);
        changesTitleUs =
                dueUs + (long) (Churn.exponential(random) * scenario.viewers().meanWatchUs());
    }

    private void join(Event.Crowd crowd, int event, double turn) {
        int segmentUs = scenario.catalog().segmentUs();
        joinsUs = crowd.atUs() + (long) (crowd.overUs() * turn);
        // Parts are due at one time for everybody.
        dueUs = crowd.atUs() + (crowd instanceof Event.Live live && live.partUs() > 0 ? -Event.Live.LEAD_US : dueUs);
        long missed = Math.ceilDiv(joinsUs - dueUs, segmentUs);
        dueUs += missed * segmentUs;
        startup = true;
        switch (crowd) {
            case Event.Live show -> {
                title = programme.liveTitles().stream()
                        .filter(live -> live.event() == event)
                        .findFirst()
                        .orElseThrow()
                        .id();
                sequence = (int) missed;
                segments = Integer.MAX_VALUE;
                leavesUs = Math.min(leavesUs, show.atUs() + show.forUs());
            }
            case Event.TitleSurge surge -> {
                title = programme.titleOfRank(surge.rank());
                segments = scenario.catalog().segmentsPerTitle();
            }
        }
    }
}
