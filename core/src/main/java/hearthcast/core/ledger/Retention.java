package hearthcast.core.ledger;

/** How long {@link RestingStarts} are kept, as of one entry. Each has a stamp of when it was last heard. */
sealed interface Retention {
    /** A stamp is 16 bits of time, and this if the time is in hours. */
    int DATED = 1 << Short.SIZE;

    /** The most that a box has beside its highest, however old. By age it is as many as a box that restarts daily has anyway. */
    int KEPT_FOR_GOOD = 8;

    /** The rule that holds after so many ticks of the {@link Pendulum}, and so many receipts. */
    static Retention of(int ticks, long receipts) {
        return ticks == 0 ? new ByCount(receipts) : new ByAge((ticks - 1) / ByAge.TICKS_PER_HOUR);
    }

    int stamp();

    boolean isRecent(int stamp);

    /** How many a box keeps at any age, where the rule of 0.6.0 asks for so many. */
    int keptOf(int asked);

    /** Whether a recent one has to go, of so many in so many words. */
    boolean isOverfull(int starts, int words);

    /** Whether a claim has to wait, beside recent ones of so many words. */
    boolean makesWait(int words, boolean isNewStart);

    /** Nothing recent is ever dropped. A box that has taken all its room waits until some of it is old. */
    record ByAge(int hour) implements Retention {
        /** Outlasts a weekend's outage and its repair. Each further day costs 0.7 GB if 14M boxes restart daily; see journal/start-ages.md. */
        static final int RECENT_HOURS = 7 * 24;

        private static final int TICKS_PER_HOUR = (int) (3_600_000_000L / Pendulum.TICK_US);

        /** Leaves known starts room to grow. With one more memory and the ended starts, a record's count of words still fits 16 bits. */
        private static final int MOST_WORDS_GROWN = RestingStarts.MOST_WORDS * 3 / 2;

        @Override
        public int stamp() {
            return DATED | (char) hour;
        }

        /** One without a date counts from the first tick. That of an adopted close may be ahead of this clock. */
        @Override
        public boolean isRecent(int stamp) {
            return (stamp < DATED ? hour : (short) (hour - stamp)) <= RECENT_HOURS;
        }

        @Override
        public int keptOf(int asked) {
            return KEPT_FOR_GOOD;
        }

        @Override
        public boolean isOverfull(int starts, int words) {
            return false;
        }

        @Override
        public boolean makesWait(int words, boolean isNewStart) {
            return words > (isNewStart ? RestingStarts.MOST_WORDS : MOST_WORDS_GROWN);
        }
    }

    /** The rule of 0.6.0, for its logs and for as long as a replica of it is in the group. Its clock is the count of receipts. */
    record ByCount(long receipts) implements Retention {
        static final int MOST = 64;
        static final long RECENT_RECEIPTS = 1L << 28;

        private static final int TICK_BITS = 22;

        @Override
        public int stamp() {
            return (char) (receipts >>> TICK_BITS);
        }

        /** Reconciling may set the count back. */
        @Override
        public boolean isRecent(int stamp) {
            return Math.abs((short) (stamp() - stamp)) <= RECENT_RECEIPTS >>> TICK_BITS;
        }

        @Override
        public int keptOf(int asked) {
            return Math.clamp(asked, OpenStarts.KEPT, KEPT_FOR_GOOD);
        }

        @Override
        public boolean isOverfull(int starts, int words) {
            return starts > MOST || words > RestingStarts.MOST_WORDS;
        }

        @Override
        public boolean makesWait(int words, boolean isNewStart) {
            return false;
        }
    }
}
