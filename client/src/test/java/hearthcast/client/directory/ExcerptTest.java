package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.Key;
import java.io.IOException;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** Homes and servers keep the catalogue in different forms, and must read the same from them. */
class ExcerptTest {
    private static final int IDS = 3 * CatalogPage.IDS;
    private static final List<Track> LADDER = List.of(new Track(800, 400_000, 4_000, 300, Track.NONE, 900_000));

    private static final ClusterSpec SPEC = ClusterFile.parse("cluster.toml", """
            control = [{port = 2010}, {port = 2020}, {port = 2030}]
            ledger = [{port = 2110}, {port = 2120}, {port = 2130}]
            origin = [{port = 2210}]
            region = [{name = "north", shards_per_scheduler = 1, scheduler = [{port = 2310}, {port = 2320}]}]
            central = {cap_mbps = 100}
            """);

    private final PrivateKey key =
            KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate();
    private final Map<Integer, Title> published = new HashMap<>();
    private Listing listing;
    private ExcerptSource source;
    private int sentBytes;

    ExcerptTest() throws NoSuchAlgorithmException {}

    @Property(tries = 60, seed = "1")
    void aHomeReadsWhatAServerDoes(@ForAll("titles") List<Title> titles) throws IOException {
        OpenPages server = OpenPages.NONE.with(pagesOf(titles));
        Excerpt home = whole(pagesOf(titles));

        assertThat(home.catalog().titles())
                .isEqualTo(server.catalog().titles())
                .isEqualTo(titles.stream()
                        .sorted(Comparator.comparingInt(Title::id))
                        .toList());
        for (int id = -1; id <= IDS; id++) {
            assertThat(home.catalog().title(id)).isEqualTo(server.catalog().title(id));
        }
        for (Title title : titles) {
            assertThat(home.titleNamed(title.name())).isEqualTo(title);
        }
        for (int shelf = Shelf.firstOf(0); shelf <= Shelf.firstOf(IDS); shelf += 7) {
            assertThat(Shelf.cells(shelf, home.catalog())).isEqualTo(Shelf.cells(shelf, server.catalog()));
            assertThat(Shelf.bytes(shelf, -1, home.catalog())).isEqualTo(Shelf.bytes(shelf, -1, server.catalog()));
        }
    }

    @Example
    void bothKeepTheNonceAndTheProgramme() throws IOException {
        Title first = title(0, "film").withNonce(new Nonce(Long.MIN_VALUE, -1)).withProgramme(-7);
        Title second = title(1, "news").withNonce(new Nonce(0, 1)).withProgramme(Long.MAX_VALUE);

        assertThat(whole(pagesOf(List.of(first, second))).catalog().titles()).containsExactly(first, second);
        assertThat(fetched(pagesOf(List.of(first, second))).catalog().titles()).containsExactly(first, second);
    }

    @Example
    void bothHaveANamesEditionsInTheOrderOfTheirPublicationWhereMergedRestoresMadeIdsFall() throws IOException {
        List<Title> published = List.of(title(9, "tv"), title(7, "tv"), title(3, "tv"));
        Map<Integer, EditionStamps> stamps = new HashMap<>();
        published.forEach(title -> stamps.put(title.id(), EditionStamps.NONE.listedAt(1 + stamps.size())));

        Excerpt home = whole(Map.of(
                0,
                new CatalogPage(
                        Map.of(3, published.getLast()),
                        Map.of(7, "tv", 9, "tv"),
                        Set.of(),
                        Map.of(7, published.get(1), 9, published.getFirst()),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        stamps,
                        Map.of())));

        assertThat(home.catalog().editionsOf("tv")).isEqualTo(published);
        assertThat(listing.editionsOf("tv")).isEqualTo(published);
    }

    @Example
    void namesWithOneHashAreToldApart() throws IOException {
        Excerpt home = whole(pagesOf(List.of(title(0, "Aa"), title(1, "BB"))));

        assertThat(List.of("Aa", "BB", "C#")).extracting(String::hashCode).containsOnly("Aa".hashCode());
        assertThat(home.titleNamed("Aa")).isEqualTo(title(0, "Aa"));
        assertThat(home.titleNamed("BB")).isEqualTo(title(1, "BB"));
        assertThat(home.titleNamed("C#")).isNull();
    }

