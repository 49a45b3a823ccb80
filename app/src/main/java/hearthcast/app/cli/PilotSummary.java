package hearthcast.app.cli;

import static hearthcast.client.admin.ServerStatus.sum;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.ServerSettings;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Words for who takes part in a pilot, and what it has saved. */
final class PilotSummary {
    private PilotSummary() {}

    static String share(Listing listing) {
        int leftOutPpm = listing.settings().leftOutPpm();
        long with = listing.titles().stream()
                .filter(title -> listing.fallback(title.id()) != null)
                .count();
        return "%s%% of homes play from Hearthcast; %,d of %,d titles have a fallback%s"
                .formatted(
                        BigDecimal.valueOf(ServerSettings.ALL_PPM - leftOutPpm, 4)
                                .stripTrailingZeros()
                                .toPlainString(),
                        with,
                        listing.titles().size(),
                        leftOutPpm > 0 && with < listing.titles().size()
                                ? ", and the others play from Hearthcast in every home"
                                : "");
    }

    /** Nothing while no scheduler answers. */
    static List<String> savings(Collection<ServerStatus> servers) {
        if (servers.stream().noneMatch(server -> server.has(Played.BYTES))) {
            return List.of();
        }
        ToDoubleFunction<String> played = source -> sum(servers, Played.BYTES, source);
        double fetched = sum(servers, Played.BYTES) - played.applyAsDouble(Played.Count.CACHE.label());
        List<String> lines =
                new ArrayList<>(List.of("\nPlayed, as homes have told the schedulers since those started:"));
        for (String source : List.of("peer", "central", "fallback")) {
            double bytes = played.applyAsDouble(source);
            lines.add("  from %-12s %,12.1f MB  %5.1f%%%s"
                    .formatted(
                            source.equals("peer") ? "peers" : source,
                            bytes / 1e6,
                            100 * bytes / Math.max(1, fetched),
                            upTo(servers, source)));
        }
        lines.add("  from %-12s %,12.1f MB%s"
                .formatted("own caches", played.applyAsDouble("cache") / 1e6, upTo(servers, "cache")));
        double handovers = sum(servers, Played.HANDOVERS);
        if (handovers > 0) {
            lines.add(
                    "  %,.0f more requests went to the fallback, for manifests and the like. Only it can count what followed."
                            .formatted(handovers));
        }
        lines.add("  Filling caches is not play. With that, origins have sent %,.1f MB since they started."
                .formatted(sum(servers, "origin_egress_bytes") / 1e6));
        lines.add("  The directory has taken %,.1f MB more.".formatted(sum(servers, "directory_egress_bytes") / 1e6));
        return lines;
    }

    private static String upTo(Collection<ServerStatus> servers, String source) {
        double unconfirmed = sum(servers, Played.BYTES + Played.UNCONFIRMED, source);
        return unconfirmed == 0
                ? ""
                : "  (up to %,.1f MB with unconfirmed reports)"
                        .formatted((sum(servers, Played.BYTES, source) + unconfirmed) / 1e6);
    }
}
