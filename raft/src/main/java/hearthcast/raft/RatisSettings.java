package hearthcast.raft;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where this package departs from Ratis's defaults. Every entry is flushed before it is acknowledged, as by default. */
final class RatisSettings {
    static final int MAX_IN_FLIGHT_COMMANDS = 4_096;
    static final long MAX_IN_FLIGHT_BYTES = 64L << 20;

    /** Long enough to ride out a collection or a busy scheduler on two cores. */
    private static final int ELECTION_MIN_MS = 400;

    private static final int ELECTION_MAX_MS = 800;
    private static final int ENTRY_BYTES = Replica.MAX_COMMAND_BYTES + 1_024;

    private RatisSettings() {}

    static RaftProperties of(DataDir dir) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisPlug.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(dir.ratisRoot().toFile()));

        Rpc.setTimeoutMin(properties, millis(ELECTION_MIN_MS));
        Rpc.setTimeoutMax(properties, millis(ELECTION_MAX_MS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(2 * ELECTION_MAX_MS));
        // By default a server closes itself for good after a pause of a minute.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
        // Commands are never retried under the same call id, so the cache only costs memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1_000));

        // Session enforces the limits on commands in flight. Ratis's are kept out of the way, since a full log queue
        // blocks.
        RaftServerConfigKeys.Write.setElementLimit(properties, 2 * MAX_IN_FLIGHT_COMMANDS);
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf(1L << 33));
        Log.setQueueElementLimit(properties, 4 * MAX_IN_FLIGHT_COMMANDS);
        Log.setQueueByteLimit(properties, SizeInBytes.valueOf(2 * MAX_IN_FLIGHT_BYTES));
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(ENTRY_BYTES));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(ENTRY_BYTES + 8));

        // Recording each commit as an entry of its own would cost a second fsync.
        Log.setLogMetadataEnabled(properties, false);
        // Session takes appends one at a time.
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.setForceSyncNum(properties, MAX_IN_FLIGHT_COMMANDS);
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(256 << 10));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(16 << 20));
        Log.setPurgeGap(properties, 1);
        return properties;
    }

    private static TimeDuration millis(int ms) {
        return TimeDuration.valueOf(ms, TimeUnit.MILLISECONDS);
    }
}
