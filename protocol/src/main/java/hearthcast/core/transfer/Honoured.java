package hearthcast.core.transfer;

import hearthcast.core.auth.Ticket;

/** A lease that a source has taken up. Its upload ends once: when the holder is done, or when it is cut off. */
public class Honoured implements Source.Upload {
    private final Ticket ticket;
    private final Runnable dropConnection;
    private boolean ended;

    public Honoured(Ticket ticket, Runnable dropConnection) {
        this.ticket = ticket;
        this.dropConnection = dropConnection;
    }

    public final Ticket ticket() {
        return ticket;
    }

    public final boolean hasEnded() {
        return ended;
    }

    @Override
    public final void end(int provenBytes, long proof) {
        if (finish()) {
            onProof(provenBytes, proof);
        }
    }

    /** Returns false if the upload had ended already. */
    public final boolean cutOff() {
        if (!finish()) {
            return false;
        }
        dropConnection.run();
        return true;
    }

    /** Called once, however the upload ends. */
    protected void onEnd() {}

    /** Called after {@link #onEnd}, unless the upload was cut off. */
    protected void onProof(int provenBytes, long proof) {}

    private boolean finish() {
        if (ended) {
            return false;
        }
        ended = true;
        onEnd();
        return true;
    }
}
