package hearthcast.core.scheduler;

import hearthcast.core.Scatter;

/**
 * The shard's side of promise 3. A lease takes a free slot and ends within the term; the slot is free again only when
 * the lease has expired, its holder has given it up, or the box has spent it. No policy can overbook through this class.
 */
final class Slots {
    /** The most leases that one home holds on a shard at once. */
    static final int MOST_PER_HOLDER = 12;

    /** Holders are tallied by hash, which bounds memory; the few that collide share a limit. */
    private static final int TALLIES = 1 << 18;

    private final Context context;
    private final Roster roster;
    private final byte[] tallies = new byte[TALLIES];
    private final PerSecond givenUp = new PerSecond();
    private int leased;

    Slots(Context context, Roster roster) {
        this.context = context;
        this.roster = roster;
    }

    int leased() {
        return leased;
    }

    /** How many more leases this home may take. */
    int allowance(long holder) {
        return MOST_PER_HOLDER - tallies[tally(holder)];
    }

    /** Returns the lease's number. */
    int lease(Lender box, long holder, long endUs) {
        if (endUs > box.termEndUs || endUs <= context.nowUs) {
            throw new IllegalStateException("a lease must end within its term");
        }
        for (int slot = 0; slot < box.slots.length; slot += Lender.LONGS_PER_SLOT) {
            if (box.slots[slot] == 0) {
                int tally = tally(holder);
                tallies[tally]++;
                box.slots[slot] = endUs;
                box.slots[slot + 1] = (long) box.nextNumber << 32 | tally;
                box.unreviewed = box.unreviewed << 1 | 1;
                box.leased++;
                leased++;
                roster.dueBy(box, endUs);
                roster.rescore(box);
                return box.nextNumber++;
            }
        }
        throw new IllegalStateException("no free slot");
    }

    /**
     * Frees a slot on its holder's word, but only so often: a holder that went on using the leases that it gave up could
     * otherwise tie up any number. The rest wait for the box to spend them, or expire.
     */
    boolean giveUp(Lender box, int number, long holder) {
        int slot = find(box, number);
        if (slot < 0 || givenUp.count(holder, context.nowUs) > MOST_PER_HOLDER) {
            return false;
        }
        free(box, slot);
        reschedule(box);
        return true;
    }

    /** Spares the sweep a visit for leases that have ended early, or for a term that has been extended. */
    void reschedule(Lender box) {
        roster.setDue(box, Math.min(expire(box), roster.unusableFromUs(box)));
    }

    /** See {@link LookAhead}. */
    long peek(long holder) {
        return tallies[tally(holder)] + givenUp.peek(holder);
    }

    /** Frees the slot of this lease of the current term, if it still has one. */
    boolean release(Lender box, int number) {
        int slot = find(box, number);
        if (slot >= 0) {
            free(box, slot);
        }
        return slot >= 0;
    }

    /** Frees the slots of expired leases, and returns when the next one expires. */
    long expire(Lender box) {
        long nextUs = Long.MAX_VALUE;
        for (int slot = 0; slot < box.slots.length; slot += Lender.LONGS_PER_SLOT) {
            if (box.slots[slot] > context.nowUs) {
                nextUs = Math.min(nextUs, box.slots[slot]);
            } else if (box.slots[slot] != 0) {
                context.count(ShardCounter.LEASES_EXPIRED);
                free(box, slot);
            }
        }
        return nextUs;
    }

    private static int find(Lender box, int number) {
        for (int slot = 0; slot < box.slots.length; slot += Lender.LONGS_PER_SLOT) {
            if (box.slots[slot] != 0 && (int) (box.slots[slot + 1] >>> 32) == number) {
                return slot;
            }
        }
        return -1;
    }

    private void free(Lender box, int slot) {
        tallies[(int) box.slots[slot + 1]]--;
        box.slots[slot] = 0;
        box.leased--;
        leased--;
    }

    private static int tally(long holder) {
        return (int) Scatter.mix(holder) & (TALLIES - 1);
    }
}
