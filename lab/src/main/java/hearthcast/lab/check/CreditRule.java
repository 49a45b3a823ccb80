package hearthcast.lab.check;

import hearthcast.lab.record.ReceiptState;
import hearthcast.lab.record.Timing;
import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Score;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Promise 4 for a share of the boxes. Rows come in any order, and a receipt counts once however often it is submitted.
 *
 * <p>A box's balance must hold each acknowledged receipt once and no rejected one. It may also hold, once, any receipt
 * that got no answer or expired, since an acknowledgement can be lost.
 *
 * <p>Where every receipt is known to be honest, none may be rejected, and one that expired must have been credited before.
 * That leaves out a receipt that the box's own disk lost: if it turns up later, the ledger cannot tell it from a replay.
 */
final class CreditRule {
    /** Up to this many doubtful receipts, every choice among them is tried. Beyond it, the extremes bound the bytes. */
    private static final int EXACT_SEARCH = 16;

    private static final long NEVER = Long.MAX_VALUE;

    private final Findings findings;
    private final Naming naming;
    private final boolean honest;
    private final Long2ObjectHashMap<Account> accounts = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Claim> claims = new Long2ObjectHashMap<>();

    /** One bit for each receipt that has been forgotten as acknowledged. A term's leases share words. */
    private final Long2LongHashMap forgotten = new Long2LongHashMap(0);

    private final Long2ObjectHashMap<List<Span>> lostWrites = new Long2ObjectHashMap<>();
    private final long[] outcomes = new long[ReceiptState.values().length];

    private record Span(long fromUs, long untilUs) {}

    CreditRule(Findings findings, Naming naming, boolean honest) {
        this.honest = honest;
        this.findings = findings;
        this.naming = naming;
    }

    void receipt(long lease, long box, long bytes, ReceiptState state, long atUs) {
        if ((forgotten.get(lease >>> 6) & 1L << lease) != 0) {
            if (state == ReceiptState.REJECTED) {
                violate(lease, box, "was both acknowledged and rejected");
            }
            return;
        }
        Claim claim = claims.get(lease);
        if (claim == null) {
            claim = new Claim(box, bytes);
            claims.put(lease, claim);
        }
        claim.inconsistent |= claim.box != box || claim.bytes != bytes;
        switch (state) {
            case SENT -> claim.sentUs = Math.min(claim.sentUs, atUs);
            case ACKED -> claim.ackedUs = Math.min(claim.ackedUs, atUs);
            case REJECTED -> claim.rejected = true;
            case EXPIRED -> claim.expired = true;
        }
    }

    void diskLost(long box, long fromUs, long untilUs) {
        lostWrites.computeIfAbsent(box, (long _) -> new ArrayList<>()).add(new Span(fromUs, untilUs));
    }

    void balance(long box, long receipts, long bytes) {
        Account account = account(box);
        if (account.listed) {
            findings.add(
                    Promise.CREDIT,
                    0,
                    () -> "the ledger lists box " + naming.box().apply(box) + " twice");
        }
        account.listed = true;
        account.creditedReceipts += receipts;
        account.creditedBytes += bytes;
    }

    /** Books the acknowledged receipts and keeps only a bit of each. Needs rows to arrive in the order of time. */
    void forgetAcknowledged(Score score) {
        LongArrayList done = new LongArrayList();
        claims.forEachLong((lease, claim) -> {
            if (claim.ackedUs != NEVER) {
                book(lease, claim, score);
                done.addLong(lease);
            }
        });
        done.forEachOrderedLong(lease -> {
            claims.remove(lease);
            forgotten.put(lease >>> 6, forgotten.get(lease >>> 6) | 1L << lease);
        });
    }

    void finish(Score score) {
        claims.forEachLong((lease, claim) -> book(lease, claim, score));
        accounts.forEachLong(this::judge);
    }

    /** How many receipts ended in this state. */
    long outcomes(ReceiptState state) {
        return outcomes[state.ordinal()];
    }

