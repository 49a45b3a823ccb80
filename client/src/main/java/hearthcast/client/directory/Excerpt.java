package hearthcast.client.directory;

import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.directory.DirectoryRoot.LatelyRevoked;
import hearthcast.client.directory.DirectoryRoot.Whereabouts;
import hearthcast.client.index.FallbackUrl;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A home's directory: the servers, the latest revocations, and those titles that it has a use for. */
public final class Excerpt implements SignedDirectory {
    /** All but the titles. */
    record Frame(
            byte[] signed,
            DirectoryRoot root,
            Part<Whereabouts> servers,
            Part<LatelyRevoked> revoked,
            Topology topology) {
        /** Fetches only the parts that the previous version lacks. */
        static Frame assemble(byte[] signed, DirectoryRoot root, Part.Source source, @Nullable Frame previous)
                throws IOException {
            Part<LatelyRevoked> revoked =
                    previous != null && previous.revoked.hash().equals(root.revoked())
                            ? previous.revoked
                            : Part.fetchPlain(root.revoked(), source, LatelyRevoked.class);
            if (previous != null && previous.servers.hash().equals(root.servers())) {
                return new Frame(signed, root, previous.servers, revoked, previous.topology);
            }
            Part<Whereabouts> servers = Part.fetchPlain(root.servers(), source, Whereabouts.class);
            return new Frame(
                    signed, root, servers, revoked, servers.value().layout().topology());
        }

        Map<String, byte[]> parts() {
            return Map.of(servers.hash(), servers.bytes(), revoked.hash(), revoked.bytes());
        }
    }

    final Frame frame;
    final HeldTitles titles;

    /** The last version in which none of its titles was stale. */
    final long levelIn;

    private Excerpt(Frame frame, HeldTitles titles, long levelBefore) {
        this.frame = frame;
        this.titles = titles;
        levelIn = titles.tree.hasStale() ? levelBefore : frame.root.version();
    }

    /** The tree may be of another version. */
    static Excerpt of(Frame frame, TitleTree tree, long levelIn) {
        return new Excerpt(
                frame, new HeldTitles(Grafting.moveTo(frame.root.titles(), tree), frame.root.rankedBelow()), levelIn);
    }

    Excerpt movedTo(Frame next) {
        return new Excerpt(
                next, titles.with(Grafting.moveTo(next.root.titles(), titles.tree), next.root.rankedBelow()), levelIn);
    }

    Excerpt unfolded(TitleTree offered) {
        return with(titles.with(Grafting.unfold(titles.tree, offered), frame.root.rankedBelow()));
    }

    Excerpt trimmed(Set<Integer> cached) {
        return with(titles.trimmed(cached));
    }

    private Excerpt with(HeldTitles next) {
        return next == titles ? this : new Excerpt(frame, next, levelIn);
    }

    @Override
    public long version() {
        return frame.root.version();
    }

    @Override
    public byte[] signed() {
        return frame.signed;
    }

    @Override
    public Topology topology() {
        return frame.topology;
    }

    @Override
    public ServerLayout layout() {
        return frame.servers.value().layout();
    }

    /** Where homes enrol and change key. */
    public List<URI> controls() {
        return frame.servers.value().controls();
    }

    /** Only the titles that this home has. */
    @Override
    public Catalog catalog() {
        return titles;
    }

    /** Whether it has this title, or knows that there is none. */
    public boolean knows(int title) {
        return titles.knows(title);
    }

    /** Whether it has every title of this version. */
    public boolean isWhole() {
        return !titles.tree.hasFolds();
    }

    @Override
    public boolean isLatelyRevoked(long home) {
        return frame.revoked.value().homes().contains(home);
    }

    @Override
    public @Nullable Title titleNamed(String name) {
        ListedTitle listed = titles.named(name);
        return listed == null ? null : listed.title();
    }

    /** Whether it has this name's edition, and every earlier one that a player may ask for. */
    boolean hasAllOf(String name) {
        ListedTitle listed = titles.named(name);
        return listed != null && listed.predecessors().stream().allMatch(titles::knows);
    }

    /** Whether this edition is kept only for players to finish. */
    boolean isReplaced(int id) {
        ListedTitle listed = titles.read(id);
        return listed != null && listed.isReplaced();
    }

    /** As {@link Listing#fallback}. */
    public @Nullable FallbackUrl fallback(int id) {
        ListedTitle listed = titles.read(id);
        if (listed == null || listed.fallback().isEmpty()) {
            return null;
        }
        Title current = titleNamed(listed.title().name());
        return current != null && current.id() == id ? new FallbackUrl(listed.fallback()) : null;
    }

    /** Whether this home is outside the share that plays from Hearthcast. A larger share keeps every home of a smaller. */
    public boolean leavesOut(long home) {
        return leavesOut(home, frame.root.leftOutPpm());
    }

    static boolean leavesOut(long home, int leftOutPpm) {
        byte[] hash = Sha256.of(ByteBuffer.allocate(Long.BYTES).putLong(home).array());
        return Long.remainderUnsigned(ByteBuffer.wrap(hash).getLong(), ServerSettings.ALL_PPM) < leftOutPpm;
    }
}
