package hearthcast.box.cli;

import hearthcast.BadInput;
import hearthcast.box.BoxProcess;
import hearthcast.box.BoxSettings;
import hearthcast.box.HeapKeeper;
import hearthcast.box.Household;
import hearthcast.box.gateway.GatewaySettings;
import hearthcast.box.gateway.RunQueue;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.enrolment.DeviceToken;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.cli.Signals;
import hearthcast.common.io.Hours;
import hearthcast.common.io.Json;
import hearthcast.common.io.Mbps;
import hearthcast.common.process.FolderLock;
import hearthcast.core.box.Offer;
import hearthcast.daemon.cli.Options;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "box",
        sortOptions = false,
        description = "Runs a home box, which plays through its gateway and uploads to other homes.",
        footer = "%nOnce running, it prints its id and addresses as JSON and writes them to DIR/box.json.")
public final class BoxCommand implements Callable<Integer> {
    private static final long MAX_MBPS = 100_000;
    private static final long MAX_GB = 1_000_000;

    @Option(names = "--join", required = true, paramLabel = "FILE", description = "The cluster's join.json.")
    Path join;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its identity, cache and receipts.")
    Path data;

    @Option(names = "--region", paramLabel = "NAME", description = "Where to enrol. Default: the first region.")
    @Nullable
    String region;

    @Option(
            names = "--token",
            paramLabel = "FILE",
            description = "This device's own, from `hearthcast tokens`. It sets the region too.")
    @Nullable
    Path token;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "The one UDP socket, for servers and peers. Default: any port, on all addresses.")
    String listen = "[::]:0";

    /**
     * Lets ordinary players watch through this box. Off, since it opens a port that plays with the home's credentials.
     * Turn it on where the household watches. It adds a function, and no gain was measured. See
     * journal/gateway-limits.md.
     */
    @Option(names = "--gateway", paramLabel = "HOST:PORT", description = "Serves HLS and DASH here. Default: off.")
    @Nullable
    String gateway;

    /**
     * Lets a web player on another site play. Off, since such a page can then read every title and key. List each site
     * whose player the household uses. It adds a function, and no gain was measured. See
     * journal/bugs/unlisted_page_embeds.md.
     */
    @Option(
            names = "--gateway-origin",
            paramLabel = "URL",
            description = "Lets web pages of this origin play, as https://tv.example.com. Repeatable.")
    List<String> gatewayOrigins = new ArrayList<>();

    @Option(
            names = "--gateway-host",
            paramLabel = "NAME",
            description = "A name that players use for the gateway, besides localhost and addresses. Repeatable.")
    List<String> gatewayHosts = new ArrayList<>();

    /**
     * Lets players outside the home's own network play. Off, since they need no credentials. List a VPN, or a part of the home
     * that has other public addresses. It adds a function, and no gain was measured. See journal/listeners.md.
     */
    @Option(
            names = "--gateway-network",
            paramLabel = "CIDR",
            description = "Lets players in this network play, besides the home's, as 100.64.0.0/10. Repeatable.")
    List<String> gatewayNetworks = new ArrayList<>();

    /**
     * Lets the dashboard and Prometheus watch this box. Off, since it opens a port with no password. Turn it on for
     * boxes that you run yourself. It adds a function, and no gain was measured. See journal/switches.md.
     */
    @Option(names = "--metrics", paramLabel = "HOST:PORT", description = "Serves /health and /metrics. Default: off.")
    @Nullable
    String metrics;

    @Option(
            names = "--slots",
            paramLabel = "N",
            description = "Uploads at once; 0 only plays. Default: ${DEFAULT-VALUE}.")
    int slots = 4;

    @Option(names = "--upload-mbps", paramLabel = "MBPS", description = "Upload rate. Default: ${DEFAULT-VALUE}.")
    BigDecimal uploadMbps = BigDecimal.valueOf(20);

    @Option(names = "--cache-gb", paramLabel = "GB", description = "Disk for segments. Default: ${DEFAULT-VALUE}.")
    BigDecimal cacheGb = BigDecimal.valueOf(8);

    /**
     * Keeps the line free of uploads at other times. Off, since a box earns nothing and serves nobody while it rests.
     * Turn it on where the household asks for it. The gain was not measured. See journal/switches.md.
     */
    @Option(names = "--hours", paramLabel = "FROM-TO", description = "Uploads only then, local time: 22:00-07:00.")
    @Nullable
    String hours;

    /**
     * Keeps uploads within a data plan. Off, since only the household knows its plan, and the box stops lending at the
     * limit. Turn it on for a metered line. The gain was not measured. See journal/bugs/wrong_calendar_resets_limit.md.
     */
    @Option(names = "--monthly-gb", paramLabel = "GB", description = "Uploads at most this in a calendar month.")
    @Nullable
    BigDecimal monthlyGb;

    /** It exits, so that it cannot stay in a service's command and be copied along with the folder. */
    @Option(
            names = "--moved",
            description = "Notes that DIR was moved here and its old place is never used again, and exits.")
    boolean moved;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (moved) {
            try (FolderLock _ = FolderLock.take(data)) {
                long id = Enrolment.acceptMove(JoinFile.read(join), data);
                System.out.println("Box " + id + " now lends from " + data + ". Start it without --moved.");
            }
            return 0;
        }
        Options.requireWithin("--slots", slots, 0, Offer.MAX_SLOTS);
        Options.requireWithin("--upload-mbps", uploadMbps, 0, MAX_MBPS);
        if (Mbps.toBytesPerS(uploadMbps) == 0) {
            throw new BadInput("--upload-mbps must be above 0; to upload nothing, give --slots 0");
        }
        Household household = new Household(
                slots,
                Mbps.toBytesPerS(uploadMbps),
                bytes("--cache-gb", cacheGb),
                hours == null ? Hours.ALWAYS : Options.parse("--hours", hours, Hours::parse),
                monthlyGb == null ? Household.UNLIMITED : bytes("--monthly-gb", monthlyGb));
        HeapKeeper.start();
        RunQueue.follow();
        BoxProcess box = BoxProcess.start(new BoxSettings(
                join,
                data,
                region,
                Addresses.of(Options.address("--listen", listen)),
                gatewaySettings(),
                socket("--metrics", metrics),
                household,
                token == null ? null : DeviceToken.read(token)));
        System.out.println(Json.MAPPER.writeValueAsString(box.info()));
        return Signals.runUntilSignalled(box::close);
    }

    private @Nullable GatewaySettings gatewaySettings() {
        if (gateway == null) {
            return null;
        }
        List<String> hosts = new ArrayList<>(gatewayHosts);
        InetSocketAddress address = Options.address("--gateway", gateway);
        hosts.add(gateway);
        return new GatewaySettings(
                address,
                gatewayOrigins,
                hosts,
                gatewayNetworks,
                Runtime.getRuntime().maxMemory());
    }

    private static @Nullable InetSocketAddress socket(String option, @Nullable String address) {
        return address == null ? null : Options.address(option, address);
    }

    private static long bytes(String option, BigDecimal gigabytes) {
        Options.requireWithin(option, gigabytes, 0, MAX_GB);
        return gigabytes.scaleByPowerOfTen(9).longValue();
    }
}
