package hearthcast.lab.bench.ledger;

import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.ledger.Submitter;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.server.ledger.BenchAccounts;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A run of synthetic boxes: makes their batches as schedulers, viewers and outboxes would, and knows what each is owed.
 * One thread owns an instance.
 */
final class Earnings {
    static final int REGION = BenchAccounts.REGION;

    private static final double UPLOADS_PER_BOX_S = 2.75e6 / 14e6;

    /** A batch is the receipt that started the wait, and those that ripened before the wait ended. */
    private static final double MEAN_FOLLOWERS =
            UPLOADS_PER_BOX_S * ((Outbox.LEAST_HOLD_US + Outbox.MOST_HOLD_US) / 2.0 - Outbox.RIPE_US) / 1e6;

    static final double MEAN_BATCH = 1 + MEAN_FOLLOWERS;

    private static final double NO_FOLLOWER = Math.exp(-MEAN_FOLLOWERS);
    private static final int MAX_BATCH = Submitter.MAX_RECEIPTS - 1;
    private static final double REPEAT_SHARE = 0.01;
    private static final double UNUSED_LEASE_SHARE = 0.1;
    private static final double NEW_TERM_SHARE = 0.02;
    private static final int RUN_LEASES = 16;
    private static final int SEGMENT_BYTES = 2_000_000;

    private static final int TERM = 0;
    private static final int NUMBER = 1;
    private static final int RECEIPTS = 2;
    private static final int BYTES = 3;
    private static final int WORDS = 4;

    /** {@code fresh} leaves out a receipt that is sent again. */
    record Batch(Credentials box, List<Receipt> receipts, int fresh) {}

    private final Keyring keys;
    private final int groups;
    private final int first;
    private final int count;
    private final long[] words;
    private final SplittableRandom random;
    private final Mac mac = new Mac();

    Earnings(Keyring keys, int groups, int first, int count, SplittableRandom random) {
        this.keys = keys;
        this.groups = groups;
        this.first = first;
        this.count = count;
        this.words = new long[count * WORDS];
        this.random = random;
    }

    /** The place among all boxes of the one with this id, or -1 if it is not synthetic. */
    static long place(long id) {
        return HomeId.region(id) == REGION ? HomeId.serial(id) - 1 : -1;
    }

    int count() {
        return count;
    }

    boolean covers(long place) {
        return place >= first && place < (long) first + count;
    }

    /** Takes over what the ledger held before the run. */
    void startFrom(Balance earlier) {
        int at = (int) (place(earlier.box()) - first) * WORDS;
        words[at + RECEIPTS] = earlier.receipts();
        words[at + BYTES] = earlier.bytes();
    }

    Balance owed(long place) {
        int box = (int) (place - first);
        return new Balance(id(box), words[box * WORDS + RECEIPTS], words[box * WORDS + BYTES]);
    }

    Batch nextBatch(int box) {
        int at = box * WORDS;
        long id = id(box);
        List<Receipt> receipts = new ArrayList<>();
        boolean isFirst = words[at + TERM] == 0;
        if (isFirst || random.nextDouble() < NEW_TERM_SHARE) {
            long term = System.currentTimeMillis() << 20 | random.nextInt(1 << 20);
            words[at + TERM] = Math.max(term, words[at + TERM] + 1);
            words[at + NUMBER] = -1;
        } else if (random.nextDouble() < REPEAT_SHARE * MEAN_BATCH / (1 - NEW_TERM_SHARE)) {
            receipts.add(receipt(id, words[at + TERM], (int) words[at + NUMBER]));
        }
        int fresh = batchSize();
        for (int i = 0; i < fresh; i++) {
            words[at + NUMBER] += random.nextDouble() < UNUSED_LEASE_SHARE ? 2 : 1;
            receipts.add(receipt(id, words[at + TERM], (int) words[at + NUMBER]));
            words[at + RECEIPTS]++;
            words[at + BYTES] += receipts.getLast().bytes();
        }
        return new Batch(keys.credentials(id), receipts, fresh);
    }

    private long id(int box) {
        int place = first + box;
        return HomeId.of(place % groups, REGION, place + 1L);
    }

    /** One more than a Poisson draw, by Knuth's method. */
    private int batchSize() {
        int size = 1;
        for (double p = random.nextDouble(); p > NO_FOLLOWER && size < MAX_BATCH; p *= random.nextDouble()) {
            size++;
        }
        return size;
    }

    /** Depends on the lease's place in the term alone, so that a repeat is the same receipt. */
    private Receipt receipt(long box, long term, int place) {
        int grant = place / RUN_LEASES;
        int number = Run.number(grant, place % RUN_LEASES);
        long mixed = (box + term + grant) * 0x9E3779B97F4A7C15L;
        long holder = HomeId.of(0, REGION, 1 + (mixed >>> 40));
        int bytes = SEGMENT_BYTES - (int) (mixed >>> 20 & 0xffff);
        int epoch = keys.currentEpoch();
        mac.useMasterKey(keys, epoch);
        long mint = mac.mintRun(box, term, grant, holder, Worth.of(SEGMENT_BYTES, Chunks.COUNT), RUN_LEASES, false);
        mac.useHomeKey(keys, epoch, holder);
        return new Receipt(
                box, term, number, holder, epoch, bytes, mint, mac.proof(mint, number, bytes), Receipt.OF_RUN);
    }
}
