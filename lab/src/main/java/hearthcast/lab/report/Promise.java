package hearthcast.lab.report;

import hearthcast.lab.record.RunFacts;

/** The five promises. */
public enum Promise {
    VERIFIED("A client plays a segment only if it matches the manifest hash."),
    DEADLINE("Every request ends with a verified segment or a refusal before its deadline."),
    SLOTS("Granted leases never exceed a box's advertised upload slots."),
    CREDIT("Each acknowledged receipt is credited exactly once."),
    CAP("Central egress stays under the cap in every second.");

    private final String wording;

    Promise(String wording) {
        this.wording = wording;
    }

    /** A policy without leases has no slots to overbook and no receipts to lose. */
    boolean appliesTo(RunFacts run) {
        return run.leased() || (this != SLOTS && this != CREDIT);
    }

    public String wording() {
        return wording;
    }
}
