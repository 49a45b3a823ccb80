package hearthcast.server.dashboard;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Played.Tally;
import hearthcast.protocol.Times;
import hearthcast.server.health.Failing;
import hearthcast.server.viewing.ViewComplaint;
import hearthcast.server.viewing.ViewRow;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns rounds of answers into what the page draws. Thread-safe. */
final class History {
    static final int MAX_FRAMES = 300;
    private static final int CUT_OFF_AFTER_S = 30;
    private static final String CAP = "cap_bytes_per_second";

    /** A home that falls silent is missed if it has played within this time, by which all rates have forgotten it. */
    private static final long MISSED_FOR_NS = 2 * Readings.SLOW_WINDOW_NS;

    /** Servers take a lower cap one by one, and may spend for a second what they had earned. */
    private static final long CAP_SETTLES_NS = 1_500_000_000L;

    /** A smaller step up cures no shortage. */
    private static final double RAISE = 1.1;

    /** The figures of one round. One that no process reported is absent, not zero. */
    record Frame(long atMs, Map<String, Double> all, Map<String, Map<String, Double>> regions) {}

    /** The state is {@code ok}, {@code leader}, {@code drained}, {@code failing}, {@code unhealthy} or {@code down}. */
    record ServerRow(String name, String role, String address, String state, String detail) {}

    /** {@code borrowers} are the regions whose viewers may use other regions' boxes, and {@code complaints} what control believes of homes' word. */
    record View(
            List<String> regions,
            List<String> borrowers,
            List<ServerRow> servers,
            List<Complaint> complaints,
            List<ViewRow> viewing,
            List<ViewComplaint> viewComplaints,
            int homes,
            List<Frame> frames) {}

    record Complaint(String sentence, boolean isOfViewers) {}

    private final ClusterSpec spec;
    private final List<String> regions;
    private final List<URI> homes;
    private final Map<URI, Readings> readings = new HashMap<>();
    private final Map<URI, String> regionsOfHomes = new HashMap<>();
    private final Deque<Frame> frames = new ArrayDeque<>();
    private List<ServerRow> servers = List.of();
    private double cap;
    private long loweredNs = Times.LONG_AGO;
    private List<Failing> findings = List.of();
    private List<ViewRow> viewing = List.of();

    /** Processes are named by their metrics URLs. */
    History(ClusterSpec spec, List<URI> homes) {
        this.spec = spec;
        this.regions = spec.regions().stream().map(RegionSpec::name).toList();
        this.homes = homes;
    }

    synchronized void add(long atMs, long atNs, Map<URI, ServerStatus> answers) {
        Frame frame = new Frame(atMs, new HashMap<>(), new HashMap<>());
        List<ServerRow> rows = new ArrayList<>();
        shareWordOfSchedulers(answers);
        long cappedForNs = followCap(atNs, answers, frame);
        findings = Failing.among(statuses(spec.controls(), answers).toList());
        viewing = ViewRow.among(statuses(spec.controls(), answers).toList());
        boolean hasControl = canCommit(spec.controls(), answers);
        for (Server server : spec.servers()) {
            ServerStatus status = answers.get(server.metricsUri());
            Readings own = readings(server.metricsUri(), Figure.OF_SERVERS);
            if (status == null) {
                rows.add(row(
                        server,
                        "down",
                        "does not answer at " + server.metricsUri().getAuthority()));
            } else {
                List<String> failures = Failing.of(server, findings);
                List<String> problems = new ArrayList<>(failures);
                problems.addAll(status.problems());
                if (hasControl && status.sum("directory_unchecked_seconds") > CUT_OFF_AFTER_S) {
                    problems.add("it has not heard control lately, and may be cut off");
                }
                String unwell = failures.isEmpty() ? "unhealthy" : "failing";
                rows.add(row(server, problems.isEmpty() ? state(status) : unwell, String.join("; ", problems)));
                own.add(atNs, cappedForNs, status, totals(frame, server.region()));
            }
            if (own.hasTotals()) {
                totals(frame, server.region()).forEach(own::addTotalsTo);
            }
        }
        homes.forEach(home -> addHome(home, atNs, answers.get(home), frame));
        frame.all.put("ledger_groups_stopped", (double) stoppedLedgerGroups(answers));
        boolean isUnmeasured = !frame.all.containsKey("origin_egress_bytes");
        frame.all.put("cap_just_lowered", isUnmeasured && cappedForNs < Readings.WINDOW_NS ? 1.0 : 0.0);
        frame.all.put("cap_lately_raised", wasCapLatelyRaised(frame) ? 1.0 : 0.0);
        servers = rows;
        frames.removeIf(earlier -> earlier.atMs >= atMs); // The calendar was set back.
        frames.addLast(frame);
        if (frames.size() > MAX_FRAMES) {
            frames.removeFirst();
        }
    }