    @Example
    void aReplacedEditionComesWithItsNameAndIsNeverWhatThatLeadsTo() throws IOException {
        sign(Map.of(
                0,
                new CatalogPage(
                        Map.of(1, title(1, "film")),
                        Map.of(0, "film"),
                        Set.of(),
                        Map.of(0, title(0, "film")),
                        Map.of(),
                        Map.of(),
                        Map.of(1, "https://cdn.example/film/"),
                        Map.of(),
                        Map.of())));

        assertThat(poll(null, ids(1)).hasAllOf("film")).isFalse();
        assertThat(poll(null, ids(0)).titles.namesWithoutSuccessor()).containsExactly("film");
        Excerpt home = poll(null, ExcerptQuery.of(List.of("film"), List.of()));
        assertThat(home.hasAllOf("film")).isTrue();
        assertThat(home.titleNamed("film")).isEqualTo(title(1, "film"));
        assertThat(home.catalog().title(0)).isEqualTo(title(0, "film"));
        assertThat(home.fallback(1)).isNotNull().isEqualTo(listing.fallback(1));
        assertThat(home.fallback(0)).isNull();
    }

    /** Versions are missed, servers restart and change back, and the home forgets titles and restarts. */
    @Property(tries = 8, seed = "2")
    void aHomeNeverLosesOrMisreadsATitleThatItKeeps(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        Set<Integer> kept = new HashSet<>();
        published.clear();
        Excerpt home = null;
        for (int round = 0; round < 20; round++) {
            for (int versions = 1 + random.nextInt(2); versions > 0; versions--) {
                random.ints(1 << random.nextInt(10), 0, IDS)
                        .forEach(id -> published.compute(
                                id, (_, _) -> random.nextInt(4) == 0 ? null : title(id, id + "-" + random.nextInt(2))));
                source = random.nextInt(8) == 0 ? null : source;
                publish();
            }
            int wanted = random.nextInt(IDS);
            home = poll(home, ids(wanted));
            assertThat(home.knows(wanted)).isTrue();
            kept.add(wanted);
            kept.retainAll(published.keySet());
            home = restarted(Excerpt.of(home.frame, Grafting.fold(home.titles.tree, kept::contains), home.levelIn));
            assertThat(home.catalog().titles()).extracting(Title::id).containsExactlyInAnyOrderElementsOf(kept);
            if (random.nextBoolean()) {
                home = caughtUp(home, false);
                assertThat(published.values()).containsAll(home.catalog().titles());
            }
        }
        assertThat(caughtUp(home, true).catalog().titles()).isEqualTo(listing.titles());
    }

    @Example
    void whatAPollBringsGrowsNeitherWithTheCatalogueNorWithWhatTheHomeHolds() throws IOException {
        IntStream.range(0, 20_000).forEach(id -> published.put(id, title(id, "title-" + id)));
        publish();
        Excerpt home = null;
        for (int id = 0; id < 20_000; id += 40) {
            home = poll(home, ids(id));
        }

        published.remove(80);
        publish();
        sentBytes = 0;
        home = poll(home, ExcerptQuery.NOTHING);
        assertThat(home.catalog().title(80)).isNull();
        assertThat(home.levelIn).isEqualTo(listing.version());
        assertThat(sentBytes).isLessThan(500);

        published.replaceAll((id, title) -> title.withAudience(1.0 / (id + 2), 0));
        publish();
        sentBytes = 0;
        home = caughtUp(poll(home, ExcerptQuery.NOTHING), false);
        assertThat(home.catalog().title(40).popularity()).isPositive();
        assertThat(sentBytes).isLessThan(50);

        IntStream.range(0, 20).forEach(nth -> published.remove(nth * 997));
        publish();
        sentBytes = 0;
        caughtUp(poll(home, ExcerptQuery.NOTHING), false);
        assertThat(sentBytes).isLessThan(20 * 300);
    }

