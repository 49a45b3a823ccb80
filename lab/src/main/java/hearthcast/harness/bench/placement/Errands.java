package hearthcast.harness.bench.placement;

import hearthcast.core.Tuning;
import hearthcast.core.auth.HomeId;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.transfer.Chunks;
import hearthcast.wire.PublishedEncoder;
import hearthcast.wire.Purpose;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** What a shard is sent on behalf of no viewer: boxes' asks to relay and to copy, and the origin's word on the live edge. */
final class Errands {
    private static final int TIMER_STEP_US = 4_096;
    private static final long ANNOUNCE_EVERY_US = 500_000;
    private static final int COPIERS = 1 << 12;

    /** For each request, in the simulator: boxes that come back or get a new address. */
    private static final double REJOINS = 0.0006;

    /** A box that carries one stripe of the live stream, for as long as it has holders. */
    private static final class Relay {
        final Viewer asker;
        final int box;
        final int place;
        long neededUntilUs;
        boolean running;

        Relay(Viewer asker, int box, int place) {
            this.asker = asker;
            this.box = box;
            this.place = place;
        }
    }

    private final Fleet fleet;
    private final Wire wire;
    private final Boxes boxes;
    private final Needs needs;
    private final List<Relay> relays = new ArrayList<>();
    private final Long2ObjectHashMap<Relay> byBoxAndStripe = new Long2ObjectHashMap<>();
    private final Viewer[] copiers = new Viewer[COPIERS];
    private final Wheel segments;
    private final long[] due = new long[Driver.BATCH];
    private final PublishedEncoder published = new PublishedEncoder();
    private long announceUs;
    private int copies;
    private double beatsOwed;

    Errands(Fleet fleet, Wire wire, Boxes boxes, Needs needs) {
        this.fleet = fleet;
        this.wire = wire;
        this.boxes = boxes;
        this.needs = needs;
        segments = new Wheel(TIMER_STEP_US, wire.nowUs());
        Arrays.setAll(copiers, _ -> new Viewer(0, 0));
    }

    /** Sends what goes with one request. {@code excess} is how many times the usual load is offered besides. */
    void onRequest(double excess) {
        Mix mix = fleet.mix();
        double usualBeats = mix.beats + Settings.BOXES_PER_REQUEST_S * 1e6 / Tuning.DEFAULT.beatUs();
        for (beatsOwed += mix.beats + excess * usualBeats; beatsOwed >= 1; beatsOwed--) {
            boxes.beat(boxes.anyOne(), wire.random().nextBoolean());
        }
        double draw = wire.random().nextDouble() / (1 + excess);
        if (draw < REJOINS) {
            boxes.rejoin(boxes.anyOne());
        } else if (draw < REJOINS + mix.copies) {
            Viewer copier = copiers[copies++ & (COPIERS - 1)];
            copier.socket = boxes.anyOne();
            copier.id = fleet.boxId(wire.lane, copier.socket);
            copier.purpose = Purpose.STOCK;
            copier.segment = fleet.library().drawEvenly(wire.random());
            copier.grants = 0;
            needs.open(copier, copier.whole, false, wire.nowUs());
        }
    }

    /** The box has been granted to a holder as a relay of the live stream. */
    void onRelayed(Booking booking) {
        int box = fleet.ownOf(booking.box);
        long key = (long) box << Integer.SIZE | Chunks.first(booking.stripe);
        Relay relay = byBoxAndStripe.get(key);
        if (relay == null) {
            relay = new Relay(new Viewer(booking.box, box), box, relays.size());
            relay.asker.purpose = Purpose.RELAY;
            relay.asker.whole = booking.stripe;
            relays.add(relay);
            byBoxAndStripe.put(key, relay);
        }
        relay.neededUntilUs = Math.max(relay.neededUntilUs, wire.nowUs() + (long) Shelf.RUN * Library.SEGMENT_US);
        if (!relay.running) {
            relay.running = true;
            relay.asker.left = 0;
            relay.asker.served = false;
            segments.add(wire.nowUs(), relay.place);
        }
    }

    /** Does a batch of work, and returns whether more is due. */
    boolean turn() {
        if (wire.lane == 0 && fleet.mix().live > 0 && wire.nowUs() >= announceUs) {
            announceUs = wire.nowUs() + ANNOUNCE_EVERY_US;
            for (long shard : fleet.shards()) {
                wire.outbound
                        .begin(published)
                        .edgesCount(1)
                        .next()
                        .segment(fleet.library().liveEdge(wire.wallMs()));
                wire.from(0).sendAs(HomeId.SERVER, shard, published, 0);
            }
        }
        int count = segments.drain(wire.nowUs(), due);
        for (int at = 0; at < count; at++) {
            onSegment(relays.get((int) due[at]));
        }
        return count == due.length;
    }

    /** A relay asks for its parent's next run. A root has none, and asks for each segment. */
    private void onSegment(Relay relay) {
        Viewer asker = relay.asker;
        asker.ownShard = boxes.shardOf(relay.box);
        relay.running = wire.nowUs() < Math.min(relay.neededUntilUs, wire.window.endUs()) && asker.ownShard >= 0;
        if (relay.running) {
            segments.add(wire.nowUs() + Library.SEGMENT_US, relay.place);
            if (asker.left-- == 0) {
                asker.segment = fleet.library().liveEdge(wire.wallMs());
                needs.open(asker, asker.whole, !asker.served, wire.nowUs());
            }
        }
    }
}
