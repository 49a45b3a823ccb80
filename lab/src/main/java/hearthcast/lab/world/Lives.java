package hearthcast.lab.world;

import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.BoxLife.Hit;
import hearthcast.lab.world.BoxLife.Span;
import hearthcast.lab.world.BoxLife.State;
import hearthcast.lab.world.Dice.Use;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws boxes' timelines. Each is anchored in the steady state at {@link World#EARLIEST_US} and unrolled forwards and
 * backwards from separate streams, so the run's part costs the same however much the box churned in the past.
 */
final class Lives {
    private static final long DAY_US = 86_400_000_000L;
    private static final int HISTORY_DAYS = 14;
    private static final double HABIT_EVENINGS = 0.8;
    private static final long HABIT_SPREAD_US = 15 * 60_000_000L;
    private static final long HABIT_ABSENCE_US = DAY_US / 3;

    private final Scenario scenario;
    private final Dice dice;
    private final HomeNumbers census;
    private final List<Churn> churn;
    private final List<Integer> eventsByTime;

    Lives(Scenario scenario, Dice dice, HomeNumbers census) {
        this.scenario = scenario;
        this.dice = dice;
        this.census = census;
        churn = scenario.classes().stream().map(Churn::new).toList();
        eventsByTime = IntStream.range(0, scenario.events().size())
                .boxed()
                .sorted(Comparator.comparingLong(
                        event -> scenario.events().get(event).atUs()))
                .toList();
    }

    BoxLife life(int box) {
        List<Span> absences = absences(box);
        return new BoxLife(
                List.copyOf(absences),
                hits(box, absences).stream()
                        .filter(hit -> hit.span().fromUs() < scenario.durationUs())
                        .toList(),
                bursts(box));
    }

    /** Both kinds of spell are exponential, so the steady state needs no past. */
    private List<Span> bursts(int box) {
        Scenario.BoxClass type = scenario.classes().get(census.boxClass(box));
        if (type.busyShare() == 0) {
            return List.of();
        }
        SplittableRandom random = dice.stream(Use.BUSY, box, 0);
        double meanIdleS = type.meanBusyS() * (1 - type.busyShare()) / type.busyShare();
        List<Span> bursts = new ArrayList<>();
        long fromUs = 0;
        for (boolean busy = random.nextDouble() < type.busyShare(); fromUs < scenario.durationUs(); busy = !busy) {
            long lengthUs = Churn.micros(Churn.exponential(random) * (busy ? type.meanBusyS() : meanIdleS));
            if (busy) {
                bursts.add(span(fromUs, lengthUs));
            }
            fromUs += lengthUs;
        }
        return List.copyOf(bursts);
    }

    /** Includes departures due after the run's end: their boxes have the habit all the same. */
    private List<Hit> hits(int box, List<Span> absences) {
        List<Hit> hits = new ArrayList<>();
        for (int number : eventsByTime) {
            if (scenario.events().get(number) instanceof Event.OnBoxes event) {
                double turn = turn(box, number, event);
                boolean mayBeHit = !(event instanceof Event.BoxesOffline)
                        || new BoxLife(absences, hits, List.of()).stateAt(event.atUs()) != State.OFFLINE;
                if (turn < 1 && mayBeHit) {
                    hits.add(hit(number, event, turn));
                }
            }
        }
        return hits;
    }

    /** The box's sessions in the 14 days before {@code untilUs}, oldest first. */
    List<Span> pastSessions(int box, long untilUs) {
        long fromUs = untilUs - HISTORY_DAYS * DAY_US;
        List<Span> absences = absences(box);
        List<Span> away = pastAbsences(box, fromUs);
        away.addAll(absences);
        for (Hit hit : hits(box, absences)) {
            if (scenario.events().get(hit.event()) instanceof Event.BoxesOffline event) {
                away.add(hit.span());
                addHabit(box, hit.event(), event, away);
            }
        }
        away.sort(Comparator.comparingLong(Span::fromUs));
        List<Span> sessions = new ArrayList<>();
        long onlineUs = fromUs;
        for (Span absence : away) {
            if (absence.fromUs() > onlineUs && onlineUs < untilUs) {
                sessions.add(new Span(onlineUs, Math.min(absence.fromUs(), untilUs)));
            }
            onlineUs = Math.max(onlineUs, absence.untilUs());
        }
        if (onlineUs < untilUs) {
            sessions.add(new Span(onlineUs, untilUs));
        }
        return sessions;
    }

