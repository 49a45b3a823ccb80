package hearthcast.protocol.transfer;

/** How one home fetches segments. Listeners are called on the home's thread, never from within a call to the transport. */
public interface Transport {
    /** Starts an empty assembly. An abandoned one needs no closing beyond that of its transfers. */
    Assembly assemble(long segment);
}
