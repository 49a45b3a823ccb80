package hearthcast.box;

import hearthcast.box.gateway.GatewaySettings;
import hearthcast.client.enrolment.DeviceToken;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a box is started with.
 *
 * @param region null for the cluster's first; fixed at enrolment
 * @param listen for datagrams and uploads
 * @param gateway where players connect, if anywhere
 * @param metrics where health and metrics are served, if anywhere
 * @param token its own, or null to enrol with the join file's
 */
public record BoxSettings(
        Path joinFile,
        Path dataDir,
        @Nullable String region,
        long listen,
        @Nullable GatewaySettings gateway,
        @Nullable InetSocketAddress metrics,
        Household household,
        @Nullable DeviceToken token) {
    public BoxSettings(
            Path joinFile,
            Path dataDir,
            @Nullable String region,
            long listen,
            @Nullable GatewaySettings gateway,
            @Nullable InetSocketAddress metrics,
            Household household) {
        this(joinFile, dataDir, region, listen, gateway, metrics, household, null);
    }
}
