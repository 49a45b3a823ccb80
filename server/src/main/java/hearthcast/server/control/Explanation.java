package hearthcast.server.control;

import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Mbps;
import hearthcast.core.catalog.Title;
import hearthcast.core.isp.Locality;
import hearthcast.core.scheduler.BoxReport;
import hearthcast.core.scheduler.TitleReport;
import hearthcast.protocol.auth.HomeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Puts what shards report into sentences, the likeliest cause first. */
public final class Explanation {
    /** As {@link BoxReport#trust} says. */
    private static final double LEAST_TRUST = 0.1;

    private Explanation() {}

    /** Why a title is, or is not, being refused in one region. What is wrong at the origins has been said already. */
    public static List<String> ofTitle(
            Title title, boolean originsAtFault, ServerSettings settings, List<TitleReport> shards, FleetHealth fleet) {
        if (shards.isEmpty()) {
            return List.of("No scheduler answers, so viewers go to a neighbouring region or are refused.");
        }
        long boxes = shards.stream().mapToLong(TitleReport::boxes).sum();
        long relays = shards.stream().mapToLong(TitleReport::relays).sum();
        long central = shards.stream().mapToLong(TitleReport::centralBytesPerS).sum();
        int copies = shards.stream().mapToInt(TitleReport::leastCopies).min().orElseThrow();
        long shortages = shards.stream().filter(TitleReport::shortage).count();
        List<String> lines = new ArrayList<>();
        if (shards.stream().anyMatch(shard -> !shard.published())) {
            lines.add("A scheduler has not heard of the title yet; it may be cut off from control.");
        }
        if (!settings.peerUpload()) {
            lines.add("Peer upload is off, so every request needs central.");
        } else if (boxes == 0) {
            lines.add("No box is lending, so every request needs central.");
        } else if (fleet.problem().isPresent()) {
            lines.add(fleet.problem().get());
        } else if (title.live() && relays == 0) {
            lines.add("No box relays it yet; relays grow with its audience.");
        } else if (!title.live() && copies == 0) {
            lines.add(
                    "Some of it is on no box of at least one shard, and comes from another shard or central until copied.");
        }
        if (shortages > 0) {
            lines.add("%d of %d shards find no box for most asks, so viewers depend on central."
                    .formatted(shortages, shards.size()));
        }
        if (central == 0) {
            lines.add(
                    settings.cap().bytesPerS() == 0
                            ? "The cap is 0, so central sends nothing."
                            : "No origin is lending this region a share of the cap; check the origins with `status`.");
        }
        if (lines.isEmpty()) {
            lines.add(originsAtFault ? "What the origins can supply can be delivered." : "Nothing stands in its way.");
        }
        String held = title.live()
                ? "it has %,d relays".formatted(relays)
                : "each shard has at least %,d copies of its parts".formatted(copies == Integer.MAX_VALUE ? 0 : copies);
        lines.add("%,d boxes are lending and %s. Central allows %s Mbps.".formatted(boxes, held, roundMbps(central)));
        lines.addAll(fleet.summary());
        return lines;
    }

    /** Why a box is, or is not, getting work, given the reports of its region's shards. */
    public static List<String> ofBox(long id, ServerSettings settings, List<BoxReport> shards) {
        if (settings.keys().revoked().contains(id)) {
            return List.of("It is revoked; `revoke --undo` lets it in again.");
        }
        if (!settings.peerUpload()) {
            return List.of("Peer upload is off for all boxes; `set --peer-upload on` switches it on.");
        }
        BoxReport box = shards.stream()
                .filter(BoxReport::known)
                .max(Comparator.comparing(BoxReport::lending))
                .orElse(null);
        if (box == null) {
            RegionSpec region = settings.spec().regions().get(HomeId.region(id));
            return List.of("No scheduler that answers in " + region.name()
                    + " knows it as a lender. It is offline, has only just"
                    + " started, offers no slots, cannot reach them over UDP, speaks another version of the protocol,"
                    + " or has a key that was retired.");
        }
        List<String> lines = new ArrayList<>(List.of(
                verdict(box),
                reach(box),
                "%d of %d slots are in use, and it holds %,d shelves."
                        .formatted(box.leased(), box.slots(), box.shelves()),
                "Its speed is put at %s Mbps, its trust at %.2f, and its chance of staying another minute at %.3f."
                        .formatted(roundMbps(box.measuredBytesPerS()), box.trust(), box.stays())));
        box.locality().ifPresent(where -> lines.add(ofLocality(where)));
        return lines;
    }

    public static String ofLocality(Locality where) {
        if (where.equals(Locality.UNLISTED)) {
            return "No prefix in the table of ISPs covers it.";
        }
        return "Its ISP is " + where.isp()
                + "."
                + (where.lends() ? "" : " It never lends.")
                + (where.crosses() ? "" : " It never crosses to another ISP.");
    }

    private static String verdict(BoxReport box) {
        if (!box.locality().map(Locality::lends).orElse(true)) {
            return "It gets no work, since the table of ISPs says that its prefix never lends.";
        }
        if (!box.lending()) {
            return "It has stopped lending: it went offline, or its household's limits are in force.";
        }
        if (box.doubted()) {
            return "It failed a viewer or missed a roll call, and gets no work until it is heard from.";
        }
        if (box.trust() < LEAST_TRUST) {
            return "Viewers reported corrupt or stalled uploads, and it gets no work until its trust recovers.";
        }
        if (box.shelves() == 0) {
            return "It holds no shelves yet, so it can only relay live or hot titles.";
        }
        return box.leased() > 0 ? "It is at work." : "It is ready, and gets work when viewers ask for what it holds.";
    }

    private static String reach(BoxReport box) {
        String overIpv4 = switch (box.router()) {
            case OPEN -> "It has a public address, so every home can reach it";
            case RESTRICTED -> "Its router is restricted, so every home can reach it";
            case PORT_RESTRICTED, NULL_VAL ->
                "Its router is port-restricted, so homes behind symmetric ones cannot reach it over IPv4";
            case SYMMETRIC ->
                "Its router is symmetric, so only open homes and those behind restricted routers reach it over IPv4";
        };
        return overIpv4 + (box.ipv6() ? ". It has IPv6." : ". It has no IPv6.");
    }

    private static String roundMbps(long bytesPerS) {
        long hundredthOfMbps = 1_250;
        return Mbps.format(Math.ceilDiv(bytesPerS, hundredthOfMbps) * hundredthOfMbps);
    }
}
