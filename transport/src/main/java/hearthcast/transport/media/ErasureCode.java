package hearthcast.transport.media;

import static java.util.Objects.requireNonNull;

import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.ozone.erasurecode.rawcoder.util.GF256;
import org.apache.ozone.erasurecode.rawcoder.util.RSUtil;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic of {@link Pieces}: a systematic Cauchy code over GF(256), as in ISA-L. Chunks differ in size by a byte, so
 * each counts as filled up with a zero to the longest. Thread-safe.
 */
final class ErasureCode {
    private static final int DATA = Pieces.ENOUGH;

    /** Line n gives a row's nth piece from its chunks. Publishers have signed what comes of it, so it can never change. */
    private static final byte[] MATRIX = new byte[2 * DATA * DATA];

    /** The library keeps so many bytes of table for each coefficient. */
    private static final int TABLE_BYTES = 32;

    static {
        RSUtil.genCauchyMatrix(MATRIX, 2 * DATA, DATA);
    }

    private ErasureCode() {}

    /** The parity of one row, in the order of its pieces and without proofs. */
    static byte[][] encode(byte[] content, int row) {
        byte[][] chunks = new byte[DATA][];
        Arrays.setAll(chunks, place -> padded(content, piece(row, place)));
        return multiply(Arrays.copyOfRange(MATRIX, DATA * DATA, MATRIX.length), chunks, paddedBytes(content));
    }

    /**
     * The chunks that a row lacks, in order, each perhaps with a zero too many.
     *
     * @param kept the pieces that the arrays have, which must be enough for this row
     */
    static byte[][] decode(byte[] content, byte[] @Nullable [] parity, long kept, int row) {
        int[] places = IntStream.range(0, 2 * DATA)
                .filter(place -> (kept >>> piece(row, place) & 1) != 0)
                .toArray();
        byte[][] inputs = new byte[DATA][];
        byte[] lines = new byte[DATA * DATA];
        for (int at = 0; at < DATA; at++) {
            int piece = piece(row, places[at]);
            inputs[at] = piece < Chunks.COUNT ? padded(content, piece) : requireNonNull(parity[piece - Chunks.COUNT]);
            System.arraycopy(MATRIX, places[at] * DATA, lines, at * DATA, DATA);
        }
        byte[] inverse = new byte[DATA * DATA];
        GF256.gfInvertMatrix(lines, inverse, DATA);
        int lacked = 0;
        for (int place = 0; place < DATA; place++) {
            if ((kept >>> piece(row, place) & 1) == 0) {
                System.arraycopy(inverse, place * DATA, lines, lacked++ * DATA, DATA);
            }
        }
        return multiply(Arrays.copyOf(lines, lacked * DATA), inputs, paddedBytes(content));
    }

    static int piece(int row, int place) {
        return place * Pieces.ROWS + row;
    }

    private static int paddedBytes(byte[] content) {
        return Math.ceilDiv(content.length, Chunks.COUNT);
    }

    private static byte[] padded(byte[] content, int chunk) {
        int from = Chunks.offset(content.length, chunk);
        byte[] padded = new byte[paddedBytes(content)];
        System.arraycopy(content, from, padded, 0, Chunks.offset(content.length, chunk + 1) - from);
        return padded;
    }

    private static byte[][] multiply(byte[] lines, byte[][] inputs, int length) {
        byte[][] outputs = new byte[lines.length / DATA][length];
        byte[] tables = new byte[lines.length * TABLE_BYTES];
        RSUtil.initTables(DATA, outputs.length, lines, 0, tables);
        RSUtil.encodeData(tables, length, inputs, new int[DATA], outputs, new int[outputs.length]);
        return outputs;
    }
}
