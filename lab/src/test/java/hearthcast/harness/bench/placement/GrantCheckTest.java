package hearthcast.harness.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Mac;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.wire.Router;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrantCheckTest {
    private static final long SEGMENT = SegmentKey.of(3, 0, 20);

    private final Keyring keys = new Keyring(Map.of(1, new Key(2, 3)), 1, Set.of());
    private final Library library = new Library(16, 1);
    private final Fleet fleet = new Fleet(library, keys, null, 0, Mix.HOMES, 1, List.of(), 0, 1);
    private final Grants grants = new Grants(fleet);
    private final Mac mac = new Mac();
    private final long box = home(own -> fleet.boxId(0, own), Router.PORT_RESTRICTED);
    private final long viewer = home(own -> fleet.viewerId(0, own), Router.PORT_RESTRICTED);

    @Test
    void grantWithAnotherKeyOrMintIsWrong() {
        Grant grant = grant(viewer, 12, mint(viewer));
        Grant minted = grant(viewer, 12, mint(viewer + 1));

        assertThat(fault(grant)).isNull();
        assertThat(grants.fault(grant, new Key(1, 2), false, SEGMENT)).isEqualTo(Count.WRONG_SEAL);
        assertThat(fault(minted)).isEqualTo(Count.WRONG_SEAL);
    }

    @Test
    void pairThatCannotConnectIsWrong() {
        long symmetric = home(own -> fleet.viewerId(0, own), Router.SYMMETRIC);
        Grant grant = grant(viewer, 12, mint(viewer));

        assertThat(fault(grant(symmetric, 12, mint(symmetric)))).isEqualTo(Count.WRONG_PAIR);
        assertThat(grants.fault(grant, wrapped(grant), true, SEGMENT)).isEqualTo(Count.WRONG_PAIR);
    }

    @Test
    void runThatLeavesItsShelfOrMissesTheSegmentIsWrong() {
        Grant grant = grant(viewer, 12, mint(viewer));

        assertThat(fault(grant(viewer, 13, mint(viewer)))).isEqualTo(Count.WRONG_SEGMENT);
        assertThat(grants.fault(grant, wrapped(grant), false, SEGMENT - 1)).isEqualTo(Count.WRONG_SEGMENT);
    }

    @Test
    void boxHoldsOnlyTheCellsOfItsShelves() {
        Title title = library.catalog.title(3);
        Truth truth = new Truth(Map.of(Shelf.of(SEGMENT), Shelf.titleCells(3) | Shelf.titleCells(7)), 1);

        assertThat(truth.holds(title, SEGMENT)).isTrue();
        assertThat(truth.holds(title, SEGMENT - Shelf.RUN)).isFalse();
        assertThat(truth.holds(title, SEGMENT + Shelf.RUN)).isFalse();
        assertThat(truth.holds(library.catalog.title(4), SegmentKey.of(4, 0, 20)))
                .isFalse();
    }

    @Test
    void boxBookedBeyondItsUplinkIsWrongUntilABookingOrTheTermEnds() {
        Truth truth = new Truth(Map.of(), 1_000);

        assertThat(truth.book(booking(1, 600, 10), 0)).isTrue();
        assertThat(truth.book(booking(1, 400, 60), 0)).isTrue();
        assertThat(truth.book(booking(1, 1, 10), 9_000_000)).isFalse();
        assertThat(truth.book(booking(1, 600, 60), 10_000_000)).isTrue();
        assertThat(truth.book(booking(2, 1_000, 60), 11_000_000)).isTrue();
    }

    private static Booking booking(long term, int bytesPerS, int untilS) {
        Booking booking = new Booking();
        booking.term = term;
        booking.bytesPerS = bytesPerS;
        booking.untilUs = untilS * 1_000_000L;
        return booking;
    }

    private static long home(IntToLongFunction ids, Router router) {
        return IntStream.range(0, 1_000)
                .mapToLong(ids)
                .filter(id -> Line.of(Mix.HOMES, id).equals(new Line(router, false)))
                .findFirst()
                .orElseThrow();
    }

    private long mint(long holder) {
        mac.useMasterKey(keys, keys.currentEpoch());
        return mac.mintRun(box, 7, 1, holder, 1, 1, false);
    }

    private Grant grant(long holder, int segments, long mint) {
        return new Grant(box, 7, 1, holder, keys.currentEpoch(), SEGMENT, segments, 0, 0, 0, mint);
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
