package hearthcast.server.viewing;

import com.fasterxml.jackson.annotation.JsonIgnore;
import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.server.viewing.Cohort.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one cohort gets. Control's leader gives rows as gauges, from which the status command and the dashboard read them back.
 *
 * @param figures by the gauges' names without their prefix. One that nobody has reported is absent.
 */
public record ViewRow(Cohort cohort, Map<String, Double> figures) {
    static final String VIEWERS = "viewers";
    static final String NETWORKS = "networks";
    static final String TROUBLED_NETWORKS = "troubled_networks";
    static final String TROUBLE = "trouble_ratio";
    static final String RANK = "rank";
    static final String ALARM = "alarm";

    private static final String PREFIX = "viewing_";
    private static final String KIND = "kind";
    private static final String NAME = "name";
    private static final Map<String, String> HELP = helpByName();

    /** By kind, and then the worst first. */
    static final Comparator<ViewRow> ORDER =
            Comparator.<ViewRow, Kind>comparing(row -> row.cohort.kind()).thenComparingDouble(row -> row.get(RANK));

    /** Empty while control has no leader. */
    public static List<ViewRow> among(Collection<ServerStatus> servers) {
        Map<String, Kind> kinds = Stream.of(Kind.values()).collect(Collectors.toMap(Kind::label, kind -> kind));
        Map<Cohort, Map<String, Double>> rows = new HashMap<>();
        for (ServerStatus server : servers) {
            for (ServerStatus.Sample sample : server.samples()) {
                Kind kind = kinds.get(sample.labels().getOrDefault(KIND, ""));
                if (kind != null && sample.name().startsWith(PREFIX)) {
                    rows.computeIfAbsent(new Cohort(kind, sample.labels().getOrDefault(NAME, "")), _ -> new TreeMap<>())
                            .put(sample.name().substring(PREFIX.length()), sample.value());
                }
            }
        }
        return rows.entrySet().stream()
                .map(row -> new ViewRow(row.getKey(), row.getValue()))
                .filter(row -> row.figures.containsKey(RANK))
                .sorted(ORDER)
                .toList();
    }

    public static Stream<ViewRow> worstOfEachKind(List<ViewRow> rows) {
        return rows.stream().filter(row -> row.get(RANK) == 1);
    }

    /** In place of those that were reported before. */
    static void report(List<ViewRow> rows, Metrics metrics) {
        HELP.forEach((name, help) -> metrics.replaceGauges(
                PREFIX + name,
                help,
                rows.stream()
                        .filter(row -> row.figures.containsKey(name))
                        .collect(Collectors.toMap(
                                row -> List.of(KIND, row.cohort.kind().label(), NAME, row.cohort.name()),
                                row -> row.get(name)))));
    }

    /** Not a number if it is absent. */
    public double get(ViewFigure figure) {
        return get(figure.label());
    }

    public double viewers() {
        return get(VIEWERS);
    }

    public double networks() {
        return get(NETWORKS);
    }

    public double troubledNetworks() {
        return get(TROUBLED_NETWORKS);
    }

    /** From 0 to 1. */
    public double trouble() {
        return get(TROUBLE);
    }

    /** By its own homes' word, which may be one liar's. */
    @JsonIgnore
    public boolean isInTrouble() {
        return trouble() >= Votes.NOTABLE_TROUBLE;
    }

    /** Whether so many networks agree that it is neither a liar nor chance. */
    @JsonIgnore
    public boolean isAlarm() {
        return get(ALARM) > 0;
    }

    /** What is wrong, if it {@linkplain #isInTrouble is in trouble}. */
    public String sentence() {
        boolean isRefused = get(ViewFigure.REFUSED_RATIO) >= Votes.NOTABLE_TROUBLE;
        List<String> harms = new ArrayList<>();
        boolean isStalled = get(ViewFigure.STALLED_RATIO) >= Votes.NOTABLE_TROUBLE;
        if (!isStalled
                && get(ViewFigure.SHORTFALL_RATIO)
                        > Math.max(Votes.NOTABLE_TROUBLE / 2, get(ViewFigure.STALLED_RATIO))) {
            harms.add("get the lowest rung %d%% too slowly, and will stall once their buffers are spent"
                    .formatted(Math.round(100 * get(ViewFigure.SHORTFALL_RATIO))));
        } else if (isStalled || !isRefused) {
            harms.add("are stalled for %d%% of the time".formatted(Math.round(100 * get(ViewFigure.STALLED_RATIO))));
        }
        if (isRefused) {
            harms.add("are refused %d%% of their requests".formatted(Math.round(100 * get(ViewFigure.REFUSED_RATIO))));
        }
        return "Viewers%s %s (in %,.0f of %,.0f networks)"
                .formatted(
                        cohort.kind() == Kind.ALL ? "" : " of " + cohort.words(),
                        String.join(", and ", harms),
                        troubledNetworks(),
                        networks());
    }

    private double get(String name) {
        return figures.getOrDefault(name, Double.NaN);
    }

    private static Map<String, String> helpByName() {
        Map<String, String> help = new HashMap<>(Map.of(
                VIEWERS, "Players that are playing or waiting to, estimated from homes' samples.",
                NETWORKS, "Networks in the sample. Each has one vote in the other figures.",
                TROUBLED_NETWORKS, "Those that are stalled, refused or short for a twentieth of the time or more.",
                TROUBLE, "The mean of networks' shares stalled, refused or short, whichever is most.",
                RANK, "1 for the worst of its kind.",
                ALARM, "1 while so many networks are in trouble that it is neither a liar nor chance."));
        Stream.of(ViewFigure.values()).forEach(figure -> help.put(figure.label(), figure.help()));
        return help;
    }
}
