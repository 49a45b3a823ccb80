package hearthcast.server.directory;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.cap.CapTable;
import hearthcast.core.cap.ShareLease;
import hearthcast.daemon.admin.AdminRequest;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;

/** How a {@link ShareLease.Renewal} travels. A server of 0.4.0 lacks the route, and so grants nothing. */
public final class LeaseCalls {
    public static final String ROUTE = "/shares/lease";

    /** A renewal as it arrives. The origin's index is -1 if the grantor's directory does not list it. */
    public record Call(int origin, ShareLease.Footing footing, long termsVersion, boolean binding) {
        /** The answer of a grantor that is no origin. */
        public ShareLease.Leave leaveUnder(CapTable<Server> table) {
            return new ShareLease.Leave(table.grantedBytesPerS(origin), false);
        }
    }

    private LeaseCalls() {}

    /** An origin goes by its address and its {@link Seat}, since another may have taken its index or its name. */
    public static Call read(AdminRequest request, ServerSettings settings) {
        int listed = settings.originAt(request.query("origin"));
        int origin =
                settings.cap().admits(listed, Objects.requireNonNullElse(request.optional("seat"), "")) ? listed : -1;
        ShareLease.Footing footing = Stream.of(ShareLease.Footing.values())
                .filter(known -> known.name().equals(request.query("footing")))
                .findFirst()
                .orElse(ShareLease.Footing.DEAF);
        return new Call(origin, footing, request.number("terms"), request.number("binding") != 0);
    }

    static ShareLease.Leave send(
            AdminClient client, Server origin, String seat, Server grantor, ShareLease.Renewal<Server> renewal)
            throws IOException {
        String query = "?origin=" + AdminClient.encode(origin.hostAndPort()) + "&seat=" + seat + "&terms="
                + renewal.termsVersion() + "&footing=" + renewal.footing().name() + "&binding="
                + (renewal.binding() ? 1 : 0);
        return client.get(grantor, ROUTE + query, ShareLease.Leave.class);
    }
}
