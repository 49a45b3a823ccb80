package hearthcast.core.box;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runs and channels that a box carries besides its shelves: takes orders, keeps them within its room, and drops idle ones. */
final class Copies {
    /** A copy that has had no request for this long may make way. It is four times as long where no shelves stand behind it. */
    private static final long STALE_US = 30_000_000;

    /** A box cannot tell when a channel's run leaves the window, and must not keep it for good. */
    private static final long PAST_IDLE_US = 1_800_000_000;

    private static final long TIDY_US = 6_000_000;

    /** Told of what the shard and the guests should hear. */
    interface Listener {
        void onHeld(Reel reel);

        void onListChanged();

        /** The rungs of a channel that viewers among the guests would like. */
        int liked(Reel reel);
    }

    private final HomeLink link;
    private final Copier copier;
    private final Cache cache;
    private final RunCopy.Store store;
    private final Listener listener;
    private final LongSupplier roomBytes;
    private final List<Copy> copies = new ArrayList<>(0);
    private Catalog catalog;
    private long tidyUs;
    private boolean restored;

    /** @param roomBytes what the shelves leave */
    Copies(HomeLink link, Copier copier, Cache cache, RunCopy.Store store, Listener listener, LongSupplier roomBytes) {
        this.link = link;
        this.copier = copier;
        this.cache = cache;
        this.store = store;
        this.listener = listener;
        this.roomBytes = roomBytes;
        catalog = link.directory().catalog();
    }

    @Nullable
    Copy find(Reel reel) {
        for (Copy copy : copies) {
            if (copy.reel.isSame(reel)) {
                return copy;
            }
        }
        return null;
    }

    boolean has(long key) {
        long segment = Sliver.segment(key);
        Reel reel = copies.isEmpty() ? null : runOf(segment);
        Copy copy = reel == null ? null : find(reel);
        return copy != null
                && copy.key(segment) == key
                && copy.has(copy.reel.rung(segment), SegmentKey.sequence(segment));
    }

    void onOrder(OrderDecoder order) {
        long now = link.nowUs();
        followCatalog();
        Reel reel = Reel.named(catalog, order.segment());
        int rung = reel == null ? -1 : reel.rung(order.segment());
        if (reel != null && order.stripe() == Reel.DISMISSED && find(reel) instanceof Relay relay) {
            drop(relay);
        }
        if (reel == null
                || rung >= Integer.SIZE
                || reel.end() <= reel.first()
                || (order.stripe() != Chunks.head(order.stripe(), Chunks.COUNT)
                        && (Sliver.ofStripe(order.stripe()) < 0 || !reel.suitsSlivers(0)))) {
            return;
        }
        Copy known = find(reel);
        Copy copy = known != null
                ? known
                : reel.isLive()
                        ? new Relay(copier, cache, reel, order.stripe())
                        : new RunCopy(
                                copier, store, reel, order.stripe()); // A run is copied either whole or as one sliver.
        boolean clashes = Sliver.ofStripe(copy.stripe) != Sliver.ofStripe(order.stripe())
                || (rung > 0 && Sliver.ofStripe(copy.stripe) >= 0);
        if (clashes || !admit(copy, known == null, rung)) {
            listener.onListChanged();
            return;
        }
        copy.root |= order.root() != 0;
        copy.usedUs = now;
        copy.onOrder(order, rung, now);
        copier.home.soon();
    }

    /** Returns whether there is room for the copy with this rung. */
    private boolean admit(Copy copy, boolean isNew, int rung) {
        long extraBytes = copy instanceof RunCopy run ? run.bytesWith(rung) - (isNew ? 0 : run.bytesWith(0)) : 0;
        boolean fits = makeRoom(extraBytes, isNew ? 1 : 0, each -> !each.equals(copy) && isStale(each));
        if (fits && isNew) {
            copies.add(copy);
        }
        return fits;
    }

    void onPublished(long segment) {
        Reel reel = Reel.of(link.directory().catalog(), segment);
        if (reel != null && find(reel) instanceof Relay relay) {
            relay.onAnnounced(SegmentKey.sequence(segment), link.nowUs());
        }
    }

    /** The reel whose copy would have the segment on disk. */
    private @Nullable Reel runOf(long segment) {
        Reel reel = Reel.of(link.directory().catalog(), segment);
        return reel != null && reel.isLive() ? reel.past(SegmentKey.sequence(segment), Integer.MAX_VALUE - 1) : reel;
    }

    void onLost(long key) {
        long segment = Sliver.segment(key);
        for (Copy copy : copies) {
            int rung = copy.reel.rung(segment);
            if (copy.key(segment) == key && copy.has(rung, SegmentKey.sequence(segment))) {
                copy.onLost(rung, SegmentKey.sequence(segment));
                listener.onHeld(copy.reel);
            }
        }
    }

    void onUnshelved(long key) {
        long segment = Sliver.segment(key);
        Reel reel = copies.isEmpty() ? null : Reel.of(link.directory().catalog(), segment);
        if (reel != null && find(reel) instanceof RunCopy run && !run.isSaved(run.reel.rung(segment))) {
            onLost(key);
        }
    }

