package hearthcast.server.control;

import hearthcast.common.io.Sha256;
import hearthcast.server.isp.IspPieces;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Control's pieces of the table of ISPs that is in force, and of any on its way in. The apply thread writes, and any may read. */
final class IspStore {
    /** Room for two of the largest tables, beyond which loads that were cut short are dropped. */
    private static final int MOST_PIECES = 256;

    private volatile Map<String, byte[]> pieces = Map.of();

    /** By hash. Immutable. */
    Map<String, byte[]> pieces() {
        return pieces;
    }

    void restore(Map<String, byte[]> stored) {
        pieces = Map.copyOf(stored);
    }

    void stage(byte[] piece, List<String> inForce) {
        CatalogRules.require(piece.length <= IspPieces.MAX_BYTES, "the piece is too large");
        if (pieces.size() >= MOST_PIECES) {
            keepOnly(inForce);
        }
        Map<String, byte[]> more = new HashMap<>(pieces);
        more.put(Sha256.hex(piece), piece);
        restore(more);
    }

    /** Refuses a table that is not all here, and otherwise drops the others. */
    void use(List<String> hashes) {
        CatalogRules.require(lacking(hashes).isEmpty(), "another table of ISPs was loaded meanwhile; run this again");
        keepOnly(hashes);
    }

    List<String> lacking(List<String> hashes) {
        return hashes.stream().filter(hash -> !pieces.containsKey(hash)).toList();
    }

    void checkReadable(List<String> hashes) throws IOException {
        Map<String, byte[]> now = pieces;
        if (!now.keySet().containsAll(hashes)) {
            throw new IOException("control lacks the table of ISPs");
        }
        var _ = IspPieces.unpack(hashes.stream().map(now::get).toList());
    }

    private void keepOnly(List<String> hashes) {
        Map<String, byte[]> kept = new HashMap<>(pieces);
        kept.keySet().retainAll(hashes);
        restore(kept);
    }
}
