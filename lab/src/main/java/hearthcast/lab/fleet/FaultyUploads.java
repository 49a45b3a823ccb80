package hearthcast.lab.fleet;

import hearthcast.lab.record.LeaseBytes;
import hearthcast.lab.world.UploadFault;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Source;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import java.io.Reader;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One box's uploads as the world lets them happen: each may stall, close early or change a byte. */
final class FaultyUploads implements Source, SegmentStore {
    private final HomeSession session;
    private final SegmentStore store;

    /** That of the last ticket shown, which is the one whose reader is asked for next. */
    private UploadFault fault = UploadFault.NONE;

    private @Nullable Ticket shown;

    /** @param store must read a whole range at once */
    FaultyUploads(HomeSession session, SegmentStore store) {
        this.session = session;
        this.store = store;
    }

    @Override
    public void measureQueue(LongConsumer queueUs) {
        session.core().measureQueue(queueUs);
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        show(presented);
        return session.core().secret(presented);
    }

    /** A stalled upload stays silent even when it is cut off. */
    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        show(ticket);
        Upload upload = session.core()
                .open(ticket, first, end, fault.kind() == UploadFault.Kind.STALL ? session.silently(cutOff) : cutOff);
        return upload == null ? null : proof -> session.whenRunning(() -> upload.end(proof));
    }

    @Override
    public void read(long segment, Consumer<@Nullable Segment> done) {
        store.read(segment, done);
    }

    @Override
    public Reader reader(long segment, int first, int end) {
        Reader real = store.reader(segment, first, end);
        return fault.kind() == UploadFault.Kind.NONE ? real : new Faulty(real, first, fault);
    }

    private void show(Ticket ticket) {
        shown = ticket;
        fault = session.lane().world().uploadFault(session.home(), ticket.mint() + ticket.number());
    }

    private final class Faulty implements Reader {
        private final Reader real;
        private final int first;
        private final UploadFault fault;
        private final Ticket ticket = Objects.requireNonNull(shown);
        private volatile int goodBytes = -1;

        Faulty(Reader real, int first, UploadFault fault) {
            this.real = real;
            this.first = first;
            this.fault = fault;
        }

        @Override
        public void next(Consumer<@Nullable Stretch> done) {
            if (goodBytes < 0) {
                real.next(whole -> done.accept(whole == null ? null : spoil(whole)));
            } else if (fault.kind() == UploadFault.Kind.TRUNCATE) {
                session.lane().timers().after(session.sendingTakesUs(goodBytes), () -> done.accept(null));
            }
        }

        private Stretch spoil(Stretch whole) {
            goodBytes = (int) (fault.point() * whole.length());
            session.lane().loop().execute(() -> session.lane().carried(ticket, LeaseBytes.SOUND, goodBytes));
            if (fault.kind() != UploadFault.Kind.CORRUPT) {
                return new Stretch(
                        whole.manifest(), whole.segmentBytes(), first, whole.bytes(), whole.offset(), goodBytes);
            }
            byte[] changed = Arrays.copyOfRange(whole.bytes(), whole.offset(), whole.offset() + whole.length() + 1);
            changed[goodBytes] ^= 1;
            return new Stretch(whole.manifest(), whole.segmentBytes(), whole.end(), changed, 0, whole.length());
        }
    }
}