    /** The frames after the one of this time, or all if there is none such. */
    synchronized View after(long atMs) {
        boolean isKnown = frames.stream().anyMatch(frame -> frame.atMs == atMs);
        return new View(
                regions,
                spec.regions().stream()
                        .filter(region -> region.inboundBytesPerS() > 0)
                        .map(RegionSpec::name)
                        .toList(),
                servers,
                findings.stream()
                        .map(one -> new Complaint(one.sentence(), one.isOfViewers()))
                        .toList(),
                viewing,
                ViewComplaint.among(viewing),
                homes.size(),
                frames.stream().filter(frame -> !isKnown || frame.atMs > atMs).toList());
    }

    /** Notes the cap in the frame, and returns for how long servers have kept to it or to less. */
    private long followCap(long atNs, Map<URI, ServerStatus> answers, Frame frame) {
        statuses(spec.servers(), answers)
                .filter(status -> status.has(CAP))
                .max(Comparator.comparingDouble(status -> status.sum("directory_version")))
                .ifPresent(newest -> {
                    loweredNs = newest.sum(CAP) < cap ? atNs : loweredNs;
                    cap = newest.sum(CAP);
                    frame.all.put(CAP, cap);
                });
        return atNs - loweredNs - CAP_SETTLES_NS;
    }

    private void shareWordOfSchedulers(Map<URI, ServerStatus> answers) {
        Map<String, URI> named = spec.servers().stream().collect(Collectors.toMap(Server::name, Server::metricsUri));
        statuses(spec.servers(), answers)
                .flatMap(status -> status.samples().stream())
                .forEach(sample -> {
                    URI scheduler = named.get(sample.labels().getOrDefault(Tally.SCHEDULER, ""));
                    String started = sample.labels().get(Tally.STARTED);
                    if (scheduler != null && started != null) {
                        readings(scheduler, Figure.OF_SERVERS).addHeard(sample, Double.parseDouble(started));
                    }
                });
    }

    private void addHome(URI home, long atNs, @Nullable ServerStatus status, Frame frame) {
        Readings own = readings(home, Figure.OF_HOMES);
        if (status != null) {
            String region = regions.stream()
                    .filter(name -> status.sum("home_info", name) > 0)
                    .findFirst()
                    .orElse("");
            regionsOfHomes.put(home, region);
            own.add(atNs, 0, status, totals(frame, region));
        } else {
            own.lastRates(atNs, Readings.SLOW_WINDOW_NS)
                    .forEach((key, rate) -> totals(frame, regionsOfHomes.getOrDefault(home, ""))
                            .forEach(total -> total.merge(key, rate, Double::sum)));
        }
        boolean hasPlayed = own.lastRates(atNs, MISSED_FOR_NS).entrySet().stream()
                .anyMatch(rate -> rate.getKey().startsWith("viewer_bytes.") && rate.getValue() > 0);
        frame.all.merge("homes_playing", hasPlayed ? 1.0 : 0.0, Double::sum);
        frame.all.merge("homes_lost", hasPlayed && status == null ? 1.0 : 0.0, Double::sum);
    }

    /** Rates still hold refusals from before that, of which the present cap is not the cause. */
    private boolean wasCapLatelyRaised(Frame now) {
        return frames.stream()
                .filter(frame -> TimeUnit.MILLISECONDS.toNanos(now.atMs - frame.atMs) <= Readings.SLOW_WINDOW_NS)
                .anyMatch(frame -> RAISE * frame.all.getOrDefault(CAP, Double.NaN) < now.all.getOrDefault(CAP, 0.0));
    }

    /** A group that cannot commit takes no receipts in, so its own lag stays at zero. */
    private long stoppedLedgerGroups(Map<URI, ServerStatus> answers) {
        return spec.servers().stream()
                .filter(server -> server.role() == Role.LEDGER)
                .collect(Collectors.groupingBy(server -> server.index() / ClusterSpec.REPLICAS))
                .values()
                .stream()
                .filter(group -> !canCommit(group, answers))
                .count();
    }

    private static boolean canCommit(List<Server> group, Map<URI, ServerStatus> answers) {
        List<ServerStatus> up = statuses(group, answers).toList();
        return up.size() > group.size() / 2 && up.stream().anyMatch(status -> status.sum("replica_leader") > 0);
    }

    private static Stream<ServerStatus> statuses(List<Server> servers, Map<URI, ServerStatus> answers) {
        return servers.stream().flatMap(server -> Stream.ofNullable(answers.get(server.metricsUri())));
    }

    private Readings readings(URI process, List<Figure> figures) {
        return readings.computeIfAbsent(process, _ -> new Readings(figures));
    }

    private static List<Map<String, Double>> totals(Frame frame, String region) {
        return region.isEmpty()
                ? List.of(frame.all)
                : List.of(frame.all, frame.regions.computeIfAbsent(region, _ -> new HashMap<>()));
    }

    private static ServerRow row(Server server, String state, String detail) {
        return new ServerRow(server.name(), server.role().label(), server.hostAndPort(), state, detail);
    }

    private static String state(ServerStatus status) {
        return status.sum("replica_leader") > 0 ? "leader" : status.sum("scheduler_drained") > 0 ? "drained" : "ok";
    }
}
