package hearthcast.raft;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Appends the id that starts each command to a list, and answers with its place. A negative id is a bug. */
final class IdList implements StateMachine {
    private final List<Long> ids = new ArrayList<>();

    /** Runs when half of a snapshot has been written. */
    volatile Runnable midSnapshot = () -> {};

    static byte[] command(long id, int bytes) {
        return ByteBuffer.allocate(bytes).putLong(id).array();
    }

    static int place(byte[] result) {
        return ByteBuffer.wrap(result).getInt();
    }

    synchronized int size() {
        return ids.size();
    }

    synchronized List<Long> ids() {
        return List.copyOf(ids);
    }

    @Override
    public synchronized byte[] apply(ByteBuffer command) {
        long id = command.getLong();
        if (id < 0) {
            throw new IllegalArgumentException("negative id");
        }
        ids.add(id);
        return ByteBuffer.allocate(Integer.BYTES).putInt(ids.size() - 1).array();
    }

    @Override
    public Snapshot capture() {
        List<Long> frozen = ids();
        return stream -> {
            DataOutputStream out = new DataOutputStream(stream);
            for (int i = 0; i < frozen.size(); i++) {
                if (i == frozen.size() / 2) {
                    out.flush();
                    midSnapshot.run();
                }
                out.writeLong(frozen.get(i));
            }
        };
    }

    @Override
    public synchronized void restore(InputStream stream) throws IOException {
        ids.clear();
        for (ByteBuffer in = ByteBuffer.wrap(stream.readAllBytes()); in.hasRemaining(); ) {
            ids.add(in.getLong());
        }
    }
}
