package hearthcast.ledger;

import hearthcast.core.auth.Keyring;
import hearthcast.directory.Keys;
import java.util.function.Supplier;

/** The keyring by which receipts are judged, made anew only when the directory's keys are. Thread-safe. */
final class ReceiptKeys implements Supplier<Keyring> {
    private record Made(Keys from, Keyring keyring) {
        Made(Keys from) {
            this(from, from.receiptKeyring());
        }
    }

    private final Supplier<Keys> directory;
    private volatile Made made;

    ReceiptKeys(Supplier<Keys> directory) {
        this.directory = directory;
        this.made = new Made(directory.get());
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // called for every datagram
    public Keyring get() {
        Keys now = directory.get();
        Made last = made;
        if (last.from() != now) {
            last = new Made(now);
            made = last;
        }
        return last.keyring();
    }
}
