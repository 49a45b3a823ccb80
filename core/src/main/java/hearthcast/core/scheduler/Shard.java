package hearthcast.core.scheduler;

import hearthcast.core.Batch;
import hearthcast.core.Counters;
import hearthcast.core.Env;
import hearthcast.core.Node;
import hearthcast.core.Tuning;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Keyring;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.ServerLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AskDecoder;
import hearthcast.wire.HaveDecoder;
import hearthcast.wire.HelloDecoder;
import hearthcast.wire.LendDecoder;
import hearthcast.wire.PublishedDecoder;
import hearthcast.wire.Purpose;
import hearthcast.wire.RenewDecoder;
import hearthcast.wire.ReportDecoder;
import hearthcast.wire.ShareDecoder;
import hearthcast.wire.StaleEncoder;
import hearthcast.wire.StockDecoder;
import java.util.BitSet;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One scheduler thread's state. It keeps nothing on disk and takes over from nobody: whatever boxes lend to it, it
 * leases. This class checks each datagram and hands it to the part that it is for.
 */
public final class Shard implements Node {
    private static final long TICK_US = 25_000;

    private final Env env;
    private final Context context;
    private final Roster roster;
    private final Terms terms;
    private final Reputation reputation;
    private final ShelfIndex index;
    private final Load load;
    private final Central central;
    private final Abroad abroad;
    private final Spreads spreads;
    private final Stocker stocker;
    private final Placer placer;
    private final LookAhead lookAhead;
    private final AskGuard guard;
    private final BitSet played = new BitSet();
    private final Wish wish = new Wish();

    private final AskDecoder ask = new AskDecoder();
    private final RenewDecoder renew = new RenewDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final HelloDecoder hello = new HelloDecoder();
    private final LendDecoder lend = new LendDecoder();
    private final StockDecoder stock = new StockDecoder();
    private final HaveDecoder have = new HaveDecoder();
    private final ShareDecoder share = new ShareDecoder();
    private final PublishedDecoder published = new PublishedDecoder();
    private final StaleEncoder stale = new StaleEncoder();
    private long tickedUs;

    /** {@code index} is the shard's place in its region's ring. */
    public Shard(Env env, int region, int index, Directory directory, Supplier<Keyring> keys, Tuning tuning) {
        this.env = env;
        this.context = new Context(env, region, index, directory, tuning, new ServerLink(env, keys));
        this.roster = new Roster(context);
        this.guard = new AskGuard(context.salt);
        Slots slots = new Slots(context, roster);
        this.load = new Load(context, roster, slots);
        this.terms = new Terms(env, context, roster, slots, load);
        this.reputation = new Reputation(context, roster, slots, terms);
        this.index = new ShelfIndex(context, roster);

        this.central = new Central(context);
        this.abroad = new Abroad(context);
        Answers answers = new Answers(context, slots, central);
        this.spreads = new Spreads(
                context,
                roster,
                this.index,
                new RelayPlanner(context, roster, load),
                new Feeder(context, roster, slots, this.index, central, answers));
        this.stocker = new Stocker(context, roster, this.index, load);
        this.placer = new Placer(context, roster, slots, this.index, spreads, central, abroad, load, answers);
        this.lookAhead = new LookAhead(context, roster, this.index, guard, placer);
        this.tickedUs = context.nowUs;
    }

    public Counters<ShardCounter> counters() {
        return context.counters;
    }

    /** Follows a change of the ring. Boxes whose home has changed move by themselves, a few at a time. */
    public void moveTo(int newIndex) {
        context.index = newIndex;
    }

    /** While draining, the shard takes no new boxes and tells its own to move on within half a minute. */
    public void drain(boolean draining) {
        terms.drain(draining);
    }

