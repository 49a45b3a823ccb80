package hearthcast.core.ledger;

import hearthcast.protocol.auth.Appraisal;
import hearthcast.protocol.auth.HomeId;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * One home's {@link Conduct} in the open period and the closed ones still kept: a view of one of some {@link Records}, made for each
 * use like an {@link Account}. It lies apart from that, so that noting what a holder fetched touches no more memory than it must.
 */
final class Dealings {
    /** The number of the newest period, and then each period's words, newest first. */
    static final int WORDS = 1 + Account.PERIODS * Conduct.WORDS;

    private final long[] words;
    private final int periodAt;
    private final int at;

    Dealings(Records records, int record) {
        words = records.dealings;
        periodAt = record * WORDS;
        at = periodAt + 1;
    }

    /** Reads both ends of what a credit touches; see {@link Account#isSound}. */
    boolean isSound() {
        return period() >= 0 && new Partner(words[at + Conduct.WORDS - 1]).isSound();
    }

    private long period() {
        return words[periodAt];
    }

    Conduct in(int period) {
        long age = period() - period;
        return age < 0 ? Conduct.NONE : Conduct.read(LongBuffer.wrap(words).position(at + (int) age * Conduct.WORDS));
    }

    /** A small fleet's copies are left out: on one network, a cache fills far faster than anyone plays. */
    void fetched(long signer, int bytes, boolean isCopy, int period) {
        advanceTo(period);
        if (!isCopy || Signatory.pairing(signer) != Appraisal.Pairing.FORCED) {
            words[at] = Conduct.plus(words[at], 0, bytes);
        }
    }

    void served(long signer, int bytes, int period) {
        advanceTo(period);
        words[at] = Conduct.plus(words[at], Signatory.isExcessive(signer) ? bytes : 0, 0);
        if (Signatory.pairing(signer) != Appraisal.Pairing.FORCED && HomeId.serial(signer) != 0) {
            count(Partner.of(Signatory.holder(signer), bytes, Signatory.pairing(signer) == Appraisal.Pairing.DRAWN));
        }
    }

    /** For when the period's credit turns out to have been paid by another. */
    void forget(int period) {
        advanceTo(period);
        Arrays.fill(words, at, at + Conduct.WORDS, 0);
    }

    /** A weighted majority vote for the smallest place. So no count is too high, and a partner loses its place only to a greater one. */
    private void count(Partner more) {
        int least = at + 1;
        for (int place = least; place < at + Conduct.WORDS; place++) {
            Partner known = new Partner(words[place]);
            if (known.serial() == more.serial()) {
                words[place] = known.plus(more).word();
                return;
            }
            least = known.bytes() < new Partner(words[least]).bytes() ? place : least;
        }
        words[least] = new Partner(words[least]).against(more).word();
    }

    private void advanceTo(int period) {
        if (period() < period) {
            int gone = (int) Math.min(Account.PERIODS, period - period()) * Conduct.WORDS;
            System.arraycopy(words, at, words, at + gone, WORDS - 1 - gone);
            Arrays.fill(words, at, at + gone, 0);
            words[periodAt] = period;
        }
    }
}
