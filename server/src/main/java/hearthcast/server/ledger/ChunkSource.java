package hearthcast.server.ledger;

import hearthcast.core.ledger.Records;
import java.io.IOException;

/** One group's accounts, a few at a time: from a running replica, or from a file. */
interface ChunkSource {
    interface Use {
        void accept(Records chunk) throws IOException;
    }

    void forEachChunk(Use use) throws IOException;
}