    @Override
    public void expect(Batch batch) {
        lookAhead.read(batch);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        context.nowUs = env.nowUs();
        if (!context.link.open(datagram, length, from)) {
            context.count(ShardCounter.DATAGRAMS_REFUSED);
            return;
        }
        Inbound inbound = context.link.inbound();
        try {
            if (!(inbound.home() == HomeId.SERVER ? fromServer(inbound) : fromHome(inbound, length))) {
                context.count(ShardCounter.DATAGRAMS_MALFORMED);
            }
        } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
            // How the generated decoders report a short message or an unknown enum value.
            context.count(ShardCounter.DATAGRAMS_MALFORMED);
        }
    }

    @Override
    public void onWake() {
        context.nowUs = env.nowUs();
        terms.onTick();
        reputation.onTick();
        load.onTick();
        central.onTick();
        abroad.onTick();
        spreads.onTick();
        stocker.onTick(context.nowUs - tickedUs);
        guard.onTick(context.nowUs);
        tickedUs = context.nowUs;
        env.wakeAt(context.nowUs + TICK_US);
    }

    public TitleReport explainTitle(int title) {
        int shelves = 0;
        int heldShelves = 0;
        int leastCopies = Integer.MAX_VALUE;
        int first = Shelf.firstOf(title);
        for (int shelf = first; shelf < first + Shelf.STRIPES; shelf++) {
            if ((context.catalog().shelfTitles(shelf) & Shelf.titleBit(title)) != 0
                    && Shelf.livesOn(shelf, context.index, context.shardsIn(context.region))) {
                shelves++;
                int copies = stocker.copies(shelf, title);
                heldShelves += copies >= Math.clamp(load.boxes(), 1, 2) ? 1 : 0;
                leastCopies = Math.min(leastCopies, copies);
            }
        }
        return new TitleReport(
                context.catalog().title(title) != null,
                shelves,
                heldShelves,
                leastCopies,
                spreads.relays(title),
                load.boxes(),
                load.isShortage(),
                (long) central.allowance.bytesPerS());
    }

    public BoxReport explainBox(long id) {
        Lender box = roster.byId(id);
        return box == null
                ? BoxReport.UNKNOWN
                : new BoxReport(
                        true,
                        roster.isLending(box),
                        box.doubted,
                        box.slotCount(),
                        box.leased,
                        box.shelves,
                        (long) box.bytesPerS,
                        box.trust,
                        box.stays);
    }

    private boolean fromHome(Inbound inbound, int length) {
        switch (inbound.type()) {
            case AskDecoder.TEMPLATE_ID -> {
                if (length < Sizes.ASK_BYTES) {
                    return false;
                }
                onAsk(inbound.read(ask));
            }
            case RenewDecoder.TEMPLATE_ID -> onFreed(terms.onRenew(inbound.read(renew)));
            case ReportDecoder.TEMPLATE_ID ->
                onFreed(reputation.onReview(inbound.read(report).review()));
            case HelloDecoder.TEMPLATE_ID -> {
                if (length < Sizes.HELLO_BYTES) {
                    return false;
                }
                terms.onHello(inbound.read(hello));
            }
            case LendDecoder.TEMPLATE_ID -> terms.onLend(inbound.read(lend));
            case StockDecoder.TEMPLATE_ID -> {
                Lender box = terms.lender(inbound.read(stock).term());
                if (box != null) {
                    index.onStock(box, stock);
                }
            }
            case HaveDecoder.TEMPLATE_ID -> {
                Lender box = terms.lender(inbound.read(have).term());
                if (box != null) {
                    spreads.onHave(box, have);
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private boolean fromServer(Inbound inbound) {
        switch (inbound.type()) {
            case ShareDecoder.TEMPLATE_ID -> central.onShare(inbound.read(share));
            case PublishedDecoder.TEMPLATE_ID -> spreads.onPublished(inbound.read(published));
            default -> {
                return false;
            }
        }
        return true;
    }

    private void onAsk(AskDecoder message) {
        long home = context.link.inbound().home();
        AskGuard.Verdict verdict = guard.admit(home, message.number());
        if (verdict != AskGuard.Verdict.NEW) {
            context.count(ShardCounter.DATAGRAMS_REPLAYED);
            if (verdict == AskGuard.Verdict.TOO_OLD) {
                context.link.reply(context.link.begin(stale).highest(guard.highest(home)));
            }
            return;
        }
        context.count(ShardCounter.ASKS);
        boolean parks = message.purpose() == Purpose.FOLLOW;
        Wish read = (parks ? new Wish() : wish).read(message, context.link, context.nowUs, context.tuning.maxLeaseUs());
        if (message.purpose() == Purpose.PLAY || message.purpose() == Purpose.STARTUP) {
            played.set(SegmentKey.title(message.segment()));
        }
        AskDecoder.ReviewsDecoder reviews = message.reviews();
        for (int left = Sizes.MAX_REVIEWS; left > 0 && reviews.hasNext(); left--) {
            onFreed(reputation.onReview(reviews.next().review()));
        }
        if (parks) {
            spreads.park(read);
        } else {
            placer.place(read);
        }
    }

    /** The ids of the titles that viewers have asked for since the last call. */
    public BitSet pollPlayedTitles() {
        BitSet polled = (BitSet) played.clone();
        played.clear();
        return polled;
    }

    private void onFreed(@Nullable Lender box) {
        if (box != null && box.relays > 0) {
            spreads.onSlotFreed(box);
        }
    }
}
