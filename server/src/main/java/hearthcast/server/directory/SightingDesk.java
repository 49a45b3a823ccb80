package hearthcast.server.directory;

import hearthcast.common.io.Crc;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.raft.Sighting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Keeps, on a server outside the ledger, how far each ledger group has come. A starting group learns from it what it has lost. */
public final class SightingDesk {
    /** Takes a {@link Report} by POST, and gives a group's by GET, with {@code ?group=NUMBER}. */
    public static final String ROUTE = "/ledger/sightings";

    /** By POST with {@code ?group=NUMBER&known=COUNT}: the operator has accounted for any periods beyond these. */
    public static final String RECONCILED = ROUTE + "/reconciled";

    private static final int MOST_LINEAGES = 16;

    /** A group had credited so many receipts, and knew so many periods, by that entry. */
    public record Report(UUID cluster, Sighting sighting, long receipts, int periods) {
        public boolean hasTotalsOf(Report other) {
            return receipts == other.receipts && periods == other.periods;
        }

        private boolean isOfLineage(Report other) {
            return cluster.equals(other.cluster) && sighting.lineage() == other.sighting.lineage();
        }

        /** Elections and reads add entries too, and to lose those is to lose nothing. */
        private boolean isNewsAfter(Report kept) {
            return sighting.isAfter(kept.sighting)
                    && (!hasTotalsOf(kept) || sighting.recoveries() > kept.sighting.recoveries());
        }

        private Report withPeriods(int count) {
            return new Report(cluster, sighting, receipts, count);
        }

        private Report replaced() {
            return new Report(cluster, sighting.replaced(), receipts, periods);
        }
    }

    /** A wrong figure would keep a sound group from starting. */
    private record Stored(List<Report> reports, int checksum) {
        static Stored of(List<Report> reports) {
            return new Stored(reports, Crc.of(Json.MAPPER.writeValueAsBytes(reports)));
        }
    }

    private final Path dataDir;

    SightingDesk(Path dataDir) {
        this.dataDir = dataDir;
    }

    public static void serve(AdminServer admin, Path dataDir) {
        SightingDesk desk = new SightingDesk(dataDir);
        admin.route("GET", ROUTE, Access.SERVER, 0, request -> AdminReply.json(desk.reports(group(request))));
        admin.route("POST", ROUTE, Access.SERVER, request -> {
            desk.take(group(request), request.json(Report.class));
            return AdminReply.empty();
        });
        admin.route("POST", RECONCILED, Access.SERVER, request -> {
            desk.forgetPeriodsBeyond(group(request), request.number("known"));
            return AdminReply.empty();
        });
    }

    /** One for each lineage, the latest first. */
    List<Report> reports(long group) throws IOException {
        Path file = file(group);
        if (!Files.exists(file)) {
            return List.of();
        }
        try {
            Stored stored = Json.MAPPER.readValue(Files.readAllBytes(file), Stored.class);
            if (stored != null && stored.equals(Stored.of(stored.reports))) {
                return stored.reports;
            }
        } catch (JacksonException _) {
            // As for a wrong checksum.
        }
        LoggerFactory.getLogger(SightingDesk.class).warn("{} is damaged, and counts for nothing", file);
        return List.of();
    }

    /** The count of periods never falls here, since a recovered group may have lost one that was paid. */
    synchronized void take(long group, Report report) throws IOException {
        List<Report> kept = reports(group);
        if (kept.stream().filter(report::isOfLineage).allMatch(report::isNewsAfter)) {
            Stream<Report> others =
                    kept.stream().filter(other -> !other.isOfLineage(report)).map(Report::replaced);
            int periods = kept.stream()
                    .filter(report::isOfLineage)
                    .mapToInt(Report::periods)
                    .reduce(report.periods, Math::max);
            store(group, Stream.concat(Stream.of(report.withPeriods(periods)), others));
        }
    }

    private synchronized void forgetPeriodsBeyond(long group, long known) throws IOException {
        store(group, reports(group).stream().map(kept -> kept.withPeriods(Math.clamp(known, 0, kept.periods))));
    }

    private void store(long group, Stream<Report> reports) throws IOException {
        DurableFiles.write(
                file(group),
                Json.MAPPER.writeValueAsBytes(
                        Stored.of(reports.limit(MOST_LINEAGES).toList())));
    }

    private Path file(long group) {
        return dataDir.resolve("sightings").resolve("ledger-" + group + ".json");
    }

    private static long group(AdminRequest request) {
        return request.number("group");
    }
}
