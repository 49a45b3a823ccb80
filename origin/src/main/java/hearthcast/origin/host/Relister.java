package hearthcast.origin.host;

import hearthcast.client.index.TitleIndex;
import hearthcast.origin.source.SourceAccess;
import java.io.IOException;

/** Reads an in-place title's manifests again, as its publisher did. Every call blocks. */
public interface Relister {
    Relister NONE = (_, _, _) -> {
        throw new IOException("this origin reads no manifests");
    };

    /** Where the source now says that the title's segments are. Thread-safe. */
    interface Relisted {
        /** Whatever is there, which may be other bytes than were published. */
        byte[] read(long key) throws IOException;

        int segments();
    }

    Relisted list(int title, TitleIndex index, SourceAccess access) throws IOException;
}
