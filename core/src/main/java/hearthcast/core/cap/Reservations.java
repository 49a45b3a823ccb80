package hearthcast.core.cap;

import static hearthcast.core.cap.Quota.LOAN_US;
import static hearthcast.core.cap.Quota.MARGIN_US;
import static hearthcast.core.cap.Quota.TERM_US;
import static hearthcast.core.cap.SlidingBudget.SECOND_US;

import hearthcast.core.cap.Quota.Grant;
import hearthcast.core.cap.Quota.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What an origin withholds of its share for senders' {@link Quota}s: its part of each floor that is not lent to it, and what
 * it has granted. A grant gives a loan back first. The rest is <em>extra</em>, and extras leave room for every floor, since all
 * loans may end together. One thread at a time may use an instance.
 */
public final class Reservations {
    /** Of a share, floors and extras together. Placement is worth more than content, but homes can provoke it. */
    private static final double MOST_PART = 0.75;

    /** It borrows floors once they and content come to this part of its share. Until then senders have them for the start of a storm. */
    private static final double BUSY_PART = 0.5;

    /** For so long a grant may be in use, since a sender has a second to spend what it has earned. */
    private static final long KEPT_US = TERM_US + MARGIN_US + SECOND_US;

    /** A silent shard of 0.6.0 may only be cut off. It then sends more than it last told, since its homes ask for second opinions. */
    private static final long CUT_OFF_FACTOR = 2;

    /** The origin's share of the cap. Rates are in bytes a second. */
    public interface Share {
        Floors floors();

        long bytesPerS();

        /** What it is sure to keep until a grant that is made now has ended. */
        long lastingBytesPerS();

        /** Returns once content keeps to this. */
        void limitContent(long bytesPerS);
    }

    /** A share that never changes. */
    public record Fixed(long bytesPerS, Floors floors, LongConsumer limiter) implements Share {
        @Override
        public long lastingBytesPerS() {
            return bytesPerS;
        }

        @Override
        public void limitContent(long contentBytesPerS) {
            limiter.accept(contentBytesPerS);
        }
    }

    /** One start of a sender. The last may have sent a moment ago, or still run elsewhere. */
    private static final class Run {
        final Peak granted = new Peak();
        final Peak extra = new Peak();
        long wantedExtra;
        long heardUs;
    }

    private static final class Sender {
        final Map<Long, Run> runs = new HashMap<>();
        final Peak lent = new Peak();
        final Peak latelyUnlent = new Peak();
        long unlent;

        /** Its floor's part. */
        long part;

        /** It has said, since this origin's start, what it still holds. */
        boolean isKnown;

        long toldBytesPerS;
        long toldUs;
    }

    private final LongSupplier clockUs;
    private final long tokenOffset;
    private final long startedUs;
    private final Share share;
    private final Map<Long, Sender> senders = new HashMap<>();

    private long roomBytesPerS;
    private long demandBytesPerS;
    private boolean isBusy;
    private boolean isBlind;
    private volatile long withheldBytesPerS;
    private volatile boolean isOverdrawn = true;

    /** The clock must count the time for which the machine was suspended. {@code salt} must be random. */
    public Reservations(LongSupplier clockUs, long salt, Share share) {
        this.clockUs = clockUs;
        this.share = share;
        tokenOffset = salt;
        startedUs = clockUs.getAsLong();
    }

    /** For an origin without senders. */
    public static Reservations none() {
        return new Reservations(() -> 0, 0, new Fixed(0, Floors.NONE, _ -> {}));
    }

    /** From any thread. */
    public long withheldBytesPerS() {
        return withheldBytesPerS;
    }

    /** Whether grants out of a larger share may still be in use, so that it must not confirm this one. From any thread. */
    public boolean isOverdrawn() {
        return isOverdrawn;
    }

    /** Null for a sender that is not listed. Content has made room by the time that this returns. */
    public @Nullable Grant onRequest(Request request) {
        long nowUs = clockUs.getAsLong();
        survey(nowUs);
        Sender sender = senders.get(request.sender());
        if (sender == null) {
            return null;
        }
        Run run = sender.runs.computeIfAbsent(request.run(), _ -> new Run());
        run.heardUs = nowUs;
        long untilUs = nowUs + KEPT_US;
        long tokenUs = request.token() - tokenOffset;
        if (tokenUs >= startedUs && tokenUs <= nowUs) {
            sender.lent.add(request.lent(), tokenUs + LOAN_US);
            if (isBlind) {
                run.granted.add(request.held(), untilUs);
                run.extra.add(request.held(), untilUs);
            }
            sender.isKnown = true;
        }
        sender.toldBytesPerS = 0;
        long back = Math.min(request.wanted(), Math.min(request.lent(), sender.part));
        run.wantedExtra = request.wanted() - back;
        survey(nowUs);
        long extra = isBlind ? 0 : extraFor(sender, run, nowUs);
        run.extra.add(extra, untilUs);
        run.granted.add(back + extra, untilUs);
        follow();
        return new Grant(
                request.run(),
                request.origin(),
                request.stampUs(),
                request.lent(),
                nowUs + tokenOffset,
                back + extra,
                sender.part,
                isBusy);
    }

