package hearthcast.lab.world;

import hearthcast.lab.scenario.Event;
import org.agrona.collections.Int2ObjectHashMap;

/** The line that the homes of one thread share, if an {@link Event.HomesLate} hits them. That thread owns it. */
public final class LateLine {
    private final Event.HomesLate event;
    private final long untilUs;
    private final DatagramBudget queue;

    private LateLine(Event.HomesLate event, int homes, long endUs) {
        this.event = event;
        untilUs = Math.min(endUs, event.atUs() + event.forUs());
        queue = new DatagramBudget(homes * event.packetsPerS(), event.queueUs());
    }

    /** The line of each of these homes that is hit. One that several events hit has the last one's. */
    public static Int2ObjectHashMap<LateLine> of(World world, int[] homes) {
        Int2ObjectHashMap<LateLine> lines = new Int2ObjectHashMap<>();
        for (int number = 0; number < world.scenario().events().size(); number++) {
            if (world.scenario().events().get(number) instanceof Event.HomesLate event) {
                int[] hit = world.hitAmong(homes, number, event);
                LateLine line = new LateLine(event, hit.length, world.scenario().durationUs());
                for (int home : hit) {
                    lines.put(home, line);
                }
            }
        }
        return lines;
    }

    /** How late so many packets are in either direction, or {@link DatagramBudget#DROPPED}. */
    public long waitUs(int packets, long nowUs) {
        if (nowUs < event.atUs() || nowUs >= untilUs) {
            return 0;
        }
        long waitUs = queue.waitUs(packets, nowUs);
        return waitUs == DatagramBudget.DROPPED ? waitUs : waitUs + event.delayUs();
    }
}
