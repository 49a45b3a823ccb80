package hearthcast.core.cap;

import static hearthcast.core.cap.Quota.LOAN_US;
import static hearthcast.core.cap.Quota.MARGIN_US;
import static hearthcast.core.cap.Quota.TERM_US;
import static hearthcast.core.cap.SlidingBudget.SECOND_US;

import hearthcast.core.cap.Quota.Grant;
import hearthcast.core.cap.Quota.Request;
import hearthcast.protocol.Times;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What an origin withholds of its share for senders' {@link Quota}s: its part of each floor that is not lent to it, and what
 * it has granted. A grant gives a loan back first. The rest is <em>extra</em>, and extras leave room for every floor, since all
 * loans may end together.
 *
 * <p>Every sender asks every origin, so a request counts only its own sender again. Terms that end by themselves are noticed at the
 * next tick, which {@link Quota#MARGIN_US} allows for. One thread at a time may use an instance.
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

    /** Of a share, for all such shards together, as in 0.6.0. They may as well be dead. */
    private static final double MOST_GUESSED_PART = 0.5;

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
        Sums counted = Sums.ZERO;
    }

    /**
     * Over one sender, or all.
     *
     * @param guessed what silent shards of 0.6.0 may be sending, beyond {@code reserved}
     * @param rivalParts the floors' parts of the runs that want an extra
     */
    private record Sums(
            long reserved, long guessed, long owed, long extra, long wantedExtra, long rivalParts, int unknown) {
        static final Sums ZERO = new Sums(0, 0, 0, 0, 0, 0, 0);

        Sums replacing(Sums before, Sums after) {
            return new Sums(
                    reserved - before.reserved + after.reserved,
                    guessed - before.guessed + after.guessed,
                    owed - before.owed + after.owed,
                    extra - before.extra + after.extra,
                    wantedExtra - before.wantedExtra + after.wantedExtra,
                    rivalParts - before.rivalParts + after.rivalParts,
                    unknown - before.unknown + after.unknown);
        }
    }

    private final LongSupplier clockUs;
    private final long tokenOffset;
    private final long startedUs;
    private final Share share;
    private final Map<Long, Sender> senders = new HashMap<>();

    // As of the last survey.
    private long surveyedUs = Times.LONG_AGO;
    private Floors floors = Floors.NONE;
    private long wholeBytesPerS;
    private long floorsBytesPerS;

    private Sums sums = Sums.ZERO;
    private long demandBytesPerS;
    private boolean isBusy;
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
        if (nowUs - surveyedUs > Quota.TICK_US
                || share.bytesPerS() != wholeBytesPerS
                || !share.floors().equals(floors)) {
            survey(nowUs);
        }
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
            if (isBlind(nowUs)) {
                run.granted.add(request.held(), untilUs);
                run.extra.add(request.held(), untilUs);
            }
            sender.isKnown = true;
        }
        sender.toldBytesPerS = 0;
        long back = Math.min(request.wanted(), Math.min(request.lent(), sender.part));
        run.wantedExtra = request.wanted() - back;
        recount(sender, nowUs);
        long extra = isBlind(nowUs) ? 0 : extraFor(sender, run, nowUs);
        run.extra.add(extra, untilUs);
        run.granted.add(back + extra, untilUs);
        recount(sender, nowUs);
        limitContent(nowUs);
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

    /**
     * A shard of 0.6.0 has told of this origin's part of what it has lately sent. It holds no grant and has no use for a floor, and
     * neither has its successor for longer than a loan lasts.
     */
    public void onTold(long shard, long bytesPerS) {
        Sender sender = senders.get(shard);
        if (sender != null && sender.runs.isEmpty()) {
            sender.toldBytesPerS = bytesPerS;
            sender.toldUs = clockUs.getAsLong();
            sender.lent.add(sender.part, sender.toldUs + LOAN_US);
            sender.isKnown = true;
        }
    }

    /** How much content has lately been asked of it. */
    public void onDemand(long bytesPerS) {
        demandBytesPerS = bytesPerS;
    }

    /** Limits content. Call it every {@link Quota#TICK_US}, and when the share changes. */
    public void follow() {
        long nowUs = clockUs.getAsLong();
        survey(nowUs);
        limitContent(nowUs);
    }

    private void limitContent(long nowUs) {
        long whole = wholeBytesPerS;
        long reserved = sums.reserved + Math.min(sums.guessed, (long) (MOST_GUESSED_PART * (double) whole));
        withheldBytesPerS = Math.clamp(reserved, isBlind(nowUs) ? (long) (MOST_PART * (double) whole) : 0, whole);
        isBusy = (double) (demandBytesPerS + floorsBytesPerS) >= BUSY_PART * (double) whole;
        isOverdrawn = isBlind(nowUs) || sums.owed > Math.max(whole, floorsBytesPerS);
        share.limitContent(whole - withheldBytesPerS);
    }

    /** Whether a sender may hold grants of an earlier start that this one knows nothing of. */
    private boolean isBlind(long nowUs) {
        return sums.unknown > 0 && nowUs - startedUs < KEPT_US;
    }

    /** Brings all senders up to date with the directory and the time. */
    private void survey(long nowUs) {
        surveyedUs = nowUs;
        floors = share.floors();
        wholeBytesPerS = share.bytesPerS();
        floorsBytesPerS = 0;
        double part = floors.partOf(wholeBytesPerS);
        floors.bySender().keySet().forEach(id -> senders.computeIfAbsent(id, _ -> new Sender()));
        sums = Sums.ZERO;
        senders.entrySet().removeIf(each -> {
            Sender sender = each.getValue();
            Long floor = floors.bySender().get(each.getKey());
            sender.runs.values().removeIf(run -> nowUs - run.heardUs > KEPT_US);
            if (floor == null && sender.runs.isEmpty()) {
                return true;
            }
            sender.part = floor == null ? 0 : (long) Math.ceil(part * (double) floor);
            floorsBytesPerS += sender.part;
            sender.counted = Sums.ZERO;
            recount(sender, nowUs);
            return false;
        });
    }

    private void recount(Sender sender, long nowUs) {
        long granted = 0;
        long extra = 0;
        long wantedExtra = 0;
        long rivalParts = 0;
        for (Run run : sender.runs.values()) {
            granted += run.granted.at(nowUs);
            extra += run.extra.at(nowUs);
            wantedExtra += run.wantedExtra;
            rivalParts += run.wantedExtra > 0 ? sender.part : 0;
        }
        sender.latelyUnlent.add(sender.unlent, nowUs + SECOND_US);
        sender.unlent = Math.max(0, sender.part - sender.lent.at(nowUs));
        boolean isSilent = nowUs - sender.toldUs > TERM_US;
        long reserved = Math.max(
                Math.max(sender.unlent, sender.latelyUnlent.at(nowUs)) + granted, isSilent ? 0 : sender.toldBytesPerS);
        Sums counted = new Sums(
                reserved,
                isSilent ? Math.max(0, CUT_OFF_FACTOR * sender.toldBytesPerS - reserved) : 0,
                Math.max(sender.part + extra, granted),
                extra,
                wantedExtra,
                rivalParts,
                sender.isKnown ? 0 : 1);
        sums = sums.replacing(sender.counted, counted);
        sender.counted = counted;
    }

    /** Where more is wanted than there is room for, each that wants any may have a part in proportion to its floor. */
    private long extraFor(Sender asker, Run asking, long nowUs) {
        long room = (long) (MOST_PART * (double) Math.min(wholeBytesPerS, share.lastingBytesPerS())) - floorsBytesPerS;
        long othersHave = sums.extra - asking.extra.at(nowUs);
        long othersWant = sums.wantedExtra - asking.wantedExtra;
        long fair = (long) ((double) room * (double) asker.part / (double) Math.max(1, sums.rivalParts));
        return Math.clamp(Math.min(room - othersHave, Math.max(fair, room - othersWant)), 0, asking.wantedExtra);
    }
}
