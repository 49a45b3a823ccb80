package hearthcast.box.broadcast;

import static hearthcast.box.broadcast.Incident.How.*;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Draws a {@link Story} from a seed. Each has only some kinds of trait and incident, so that no common fault hides the rest. */
final class StoryDice {
    private final SplittableRandom dice;
    private final Map<Trait, Integer> traits = new EnumMap<>(Trait.class);
    private final List<Incident> incidents = new ArrayList<>();
    private final int endMs;
    private final boolean hasParts;

    private StoryDice(long seed) {
        dice = new SplittableRandom(seed);
        hasParts = chance(20);
        int moments = chance(hasParts ? 15 : 33) ? dice.nextInt(45, 100) : dice.nextInt(12, 45);
        traits.put(Trait.MOMENTS, moments);
        endMs = moments * Story.SEGMENT_MS;
    }

    static Story draw(long seed) {
        StoryDice drawn = new StoryDice(seed);
        drawn.drawEncoders();
        drawn.drawIncidents();
        return new Story(drawn.traits, drawn.incidents);
    }

    private void drawEncoders() {
        set(Trait.DASH, hasParts ? new int[] {0, 0, 0, 1, 2, 3} : new int[] {0, 0, 0, 0, 0, 0, 1, 1, 2, 3});
        set(Trait.EVENT, 0, 1);
        set(Trait.WINDOW, 0, 0, 3, 4, 10, 40);
        set(Trait.RUNGS, 0, 1, 1, 2);
        set(Trait.SOUND, 0, 0, 0, 0, 1, 2);
        set(Trait.SUBS, 0, 0, 0, 1, 2, 2);
        set(Trait.MAPS, 0, 0, 0, 1, 2, 3);
        set(Trait.BOXES, 0, 0, 1);
        set(Trait.ADS, 0, 0, 0, 0, 0, 7, 11);
        set(Trait.LOST, 0, 0, 0, 0, 0, dice.nextInt(9, 30));
        set(Trait.FROM, 0, 0, 0, 1, 500);
        set(Trait.UNIQUE, 0, 0, 0, 1);
        set(Trait.RERUN, 0, 0, 0, 1, 1, 2);
        List.of(Trait.DATED, Trait.DELETES, Trait.PROMPT_END, Trait.SLOW_CHECKS, Trait.LIBRARY, Trait.LONE)
                .forEach(trait -> set(trait, 0, 1));
        if (hasParts) {
            set(Trait.PARTS, 1, 2);
            set(Trait.LOST_PARTS, 0, 0, 0, 0, dice.nextInt(5, 20));
        }
        if (traits.get(Trait.DASH) > 0) {
            set(Trait.CUES, 0, 0, 8);
        } else {
            set(Trait.KEYS, 0, 0, 0, 1, 2, 3);
            set(Trait.IMPLIED_IV, 0, 1);
            set(Trait.RANGES, 0, 0, 0, 0, 1, 2);
            set(Trait.GAPS, 0, 0, 0, 0, dice.nextInt(5, 20));
            set(Trait.STAGGER, 0, 0, 100, 300);
        }
    }

    private void drawIncidents() {
        int startMs = chance(25) ? time(0, endMs * 9 / 10) : 0;
        add(Kind.START, startMs, 0, maybe(33, STANDBY));
        if (chance(40)) {
            add(
                    Kind.START,
                    time(startMs, (startMs + endMs) / 2),
                    0,
                    chance(60) ? Set.of(STANDBY, SPARE) : Set.of(STANDBY));
            set(Trait.SPARE_LAG, 0, 0, 0, 700);
            set(Trait.SPARE_FROM, 0, 0, 15, 900);
        }
        int faultiness = pick(0, 1, 2, 2, 2, 3);
        for (Kind kind : Kind.values()) {
            boolean isDrawn = chance(kind == Kind.JOIN ? (hasParts ? 100 : 70) : percent(kind) * faultiness / 2);
            for (int left = isDrawn ? pick(1, 1, 2, 3) : 0; left > 0; left--) {
                // Faults that meet are the likeliest to matter.
                int nearMs = incidents.get(dice.nextInt(incidents.size())).atMs();
                int atMs =
                        chance(40) ? time(nearMs, nearMs + pick(100, 3000, 8000)) : time(startMs, endMs + reach(kind));
                int ms = lasts(kind) ? time(0, pick(2000, 6000, 6000, 15_000, 40_000, longest(kind))) : 0;
                int count = kind == Kind.KILL ? pick(0, 0, 1, 2, 3, 4) : kind == Kind.PAUSE ? dice.nextInt(16) : 0;
                incidents.add(new Incident(kind, atMs, ms, how(kind), count));
            }
        }
    }

