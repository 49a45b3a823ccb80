package hearthcast.client.directory;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.TrustStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A server's copy of the directory, which has every page and the settings. */
public abstract class ServerDirectory extends CachedDirectory<Listing> {
    /** What a directory names, but is too large to travel and be stored with it. A directory counts only together with this. */
    public interface Annex {
        void read(Listing cached) throws IOException;

        void fetch(Listing next, AdminClient client, URI source) throws IOException;

        /** Comes before the directory is stored. */
        void store(Listing next) throws IOException;

        /** And this after it. */
        void dropEarlier() throws IOException;
    }

    private final Annex annex;
    private final DirectoryFetcher fetcher;
    private final Path dataDir;

    protected ServerDirectory(AdminClient client, TrustStore trust, Path dataDir, Annex annex) {
        super(
                client,
                trust,
                dataDir,
                keys -> CacheFile.read(dataDir, file -> {
                    Listing cached = file.toListing(keys);
                    annex.read(cached);
                    return cached;
                }));
        this.annex = annex;
        this.dataDir = dataDir;
        fetcher = new DirectoryFetcher(client, trust);
    }

    /** Whether the operator wants this title's bytes deleted. */
    public boolean isPurged(int title) {
        return listing().isPurged(title);
    }

    /** Throws if the new version must not replace this node's. */
    protected abstract void vet(Listing known, Listing next) throws IOException;

    /** A version that control has to outrank, if this node has met one. */
    protected abstract long versionToOutrank();

    /** Takes whatever the source has that is newer. Returns null if it failed, or its answer. */
    protected final @Nullable DirectoryOffer pull(URI source, long waitMs) {
        try {
            long askedMs = nowMs();
            DirectoryOffer offer = fetcher.poll(source, current(), versionToOutrank(), waitMs);
            // Never later than it can have been, or two servers would keep each other fresh.
            long answeredMs = Math.min(nowMs(), askedMs + waitMs);
            complete(source, offer);
            onConfirmed(answeredMs - offer.uncheckedMs());
            return offer;
        } catch (IOException e) {
            onFailure(e);
            return null;
        }
    }

    @Override
    final void write(Listing listing) throws IOException {
        annex.store(listing);
        new CacheFile(listing.signed(), listing.parts(true)).write(dataDir);
        annex.dropEarlier();
    }

    private synchronized void complete(URI source, DirectoryOffer offer) throws IOException {
        Listing known = current();
        Listing next = fetcher.complete(offer, source, known);
        if (known != null && next != known && fetcher.standingVersion(known) > 0) {
            vet(known, next);
        }
        annex.fetch(next, client, source);
        adopt(next);
    }
}
