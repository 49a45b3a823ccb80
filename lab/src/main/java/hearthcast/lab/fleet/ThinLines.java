package hearthcast.lab.fleet;

import hearthcast.lab.rig.DelayLine;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.world.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane's part of each line to which an event holds an origin. It acts on the transfers that begin while the event lasts. */
final class ThinLines {
    private record Spell(long origin, long fromUs, long untilUs, ReceivingLink line) {}

    private final List<Spell> spells = new ArrayList<>();

    /** @param homes how many the lane has */
    ThinLines(World world, List<Long> origins, int homes, DelayLine timers) {
        for (Event event : world.scenario().events()) {
            if (event instanceof Event.ThinLine thin) {
                int index = thin.target().index();
                long untilUs =
                        Math.min(thin.atUs() + thin.forUs(), world.scenario().durationUs());
                double bytesPerS = (double) thin.bytesPerS() / world.shrink() * homes / world.homes();
                for (long origin : index == Event.Target.ALL ? origins : List.of(origins.get(index))) {
                    spells.add(new Spell(origin, thin.atUs(), untilUs, new ReceivingLink(timers, bytesPerS)));
                }
            }
        }
    }

    @Nullable
    ReceivingLink from(long origin, long nowUs) {
        return spells.stream()
                .filter(spell -> spell.origin == origin && spell.fromUs <= nowUs && nowUs < spell.untilUs)
                .map(Spell::line)
                .findFirst()
                .orElse(null);
    }
}
