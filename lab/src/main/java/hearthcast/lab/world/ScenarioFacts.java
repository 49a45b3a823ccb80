package hearthcast.lab.world;

import hearthcast.lab.record.Recorder;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** What the record says about a scenario itself. */
public final class ScenarioFacts {
    private ScenarioFacts() {}

    /** For a run in one process, which gets an id of its own. */
    public static RunFacts of(World world, String mode, String policy, boolean leased, int sampleOneIn) {
        return of(
                world,
                mode,
                policy,
                leased,
                sampleOneIn,
                ThreadLocalRandom.current().nextLong());
    }

    public static RunFacts of(World world, String mode, String policy, boolean leased, int sampleOneIn, long id) {
        Scenario scenario = world.scenario();
        List<String> regions =
                scenario.regions().stream().map(Scenario.Area::name).toList();
        return new RunFacts(
                mode,
                policy,
                scenario.name(),
                scenario.seed(),
                world.shrink(),
                scenario.capBytesPerS() / 125_000.0,
                scenario.warmupUs(),
                scenario.durationUs(),
                regions,
                leased,
                sampleOneIn,
                scenario.catalog().ladderKbps().getFirst(),
                id);
    }

    /** Marks the events on the plots, and lists those that come too late to be applied. Call it once in a run. */
    public static void recordEvents(Scenario scenario, Recorder recorder) {
        for (int number = 0; number < scenario.events().size(); number++) {
            Event event = scenario.events().get(number);
            if (event.atUs() >= scenario.durationUs()) {
                recorder.notApplied("event " + number + ": at_s is not before duration_s");
            } else {
                long untilUs = Math.min(event.atUs() + lengthUs(event), scenario.durationUs());
                recorder.event(new EventWords(scenario).of(event), event.atUs(), untilUs);
            }
        }
    }

    private static long lengthUs(Event event) {
        return switch (event) {
            case Event.BoxesOffline offline -> offline.overUs() + offline.backAfterUs();
            case Event.BoxesSlow slow -> slow.forUs();
            case Event.BoxesPaused paused -> paused.forUs();
            case Event.HomesLate late -> late.forUs();
            case Event.Live live -> live.forUs();
            case Event.TitleSurge surge -> surge.overUs();
            case Event.OnServers fault -> fault.forUs();
        };
    }
}
