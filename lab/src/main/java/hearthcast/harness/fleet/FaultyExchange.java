package hearthcast.harness.fleet;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Chunks;
import hearthcast.harness.world.UploadFault;
import hearthcast.net.Exchange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One upload as the world lets it happen: it may stall, close early or change a byte, and its box may freeze or go. */
final class FaultyExchange implements Exchange {
    /** To the pacer, a stalled upload looks like one whose reader has stopped, so it takes no share of the uplink. */
    private static final long STALLED_BACKLOG_BYTES = Integer.MAX_VALUE;

    private final Exchange real;
    private final Session session;
    private final UploadFault.Kind kind;
    private final int faultAt;
    private boolean pastHead;
    private @Nullable Closed listener;
    private boolean silent;

    FaultyExchange(Exchange real, Session session, UploadFault fault, int segmentBytes) {
        this.real = real;
        this.session = session;
        this.kind = fault.kind();
        int from = Chunks.offset(segmentBytes, real.first());
        faultAt = from + (int) (fault.point() * (Chunks.offset(segmentBytes, real.end()) - from));
    }

    @Override
    public Ticket ticket() {
        return real.ticket();
    }

    @Override
    public int first() {
        return real.first();
    }

    @Override
    public int end() {
        return real.end();
    }

    /** The first array is the response's head; content then comes as slices of the whole segment. */
    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (silent || session.isOver()) {
            return;
        }
        boolean hit = pastHead && offset <= faultAt && faultAt < offset + length;
        pastHead |= offset + length == bytes.length;
        switch (hit ? kind : UploadFault.Kind.NONE) {
            case NONE -> real.send(bytes, offset, length);
            case CORRUPT -> {
                byte[] changed = Arrays.copyOfRange(bytes, offset, offset + length);
                changed[faultAt - offset] ^= 1;
                real.send(changed, 0, length);
            }
            case STALL -> fallSilent(bytes, offset);
            case TRUNCATE -> {
                fallSilent(bytes, offset);
                // A reset straight away would discard what the holder has not read yet.
                session.lane().timers().after(Session.UPLINK_TICK_US / 10, this::truncate);
            }
        }
    }

    private void fallSilent(byte[] content, int offset) {
        real.send(content, offset, faultAt - offset);
        silent = true;
    }

    private void truncate() {
        if (!session.isOver()) {
            real.reset();
            closed(0, 0);
        }
    }

    @Override
    public long unsentBytes() {
        return silent ? STALLED_BACKLOG_BYTES : real.unsentBytes();
    }

    /** A stalled upload stays silent even when its lease runs out, and so does a box that is gone. */
    @Override
    public void reset() {
        listener = null;
        if (!session.isOver() && !(silent && kind == UploadFault.Kind.STALL)) {
            real.reset();
        }
    }

    @Override
    public void onClosed(Closed told) {
        listener = told;
        real.onClosed(this::closed);
    }

    private void closed(int provenBytes, long proof) {
        session.whenThawed(() -> {
            Closed told = listener;
            listener = null;
            if (told != null) {
                told.closed(provenBytes, proof);
            }
        });
    }
}
