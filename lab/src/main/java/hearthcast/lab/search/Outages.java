package hearthcast.lab.search;

import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import java.util.stream.IntStream;

/** When a scenario's faults leave viewers no scheduler, or the world no origin. */
record Outages(Scenario scenario) {
    /** Whether all of the region's schedulers are beyond its viewers from one time to the other. */
    boolean hasNoScheduler(int region, long fromUs, long untilUs) {
        return IntStream.range(0, scenario.regions().get(region).schedulers())
                .allMatch(index -> isOut(Event.Role.SCHEDULER, region, index, fromUs, untilUs));
    }

    boolean hasNoOrigin(long fromUs, long untilUs) {
        return IntStream.range(0, scenario.origins())
                .allMatch(index -> isOut(Event.Role.ORIGIN, Event.ANY, index, fromUs, untilUs));
    }

    private boolean isOut(Event.Role role, int region, int index, long fromUs, long untilUs) {
        return scenario.events().stream()
                .anyMatch(event -> event instanceof Event.OnServers fault
                        && fault.target().role() == role
                        && fault.target().region() == region
                        && (fault.target().index() == index || fault.target().index() == Event.Target.ALL)
                        && stopsService(fault)
                        && fault.atUs() <= fromUs
                        && untilUs <= Math.min(fault.atUs() + fault.forUs(), scenario.durationUs()));
    }

    /** An origin that either boxes or viewers can reach can still get a segment out. */
    private static boolean stopsService(Event.OnServers fault) {
        return switch (fault) {
            case Event.Kill _, Event.Pause _ -> true;
            case Event.Partition cut ->
                cut.from().contains(Event.Side.VIEWERS)
                        && (cut.target().role() == Event.Role.SCHEDULER
                                || cut.from().contains(Event.Side.BOXES));
            case Event.BadLink _, Event.ThinLine _, Event.Stutter _ -> false;
        };
    }
}
