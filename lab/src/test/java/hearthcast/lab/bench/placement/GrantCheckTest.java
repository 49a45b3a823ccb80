package hearthcast.lab.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.Sizes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrantCheckTest {
    private static final long SEGMENT = SegmentKey.of(3, 0, 20);
    private static final long REEL = SegmentKey.of(3, 0, Shelf.RUN);

    private final Keyring keys = new Keyring(Map.of(1, new Key(2, 3)), 1, Set.of());
    private final BenchCatalog library = new BenchCatalog(16, 1);
    private final RegionHomes fleet = new RegionHomes(library, keys, null, 0, Mix.HOMES, 1, List.of(), 0, 1);
    private final Grants grants = new Grants(fleet);
    private final Mac mac = new Mac();
    private final long box = home(own -> fleet.boxId(0, own), Router.PORT_RESTRICTED);
    private final long viewer = home(own -> fleet.viewerId(0, own), Router.PORT_RESTRICTED);

    @Test
    void grantWithAnotherKeyOrMintIsWrong() {
        Grant grant = grant(viewer, REEL, mint(viewer));
        Grant minted = grant(viewer, REEL, mint(viewer + 1));

        assertThat(fault(grant)).isNull();
        assertThat(grants.fault(grant, new Key(1, 2), false, SEGMENT)).isEqualTo(Count.WRONG_SEAL);
        assertThat(fault(minted)).isEqualTo(Count.WRONG_SEAL);
    }

    @Test
    void pairThatCannotConnectIsWrong() {
        long symmetric = home(own -> fleet.viewerId(0, own), Router.SYMMETRIC);
        Grant grant = grant(viewer, REEL, mint(viewer));

        assertThat(fault(grant(symmetric, REEL, mint(symmetric)))).isEqualTo(Count.WRONG_PAIR);
        assertThat(grants.fault(grant, wrapped(grant), true, SEGMENT)).isEqualTo(Count.WRONG_PAIR);
    }

    @Test
    void grantForAnotherRunOrALowerRungIsWrong() {
        assertThat(fault(grant(viewer, REEL + Shelf.RUN, mint(viewer)))).isEqualTo(Count.WRONG_SEGMENT);
        assertThat(fault(grant(viewer, SegmentKey.onTrack(REEL, 1), mint(viewer))))
                .isEqualTo(Count.WRONG_SEGMENT);
    }

    @Test
    void grantThatLastsTooLongIsWrong() {
        Grant lasting =
                new Grant(box, 7, 1, viewer, keys.currentEpoch(), REEL, 0, Sizes.GRANT_LIFE_US + 1, mint(viewer));

        assertThat(fault(lasting)).isEqualTo(Count.WRONG_TIME);
    }

    @Test
    void boxHoldsOnlyTheCellsOfItsShelvesAndTheCopiesThatItWasOrdered() {
        Title title = library.catalog.title(3);
        Truth truth =
                new Truth(Map.of(Shelf.of(SEGMENT), Shelf.titleCells(3) | Shelf.cell(library.catalog.title(4), 3)), 1);
        truth.carry(REEL + Shelf.RUN, REEL + Shelf.RUN, -1, 0);

        assertThat(truth.shelves(title, SEGMENT, 4)).isTrue();
        assertThat(truth.shelves(title, SEGMENT - Shelf.RUN, 1)).isFalse();
        assertThat(truth.shelves(title, SEGMENT + Shelf.RUN, 1)).isFalse();
        assertThat(truth.shelves(library.catalog.title(4), SegmentKey.of(4, 0, 20), 1))
                .isTrue();
        assertThat(truth.shelves(library.catalog.title(4), SegmentKey.of(4, 0, 20), 4))
                .isFalse();
        assertThat(truth.carries(REEL + Shelf.RUN)).isTrue();
        assertThat(truth.carries(REEL)).isFalse();
    }

    @Test
    void numberThatATermHasHadIsWrongInAnyOrder() {
        Truth truth = new Truth(Map.of(), 1);

        assertThat(truth.take(1, 2)).isTrue();
        assertThat(truth.take(1, 0)).isTrue();
        assertThat(truth.take(1, 5)).isTrue();
        assertThat(truth.take(1, 0)).isFalse();
        assertThat(truth.take(1, 5)).isFalse();
        assertThat(truth.take(2, 5)).isTrue();
    }

    private static long home(IntToLongFunction ids, Router router) {
        return IntStream.range(0, 1_000)
                .mapToLong(ids)
                .filter(id -> HomeLine.of(Mix.HOMES, id).equals(new HomeLine(router, false)))
                .findFirst()
                .orElseThrow();
    }

    private long mint(long holder) {
        mac.useMasterKey(keys, keys.currentEpoch());
        return mac.mintRun(box, 7, 1, holder, 1, 1, false);
    }

    private Grant grant(long holder, long reel, long mint) {
        return new Grant(box, 7, 1, holder, keys.currentEpoch(), reel, 0, Sizes.GRANT_LIFE_US, mint);
    }

    private Key wrapped(Grant grant) {
        mac.useHomeKey(keys, grant.epoch(), box);
        Key key = mac.grantKey(grant);
        mac.useHomeKey(keys, grant.epoch(), grant.holder());
        return mac.wrap(key, grant.term(), grant.number(), grant.mint());
    }

    private Count fault(Grant grant) {
        return grants.fault(grant, wrapped(grant), false, SEGMENT);
    }
}