    @Example
    void aHomeForgetsTheTitlesThatItReadLongestAgoUnlessTheyAreInItsCache() throws IOException {
        Excerpt home = whole(pagesOf(
                IntStream.range(0, IDS).mapToObj(id -> title(id, "t" + id)).toList()));
        IntStream.range(0, IDS).forEach(home.catalog()::title);
        assertThat(home.titleNamed("t1")).isNotNull();

        Excerpt trimmed = home.trimmed(Set.of(0));

        assertThat(List.of(0, 1, 2, IDS - 1)).filteredOn(trimmed::knows).containsExactly(0, 1, IDS - 1);
        assertThat(trimmed.catalog().titles()).hasSize(HeldTitles.MOST_SPARE + 1);
    }

    @Example
    void aServerThatIsBehindSuppliesOnlyWhatHasNotChangedSince() throws IOException {
        published.putAll(Map.of(0, title(0, "gone"), 1, title(1, "steady"), 2, title(2, "too")));
        publish();
        ExcerptSource behind = source;
        Excerpt home = poll(null, ExcerptQuery.NOTHING);
        published.remove(0);
        publish();
        home = poll(home, ExcerptQuery.NOTHING);

        home = home.unfolded(TreeCodec.readSent(new Unpacker(behind.answer(ids(0, 1, 2), 0))));

        assertThat(home.catalog().titles()).isEqualTo(listing.titles());
    }

    @Example
    void noDamageToAReplyOrAQueryCrashesOrGivesAnotherTitle() throws IOException {
        IntStream.range(0, 9).forEach(id -> published.put(id, title(id, "t" + id)));
        publish();
        Excerpt home = poll(null, ExcerptQuery.NOTHING);
        ExcerptQuery query = new ExcerptQuery(List.of("t1"), List.of(8), List.of(3), List.of(2), 1);
        var offer = new DirectoryOffer(new byte[9], 0, List.of(), false, 0, 0);
        byte[] reply = new ExcerptReply(offer, 1, true, true, source.answer(query, 0)).toBytes();
        byte[] asked = Base64.getUrlDecoder().decode(query.inQuery().replaceFirst(".*=", ""));
        Random random = new Random(3);
        for (int tries = 0; tries < 5_000; tries++) {
            try {
                byte[] titles = ExcerptReply.parse(damaged(reply, random)).titles();
                assertThat(listing.titles())
                        .containsAll(home.unfolded(TreeCodec.readSent(new Unpacker(titles)))
                                .catalog()
                                .titles());
                source.answer(ExcerptQuery.parse(Base64.getUrlEncoder().encodeToString(damaged(asked, random))), 0);
            } catch (Rejected | BadInput refused) {
                // As it should be.
            }
        }
    }

    @Example
    void aPageOfTheFirstFormatKeepsItsBytes() {
        String stored = "{\"titles\":{},\"withdrawn\":{\"4\":\"film\"},\"purged\":[2]}";

        assertThat(Json.MAPPER.writeValueAsString(Json.MAPPER.readValue(stored, CatalogPage.class)))
                .isEqualTo(stored);
    }

    @Example
    void aServersTitlesShareEqualLadders() throws IOException {
        Catalog catalog = fetched(pagesOf(List.of(title(0, "one"), title(CatalogPage.IDS, "other"))))
                .catalog();

        assertThat(catalog.titles().getFirst().tracks())
                .isSameAs(catalog.titles().getLast().tracks());
    }

    @Provide
    Arbitrary<List<Title>> titles() {
        Arbitrary<Integer> size = Arbitraries.integers().greaterOrEqual(0);
        Arbitrary<Track> track = Combinators.combine(
                        size, size, size, size, Arbitraries.integers().between(Track.NONE, 255))
                .as(Track::new);
        return Combinators.combine(
                        Arbitraries.integers().between(0, IDS - 1),
                        Arbitraries.strings().ofMinLength(1).ofMaxLength(255),
                        track.list().ofMinSize(1).ofMaxSize(8),
                        Arbitraries.of(true, false),
                        Arbitraries.just(0.0),
                        size)
                .as(Title::new)
                .list()
                .ofMaxSize(60)
                .uniqueElements(Title::id)
                .uniqueElements(Title::name);
    }

