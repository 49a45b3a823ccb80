package hearthcast.box;

import hearthcast.box.gateway.GatewaySettings;
import hearthcast.client.enrolment.DeviceToken;
import hearthcast.client.index.Uris;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A box inside an application, whose player plays through a gateway on a free port of 127.0.0.1. Thread-safe. */
public final class EmbeddedBox implements AutoCloseable {
    private final BoxProcess box;

    private EmbeddedBox(BoxProcess box) {
        this.box = box;
    }

    /**
     * Blocks until the box is enrolled and has a directory; interrupt the thread to give up.
     *
     * @param region where to enrol, or null for the cluster's first
     * @param token the file with this device's own, or null to enrol with the join file's
     * @throws hearthcast.BadInput for an unusable file, folder or region
     */
    public static EmbeddedBox start(
            Path joinFile, Path dataDir, Household household, @Nullable String region, @Nullable Path token)
            throws IOException {
        return new EmbeddedBox(BoxProcess.start(new BoxSettings(
                joinFile,
                dataDir,
                region,
                Addresses.ANY,
                new GatewaySettings(Addresses.toSocket(Addresses.LOOPBACK), List.of(), List.of()),
                null,
                household,
                token == null ? null : DeviceToken.read(token))));
    }

    /** What the ledger credits. */
    public long id() {
        return box.info().id();
    }

    /** Where a player finds one of a title's files, such as {@code master.m3u8}. It changes at each start. */
    public String url(String title, String file) {
        return box.info().gateway() + "/" + Uris.encodePath(title + "/" + file);
    }

    /** Blocks until it has stopped and freed its folder. */
    @Override
    public void close() {
        box.close();
    }
}
