package hearthcast.lab.record;

import hearthcast.core.viewer.Refusal;

/**
 * Takes the rows of a record. One thread owns an instance, and a run may have any number.
 *
 * <p>Times are true microseconds since the start. Bytes are those that really moved: a recorder undoes the shrinking.
 * A region is an index into {@link RunFacts#regions}. A lease is named by its box, term and number.
 */
public interface Recorder extends AutoCloseable {
    /** The most by which this host's clock may be off. */
    void clock(String host, long errorUs);

    void box(long box, int region, String boxClass);

    void home(long home, String nat, boolean ipv6);

    /** The number of slots that the box advertises from now on. */
    void slots(long box, long atUs, int slots);

    /** The publisher's hash. Call it just before each {@link #played}; repeats cost little. */
    void manifest(int title, int segment, int kbps, byte[] sha256);

    /** An event hit a process or home. A viewer named here need not end the requests that the fault overlaps. */
    default void fault(int event, String node, long fromUs, long untilUs) {
        fault(event, node, fromUs, untilUs, FaultEffect.OTHER);
    }

    void fault(int event, String node, long fromUs, long untilUs, FaultEffect effect);

    void ask(long request, long viewer, int region, int title, int segment, int kbps, long atUs, long deadlineUs);

    /** The hash is the harness's own, of the bytes handed to the player. */
    void played(long request, long atUs, int kbps, byte[] sha256);

    void refused(long request, long atUs, Refusal reason);

    /** A lease that has ended for its holder. {@link LeaseLog} works out when. */
    void lease(long box, long term, int number, long holder, long fromUs, long untilUs);

    /** The box ended this lease's upload and will honour the lease no more. */
    void spent(long box, long term, int number, long atUs);

    /** Only files keep this, for checks from outside. */
    default void carried(long box, long term, int number, LeaseBytes count, long bytes, long atUs) {}

    void receipt(long box, long term, int number, long bytes, ReceiptState state, long atUs);

    void proof(long box, long term, int number, ProofStep step, long bytes, long atUs);

    /** A box's final balance. */
    void ledger(long box, long receipts, long bytes);

    /** The origin is about to send these bytes. */
    void egress(long atUs, long bytes);

    void count(Measure measure, int region, long atUs, long amount);

    /** A duration, filed under the time when it began. */
    void timing(Timing timing, long atUs, long durationUs);

    /** Something to mark on the plots. */
    void event(String label, long fromUs, long untilUs);

    /** Something in the scenario that the run could not do as written. */
    void notApplied(String text);

    @Override
    void close();
}
