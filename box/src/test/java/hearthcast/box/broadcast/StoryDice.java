package hearthcast.box.broadcast;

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
    /** When the end has usually been published, after the encoders' own. */
    private static final int END_TAKES_MS = 15_000;

    private final SplittableRandom dice;
    private final Map<Trait, Integer> traits = new EnumMap<>(Trait.class);
    private final List<Incident> incidents = new ArrayList<>();
    private final boolean hasParts;

    /** The first publisher finds most of a long broadcast made. */
    private final boolean startsLate;

    private final int endMs;
    private int startMs;

    private StoryDice(long seed) {
        dice = new SplittableRandom(seed);
        hasParts = chance(20);
        startsLate = !hasParts && chance(12);
        int moments = startsLate || chance(hasParts ? 15 : 25) ? dice.nextInt(45, 120) : dice.nextInt(12, 45);
        traits.put(Trait.MOMENTS, moments);
        endMs = moments * Story.SEGMENT_MS;
    }

    static Story draw(long seed) {
        StoryDice drawn = new StoryDice(seed);
        drawn.drawEncoders();
        drawn.drawPublishers();
        drawn.drawFaults();
        drawn.drawPlayers();
        return new Story(drawn.traits, drawn.incidents);
    }

    private void drawEncoders() {
        set(Trait.DASH, hasParts ? new int[] {0, 0, 0, 1, 1, 2, 2, 3} : new int[] {0, 0, 0, 0, 0, 0, 1, 1, 2, 3});
        set(Trait.EVENT, 0, 1, 1, startsLate ? 1 : 0, 1);
        set(Trait.WINDOW, 0, 0, 3, 4, 10, 40);
        set(Trait.RUNGS, 0, 1, 1, 2);
        set(Trait.SOUND, 0, 0, 0, 0, 1, 2);
        set(Trait.SUBS, 0, 0, 0, 1, 2, 2);
        set(Trait.MAPS, 0, 0, 0, 1, 2, 3);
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
            set(Trait.BOXES, 0, 1, 1);
            set(Trait.CUES, 0, 0, 0, 8);
            set(Trait.NO_TIMELINE, 0, 1);
        } else {
            set(Trait.BOXES, 0, 0, 0, 1);
            set(Trait.KEYS, 0, 0, startsLate ? 3 : 0, 1, 2, 3);
            set(Trait.IMPLIED_IV, 0, 1);
            set(Trait.RANGES, 0, 0, 0, 0, 1, 2);
            set(Trait.GAPS, 0, 0, 0, 0, dice.nextInt(5, 20));
            set(Trait.STAGGER, 0, 0, 100, 300);
        }
    }

    private void drawPublishers() {
        startMs = startsLate || chance(15) ? time(startsLate ? endMs * 3 / 4 : 0, endMs - 4000) : 0;
        add(Kind.START, startMs, 0, maybe(33, How.STANDBY));
        set(Trait.SPARE_LAG, 0, 0, 0, 700);
        set(Trait.SPARE_FROM, 0, 0, 15, 900);
        if (chance(33)) {
            addStandby(chance(60));
        }
    }

    private void addStandby(boolean isSpare) {
        add(
                Kind.START,
                time(startMs, (3 * startMs + endMs) / 4),
                0,
                isSpare ? Set.of(How.STANDBY, How.SPARE) : Set.of(How.STANDBY));
    }

    private void drawFaults() {
        boolean isCompound = chance(hasParts || startsLate ? 15 : 45);
        if (isCompound) {
            drawCompound(time((3 * startMs + endMs) / 4, endMs));
        }
        int faultiness = isCompound ? pick(0, 0, 1) : pick(0, hasParts ? 0 : 2, 1, 2, 2, 3);
        for (Kind kind : Kind.values()) {
            for (int left = chance(percent(kind) * faultiness / 2) ? pick(1, 1, 2, 3) : 0; left > 0; left--) {
                // Faults that meet are the likeliest to matter.
                Incident near = incidents.get(dice.nextInt(incidents.size()));
                int nearMs = chance(70) ? near.atMs() : near.untilMs();
                add(kind, chance(40) ? soonAfter(nearMs) : time(startMs, endMs + reach(kind)));
            }
        }
    }

    /** Faults that have one cause, or that operators bring together. Chance alone would seldom line them up. */
    private void drawCompound(int atMs) {
        int ms = time(0, pick(6000, 15_000, 15_000, 60_000));
        switch (dice.nextInt(9)) {
            case 0, 1 -> rebootHost(atMs, ms);
            case 2 -> failRepeatedly();
            case 3 -> finishOnSpare(atMs);
            case 4 -> loseSite(atMs, ms);
            case 5 -> changeLadderWithoutControl(atMs, ms);
            case 6 -> unpublishDuringStart(atMs, ms);
            case 7 -> tidyUpAfterTheEnd(atMs);
            default -> resumeFromSpare(atMs);
        }
    }

    private void failRepeatedly() {
        int runs = pick(3, 3, 4, 6);
        Set<How> how = maybe(30, How.CLOCKED, How.RESUMING, How.APPENDING);
        for (int run = 1; run < runs; run++) {
            add(Kind.RESTART, soonAfter(endMs / runs * run), time(0, 3000), how);
        }
    }

    /** The main host may return afterwards. */
    private void finishOnSpare(int atMs) {
        addStandby(true);
        add(Kind.SHUTDOWN, atMs);
        if (chance(60)) {
            returnAfterTheEnd();
        }
    }

    /** With an origin and the main host. The other origin may just have been away. */
    private void loseSite(int atMs, int ms) {
        add(Kind.OUTAGE, Math.max(0, atMs - ms), chance(70) ? Math.min(atMs, ms) : 0, Set.of(How.SECOND));
        add(Kind.OUTAGE, atMs, time(0, endMs - atMs + 4 * END_TAKES_MS), Set.of(How.FIRST, How.CRASHED));
        if (chance(40)) {
            addStandby(true);
            add(Kind.SHUTDOWN, atMs);
        } else {
            add(Kind.KILL, atMs, 4000, Set.of(How.NO_DISK));
            add(Kind.RESTART, atMs, 2000, Set.of());
        }
    }

    private void changeLadderWithoutControl(int atMs, int ms) {
        int fromMs = chance(50) ? 0 : time(0, atMs);
        add(Kind.ABSENT, fromMs, atMs - fromMs, rendition(1));
        add(Kind.CONTROL, Math.max(0, atMs - 2000), ms + 4000, Set.of());
        add(Kind.KILL, time(atMs, atMs + ms));
    }

    private void unpublishDuringStart(int atMs, int ms) {
        add(Kind.START, atMs);
        incidents.add(
                chance(50)
                        ? new Incident(Kind.PAUSE, atMs, ms, Set.of(), dice.nextInt(16))
                        : new Incident(Kind.CONTROL, atMs, ms, Set.of(How.NEWCOMERS), 0));
        add(Kind.UNPUBLISH, time(atMs, atMs + ms));
    }

    /** While a standby waits on the main encoder, which has stopped for good. */
    private void tidyUpAfterTheEnd(int atMs) {
        addStandby(true);
        add(Kind.SHUTDOWN, atMs);
        add(Kind.START, soonAfter(endMs + END_TAKES_MS), 0, Set.of(How.STANDBY));
        add(Kind.UNPUBLISH, time(endMs + END_TAKES_MS, endMs + 3 * END_TAKES_MS));
    }

    /** After the channel has long stood still. */
    private void resumeFromSpare(int atMs) {
        int stopMs = time(startMs, atMs);
        add(Kind.SHUTDOWN, stopMs);
        add(Kind.OUTAGE, stopMs);
        add(Kind.START, time(atMs, endMs), 0, chance(50) ? Set.of(How.SPARE) : Set.of(How.SPARE, How.STANDBY));
    }

    /** With its encoder and its publisher. A rendition may be slower to return, and files may be lost meanwhile. */
    private void rebootHost(int atMs, int ms) {
        add(Kind.KILL, atMs, ms + pick(0, 4000, 8000), how(Kind.KILL));
        add(Kind.RESTART, atMs, ms, maybe(40, How.CLOCKED, How.RESUMING, How.APPENDING));
        if (chance(50)) {
            add(Kind.ABSENT, atMs, ms + time(0, 30_000), rendition(1));
        } else if (chance(60)) {
            add(Kind.LOSS, atMs + Strands.TICK_MS);
        }
    }

    /** With one origin, which may be on an old disk. */
    private void returnAfterTheEnd() {
        int atMs = soonAfter(endMs + END_TAKES_MS);
        add(Kind.OUTAGE, atMs, time(0, 90_000), Set.of(How.FIRST));
        incidents.add(new Incident(Kind.OUTAGE, atMs, 0, Set.of(How.SECOND, How.OLD_DISK), dice.nextInt(60)));
        add(Kind.START, soonAfter(atMs), 0, maybe(70, How.STANDBY));
    }

    /** And what befalls their home. */
    private void drawPlayers() {
        for (int left = hasParts ? pick(1, 2, 3) : pick(0, 1, 1, 2, 3); left > 0; left--) {
            int atMs = time(startMs, chance(60) ? (3 * startMs + endMs) / 4 : endMs);
            add(Kind.JOIN, atMs);
            if (chance(hasParts || startsLate ? 35 : 15)) {
                add(
                        List.of(Kind.REBOOT, Kind.REBOOT, Kind.BROWSE, Kind.SHORTAGE)
                                .get(dice.nextInt(4)),
                        time(atMs + 2000, atMs + 12_000));
            }
        }
        for (Kind kind : List.of(Kind.REBOOT, Kind.SHORTAGE, Kind.REFUSALS)) {
            for (int left = chance(12) ? pick(1, 1, 2) : 0; left > 0; left--) {
                add(kind, time(startMs, endMs));
            }
        }
    }

    private static int percent(Kind kind) {
        return switch (kind) {
            case KILL, RESTART -> 45;
            case OUTAGE -> 25;
            case START, ABSENT, CONTROL, LAG, UNREADABLE, STORES, BLACKOUT -> 12;
            case PAUSE, SHUTDOWN, CUT, LOSS, UNPUBLISH -> 7;
            case REFUSALS, SHORTAGE, REBOOT, BROWSE, JOIN -> 0;
        };
    }

    /** How long after the encoders' end it may come. */
    private static int reach(Kind kind) {
        return kind == Kind.OUTAGE || kind == Kind.UNPUBLISH || kind == Kind.START ? 2 * END_TAKES_MS : 0;
    }

    private void add(Kind kind, int atMs) {
        int ms = switch (kind) {
            case START, SHUTDOWN, LOSS, UNPUBLISH, REBOOT, BROWSE, JOIN -> 0;
            case OUTAGE, KILL -> time(0, pick(2000, 6000, 6000, 15_000, 40_000, 90_000));
            default -> time(0, pick(2000, 6000, 15_000, 15_000, 40_000));
        };
        int count = kind == Kind.KILL ? pick(0, 0, 1, 2, 3, 4) : kind == Kind.PAUSE ? dice.nextInt(16) : 0;
        incidents.add(new Incident(kind, atMs, ms, how(kind), count));
    }

    private void add(Kind kind, int atMs, int ms, Set<How> how) {
        incidents.add(new Incident(kind, atMs, ms, how, 0));
    }

    private Set<How> how(Kind kind) {
        List<Set<How>> choices = switch (kind) {
            case START -> List.of(maybe(60, How.STANDBY), maybe(40, How.SPARE));
            case KILL -> List.of(maybe(50, How.STANDBY));
            case RESTART ->
                List.of(
                        maybe(50, How.CLOCKED, How.RESUMING, How.APPENDING),
                        maybe(15, How.ENDING),
                        chance(15) ? rendition(0) : Set.of());
            case SHUTDOWN -> List.of(maybe(60, How.ENDING));
            case LAG, UNREADABLE -> List.of(chance(80) ? rendition(0) : Set.of());
            case ABSENT -> List.of(rendition(1));
            case STORES, REFUSALS -> List.of(maybe(60, How.INDEXES, How.ASSETS, How.MEDIA));
            case CONTROL -> List.of(maybe(25, How.NEWCOMERS));
            case OUTAGE ->
                List.of(
                        maybe(80, How.FIRST, How.SECOND),
                        maybe(70, How.CRASHED, How.CRASHED, How.OLD_DISK, How.NO_DISK));
            case LOSS -> List.of(maybe(100, How.INDEXES, How.ASSETS, How.ASSETS, How.MEDIA));
            case UNPUBLISH -> List.of(maybe(50, How.PURGE));
            case JOIN ->
                List.of(
                        maybe(
                                80,
                                How.PAGE,
                                How.PAGE,
                                startsLate ? How.FFMPEG : How.PAGE,
                                hasParts ? How.PAGE : How.FFMPEG,
                                How.FFMPEG),
                        maybe(50, How.MPD),
                        maybe(50, How.AUTO),
                        maybe(50, How.PAUSES, How.REWINDS, How.SWITCHES, How.RANGED));
            default -> List.of();
        };
        Set<How> all = EnumSet.noneOf(How.class);
        choices.forEach(all::addAll);
        return all;
    }

    /** One of the story's, but for its first so many. */
    private Set<How> rendition(int skipped) {
        List<String> names = new Story(traits, List.of()).renditions();
        return names.size() <= skipped
                ? Set.of()
                : Set.of(Incident.constant(How.class, names.get(dice.nextInt(skipped, names.size()))));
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

    private int soonAfter(int ms) {
        return time(ms, ms + pick(100, 3000, 8000));
    }

    private int time(int fromMs, int untilMs) {
        return dice.nextInt(fromMs, Math.max(untilMs, fromMs + 1)) / Strands.TICK_MS * Strands.TICK_MS;
    }
}
