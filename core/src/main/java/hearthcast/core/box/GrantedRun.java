package hearthcast.core.box;

import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Key;
import hearthcast.core.reach.Punching;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.HomeLink;
import hearthcast.wire.Progress;
import hearthcast.wire.RequestDecoder;
import hearthcast.wire.StatusEncoder;

/** A grant that the box has heard of: the way to its holder, and the holder's latest request. */
final class GrantedRun {
    /** With the answer, four boxes' punches stay within three times the ask, as QUIC requires (RFC 9000, 8.1). */
    private static final int PUNCHES = 3;

    final Grant grant;
    final Key key;
    long address;
    int request = -1;
    long segment;
    int chunks;
    long dueUs;

    /** When the holder or the shard was last heard about this run. */
    long heardUs;

    boolean waiting;
    int leases;

    private final HomeLink link;
    private long alternate;
    private long stampUs = Long.MIN_VALUE;
    private int punches = PUNCHES;
    private long punchUs;

    GrantedRun(HomeLink link, Grant grant, Key key) {
        this.link = link;
        this.grant = grant;
        this.key = key;
        this.heardUs = link.nowUs();
    }

    long endUs() {
        return grant.startByUs() + grant.lifeUs();
    }

    /** Starts punching. These few small datagrams are all that an address gets before it has sent a request. */
    void introduce(long holder, long otherwise) {
        address = holder;
        alternate = otherwise;
        punches = 0;
        punch(true);
        punchUs = link.nowUs() + Punching.OPENING_US;
    }

    /** Returns when it next has to punch. */
    long onWake(long nowUs) {
        if (punches < PUNCHES && nowUs >= punchUs) {
            punch(false);
            punchUs = nowUs + (Punching.OPENING_US << (2 + 2 * punches++));
        }
        return punches < PUNCHES ? punchUs : Long.MAX_VALUE;
    }

    /** Returns false for a request that is older than one seen before, or a copy of it. */
    boolean accept(RequestDecoder message, long from) {
        if (message.number() < request || (message.number() == request && message.stampUs() <= stampUs)) {
            return false;
        }
        address = from;
        punches = PUNCHES;
        stampUs = message.stampUs();
        heardUs = link.nowUs();
        if (message.number() > request) {
            request = message.number();
            segment = message.segment();
            boolean isRange = message.first() < message.end() && message.end() <= Chunks.COUNT;
            chunks = isRange ? Chunks.mask(message.first(), message.end()) : 0;
            waiting = isRange;
        }
        dueUs = heardUs + Math.max(0, message.dueUs());
        return true;
    }

    void tell(Progress progress, long waitUs) {
        link.sendToPeer(address, grant.holder(), key, status(progress, waitUs), false);
    }

    /** The time left is counted from the same instant as the time held, so that their sum never passes the lease's end. */
    void tell(Lease lease) {
        long now = link.nowUs();
        StatusEncoder status = status(Progress.LEASED, lease.ticket.expiresUs() - now)
                .heldUs(Math.clamp(
                        Math.min(now, lease.ticket.expiresUs()) - heardUs, Integer.MIN_VALUE, Integer.MAX_VALUE))
                .number(lease.request)
                .lease(lease.ticket.number())
                .expiresUs(lease.ticket.expiresUs())
                .seal(lease.ticket.seal());
        link.sendToPeer(lease.address, grant.holder(), key, status, false);
    }

    private void punch(boolean near) {
        link.sendToPeer(address, grant.holder(), key, status(Progress.READY, 0), near);
        if (alternate != 0) {
            link.sendToPeer(alternate, grant.holder(), key, status(Progress.READY, 0), near);
        }
    }

    private StatusEncoder status(Progress progress, long waitUs) {
        return link.begin(new StatusEncoder())
                .box(grant.box())
                .term(grant.term())
                .grant(grant.number())
                .number(request)
                .progress(progress)
                .stampUs(stampUs)
                .heldUs(Math.clamp(link.nowUs() - heardUs, 0, Integer.MAX_VALUE))
                .waitUs(Math.clamp(waitUs, 0, Integer.MAX_VALUE))
                .lease(0)
                .expiresUs(0)
                .seal(0);
    }
}
