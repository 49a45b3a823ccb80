package hearthcast.client.cluster;

import java.util.Locale;

/** The kinds of server. */
public enum Role {
    CONTROL,
    ORIGIN,
    LEDGER,
    SCHEDULER;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isReplicated() {
        return this == CONTROL || this == LEDGER;
    }
}
