package hearthcast.lab.world;

import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Region;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.scenario.Event;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.scenario.Scenario.BoxClass;
import hearthcast.lab.world.Dice.Use;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Receipt;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * Every hidden fact of a scenario. Immutable and safe on any thread; a question about one home costs the same in a fleet
 * of any size, so each host works out its own slice.
 *
 * <p>Homes are numbered from 0: first the boxes, then the viewers. Times are true microseconds since the first request
 * may be due. Sizes and rates are already shrunk.
 */
public final class World {
    /** Timelines start here, which is as early as a host may start its boxes. */
    public static final long EARLIEST_US = -600_000_000;

    private static final long LONGEST_REPLAY_DELAY_US = 60_000_000;

    private final Scenario scenario;
    private final int shrink;
    private final int ledgerGroups;
    private final Dice dice;
    private final HomeNumbers census;
    private final Lives lives;
    private final Programme programme;
    private final Providers providers;
    private final List<Offer> offers;

    public World(Scenario scenario, int shrink, int ledgerGroups) {
        this.scenario = scenario;
        this.shrink = shrink;
        this.ledgerGroups = ledgerGroups;
        dice = new Dice(scenario.seed());
        census = new HomeNumbers(scenario, dice);
        lives = new Lives(scenario, dice, census);
        programme = new Programme(scenario, shrink, dice);
        providers = new Providers(scenario.network().isps(), dice, census.homes());
        offers = scenario.classes().stream()
                .map(type -> new Offer(type.slots(), type.uplinkBytesPerS() / shrink, type.cacheBytes() / shrink))
                .toList();
    }

    public Scenario scenario() {
        return scenario;
    }

    public int shrink() {
        return shrink;
    }

    public Programme programme() {
        return programme;
    }

    public Providers providers() {
        return providers;
    }

    public long capBytesPerS() {
        return scenario.capBytesPerS() / shrink;
    }

    public long downlinkBytesPerS(int home) {
        List<Long> lines = scenario.viewers().downlinksBytesPerS();
        return lines.get((int) (dice.unit(Use.DOWNLINK, home, 0) * lines.size())) / shrink;
    }

    /** What one region can receive from other regions' boxes, or {@link Region#UNLIMITED}. */
    public long inboundBytesPerS() {
        long bytesPerS = scenario.network().crossRegionBytesPerS();
        return bytesPerS == Region.UNLIMITED ? bytesPerS : bytesPerS / shrink;
    }

    /** Homes below this number are boxes. */
    public int boxes() {
        return census.boxes();
    }

    /** Boxes and viewers together, the crowds of events included. */
    public int homes() {
        return census.homes();
    }

    /** A region's boxes have consecutive numbers. */
    public int firstBox(int region) {
        return census.firstBox(region);
    }

    public int region(int home) {
        return census.region(home);
    }

    /** The home's {@link HomeId}. */
    public long id(int home) {
        return HomeId.of(home % ledgerGroups, region(home), home + 1L);
    }

    /** The reverse of {@link #id}. */
    public static int home(long id) {
        return (int) HomeId.serial(id) - 1;
    }

    public BoxClass boxClass(int box) {
        return scenario.classes().get(census.boxClass(box));
    }

    public Offer offer(int box) {
        return offers.get(census.boxClass(box));
    }

    /** Before any slowdown: multiply by {@link BoxLife#uplinkShareAt}. */
    public double realUplinkBytesPerS(int box) {
        BoxClass type = boxClass(box);
        return type.uplinkBytesPerS() * type.realUplinkShare() / shrink;
    }

    /** Drawn anew on each call. */
    public BoxLife life(int box) {
        return lives.life(box);
    }

    /** The box's times online in the 14 days before {@code untilUs}, oldest first. */
    public List<BoxLife.Span> pastSessions(int box, long untilUs) {
        return lives.pastSessions(box, untilUs);
    }

    /**
     * The box's own memory of those sessions. If it is online at {@code untilUs}, the last one is still going on.
     *
     * @param wallStartS the calendar second of time 0
     */
    public UptimeHistory history(int box, long untilUs, long wallStartS) {
        UptimeHistory history = new UptimeHistory();
        for (BoxLife.Span session : pastSessions(box, untilUs)) {
            history.online(wallStartS + Math.floorDiv(session.fromUs(), 1_000_000));
            history.alive(wallStartS + Math.floorDiv(session.untilUs(), 1_000_000));
        }
        return history;
    }