    /** Makes room for more of a shelf. Returns whether there is. */
    boolean yieldToShelves(long bytes) {
        return makeRoom(bytes, 0, copy -> copy instanceof RunCopy && link.nowUs() - copy.usedUs > STALE_US);
    }

    void onWake() {
        long now = link.nowUs();
        followCatalog();
        if (!restored) {
            restore();
        }
        if (now >= tidyUs && !copies.isEmpty()) {
            tidyUs = now + TIDY_US;
            List.copyOf(copies).forEach(copy -> tidy(copy, now));
            makeRoom(0, 0, copy -> copy instanceof RunCopy);
        }
        for (Copy copy : copies) {
            int place = copy.place();
            if (copy.tend(now)) {
                listener.onHeld(copy.reel);
            }
            if (copy.place() != place) {
                listener.onListChanged();
            }
        }
    }

    /** Tells the shard what is carried, and how much more could be. */
    void write(BeatEncoder beat) {
        long staleBytes =
                copies.stream().filter(this::isStale).mapToLong(Copies::bytes).sum();
        BeatEncoder.CopiesEncoder group =
                beat.roomBytes(freeBytes() + staleBytes).copiesCount(copies.size());
        for (Copy copy : copies) {
            group.next()
                    .segment(copy.reel.name(copy.bestRung(), copy.reel.first()))
                    .stripe(copy.listedStripe())
                    .root((short) copy.place());
        }
    }

    boolean leadsParts() {
        return copies.stream().anyMatch(copy -> copy instanceof Relay relay && relay.leadsParts());
    }

    boolean hasRelay() {
        return copies.stream().anyMatch(Relay.class::isInstance);
    }

    boolean isEmpty() {
        return copies.isEmpty();
    }

    private void restore() {
        restored = true;
        for (long first : cache.runs()) {
            Reel reel = Reel.of(catalog, first);
            RunCopy copy = reel != null && find(reel) instanceof RunCopy known ? known : null;
            if (copy == null && reel != null && !reel.isLive() && copies.size() < Sizes.MAX_COPIES) {
                copy = new RunCopy(copier, store, reel, -1);
                copies.add(copy);
            }
            if (copy != null) {
                copy.restore(copy.reel.rung(first));
            } else {
                cache.saveRun(first, false);
            }
        }
    }

    /** A ladder that has gone goes before its successor comes, since the two would share segments in the cache. */
    private void followCatalog() {
        Catalog latest = link.directory().catalog();
        if (!latest.equals(catalog)) {
            catalog = latest;
            copies.stream().filter(copy -> !copy.reel.isIn(latest)).toList().forEach(this::drop);
        }
    }

    private void tidy(Copy copy, long nowUs) {
        if (copy instanceof Relay relay
                && (nowUs - copy.usedUs > relay.idleUs()
                        || (relay.mayStopEarly(nowUs) && listener.liked(copy.reel) == 0))) {
            drop(copy);
        } else if (copy instanceof Relay relay) {
            int unwanted = relay.unwanted(nowUs);
            relay.stopCarrying(unwanted == 0 ? 0 : unwanted & ~listener.liked(copy.reel));
        } else if (copy.reel.isPast() && nowUs - copy.usedUs > PAST_IDLE_US) {
            drop(copy);
        } else if (copy instanceof RunCopy run
                && !run.isWhole()
                && !store.isBare()
                && nowUs - copy.usedUs > 2 * STALE_US) {
            drop(copy);
        }
    }

    /** Drops the least recently used of these copies until so many more bytes and copies fit. */
    private boolean makeRoom(long bytes, int count, Predicate<Copy> expendable) {
        while ((bytes > 0 || !copies.isEmpty()) && freeBytes() < bytes || copies.size() + count > Sizes.MAX_COPIES) {
            Copy oldest = copies.stream()
                    .filter(expendable)
                    .min(Comparator.comparingLong(copy -> copy.usedUs))
                    .orElse(null);
            if (oldest == null) {
                return bytes == 0 && copies.size() + count <= Sizes.MAX_COPIES;
            }
            drop(oldest);
        }
        return true;
    }

    /** Nothing in use is evicted, and in a bare cache never the first copy of a run. */
    private boolean isStale(Copy copy) {
        return copy instanceof RunCopy
                && !(copy.root && store.isBare() && !copy.reel.isPast())
                && link.nowUs() - copy.usedUs > STALE_US * (store.isBare() ? 4 : 1);
    }

    private long freeBytes() {
        return roomBytes.getAsLong() - copies.stream().mapToLong(Copies::bytes).sum();
    }

    private static long bytes(Copy copy) {
        return copy instanceof RunCopy run ? run.bytesWith(0) : 0;
    }

    private void drop(Copy copy) {
        copies.remove(copy);
        copy.drop();
        listener.onHeld(copy.reel);
        listener.onListChanged();
    }
}
