package hearthcast.lab.world;

import hearthcast.lab.record.RowKind;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells a report's reader where an event struck, how hard, and for how long. */
record EventWords(Scenario scenario) {
    String of(Event event) {
        return switch (event) {
            case Event.BoxesOffline offline ->
                boxes(offline, offline.boxClass()) + " go offline " + over(offline.overUs()) + ", each "
                        + lasting(offline.backAfterUs());
            case Event.BoxesSlow slow ->
                boxes(slow, Event.ANY) + " slow to " + percent(slow.uplinkShare()) + " of their uplink "
                        + lasting(slow.forUs());
            case Event.BoxesPaused paused -> boxes(paused, Event.ANY) + " freeze " + lasting(paused.forUs());
            case Event.HomesLate late ->
                percent(late.share()) + " of the homes" + in(late.region()) + " are behind a late line "
                        + lasting(late.forUs());
            case Event.Live live ->
                crowd(live) + " join a live stream " + over(live.overUs()) + "; it runs " + lasting(live.forUs())
                        + (live.announcedUs() == Event.NEVER
                                ? ", unannounced"
                                : ", announced " + seconds(live.announcedUs()) + " ahead");
            case Event.TitleSurge surge ->
                crowd(surge) + " start the title ranked " + surge.rank() + " " + over(surge.overUs());
            case Event.Kill kill ->
                server(kill.target()) + " is killed and stays down " + lasting(kill.forUs()) + disk(kill.disk());
            case Event.Pause pause -> server(pause.target()) + " is frozen " + lasting(pause.forUs());
            case Event.Partition cut ->
                server(cut.target()) + " is cut off from " + sides(cut.from()) + " " + lasting(cut.forUs());
            case Event.BadLink link ->
                "packets " + way(link) + " are " + seconds(link.delayUs()) + " late and " + percent(link.loss())
                        + " are lost " + lasting(link.forUs());
            case Event.ThinLine line ->
                server(line.target()) + " can send only " + (float) (line.bytesPerS() / 125e3) + " Mbps "
                        + lasting(line.forUs());
            case Event.Stutter stutter ->
                server(stutter.target()) + " is frozen " + percent(stutter.share()) + " of the time in spells of "
                        + seconds(stutter.spellUs()) + " " + lasting(stutter.forUs());
        };
    }

    private String way(Event.BadLink link) {
        return switch (link.direction()) {
            case BOTH -> "between " + server(link.target()) + " and " + sides(link.from());
            case IN -> "from " + sides(link.from()) + " to " + server(link.target());
            case OUT -> "from " + server(link.target()) + " to " + sides(link.from());
        };
    }

    private static String sides(Set<Event.Side> sides) {
        return sides.stream().sorted().map(RowKind::word).collect(Collectors.joining(" and "));
    }

    private String boxes(Event.OnBoxes event, int boxClass) {
        String kind =
                boxClass == Event.ANY ? "" : scenario.classes().get(boxClass).name() + " ";
        return percent(event.share()) + " of the " + kind + "boxes" + in(event.region());
    }

    private String crowd(Event.Crowd crowd) {
        return String.format(Locale.ROOT, "%,d more viewers", crowd.joins()) + in(crowd.region());
    }

    private String server(Event.Target target) {
        String role = RowKind.word(target.role());
        String which = switch (target.index()) {
            case Event.Target.ALL -> "every " + role + " server";
            case Event.Target.LEADER -> "the " + role + " leader";
            default -> role + " " + target.index();
        };
        return which + in(target.region());
    }

    private String in(int region) {
        return region == Event.ANY
                ? ""
                : " in " + scenario.regions().get(region).name();
    }

    private static String disk(Event.Disk disk) {
        return switch (disk) {
            case KEPT -> "";
            case EMPTY -> ", losing its disk";
            case OLD -> ", losing its last " + seconds(Event.Disk.OLD_BY_US) + " of writes";
            case UNSYNCED_LOST -> ", losing what it had not synced";
        };
    }

    private static String over(long us) {
        return us == 0 ? "at once" : "over " + seconds(us);
    }

    private static String lasting(long us) {
        return us == Event.NEVER ? "for the rest of the run" : "for " + seconds(us);
    }

    private static String seconds(long us) {
        return BigDecimal.valueOf(us, 6).stripTrailingZeros().toPlainString() + " s";
    }

    private static String percent(double share) {
        return new BigDecimal(share * 100, new MathContext(4))
                        .stripTrailingZeros()
                        .toPlainString() + "%";
    }
}
