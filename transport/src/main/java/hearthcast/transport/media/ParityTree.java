package hearthcast.transport.media;

import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A segment's parity, under a Merkle tree whose root the publisher signs. Each piece ends with its path, so it can be verified
 * alone, and whoever has the segment can make any piece. Origins therefore store and send no parity.
 *
 * <p>The depth is fixed, and a piece's number gives its path's turns, so no node can pass for a leaf or for its sibling.
 */
final class ParityTree {
    private static final int LEAVES = Pieces.COUNT - Chunks.COUNT;

    private final byte[][] leaves = new byte[LEAVES][];

    /** The root is node 1, and node n has the children 2n and 2n + 1. */
    private final byte[][] nodes = new byte[2 * LEAVES][];

    /** Keeps the bytes of only these pieces, since a box has little memory. */
    private ParityTree(byte[] content, long kept) {
        for (int row = 0; row < Pieces.ROWS; row++) {
            byte[][] parity = ErasureCode.encode(content, row);
            for (int place = 0; place < parity.length; place++) {
                int leaf = ErasureCode.piece(row, place);
                nodes[LEAVES + leaf] = Manifest.sha256(parity[place], 0, parity[place].length);
                if ((kept >>> (Chunks.COUNT + leaf) & 1) != 0) {
                    leaves[leaf] = parity[place];
                }
            }
        }
        for (int node = LEAVES - 1; node > 0; node--) {
            nodes[node] = parent(nodes[2 * node], nodes[2 * node + 1]);
        }
    }

    static byte[] root(byte[] content) {
        return new ParityTree(content, 0).nodes[1];
    }

    /** These pieces of parity, one after the other, each with its proof. */
    static byte[] pieces(byte[] content, int first, int end) {
        ParityTree tree = new ParityTree(content, Pieces.mask(first, end));
        ByteBuffer out = ByteBuffer.allocate((end - first) * Pieces.parityBytes(content.length));
        for (int leaf = first - Chunks.COUNT; leaf < end - Chunks.COUNT; leaf++) {
            out.put(tree.leaves[leaf]);
            for (int node = LEAVES + leaf; node > 1; node /= 2) {
                out.put(tree.nodes[node ^ 1], 0, Manifest.HASH_BYTES);
            }
        }
        return out.array();
    }

    /** The root that these bytes lead to, if they are this piece and its proof. */
    static byte[] rootOf(int piece, byte[] bytes, int from, int length) {
        int at = from + length - Pieces.PROOF_BYTES;
        byte[] hash = Manifest.sha256(bytes, from, at - from);
        for (int node = LEAVES + piece - Chunks.COUNT; node > 1; node /= 2, at += Manifest.HASH_BYTES) {
            byte[] sibling = Arrays.copyOfRange(bytes, at, at + Manifest.HASH_BYTES);
            hash = node % 2 == 0 ? parent(hash, sibling) : parent(sibling, hash);
        }
        return hash;
    }

    private static byte[] parent(byte[] left, byte[] right) {
        byte[] both = ByteBuffer.allocate(2 * Manifest.HASH_BYTES)
                .put(left, 0, Manifest.HASH_BYTES)
                .put(right, 0, Manifest.HASH_BYTES)
                .array();
        return Manifest.sha256(both, 0, both.length);
    }
}
