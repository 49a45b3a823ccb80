package hearthcast.lab.scenario;

import hearthcast.common.toml.Table;
import hearthcast.lab.scenario.Event.Disk;
import hearthcast.lab.scenario.Event.Role;
import hearthcast.lab.scenario.Event.Side;
import hearthcast.lab.scenario.Event.Target;
import hearthcast.lab.scenario.Scenario.Area;
import hearthcast.lab.scenario.Scenario.BoxClass;
import hearthcast.lab.scenario.Scenario.Library;
import java.util.EnumSet;
import java.util.List;

/** Reads {@code [[event]]} tables against the regions, classes and titles that they may name. */
record EventReader(Library library, List<Area> regions, List<BoxClass> classes, int origins) {
    private static final int USUAL_QUEUE_US = 1_000_000;

    private enum Kind {
        BOXES_OFFLINE("region share over_s class back_after_s habit"),
        BOXES_SLOW("region share uplink_share for_s"),
        BOXES_PAUSED("region share for_s"),
        HOMES_LATE("region share for_s delay_ms packets_per_s queue_ms"),
        LIVE_EVENT("joins over_s for_s behind_live_s region announced_s part_s"),
        TITLE_SURGE("rank joins over_s region"),
        KILL("role index region back_after_s disk"),
        PAUSE("role index region for_s"),
        PARTITION("role index region from for_s"),
        BAD_LINK("role index region from for_s direction delay_ms loss"),
        THIN_LINE("role index for_s mbps"),
        STUTTER("role index region for_s share spell_s");

        private final String keys;

        Kind(String keys) {
            this.keys = "at_s kind " + keys;
        }
    }

    Event read(Table table) {
        Kind kind = table.choice("kind", Kind.class);
        long atUs = table.allowing(kind.keys).seconds("at_s");
        return switch (kind) {
            case BOXES_OFFLINE ->
                new Event.BoxesOffline(
                        atUs,
                        region(table),
                        table.share("share"),
                        table.seconds("over_s"),
                        table.has("class")
                                ? table.choice(
                                        "class",
                                        classes.stream().map(BoxClass::name).toList())
                                : Event.ANY,
                        table.seconds("back_after_s", Event.NEVER),
                        table.shareOrZero("habit"));
            case BOXES_SLOW ->
                new Event.BoxesSlow(
                        atUs,
                        region(table),
                        table.share("share"),
                        table.number("uplink_share", 0, 1_000),
                        table.seconds("for_s"));
            case BOXES_PAUSED ->
                new Event.BoxesPaused(atUs, region(table), table.share("share"), table.seconds("for_s"));
            case HOMES_LATE -> homesLate(table, atUs);
            case LIVE_EVENT ->
                new Event.Live(
                        atUs,
                        regionOrAny(table),
                        joins(table),
                        table.seconds("over_s"),
                        table.seconds("for_s"),
                        table.seconds("behind_live_s"),
                        table.seconds("announced_s", Event.NEVER),
                        table.has("part_s") ? (int) table.seconds("part_s", 0.1, library.segmentUs() / 1e6) : 0);
            case TITLE_SURGE ->
                new Event.TitleSurge(
                        atUs,
                        regionOrAny(table),
                        joins(table),
                        table.seconds("over_s"),
                        table.whole("rank", 1, library.titles()));
            case KILL ->
                new Event.Kill(
                        atUs,
                        target(table),
                        table.seconds("back_after_s", Event.NEVER),
                        table.has("disk") ? table.choice("disk", Disk.class) : Disk.KEPT);
            case PAUSE -> new Event.Pause(atUs, target(table), table.seconds("for_s"));
            case PARTITION ->
                new Event.Partition(
                        atUs, target(table), table.seconds("for_s"), EnumSet.copyOf(table.choices("from", Side.class)));
            case BAD_LINK -> badLink(table, atUs);
            case THIN_LINE -> {
                if (table.choice("role", Role.class) != Role.ORIGIN) {
                    throw table.mustBe("role", "\"origin\"");
                }
                yield new Event.ThinLine(atUs, target(table), table.seconds("for_s"), table.mbps("mbps", 0.001));
            }
            case STUTTER ->
                new Event.Stutter(
                        atUs,
                        target(table),
                        table.seconds("for_s"),
                        table.number("share", 0.01, 0.99),
                        table.seconds("spell_s", 0.01, 60));
        };
    }

    private Event homesLate(Table table, long atUs) {
        if (!table.has("delay_ms") && !table.has("packets_per_s")) {
            throw table.problem("kind", "needs delay_ms or packets_per_s");
        }
        return new Event.HomesLate(
                atUs,
                region(table),
                table.share("share"),
                table.seconds("for_s"),
                ScenarioReader.delayUs(table, "delay_ms"),
                table.has("packets_per_s") ? table.number("packets_per_s", 0.01, 1e6) : Double.POSITIVE_INFINITY,
                table.has("queue_ms") ? ScenarioReader.delayUs(table, "queue_ms") : USUAL_QUEUE_US);
    }

    private Event badLink(Table table, long atUs) {
        if (!table.has("delay_ms") && !table.has("loss")) {
            throw table.problem("kind", "needs delay_ms or loss");
        }
        return new Event.BadLink(
                atUs,
                target(table),
                table.seconds("for_s"),
                table.has("from") ? EnumSet.copyOf(table.choices("from", Side.class)) : EnumSet.allOf(Side.class),
                table.has("direction") ? table.choice("direction", Event.Direction.class) : Event.Direction.BOTH,
                ScenarioReader.delayUs(table, "delay_ms"),
                table.shareOrZero("loss"));
    }

    private int region(Table table) {
        return table.choice("region", regions.stream().map(Area::name).toList());
    }

    private int regionOrAny(Table table) {
        return table.has("region") ? region(table) : Event.ANY;
    }

    private static int joins(Table table) {
        return table.whole("joins", 0, ScenarioReader.MOST_HOMES);
    }

    private Target target(Table table) {
        Role role = table.choice("role", Role.class);
        if (role != Role.SCHEDULER && table.has("region")) {
            throw table.problem("region", "applies only to role = \"scheduler\"");
        }
        int region = role == Role.SCHEDULER ? region(table) : Event.ANY;
        if (table.holdsText("index")) {
            boolean replicated = role == Role.LEDGER || role == Role.CONTROL;
            int word = table.choice("index", replicated ? List.of("all", "leader") : List.of("all"));
            return new Target(role, region, word == 0 ? Target.ALL : Target.LEADER);
        }
        int processes = switch (role) {
            case SCHEDULER -> regions.get(region).schedulers();
            case LEDGER, CONTROL -> Scenario.REPLICAS;
            case ORIGIN -> origins;
        };
        return new Target(role, region, table.whole("index", 0, processes - 1));
    }
}
