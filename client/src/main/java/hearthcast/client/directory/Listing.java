package hearthcast.client.directory;

import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.index.FallbackUrl;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.FillLimits;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.protocol.auth.Keyring;
import java.io.IOException;
import java.security.PrivateKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A server's directory, which has everything. */
public final class Listing implements SignedDirectory {
    private final byte[] signed;
    private final Head head;
    private final OpenPages pages;
    private final SettingsParts settings;
    private final Topology topology;
    private final Set<Long> suspended;
    private final FillLimits fillLimits;

    /** Only where it was signed. */
    private final @Nullable WholeTree tree;

    private Listing(
            byte[] signed,
            Head head,
            OpenPages pages,
            @Nullable WholeTree tree,
            SettingsParts settings,
            @Nullable Listing previous) {
        this.signed = signed;
        this.head = head;
        this.pages = pages;
        this.tree = tree;
        this.settings = settings;
        fillLimits = settings.value().fillLimits();
        topology = previous != null && previous.head.topology().equals(head.topology())
                ? previous.topology
                : head.topology().topology();
        suspended = previous != null && marksOf(previous.head).equals(marksOf(head))
                ? previous.suspended
                : Suspensions.in(pages.all().stream());
    }

    /** The hashes of the pages that hold marks. */
    private static Map<Integer, String> marksOf(Head head) {
        Map<Integer, String> hashes = new HashMap<>(head.pages());
        hashes.keySet().removeIf(number -> number >= 0);
        return hashes;
    }

    /** Makes a version from control's state, encoding only the pages that differ from the previous one's. */
    public static Listing sign(
            long version,
            ServerSettings settings,
            Map<Integer, CatalogPage> pages,
            PrivateKey key,
            @Nullable Listing previous) {
        OpenPages known = previous == null ? OpenPages.NONE : previous.pages;
        OpenPages parts = known.with(pages);
        SettingsParts secret = SettingsParts.of(settings, previous == null ? null : previous.settings);
        Head head = new Head(
                Head.FORMAT,
                version,
                ServerLayout.of(settings.spec(), settings.lookups(), settings.peerUpload()),
                JoinFile.directories(settings.spec()),
                settings.keys().epoch(),
                settings.keys().changeOverS(),
                parts.hashes(),
                secret.whole(),
                settings.leftOutPpm(),
                settings.keys().lastRevoked(Head.MOST_REVOKED),
                JoinFile.controls(settings.spec()),
                new byte[0],
                secret.pieces());
        WholeTree tree =
                (previous == null || previous.tree == null ? WholeTree.NONE : previous.tree).follow(parts, version);
        int rankedBelow = parts.catalog().titles().reversed().stream()
                .filter(title -> title.popularity() > 0)
                .mapToInt(title -> title.id() + 1)
                .findFirst()
                .orElse(0);
        Head rooted = head.withRoot(DirectoryRoot.of(
                        head,
                        settings.keys().revokedDigest(),
                        tree.top(),
                        rankedBelow,
                        settings.keys().earlierEpochs())
                .sign(key));
        return new Listing(rooted.sign(key), rooted, parts, tree, secret, previous);
    }

    /** Completes a verified head, fetching only the parts that the previous version lacks. */
    static Listing assemble(byte[] signed, Head head, Part.Source source, @Nullable Listing previous)
            throws IOException {
        OpenPages pages = previous != null && previous.head.pages().equals(head.pages())
                ? previous.pages
                : (previous == null ? OpenPages.NONE : previous.pages).follow(head.pages(), source);
        SettingsParts settings = SettingsParts.fetch(head, source, previous == null ? null : previous.settings);
        return new Listing(signed, head, pages, null, settings, previous);
    }

    WholeTree tree(WholeTree earlier) {
        return tree != null ? tree : earlier.follow(pages, version());
    }

    @Override
    public long version() {
        return head.version();
    }

    @Override
    public Topology topology() {
        return topology;
    }

