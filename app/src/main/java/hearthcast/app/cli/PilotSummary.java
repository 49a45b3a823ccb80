package hearthcast.app.cli;

import static hearthcast.client.admin.ServerStatus.sum;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.FillHours;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Mbps;
import java.math.BigDecimal;
import java.time.Duration;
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

    static String filling(ServerSettings settings) {
        FillHours hours = settings.fillHours().isEmpty() ? null : FillHours.parse(settings.fillHours());
        String when = hours == null ? "at any hour" : "in the hours " + hours.text();
        double dayS = (double) (hours == null ? Duration.ofDays(1) : hours.length()).toSeconds();
        return settings.fillBytesPerS()
                .map(bytesPerS -> bytesPerS == 0
                        ? "only for viewers and --preheat"
                        : "%s, at %s Mbps, or %,.1f GB a day"
                                .formatted(when, Mbps.format(bytesPerS), (double) bytesPerS * dayS / 1e9))
                .orElse(when + ", as the cap allows");
    }

    /** What homes have played, but for the fallback's part, less all that origins have sent. */
    static double netBytes(Collection<ServerStatus> servers) {
        return servedBytes(servers) - sum(servers, "origin_egress_bytes");
    }

    private static double servedBytes(Collection<ServerStatus> servers) {
        return sum(servers, Played.BYTES) - sum(servers, Played.BYTES, "fallback");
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
        lines.add("  Saved, net of filling: %,.1f MB%s. A server that has restarted counts only from then."
                .formatted(
                        netBytes(servers) / 1e6,
                        netBytes(servers) > 0
                                ? ", or %.1f%% of what was played"
                                        .formatted(100 * netBytes(servers) / servedBytes(servers))
                                : ", so it has not paid yet; see `set --fill-mbps`"));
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
