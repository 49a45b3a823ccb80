package hearthcast.lab.record;

/** What a fault did to a home, where that changes what it owes or is owed. */
public enum FaultEffect {
    /** None of the others. A viewer has lost its requests. */
    OTHER,
    /** A viewer keeps its requests, and must end them once it runs again. */
    FROZEN,
    /** A box's disk has lost what was written to it during the fault's span. */
    OLD_DISK
}
