package hearthcast.box;

import hearthcast.box.gateway.GatewaySettings;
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
 */
public record BoxSettings(
        Path joinFile,
        Path dataDir,
        @Nullable String region,
        long listen,
        @Nullable GatewaySettings gateway,
        @Nullable InetSocketAddress metrics,
        Household household) {}
