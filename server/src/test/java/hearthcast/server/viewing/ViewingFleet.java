package hearthcast.server.viewing;

import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewSample;
import hearthcast.client.viewing.ViewTally;
import hearthcast.common.io.Json;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.protocol.Address;
import hearthcast.protocol.auth.HomeId;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Schedulers' desks and control's ranking, on one clock. An address's first byte is its ISP, and four schedulers make a region. */
final class ViewingFleet {
    final Metrics metrics = new Metrics();
    final List<ViewingDesk> desks;
    long nowMs;
    private final Ranking ranking = new Ranking();

    ViewingFleet(int schedulers) {
        SortedMap<Prefix, Locality> rows = new TreeMap<>();
        for (int isp = 0; isp < 100; isp++) {
            rows.put(Prefix.ofIpv4(isp << 24, 8), new Locality("isp-" + isp, Locality.NO_REGION, true, true));
        }
        IspTable isps = IspTable.of(rows);
        ViewingDesk.Names names = new ViewingDesk.Names(id -> "title-" + id, number -> "region-" + number);
        desks = Stream.generate(() -> new ViewingDesk(names, () -> isps, () -> nowMs, Runnable::run))
                .limit(schedulers)
                .toList();
    }

    static long address(int isp, int network) {
        return Address.of(isp << 24 | network << 8 | 1, 0);
    }

    /** A sample's span of one player, at 4 Mbps. */
    static Stint stint(int title, long stalledMs) {
        return Stint.ofTitle(title)
                .plus(title, ViewTally.WATCHED_MS, ViewSample.SPAN_MS)
                .plus(title, ViewTally.STALLED_MS, stalledMs)
                .plus(title, ViewTally.REQUESTS, 2)
                .plus(title, ViewTally.RUNGS_KBPS, 8_000);
    }

    /** As a home of a large fleet does. Returns its id. */
    long tell(int scheduler, long serial, long address, String release, Stint stint) {
        long home = HomeId.of(0, scheduler / 4, serial);
        desks.get(scheduler)
                .hear(home, address, new ViewSample(release, 300_000, List.of(stint), Collections.nCopies(1, stint)));
        return home;
    }

    /** One round of control's, through JSON and its metrics. */
    List<ViewRow> round() {
        ViewRow.report(
                ranking.onAnswers(desks.stream()
                        .map(desk -> Json.MAPPER.writeValueAsBytes(desk.answer(ranking.wanted())))
                        .map(json -> Json.MAPPER.readValue(json, ViewWindow.Answer.class))
                        .toList()),
                metrics);
        return ViewRow.among(List.of(new ServerStatus(List.of(), metrics.samples())));
    }

    /** Two, since the first only nominates. */
    List<ViewRow> rows() {
        nowMs += 1_000;
        round();
        return round();
    }
}