    private List<Span> absences(int box) {
        Churn type = churn.get(census.boxClass(box));
        SplittableRandom random = dice.stream(Use.SESSIONS, box, 0);
        Churn.Spell first = type.steadyState(random);
        List<Span> absences = new ArrayList<>();
        long fromUs = World.EARLIEST_US;
        long lengthUs = first.leftUs();
        for (boolean online = first.online(); fromUs < scenario.durationUs(); online = !online) {
            if (!online) {
                absences.add(span(fromUs, lengthUs));
            }
            fromUs += lengthUs;
            lengthUs = type.spellUs(!online, random);
        }
        return absences;
    }

    private List<Span> pastAbsences(int box, long backToUs) {
        Churn type = churn.get(census.boxClass(box));
        Churn.Spell last = type.steadyState(dice.stream(Use.SESSIONS, box, 0));
        SplittableRandom random = dice.stream(Use.PAST_SESSIONS, box, 0);
        List<Span> absences = new ArrayList<>();
        long untilUs = World.EARLIEST_US;
        long lengthUs = last.ageUs();
        for (boolean online = last.online(); untilUs > backToUs; online = !online) {
            if (!online) {
                absences.add(new Span(untilUs - lengthUs, untilUs));
            }
            untilUs -= lengthUs;
            lengthUs = type.spellUs(!online, random);
        }
        return absences;
    }

    private void addHabit(int box, int number, Event.BoxesOffline event, List<Span> away) {
        SplittableRandom random = dice.stream(Use.HABIT, box, number);
        if (random.nextDouble() >= event.habit()) {
            return;
        }
        long leavesUs = leavesUs(event, turn(box, number, event));
        for (int day = 1; day <= HISTORY_DAYS; day++) {
            long fromUs = leavesUs - day * DAY_US + random.nextLong(-HABIT_SPREAD_US, HABIT_SPREAD_US);
            if (random.nextDouble() < HABIT_EVENINGS && fromUs + HABIT_ABSENCE_US < World.EARLIEST_US) {
                away.add(new Span(fromUs, fromUs + HABIT_ABSENCE_US));
            }
        }
    }

    /** The box's place in the order in which the event takes boxes: below 1 if it is among the share that is hit. */
    private double turn(int box, int number, Event.OnBoxes event) {
        int boxClass = event instanceof Event.BoxesOffline offline ? offline.boxClass() : Event.ANY;
        if (census.region(box) != event.region() || (boxClass != Event.ANY && boxClass != census.boxClass(box))) {
            return Double.POSITIVE_INFINITY;
        }
        int size = census.boxesOfClass(event.region(), boxClass);
        int place = dice.shuffle(Use.EVENT, number, census.placeInClass(box, boxClass), size);
        return (place + 0.5) / (size * event.share());
    }

    private Hit hit(int number, Event.OnBoxes event, double turn) {
        return switch (event) {
            case Event.BoxesOffline offline ->
                new Hit(number, span(leavesUs(offline, turn), Math.max(1, offline.backAfterUs())), State.OFFLINE, 1);
            case Event.BoxesSlow slow ->
                new Hit(number, span(slow.atUs(), slow.forUs()), State.RUNNING, slow.uplinkShare());
            case Event.BoxesPaused paused -> new Hit(number, span(paused.atUs(), paused.forUs()), State.PAUSED, 1);
        };
    }

    private static long leavesUs(Event.BoxesOffline event, double turn) {
        return event.atUs() + (long) (event.overUs() * turn);
    }

    /** Every fault heals at the end, so one that would start later is empty. */
    private Span span(long fromUs, long lengthUs) {
        return new Span(Math.min(fromUs, scenario.durationUs()), Math.min(fromUs + lengthUs, scenario.durationUs()));
    }
}