    @Override
    public ServerLayout layout() {
        return head.topology();
    }

    @Override
    public Catalog catalog() {
        return pages.catalog();
    }

    @Override
    public boolean isLatelyRevoked(long home) {
        return head.revoked().contains(home);
    }

    @Override
    public @Nullable Title titleNamed(String name) {
        return pages.titleNamed(name);
    }

    /** The editions that names lead to, in order of id. The catalogue also has those that players are finishing. */
    public List<Title> titles() {
        return catalog().titles().stream().filter(this::isCurrent).toList();
    }

    /** Those of one name that can be played, in the order of their publication. */
    public List<Title> editionsOf(String name) {
        return catalog().editionsOf(name).stream()
                .sorted(Comparator.comparing(Title::id, pages.byPublication()))
                .toList();
    }

    /** Whether this edition's name still leads to it. */
    public boolean isCurrent(Title title) {
        Title named = titleNamed(title.name());
        return named != null && named.id() == title.id();
    }

    /** Whether this edition is kept only for players to finish. */
    public boolean isReplaced(int id) {
        Title title = catalog().title(id);
        return title != null && !isCurrent(title);
    }

    public CatalogPage pageOf(int title) {
        return pages.pageOf(title);
    }

    public List<CatalogPage> pages() {
        return pages.all();
    }

    /** Null for a title that was loaded without one. */
    public @Nullable Publication publication(int title) {
        return pageOf(title).publications().get(title);
    }

    /** The nonce of the playable edition or the draft that has this id, if there is one. */
    public @Nullable Nonce nonce(int id) {
        Title title = catalog().title(id);
        Publication draft = pageOf(id).drafts().get(id);
        return title != null ? title.nonce() : draft == null ? null : draft.nonce();
    }

    /** Whether this edition's media stay in the service's own store. */
    public boolean isInPlace(int title) {
        Publication publication = publication(title);
        return publication != null && publication.inPlace();
    }

    /** Control hears of a channel's end some time after it. */
    public boolean isKnownToHaveEnded(int title) {
        Publication publication = publication(title);
        return publication != null && publication.ended();
    }

    /** An origin whose links of this title are older has URLs that were replaced. */
    public long leastLinksVersion(int title) {
        Publication publication = publication(title);
        return publication == null ? 0 : publication.linksVersion();
    }

    /**
     * Where else this edition plays, if the operator has said. A replaced one plays nowhere else: its successor inherited
     * its folder, and nothing shows whose files are there now.
     */
    public @Nullable FallbackUrl fallback(int id) {
        String url = pages.fallback(id);
        Title title = url == null ? null : catalog().title(id);
        Title current = title == null ? null : titleNamed(title.name());
        return url != null && current != null && current.id() == id ? new FallbackUrl(url) : null;
    }

    /** As {@link Excerpt#leavesOut(long)}. */
    public boolean leavesOut(long home) {
        return Excerpt.leavesOut(home, head.leftOutPpm());
    }

    public boolean isPurged(int title) {
        return pages.isPurged(title);
    }

    public ServerSettings settings() {
        return settings.value();
    }

    /** The homes whose lending is {@linkplain Suspensions suspended}. Most versions share the set with the one before. */
    @Override
    public Set<Long> suspended() {
        return suspended;
    }

    @Override
    public FillLimits fillLimits() {
        return fillLimits;
    }

    public Keyring keyring() {
        return settings.keyring();
    }

    /** The catalogue's pages by number. */
    public Map<Integer, CatalogPage> pagesByNumber() {
        return pages.values();
    }

    public Head head() {
        return head;
    }

    @Override
    public byte[] signed() {
        return signed;
    }

    /** The bytes of each part, by hash. */
    public Map<String, byte[]> parts(boolean withSettings) {
        Map<String, byte[]> parts = new HashMap<>(pages.bytes());
        if (withSettings) {
            parts.putAll(settings.bytes());
        }
        return parts;
    }
}
