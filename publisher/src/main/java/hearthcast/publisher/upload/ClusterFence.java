package hearthcast.publisher.upload;

import hearthcast.client.directory.Publication;
import hearthcast.server.control.ControlClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A cluster's origins grant the terms, and its control counts the standbys. */
final class ClusterFence implements EditionFence {
    private final ControlClient control;
    private final OriginFence origins;
    private final ClusterCatalogue catalogue;

    ClusterFence(ControlClient control, OriginFence origins, ClusterCatalogue catalogue) {
        this.control = control;
        this.origins = origins;
        this.catalogue = catalogue;
    }

    @Override
    public @Nullable Claim claim(int title) throws IOException {
        return catalogue.adoptNonce(title) ? origins.claim(title) : null;
    }

    @Override
    public @Nullable Claim seal(int title) throws IOException {
        return catalogue.adoptNonce(title) ? origins.seal(title) : null;
    }

    @Override
    public boolean isRestarting(int title) throws IOException {
        return origins.areRestarting(title);
    }

    @Override
    public boolean isCurrentAtAllKeepers(int title) throws IOException {
        return origins.isCurrentAtAllKeepers(title);
    }

    @Override
    public boolean areKeepersInReach(int title) throws IOException {
        return origins.areKeepersInReach(title);
    }

    @Override
    public boolean closeToClaims(int title, int term) throws IOException {
        return origins.closeToClaims(title, term);
    }

    @Override
    public void standBy(int title) throws IOException {
        control.standBy(title);
    }

    @Override
    public void standDown(int title) throws IOException {
        control.standDown(title);
    }

    @Override
    public boolean haveKeepersCrashed(int title) throws IOException {
        return origins.haveCrashed(title);
    }

    @Override
    public int standbys(int title) throws IOException {
        Publication publication =
                catalogue.listingNow().pageOf(title).publications().get(title);
        return publication == null ? 0 : publication.standbys();
    }
}
