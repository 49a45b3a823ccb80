package hearthcast.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** The state that a group replicates. Its methods are called by one thread at a time, the apply thread. */
public interface StateMachine {
    /**
     * Applies a committed command, with the same effect on every replica. The buffer is valid during the call. An
     * exception means that the replicas may have diverged, and stops this one for good.
     */
    byte[] apply(ByteBuffer command);

    /** Freezes the current state. Commands wait meanwhile, so be quick. At most one snapshot is open at a time. */
    Snapshot capture();

    /** Replaces all state with a snapshot's. May happen more than once, but never while a snapshot is open. */
    void restore(InputStream in) throws IOException;

    /** A frozen state, written by another thread while commands go on being applied. */
    interface Snapshot {
        void writeTo(OutputStream out) throws IOException;

        /** Called once, whether or not the snapshot was written. */
        default void release() {}
    }
}
