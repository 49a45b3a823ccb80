package hearthcast.core.scheduler;

import hearthcast.core.Tuning;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Ticket;
import hearthcast.core.auth.Worth;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.wire.AnswerEncoder;

/** Writes one answer at a time, taking a slot for each lease in it and signing the lease for box and ledger. */
final class Answers {
    private final Context context;
    private final Slots slots;
    private final Central central;
    private final Mac mac = new Mac();
    private final AnswerEncoder answer = new AnswerEncoder();
    private AnswerEncoder.GrantsEncoder grants;
    private Wish wish = new Wish();
    private long segment;

    Answers(Context context, Slots slots, Central central) {
        this.context = context;
        this.slots = slots;
        this.central = central;
        this.grants = context.link.begin(answer).grantsCount(0);
    }

    /** Starts an answer that will have exactly this many grants. Flags and hints may be set on the result. */
    AnswerEncoder begin(Wish to, int track, int count) {
        wish = to;
        segment = SegmentKey.onTrack(to.segment, track);
        context.link
                .begin(answer)
                .number(to.number)
                .track((short) track)
                .retryUs(0)
                .liveEdge(-1)
                .flags()
                .clear();
        grants = answer.grantsCount(count);
        return answer;
    }

    /** The box must have a free slot, and a term that has not ended. */
    void grant(Lender box, int chunks) {
        float bytesPerS = box.nextBytesPerS();
        long endUs = Math.min(context.nowUs + wish.leaseUs, box.termEndUs);
        int number = slots.lease(box, wish.home, endUs);
        context.count(ShardCounter.LEASES);
        long expiresUs = box.boxClockUs + Tuning.discountDrift(endUs - box.heardUs);
        write(box.id, box.epoch, box.term, number, expiresUs, chunks)
                .address(box.address)
                .durationUs((int) (endUs - wish.readUs))
                .bytesPerS(bytesPerS);
    }

    /** The caller has checked {@link Central#allows}. */
    void grantCentral(int chunks, double bytes) {
        Central.Share share = central.take(wish.home, bytes);
        long endUs = context.nowUs + wish.leaseUs;
        context.count(ShardCounter.LEASES_CENTRAL);
        write(HomeId.ORIGIN, wish.epoch, share.term, central.nextNumber(), share.originTimeUs(endUs), chunks)
                .address(share.address)
                .durationUs((int) (endUs - wish.readUs))
                .bytesPerS(0);
    }

    /** Answers the datagram being handled. */
    void reply() {
        context.link.reply(answer);
    }

    /** Answers an ask that was parked. */
    void send() {
        context.link.send(wish.address, wish.home, wish.epoch, answer);
    }

    /** Under an epoch that has just been retired the lease is worthless, and its slot frees itself. */
    private AnswerEncoder.GrantsEncoder write(
            long box, int boxEpoch, long term, int number, long expiresUs, int chunks) {
        long mint = mac.useMasterKey(context.link.keyring(), wish.epoch) ? mint(box, term, number, chunks) : 0;
        long seal = mac.useHomeKey(context.link.keyring(), boxEpoch, box)
                ? mac.seal(term, number, wish.home, segment, expiresUs, Ticket.terms(chunks, wish.epoch), mint)
                : 0;
        return grants.next()
                .box(box)
                .term(term)
                .number(number)
                .expiresUs(expiresUs)
                .chunks((short) chunks)
                .mint(mint)
                .seal(seal);
    }

    private long mint(long box, long term, int number, int chunks) {
        Track track = context.catalog().track(segment);
        return track == null || track.largestBytes() <= 0
                ? mac.mintWithoutWorth(box, term, number, wish.home)
                : mac.mint(box, term, number, wish.home, Worth.of(track.largestBytes(), chunks));
    }
}
