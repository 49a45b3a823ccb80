package hearthcast.app.cli;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Mbps;
import hearthcast.origin.host.StalledChannels;
import hearthcast.origin.host.StalledChannels.Frozen;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.FleetHealth;
import hearthcast.server.control.Rollout;
import hearthcast.server.health.Failing;
import hearthcast.server.viewing.ViewComplaint;
import hearthcast.server.viewing.ViewRow;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Asks the servers themselves and not control's leader, so that it works while control is down. */
@Command(
        name = "status",
        description =
                "Summarises a cluster. Exits with 1 unless every server is healthy, has control's directory and serves homes, viewers are not being refused or stalled, boxes carry what they ask for, and no live title is frozen.")
public final class StatusCommand extends OperatorCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    /** A change that is on its way is no fault. */
    private static final Duration SETTLE_LIMIT = Duration.ofSeconds(3);

    @Option(names = "--json", description = "Prints one JSON object instead, also if no server answers.")
    boolean isJson;

    private final StatusJson json = new StatusJson();

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException {
        int status = INCOMPLETE;
        try {
            status = survey(cluster);
            return status;
        } catch (IOException e) {
            json.addProblem(String.valueOf(e.getMessage()));
            throw e;
        } finally {
            if (isJson) {
                say(json.toText(status == DONE));
            }
        }
    }

    private int survey(ClusterDir cluster) throws IOException {
        try (AdminClient client = AdminClient.operator(cluster)) {
            ClusterSpec spec = cluster.spec();
            ServerSurvey<ServerStatus> survey = ServerSurvey.of(client, spec.servers(), TIMEOUT);
            if (survey.answers().isEmpty()) {
                throw new IOException("no server answers; "
                        + survey.failures().get(spec.controls().getFirst()));
            }
            Listing listing = new DirectoryFetcher(client, cluster.trust()).newestAmong(survey);
            if (listing != null) {
                summarise(listing, cluster.trust().now());
                if (!listing.settings().spec().equals(spec)) {
                    show(cluster.specFile() + " differs from what is in force; `hearthcast apply` applies it.");
                    spec = listing.settings().spec();
                    survey = ServerSurvey.of(client, spec.servers(), TIMEOUT);
                }
                show("");
            }
            long version = Rollout.versionAtControl(survey);
            List<Server> answering = List.copyOf(survey.answers().keySet());
            int status = tabulate(
                    spec,
                    survey,
                    version == 0 ? Map.of() : lagging(Rollout.await(client, answering, version, SETTLE_LIMIT), listing),
                    listing == null ? Set.of() : listing.settings().drained());
            Sites.risks(spec).forEach(this::show);
            boolean carrying = describeFleets(spec, survey);
            PilotSummary.savings(survey.answers().values()).forEach(this::show);
            List<Server> origins =
                    spec.origins().stream().filter(answering::contains).toList();
            List<Frozen> frozen = StalledChannels.ask(client, origins, spec.origins(), TIMEOUT);
            frozen.forEach(channel -> show(channel.sentence()));
            frozen.forEach(channel -> json.addProblem(channel.sentence()));
            json.addPlayed(survey.answers().values());
            boolean playing = describeViewing(ViewRow.among(survey.answers().values()));
            return frozen.isEmpty() && carrying && playing ? status : INCOMPLETE;
        }
    }

    private static Map<Server, String> lagging(Rollout rollout, @Nullable Listing listing) {
        Map<Server, String> lagging = new HashMap<>(rollout.lagging());
        if (listing != null
                && !(listing.suspended().isEmpty() && listing.settings().isps().isEmpty())) {
            rollout.older().stream()
                    .filter(server -> server.role() == Role.SCHEDULER)
                    .forEach(server ->
                            lagging.put(server, "ignores suspensions and the table of ISPs until it is upgraded"));
        }
        return lagging;
    }

    /** Returns whether there is no alarm. */
    private boolean describeViewing(List<ViewRow> rows) {
        ViewingSummary.ofFleet(rows).forEach(this::show);
        rows.forEach(json::addViewing);
        List<ViewComplaint> alarms = ViewComplaint.among(rows).stream()
                .filter(ViewComplaint::isAlarm)
                .toList();
        alarms.forEach(alarm -> json.addProblem(alarm.sentence()));
        return alarms.isEmpty();
    }

    private void show(String line) {
        if (!isJson) {
            say(line);
        }
    }

    /** Returns whether no region's fleet has a problem. */
    private boolean describeFleets(ClusterSpec spec, ServerSurvey<ServerStatus> survey) {
        boolean well = true;
        for (RegionSpec region : spec.regions()) {
            FleetHealth fleet = FleetHealth.of(region, survey);
            List<String> problems = Stream.concat(
                            Failing.among(survey.answers().values()).stream()
                                    .filter(finding -> finding.isOfViewers()
                                            && finding.name().equals(region.name()))
                                    .map(finding -> finding.detail() + "."),
                            fleet.problem().stream())
                    .toList();
            List<String> lines =
                    Stream.concat(problems.stream(), fleet.summary().stream()).toList();
            if (!lines.isEmpty()) {
                show("\nRegion " + region.name() + (problems.isEmpty() ? ":" : " needs attention:"));
                lines.forEach(line -> show("  " + line));
            }
            json.addRegion(region.name(), fleet.schedulers());
            problems.forEach(problem -> json.addProblem(region.name() + ": " + problem));
            well &= problems.isEmpty();
        }
        return well;
    }

    private void summarise(Listing listing, Trust trust) {
        ServerSettings settings = listing.settings();
        json.addSettings(listing);
        long held = settings.cap().heldBytesPerS();
        show("Titles       " + listing.titles().size());
        show("Cap          " + Mbps.format(settings.cap().bytesPerS()) + " Mbps"
                + (settings.cap().mayBePassed()
                        ? ", but " + Mbps.format(held) + " until every origin and scheduler confirms"
                        : ""));
        settings.shareNotes().forEach(note -> show("             " + note));
        settings.gaps().stream()
                .flatMap(gap -> gap.lowestCap().stream())
                .filter(lowest -> lowest < settings.cap().bytesPerS())
                .forEach(lowest -> show("             a server that missed `control resume` knew a cap of "
                        + Mbps.format(lowest) + " Mbps; choose with `set --cap-mbps`"));
        show("Peer upload  " + (settings.peerUpload() ? "on" : "off"));
        if (!listing.suspended().isEmpty()) {
            show("             %,d boxes are suspended"
                    .formatted(listing.suspended().size()));
        }
        if (!settings.tokenKey().isEmpty()) {
            show("Enrolment    devices' own tokens" + (settings.tokensOnly() ? " only" : ", and the shared one"));
        }
        show("Filling      " + PilotSummary.filling(settings));
        show("Pilot        " + PilotSummary.share(listing));
        show("Keys         epoch %d, %d accepted; %d boxes revoked"
                .formatted(
                        settings.keys().epoch(),
                        settings.keys().masters().size(),
                        settings.keys().revoked().size()));
        for (KeyKind kind : KeyKind.values()) {
            if (trust.accepted(kind).size() > 1) {
                show("             %s is in use; also accepted: %s"
                        .formatted(
                                kind.fileName(trust.inUse(kind).number()),
                                trust.accepted(kind).stream()
                                        .filter(key -> !key.equals(trust.inUse(kind)))
                                        .map(key -> kind.fileName(key.number()))
                                        .collect(Collectors.joining(", "))));
            }
        }
    }

    private int tabulate(
            ClusterSpec spec, ServerSurvey<ServerStatus> survey, Map<Server, String> lagging, Set<String> drained) {
        String row = "%-" + widest(spec, Server::name) + "s  %-" + widest(spec, Server::hostAndPort) + "s  %-9s  %s";
        show(row.formatted("SERVER", "ADDRESS", "STATE", "DETAIL"));
        int unwell = 0;
        List<Failing> findings = Failing.among(survey.answers().values());
        for (Server server : spec.servers()) {
            ServerStatus status = survey.answers().get(server);
            List<String> failures = Failing.of(server, findings);
            String state;
            String detail;
            if (status == null) {
                state = "down";
                detail = String.valueOf(survey.failures().get(server));
            } else if (!failures.isEmpty()) {
                state = "failing";
                detail = Stream.concat(failures.stream(), status.problems().stream())
                        .collect(Collectors.joining("; "));
            } else if (!status.problems().isEmpty()) {
                state = "unhealthy";
                detail = String.join("; ", status.problems());
            } else if (lagging.containsKey(server)) {
                state = "stale";
                detail = String.valueOf(lagging.get(server));
            } else {
                state = drained.contains(server.name()) ? "drained" : "ok";
                detail = detail(server, status);
            }
            json.addServer(server, state, detail);
            if (!state.equals("ok") && !state.equals("drained")) {
                unwell++;
                json.addProblem(server.name() + " is " + state + ": " + detail);
            }
            show(row.formatted(server.name(), server.hostAndPort(), state, detail)
                    .stripTrailing());
        }
        show(
                unwell == 0
                        ? "\nAll servers are healthy."
                        : "\n" + unwell + " of " + spec.servers().size() + " servers need attention.");
        return unwell == 0 ? DONE : INCOMPLETE;
    }

    private static int widest(ClusterSpec spec, Function<Server, String> column) {
        return spec.servers().stream()
                .map(column)
                .mapToInt(String::length)
                .max()
                .orElse(1);
    }

    private static String detail(Server server, ServerStatus status) {
        return switch (server.role()) {
            case CONTROL -> standing(status);
            case LEDGER ->
                "%s, %,.0f receipts from %,.0f boxes"
                        .formatted(
                                standing(status), status.sum("ledger_balance_receipts"), status.sum("ledger_accounts"));
            case ORIGIN ->
                "share %s Mbps, %,.1f MB sent since its start"
                        .formatted(
                                Mbps.format((long) status.sum("origin_cap_bytes_per_second")),
                                status.sum("origin_egress_bytes") / 1e6);
            case SCHEDULER ->
                "%,.0f boxes, %,.0f of %,.0f slots in use, %,.0f asks since its start%s"
                        .formatted(
                                status.sum("scheduler_boxes"),
                                status.sum("scheduler_leased_slots"),
                                status.sum("scheduler_slots"),
                                status.sum("scheduler_asks"),
                                status.sum("scheduler_shortage") > 0 ? ", short of boxes" : "");
        };
    }

    private static String standing(ServerStatus status) {
        return status.sum("replica_leader") > 0 ? "leader" : "follower";
    }
}
