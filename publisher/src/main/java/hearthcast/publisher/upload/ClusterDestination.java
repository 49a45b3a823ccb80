package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.ControlClient;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A running cluster: segments go to its origins, and titles to its control replicas. */
public final class ClusterDestination implements Destination, AutoCloseable {
    private static final Duration FOLLOW_EVERY = Duration.ofSeconds(2);

    /** Long enough for an origin's host to restart. */
    private static final Duration SECOND_COPY_PATIENCE = Duration.ofMinutes(2);

    private final ControlClient control;
    private final OriginClient origins;
    private final ClusterCatalogue catalogue;
    private final BoxCopies boxes;
    private final ClusterStore store;
    private final ClusterFence fence;
    private final Thread follower;
    private volatile @Nullable String unresumed;

    public ClusterDestination(ClusterDir cluster, ControlClient control) {
        var _ = Signer.of(cluster.manifestSigningKey());
        this.control = control;
        origins = OriginClient.open(cluster);
        catalogue = new ClusterCatalogue(cluster, control, origins);
        boxes = new BoxCopies(cluster);
        store = new ClusterStore(cluster, origins, catalogue, boxes);
        fence = new ClusterFence(control, origins.fence(), catalogue);
        follower = Thread.ofVirtual().name("origin-addresses").start(this::keepFollowing);
    }

    @Override
    public EditionCatalogue catalogue() {
        return catalogue;
    }

    @Override
    public EditionStore store() {
        return store;
    }

    @Override
    public EditionFence fence() {
        return fence;
    }

    /** Sends the segments of this channel that an earlier run left with too few copies. After a failure it keeps trying by itself. */
    public void resume(String name) throws IOException {
        try {
            sendSpool(name);
        } catch (IOException e) {
            unresumed = name;
            throw e;
        }
    }

    private void sendSpool(String name) throws IOException {
        if (origins.hasSpooled()) {
            Listing now = catalogue.listingNow();
            Title last = now.titleNamed(name);
            try {
                if (last != null && last.live()) {
                    // Waits for origins that are starting, or the channel would find them without its end.
                    var _ = origins.newest(last.id());
                }
            } finally {
                origins.resume(name, now);
            }
        }
    }

    /** Waits until the recording of a channel that has ended would outlive any one origin. Fails if it gives up. */
    public void awaitSecondCopy(String name, Consumer<String> notices) throws IOException {
        Listing last = control.lastListing();
        Title listed = last == null ? null : last.titleNamed(name);
        int edition = Math.max(catalogue.lastWritten(), listed == null || !listed.live() ? -1 : listed.id());
        if (edition < 0) {
            return;
        }
        try {
            // A publisher that it took over from may have left more since this one started.
            if (last != null && origins.hasSpooled()) {
                origins.resume(name, last);
            }
        } catch (IOException e) {
            notices.accept("Cannot send what another publisher has left: " + e.getMessage());
        }
        int alone = origins.awaitCopies(
                edition,
                SECOND_COPY_PATIENCE,
                count -> notices.accept(
                        "Waiting for a second copy of %,d segments; start the other origins".formatted(count)));
        if (alone > 0) {
            throw new IOException(
                    ("%,d segments of '%s' have no second copy that is in reach. Start the other origins, which fetch them;"
                                    + " if that copy is lost first, run this again. --one-copy accepts a single copy.")
                            .formatted(alone, name));
        }
        int lost = origins.persist(() -> origins.countLost(edition), _ -> {});
        if (lost > 0) {
            throw new IOException(
                    ("%,d segments of '%s' are on no origin that is in reach. If an earlier publisher had another"
                                    + " cluster folder, run it again there, which sends what it has kept.")
                            .formatted(lost, name));
        }
    }

    /** Every live edition that is listed from now on announces so many viewers. */
    public void expect(int viewers) {
        catalogue.expect(viewers);
    }

    @Override
    public void close() {
        follower.interrupt();
        boxes.close();
        origins.close();
    }

    /** Origins are added and moved while a channel or a long upload runs. */
    private void keepFollowing() {
        while (true) {
            try {
                Thread.sleep(FOLLOW_EVERY);
                catalogue.listingNow();
                String name = unresumed;
                if (name != null) {
                    sendSpool(name);
                    unresumed = null;
                }
            } catch (IOException | BadInput _) {
                // The origins stay as they are while control is out of reach.
            } catch (InterruptedException closing) {
                return;
            }
        }
    }
}