    /** A shard has told of this origin's part of what it has lately sent. One of 0.6.0 does no more than that. */
    public void onTold(long shard, long bytesPerS) {
        Sender sender = senders.get(shard);
        if (sender != null && sender.runs.isEmpty()) {
            sender.toldBytesPerS = bytesPerS;
            sender.toldUs = clockUs.getAsLong();
        }
    }

    /** How much content has lately been asked of it. */
    public void onDemand(long bytesPerS) {
        demandBytesPerS = bytesPerS;
    }

    /** Limits content. Call it every {@link Quota#TICK_US}, and when the share changes. */
    public void follow() {
        long nowUs = clockUs.getAsLong();
        long whole = survey(nowUs);
        long floors = 0;
        long owed = 0;
        long most = (long) (MOST_PART * (double) whole);
        long reserved = 0;
        for (Sender sender : senders.values()) {
            long granted = 0;
            long extra = 0;
            for (Run run : sender.runs.values()) {
                granted += run.granted.at(nowUs);
                extra += run.extra.at(nowUs);
            }
            long told = sender.toldBytesPerS * (nowUs - sender.toldUs > TERM_US ? CUT_OFF_FACTOR : 1);
            sender.latelyUnlent.add(sender.unlent, nowUs + SECOND_US);
            sender.unlent = Math.max(0, sender.part - sender.lent.at(nowUs));
            long ofFloor = Math.max(sender.unlent, sender.latelyUnlent.at(nowUs));
            reserved += Math.max(ofFloor + granted, Math.min(told, most));
            floors += sender.part;
            owed += Math.max(sender.part + extra, granted);
        }
        withheldBytesPerS = Math.min(whole, Math.max(isBlind ? most : 0, reserved));
        isBusy = (double) (demandBytesPerS + floors) >= BUSY_PART * (double) whole;
        isOverdrawn = isBlind || owed > Math.max(whole, floors);
        share.limitContent(whole - withheldBytesPerS);
    }

    /** Brings the senders up to date with the directory, and returns the share. */
    private long survey(long nowUs) {
        Floors floors = share.floors();
        long whole = share.bytesPerS();
        double part = floors.partOf(whole);
        roomBytesPerS = (long) (MOST_PART * (double) Math.min(whole, share.lastingBytesPerS()));
        isBlind = false;
        for (Sender sender : senders.values()) {
            sender.part = 0;
            sender.runs.values().removeIf(run -> nowUs - run.heardUs > KEPT_US);
        }
        floors.bySender().forEach((id, floor) -> {
            Sender sender = senders.computeIfAbsent(id, _ -> new Sender());
            sender.part = (long) Math.ceil(part * (double) floor);
            roomBytesPerS -= sender.part;
            isBlind |= !sender.isKnown && nowUs - startedUs < KEPT_US;
        });
        senders.entrySet()
                .removeIf(each ->
                        each.getValue().runs.isEmpty() && !floors.bySender().containsKey(each.getKey()));
        return whole;
    }

    /** Where more is wanted than there is room for, each that wants any may have a part in proportion to its floor. */
    private long extraFor(Sender asker, Run asking, long nowUs) {
        long othersHave = 0;
        long othersWant = 0;
        double rivalParts = 0;
        for (Sender sender : senders.values()) {
            for (Run run : sender.runs.values()) {
                boolean isOther = !run.equals(asking);
                othersHave += isOther ? run.extra.at(nowUs) : 0;
                othersWant += isOther ? run.wantedExtra : 0;
                rivalParts += run.wantedExtra > 0 ? (double) sender.part : 0;
            }
        }
        long fair = (long) ((double) roomBytesPerS * (double) asker.part / Math.max(1, rivalParts));
        long most = Math.min(roomBytesPerS - othersHave, Math.max(fair, roomBytesPerS - othersWant));
        return Math.clamp(most, 0, asking.wantedExtra);
    }
}