    private void book(long lease, Claim claim, Score score) {
        if (claim.inconsistent) {
            violate(lease, claim.box, "has rows that disagree on its box or bytes");
        }
        if (claim.sentUs == NEVER) {
            violate(lease, claim.box, "was answered but never sent");
        }
        Account account = account(claim.box);
        if (claim.ackedUs != NEVER) {
            if (claim.rejected) {
                violate(lease, claim.box, "was both acknowledged and rejected");
            }
            outcomes[ReceiptState.ACKED.ordinal()]++;
            account.owedReceipts++;
            account.owedBytes += claim.bytes;
            score.timing(Timing.RECEIPT_ACK, claim.sentUs, claim.ackedUs - claim.sentUs);
        } else if (claim.rejected) {
            outcomes[ReceiptState.REJECTED.ordinal()]++;
            if (honest) {
                violate(lease, claim.box, "was earned, but rejected");
            }
        } else if (claim.expired && honest && !wasLost(claim.box, claim.sentUs)) {
            outcomes[ReceiptState.EXPIRED.ordinal()]++;
            account.owedReceipts++;
            account.owedBytes += claim.bytes;
        } else {
            outcomes[(claim.expired ? ReceiptState.EXPIRED : ReceiptState.SENT).ordinal()]++;
            account.addDoubtful(claim.bytes);
        }
    }

    /** Whether the box's disk lost what was written at that time. */
    boolean wasLost(long box, long atUs) {
        return lostWrites.getOrDefault(box, List.of()).stream()
                .anyMatch(span -> span.fromUs() <= atUs && atUs <= span.untilUs());
    }

    private void judge(long box, Account account) {
        long[] doubtful = Arrays.copyOf(account.doubtfulBytes, account.doubtful);
        if (!canAddUp(
                doubtful, account.creditedReceipts - account.owedReceipts, account.creditedBytes - account.owedBytes)) {
            findings.add(
                    Promise.CREDIT,
                    0,
                    () -> "box %s is credited with %d receipts and %d bytes, but %d receipts and %d bytes are owed%s"
                            .formatted(
                                    naming.box().apply(box),
                                    account.creditedReceipts,
                                    account.creditedBytes,
                                    account.owedReceipts,
                                    account.owedBytes,
                                    doubtful.length == 0 ? "" : " and " + doubtful.length + " more are in doubt"));
        }
    }

    /** Whether exactly {@code count} of the sizes can come to {@code bytes}. */
    private static boolean canAddUp(long[] sizes, long count, long bytes) {
        if (count < 0 || count > sizes.length) {
            return false;
        }
        Arrays.sort(sizes);
        return canAddUp(sizes, sizes.length, (int) count, bytes);
    }

    private static boolean canAddUp(long[] sorted, int among, int count, long bytes) {
        if (count > among
                || bytes < Arrays.stream(sorted, 0, count).sum()
                || bytes > Arrays.stream(sorted, among - count, among).sum()) {
            return false;
        }
        return count == 0
                || among > EXACT_SEARCH
                || canAddUp(sorted, among - 1, count - 1, bytes - sorted[among - 1])
                || canAddUp(sorted, among - 1, count, bytes);
    }

    private Account account(long box) {
        return accounts.computeIfAbsent(box, (long _) -> new Account());
    }

    private void violate(long lease, long box, String what) {
        findings.add(
                Promise.CREDIT,
                0,
                () -> "box %s's receipt for lease %s %s"
                        .formatted(naming.box().apply(box), naming.lease().apply(lease), what));
    }

    private static final class Claim {
        final long box;
        final long bytes;
        long sentUs = NEVER;
        long ackedUs = NEVER;
        boolean rejected;
        boolean expired;
        boolean inconsistent;

        Claim(long box, long bytes) {
            this.box = box;
            this.bytes = bytes;
        }
    }

    private static final class Account {
        private static final long[] NONE = {};

        long owedReceipts;
        long owedBytes;
        long creditedReceipts;
        long creditedBytes;
        boolean listed;
        long[] doubtfulBytes = NONE;
        int doubtful;

        void addDoubtful(long bytes) {
            if (doubtful == doubtfulBytes.length) {
                doubtfulBytes = Arrays.copyOf(doubtfulBytes, 2 * doubtful + 1);
            }
            doubtfulBytes[doubtful++] = bytes;
        }
    }
}
