package hearthcast.net.seal;

/** A holder's salts for its transfers from one source. Each is random and used once, but drawn a transfer ahead. */
public final class Salts {
    private long next = Keys.newSalt();

    long peek() {
        return next;
    }

    long take() {
        long taken = next;
        next = Keys.newSalt();
        return taken;
    }
}
