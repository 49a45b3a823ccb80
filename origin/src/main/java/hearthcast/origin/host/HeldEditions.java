package hearthcast.origin.host;

import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.SegmentFiles;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which edition an origin's disk holds under a title id, and deletes one whose id a restore has given out again. It
 * goes by the manifests themselves, since a note beside them could be lost or restored apart. Every call blocks, and the
 * caller lets only one thread at a time at a title.
 */
record HeldEditions(SegmentFiles files, LinkFiles links, Verifier verifier) {
    /** Judges by the lowest key. Rot must not pass for another edition, so that has to be signed. */
    boolean holdsOtherThan(int title, Nonce wanted) throws IOException {
        for (int track : files.tracks(title)) {
            for (int sequence : files.sequences(title, track)) {
                long key = SegmentKey.of(title, track, sequence);
                Manifest claim = files.claim(key);
                if (claim != null) {
                    return !claim.nonce().equals(wanted) && isSigned(files.manifest(key), key);
                }
            }
        }
        for (long block : links.blocks(title)) {
            Map.Entry<Long, SourceLink> first = links.readBlock(block).firstEntry();
            if (first != null) {
                SourceLink link = first.getValue();
                return !link.claim().nonce().equals(wanted) && isSigned(link.manifest(), link.key());
            }
        }
        return false;
    }

    /** The lowest key goes last, so that what a crash leaves is found again. */
    void deleteOtherThan(int title, Nonce wanted) throws IOException {
        links.deleteUnless(title, link -> link.claim().nonce().equals(wanted));
        for (int track : files.tracks(title).reversed()) {
            for (int sequence : files.sequences(title, track).reversed()) {
                long key = SegmentKey.of(title, track, sequence);
                Manifest claim = files.claim(key);
                if (claim == null || !claim.nonce().equals(wanted)) {
                    files.delete(key);
                }
            }
        }
    }

    private boolean isSigned(byte @Nullable [] signed, long key) {
        return signed != null && (verifier.verify(signed, key) != null || verifier.isOfOtherEdition(signed, key));
    }
}