    /** A new cursor at the viewer's first request. */
    public Viewing viewing(int home) {
        return new Viewing(scenario, programme, dice, census.block(home), home);
    }

    /** {@code upload} is any number that tells this box's uploads apart, such as the ticket's mint plus its number. */
    public UploadFault uploadFault(int box, long upload) {
        BoxClass type = boxClass(box);
        SplittableRandom random = dice.stream(Use.UPLOAD, box, upload);
        double draw = random.nextDouble();
        if (draw >= type.stallRate() + type.truncateRate() + type.corruptRate()) {
            return UploadFault.NONE;
        }
        UploadFault.Kind kind = draw < type.stallRate()
                ? UploadFault.Kind.STALL
                : draw < type.stallRate() + type.truncateRate() ? UploadFault.Kind.TRUNCATE : UploadFault.Kind.CORRUPT;
        return new UploadFault(kind, random.nextDouble());
    }

    /** How long after the ledger has answered a receipt its box submits it again as if new, if it does. */
    public OptionalLong replayAfterUs(Receipt receipt) {
        int box = home(receipt.box());
        SplittableRandom random = dice.stream(Use.REPLAY, box, receipt.mint() + receipt.number());
        return random.nextDouble() < boxClass(box).replayRate()
                ? OptionalLong.of(random.nextLong(1, LONGEST_REPLAY_DELAY_US))
                : OptionalLong.empty();
    }

    public Scenario.Nat nat(int home) {
        double draw = dice.unit(Use.ROUTER, home, 0);
        for (int kind = 0; kind < routers().shares().size(); kind++) {
            draw -= routers().shares().get(kind);
            if (draw < 0) {
                return Scenario.Nat.values()[kind];
            }
        }
        return Scenario.Nat.OPEN;
    }

    public boolean hasIpv6(int home) {
        return dice.unit(Use.ROUTER, home, 1) < routers().ipv6Share();
    }

    /** A new one, with routers that have seen nothing yet. The number decides its addresses. */
    public Attachment attach(int home, int number) {
        Scenario.Nat kind = nat(home);
        long timeoutUs = routers().timeoutUs();
        return new Attachment(
                number,
                kind == Scenario.Nat.OPEN ? null : new Router(kind, timeoutUs, dice.bits(Use.ROUTER, home, 2)),
                hasIpv6(home) ? new Router(Scenario.Nat.PORT_RESTRICTED, timeoutUs, 0) : null,
                hasIpv6(home));
    }

    /** When the home's router next rebinds, given when it last did or else 0; or {@link Long#MAX_VALUE}. */
    public long nextRebindUs(int home, long lastUs) {
        if (routers().meanRebindUs() == Event.NEVER || nat(home) == Scenario.Nat.OPEN) {
            return Long.MAX_VALUE;
        }
        long atUs = lastUs
                + Churn.micros(Churn.exponential(dice.stream(Use.REBIND, home, lastUs))
                        * (double) routers().meanRebindUs()
                        / 1e6);
        return atUs < scenario.durationUs() ? atUs : Long.MAX_VALUE;
    }

    int[] hitAmong(int[] homes, int number, Event.HomesLate event) {
        return Arrays.stream(homes)
                .filter(home -> region(home) == event.region() && dice.unit(Use.EVENT, home, ~number) < event.share())
                .toArray();
    }

    /** Writes the rows that describe one home. */
    public void describe(int home, Recorder recorder) {
        if (home < boxes()) {
            recorder.box(id(home), region(home), boxClass(home).name());
        }
        if (routers().exist()) {
            recorder.home(id(home), RowKind.word(nat(home)), hasIpv6(home));
        }
    }

    private Scenario.Routers routers() {
        return scenario.network().routers();
    }

    /** Whether two homes can ever connect, whichever of them dials. */
    public boolean reachable(int home, int other) {
        return dice.unit(Use.PAIR, Math.min(home, other), Math.max(home, other))
                >= scenario.network().unreachableShare();
    }

    /** How fast a node's clock runs, in parts per million. Homes go by number; give each server a negative one. */
    public double driftPpm(long node) {
        return (2 * dice.unit(Use.DRIFT, node, 0) - 1) * scenario.network().clockDriftPpm();
    }
}