    private static Title title(int id, String name) {
        return new Title(id, name, LADDER, false, 0, 0);
    }

    private static Map<Integer, CatalogPage> pagesOf(List<Title> titles) {
        return titles.stream()
                .collect(Collectors.groupingBy(
                        title -> title.id() / CatalogPage.IDS,
                        Collectors.collectingAndThen(
                                Collectors.toMap(Title::id, title -> title),
                                byId -> new CatalogPage(byId, Map.of(), Set.of()))));
    }

    private static byte[] damaged(byte[] sound, Random random) {
        byte[] bytes = Arrays.copyOf(sound, sound.length - (random.nextInt(4) == 0 ? random.nextInt(sound.length) : 0));
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        return bytes;
    }

    private static Excerpt restarted(Excerpt home) throws IOException {
        Packer disk = new Packer();
        TreeCodec.write(home.titles.tree, (_, _) -> true, disk);
        return Excerpt.of(home.frame, TreeCodec.readStored(new Unpacker(disk.toBytes())), home.levelIn);
    }

    private static ExcerptQuery ids(Integer... ids) {
        return ExcerptQuery.of(List.of(), List.of(ids));
    }

    private static OpenPages fetched(Map<Integer, CatalogPage> pages) throws IOException {
        OpenPages control = OpenPages.NONE.with(pages);
        return OpenPages.NONE.follow(control.hashes(), control.bytes()::get);
    }

    private void publish() throws IOException {
        sign(pagesOf(List.copyOf(published.values())));
    }

    private void sign(Map<Integer, CatalogPage> pages) throws IOException {
        AdmissionKeys keys = new AdmissionKeys(Map.of(0, new Key(1, 2)), 0, 0, Set.of(), "", List.of());
        ServerSettings settings = new ServerSettings(SPEC, true, Set.of(), CapSplit.NONE, keys);
        listing = Listing.sign(listing == null ? 1 : listing.version() + 1, settings, pages, key, listing);
        Listing fetched = Listing.assemble(
                listing.signed(), listing.head(), listing.parts(true)::get, source == null ? null : source.listing());
        source = new ExcerptSource(fetched, source);
    }

    private Excerpt whole(Map<Integer, CatalogPage> pages) throws IOException {
        sign(pages);
        return caughtUp(poll(null, ExcerptQuery.NOTHING), true);
    }

    private Excerpt caughtUp(Excerpt behind, boolean wantsAll) throws IOException {
        Excerpt home = behind;
        while (wantsAll ? !home.isWhole() : home.titles.tree.hasStale()) {
            Excerpt next = poll(home, ExcerptQuery.toCatchUp(home.titles.tree, wantsAll, home.levelIn));
            assertThat(next.titles).isNotSameAs(home.titles);
            home = next;
        }
        return home;
    }

    private Excerpt poll(Excerpt home, ExcerptQuery query) throws IOException {
        ExcerptQuery sent = query.inQuery().isEmpty()
                ? query
                : ExcerptQuery.parse(query.inQuery().replaceFirst(".*=", ""));
        byte[] answer = source.answer(sent, home == null ? 0 : home.version());
        sentBytes += answer.length;
        TitleTree offered = TreeCodec.readSent(new Unpacker(answer));
        byte[] signed = listing.head().root();
        DirectoryRoot root = DirectoryRoot.unpack(Arrays.copyOfRange(signed, Signatures.BYTES, signed.length));
        var frame = Excerpt.Frame.assemble(
                signed, root, hash -> source.parts().get(hash), home == null ? null : home.frame);
        return home == null
                ? Excerpt.of(frame, offered, 0)
                : home.movedTo(frame).unfolded(offered);
    }
}
