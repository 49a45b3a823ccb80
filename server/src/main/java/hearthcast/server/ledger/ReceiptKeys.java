package hearthcast.server.ledger;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.protocol.auth.Keyring;
import java.util.function.Supplier;

/** The keyring by which receipts are judged, made anew only when the directory's keys are. Thread-safe. */
final class ReceiptKeys implements Supplier<Keyring> {
    private record Made(AdmissionKeys from, Keyring keyring) {
        Made(AdmissionKeys from) {
            this(from, from.receiptKeyring());
        }
    }

    private final Supplier<AdmissionKeys> directory;
    private volatile Made made;

    ReceiptKeys(Supplier<AdmissionKeys> directory) {
        this.directory = directory;
        this.made = new Made(directory.get());
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // called for every datagram
    public Keyring get() {
        AdmissionKeys now = directory.get();
        Made last = made;
        if (last.from() != now) {
            last = new Made(now);
            made = last;
        }
        return last.keyring();
    }
}
