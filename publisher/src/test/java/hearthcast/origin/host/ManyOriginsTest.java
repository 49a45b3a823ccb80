package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.publisher.upload.TermUnknown;
import hearthcast.server.directory.Keepers;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five origins, of which three keep a live edition. */
class ManyOriginsTest {
    @TempDir
    static Path folder;

    private static TwoOrigins cluster;
    private static List<Server> all;

    private OriginClient publisher;
    private int tv;
    private List<Server> keepers;
    private List<Server> others;

    @BeforeAll
    static void start() throws Exception {
        cluster = new TwoOrigins(folder, TwoOrigins.spec(5));
        all = cluster.dir.spec().origins();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void goOnAir() throws Exception {
        for (Server origin : all) {
            cluster.start(origin.index());
        }
        publisher = OriginClient.open(cluster.dir);
        tv = cluster.control.begin("tv", "", false);
        keepers = Keepers.of(tv, all);
        others = all.stream().filter(origin -> !keepers.contains(origin)).toList();
        eventually("it is claimed", () -> {
            publisher.putUnlisted(List.of(cluster.sign(index(0))));
            return publisher.fence().claim(tv) != null;
        });
        Track track = new Track(600, TwoOrigins.SEGMENT_BYTES, 4_000, 0, Track.NONE);
        cluster.control.commit(new Title(tv, "tv", List.of(track, track, track), true, 0, 0));
        apply(cluster.dir.spec());
    }

    @AfterEach
    void purge() throws IOException {
        publisher.close();
        cluster.control.purge("tv");
    }

    @Test
    void anOriginThatDoesNotKeepAChannelHandsItsUploadsOverAndServesIt() throws Exception {
        assertThatThrownBy(() -> upload(others.getFirst(), index(1), 0)).hasMessageEndingWith(Fence.OVERTAKEN);
        upload(others.getFirst(), index(1), 1);

        eventually("a home has played it through one of the others", () -> {
            cluster.changeViewer();
            assertThat(cluster.play(index(1))).isEqualTo(TwoOrigins.content(index(1)));
            double bytes = 0;
            for (Server other : others) {
                bytes += cluster.status(other.index()).sum("origin_read_through_bytes");
            }
            return bytes > 0;
        });
        assertThat(others).noneMatch(origin -> holds(origin, index(0)) || holds(origin, index(1)));
    }

    @Test
    void theTermAndTheWindowMoveWithTheKeepersAndAClaimStillFencesTheOneThatLeft() throws Exception {
        Server added = others.getFirst();
        ClusterSpec moved = withSecondSite(added);
        apply(moved);
        publisher.follow(moved.origins());
        Server left = keepers.stream()
                .filter(old -> Keepers.of(tv, moved.origins()).stream().noneMatch(old::isSameAs))
                .findAny()
                .orElseThrow();

        assertThatThrownBy(() -> upload(added, index(1), 0)).hasMessageEndingWith(Fence.OVERTAKEN);
        eventually("it has the window", () -> holds(added, index(0)));
        upload(added, index(1), 1);

        eventually("it is claimed again", () -> publisher.fence().claim(tv) != null);
        assertThat(cluster.admin
                        .get(left, OriginRoutes.TERM + "?title=" + tv, Fence.Word.class)
                        .term())
                .isGreaterThan(1);
        eventually("it is still trimmed", () -> {
            publisher.trim(tv, TrackLayout.INDEX_TRACK, 1);
            return !holds(left, index(0));
        });
        cluster.stop(left.index());
        assertThat(publisher.fence().claim(tv)).isNull();
    }

    @Test
    void aPastKeeperThatHasRestartedSpoilsClaimsOnlyUntilTheNextIndex() throws Exception {
        Server past = others.getFirst();
        String widening = OriginRoutes.TERM + "?title=" + tv + "&circle=" + Keepers.bits(List.of(past));
        cluster.admin.get(keepers.getFirst(), widening, Fence.Word.class);
        cluster.stop(past.index());
        cluster.start(past.index());
        publisher = cluster.reopen(publisher, tv);
        assertThat(publisher.fence().claim(tv)).isNull();

        eventually("it is claimed again", () -> {
            upload(keepers.getFirst(), index(1), 1);
            return publisher.fence().claim(tv) != null;
        });
        assertThat(cluster.admin.get(past, widening, Fence.Word.class).term()).isEqualTo(2);
    }

    @Test
    void aChannelWhoseKeepersAreAllGoneIsSentToANewEdition() throws Exception {
        keepers.forEach(keeper -> cluster.stop(keeper.index()));

        eventually("it finds them gone", () -> publisher.fence().lacksKeepers(tv));
        assertThatThrownBy(() -> publisher.putInTerm(List.of(cluster.sign(index(1))), 1))
                .isInstanceOf(TermUnknown.class);
        eventually(
                "a standby finds it lost",
                () -> publisher.newest(tv).isEmpty() && publisher.fence().claim(tv) == null);
        assertThat(publisher.isLost(tv)).as("a long past is given up").isFalse();
        assertThat(publisher.fence().haveCrashed(tv))
                .as("a standby spares the publisher a leap")
                .isTrue();
    }

    @Test
    void whatNoKeeperHasYetIsServedFromAnOriginThatKeptItBefore() throws Exception {
        Piece piece = new Piece(0, TwoOrigins.SEGMENT_BYTES, TrackLayout.FIRST_MEDIA_TRACK, 0);
        long key = piece.key(tv);
        for (Server keeper : keepers) {
            Files.createFile(cluster.file(keeper.index(), key).getParent()); // It can store nothing of that track.
        }
        cluster.admin.send(
                others.getFirst(), "PUT", OriginRoutes.COPIES, SegmentCodec.encode(List.of(cluster.sign(key))));
        byte[] end = new TitleIndex("v.m3u8", Map.of(), Map.of("0.ts", List.of(piece)), List.of(), true, 0, Map.of())
                .toBytes();
        publisher.putInTerm(
                List.of(Signer.of(cluster.dir.manifestSigningKey()).sign(index(5), end)), Integer.MAX_VALUE);
        for (Server keeper : keepers) {
            cluster.awaitProblem(keeper.index(), "1 missing or damaged");
        }

        double before = readThroughBytes();
        eventually("a home has played it through another origin", () -> {
            cluster.changeViewer();
            return cluster.tryToPlay(key) != null && readThroughBytes() > before;
        });
    }

    private static double readThroughBytes() throws IOException {
        double bytes = 0;
        for (Server origin : all) {
            bytes += cluster.status(origin.index()).sum("origin_read_through_bytes");
        }
        return bytes;
    }

    @Test
    void copiesInOneOfTwoSitesAreNotEnough() throws Exception {
        int film = cluster.control.begin("tv", "", false);
        long key = SegmentKey.of(film, 0, 0);
        byte[] copy = SegmentCodec.encode(List.of(cluster.sign(key)));
        publisher.follow(withSecondSite(all.getLast()).origins());

        for (Server origin : all) {
            assertThat(publisher.safeStock(film)).isEmpty();
            assertThat(publisher.hashes(List.of(key), Nonce.NONE, _ -> {}).enoughHold(key))
                    .isFalse();
            cluster.admin.send(origin, "PUT", OriginRoutes.COPIES, copy);
        }

        eventually(
                "it is safe",
                () -> publisher.safeStock(film).contains(key)
                        && publisher.hashes(List.of(key), Nonce.NONE, _ -> {}).enoughHold(key));
    }

    private long index(int sequence) {
        return SegmentKey.of(tv, TrackLayout.INDEX_TRACK, sequence);
    }

    private static boolean holds(Server origin, long key) {
        return Files.exists(cluster.file(origin.index(), key));
    }

    /** Outwaits origins that have yet to hear from each other. */
    private void upload(Server origin, long key, int term) throws IOException {
        byte[] body = SegmentCodec.encode(List.of(cluster.sign(key)));
        publisher.persist(
                () -> cluster.admin.send(origin, "PUT", OriginRoutes.SEGMENTS + "?listed=1&term=" + term, body),
                _ -> {});
    }

    private static void apply(ClusterSpec spec) throws Exception {
        cluster.control.apply(spec);
        for (Server origin : all) {
            cluster.awaitDirectory(origin.index());
        }
    }

    /** Alone in its site, that origin keeps every channel. */
    private static ClusterSpec withSecondSite(Server origin) {
        ClusterSpec spec = cluster.dir.spec();
        UnaryOperator<List<Server>> placed = servers -> servers.stream()
                .map(one -> one.inSite(one.equals(origin) ? "b" : "a"))
                .toList();
        RegionSpec region = spec.regions().getFirst();
        return new ClusterSpec(
                spec.capBytesPerS(),
                List.of(new RegionSpec(region.name(), region.inboundBytesPerS(), 1, placed.apply(region.schedulers()))),
                placed.apply(spec.origins()),
                placed.apply(spec.ledgers()),
                placed.apply(spec.controls()));
    }
}
