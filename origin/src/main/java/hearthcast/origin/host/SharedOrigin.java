package hearthcast.origin.host;

import hearthcast.core.origin.Origin;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Source;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The origin's core behind a lock, so that the loops which serve connections can call it. A call takes about a
 * microsecond, and handing it to another thread would take ten.
 */
final class SharedOrigin implements Node, Source {
    private final Origin core;

    SharedOrigin(Origin core) {
        this.core = core;
    }

    /** Call on the core's own loop if the task may send. */
    synchronized void with(Consumer<Origin> task) {
        task.accept(core);
    }

    @Override
    public synchronized void onDatagram(DirectBuffer datagram, int length, long from) {
        core.onDatagram(datagram, length, from);
    }

    @Override
    public synchronized void onWake() {
        core.onWake();
    }

    @Override
    public synchronized @Nullable Secret secret(Ticket presented) {
        return core.secret(presented);
    }

    @Override
    public synchronized int level(Ticket presented) {
        return core.level(presented);
    }

    @Override
    public synchronized @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        Upload upload = core.open(ticket, first, end, cutOff);
        if (upload == null || upload.equals(Upload.MISSING)) {
            return upload;
        }
        return new Upload() {
            @Override
            public void end(Proof proof) {
                with(_ -> upload.end(proof));
            }

            @Override
            public void onMissing() {
                with(_ -> upload.onMissing());
            }

            @Override
            public int level() {
                return upload.level();
            }
        };
    }
}