    private static int percent(Kind kind) {
        return switch (kind) {
            case KILL, RESTART -> 45;
            case OUTAGE -> 25;
            case START, ABSENT, CONTROL, REBOOT, SHORTAGE -> 14;
            case LOSS, UNPUBLISH, BROWSE, CUT -> 7;
            default -> 10;
        };
    }

    private static boolean lasts(Kind kind) {
        return switch (kind) {
            case START, SHUTDOWN, LOSS, UNPUBLISH, REBOOT, BROWSE, JOIN -> false;
            default -> true;
        };
    }

    private static int longest(Kind kind) {
        return kind == Kind.OUTAGE || kind == Kind.KILL ? 90_000 : 6000;
    }

    /** How long after the encoders' end it may come. */
    private static int reach(Kind kind) {
        return kind == Kind.OUTAGE || kind == Kind.UNPUBLISH || kind == Kind.START ? 30_000 : 0;
    }

    private Set<How> how(Kind kind) {
        List<Set<How>> choices = switch (kind) {
            case START -> List.of(maybe(60, STANDBY), maybe(40, SPARE));
            case KILL -> List.of(maybe(50, STANDBY));
            case RESTART ->
                List.of(maybe(50, CLOCKED, RESUMING, APPENDING), maybe(15, ENDING), maybe(15, V0, V1, AU, SU));
            case SHUTDOWN -> List.of(maybe(60, ENDING));
            case LAG, UNREADABLE -> List.of(maybe(80, V0, V1, V2, AU, SU));
            case ABSENT -> List.of(maybe(100, V1, V1, V2, AU, SU));
            case STORES, REFUSALS -> List.of(maybe(60, INDEXES, ASSETS, MEDIA));
            case CONTROL -> List.of(maybe(25, NEWCOMERS));
            case OUTAGE -> List.of(maybe(80, FIRST, SECOND), maybe(70, CRASHED, CRASHED, OLD_DISK, NO_DISK));
            case LOSS -> List.of(maybe(100, INDEXES, ASSETS, MEDIA));
            case UNPUBLISH -> List.of(maybe(50, PURGE));
            case JOIN ->
                List.of(
                        maybe(80, PAGE, PAGE, PAGE, FFMPEG),
                        maybe(50, MPD),
                        maybe(40, AUTO),
                        maybe(60, PAUSES, REWINDS, SWITCHES, RANGED));
            default -> List.of();
        };
        Set<How> all = EnumSet.noneOf(How.class);
        choices.forEach(all::addAll);
        return all;
    }

    private void add(Kind kind, int atMs, int ms, Set<How> how) {
        incidents.add(new Incident(kind, atMs, ms, how, 0));
    }

    private Set<How> maybe(int percent, How... choices) {
        return chance(percent) ? Set.of(choices[dice.nextInt(choices.length)]) : Set.of();
    }

    private void set(Trait trait, int... choices) {
        traits.put(trait, pick(choices));
    }

    private boolean chance(int percent) {
        return dice.nextInt(100) < percent;
    }

    private int pick(int... choices) {
        return choices[dice.nextInt(choices.length)];
    }

    private int time(int fromMs, int untilMs) {
        return dice.nextInt(fromMs, Math.max(untilMs, fromMs + 1)) / Strands.TICK_MS * Strands.TICK_MS;
    }
}
