package hearthcast.core.ledger;

import static hearthcast.core.ledger.LedgerWorld.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.LedgerWorld.Box;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One box's disk is forked and rolled back while it lends, and the ledger is backed up, closed, restored and reconciled. The model is a
 * ledger that remembers every lease. A proved lease may go unpaid only if a disk that held it, or a history that had credited it, was destroyed.
 */
final class CloneStory {
    private static final int MOST_CLONES = 8;
    private static final long LEASE_BYTES = 1_000;

    private record Lease(long term, int number) {}

    private record Saved(Accounts accounts, Set<List<Lease>> claims) {}

    private final LedgerWorld world;
    private final List<Clone> clones = new ArrayList<>();
    private final List<MemoryReceiptStore> images = new ArrayList<>(List.of(new MemoryReceiptStore()));
    private final LedgerEntry.Decoded entry = new LedgerEntry.Decoded();
    private final Set<Lease> proved = new HashSet<>();
    private final Set<Lease> destroyed = new HashSet<>();
    private Set<List<Lease>> claims = new LinkedHashSet<>();
    private Saved backup;
    private Saved latestClose;
    private final Set<Lease> expired = new HashSet<>();
    private long paidBytes;
    private int ticksPerStep = 1;

    /** Backups and closes fall on both sides of the change from the rules of 0.6.0. */
    private final int firstTick;

    CloneStory(long seed) {
        firstTick = Math.floorMod(seed, 200);
        world = new LedgerWorld(seed);
        world.onCommit = this::onCommit;
        clones.add(new Clone(world.new Box(10)));
        backup = save();
        latestClose = backup;
    }

    /** Each step then takes half a day by the ledger's clock. Returns how many leases it refused as too old. */
    int runForMonths() {
        ticksPerStep = 12 * 60;
        run();
        return expired.size();
    }

    void run() {
        world.faultRate = 0.15;
        for (int step = 0; step < 150; step++) {
            for (int tick = 0; step >= firstTick / (ticksPerStep == 1 ? 1 : 10) && tick < ticksPerStep; tick++) {
                apply(LedgerEntry.ticking(world.accounts.ticks()));
            }
            Clone clone = any(clones);
            switch (world.random.nextInt(24)) {
                case 0 -> fork(clone);
                case 1, 2 -> images.add(clone.box.store.copy());
                case 3 -> clone.restartOn(world.random.nextBoolean() ? images.getLast() : any(images));
                case 4 -> clone.restartOn(clone.box.store);
                case 5 -> backup = save();
                case 6 -> restore();
                case 7 -> close();
                default -> clone.lend();
            }
            world.run(world.random.nextLong(8 * SECOND));
        }
        world.faultRate = 0;
        world.run(600 * SECOND);
        close();

        Set<Lease> credited = credited();
        long pastTelling = credited.stream().filter(this::isPastTelling).count();
        assertThat(paidBytes)
                .isBetween(LEASE_BYTES * (credited.size() - pastTelling), LEASE_BYTES * credited.size())
                .isEqualTo(world.accounts.bytes());
        assertThat(proved.stream()
                        .filter(lease ->
                                !credited.contains(lease) && !destroyed.contains(lease) && !expired.contains(lease)))
                .isEmpty();
        assertThat(proved.containsAll(credited)).isTrue();
    }

    /** An old disk may bring back what a restore destroyed, but the ledger cannot know that of a grant which it has forgotten. */
    private boolean isPastTelling(Lease lease) {
        return destroyed.contains(lease)
                && proved.contains(new Lease(lease.term, Run.number(Run.grant(lease.number) + Credited.GRANTS, 0)));
    }

    private void fork(Clone original) {
        if (clones.size() < MOST_CLONES) {
            clones.add(new Clone(original.box.cloneAt(20 + clones.size())));
        }
    }

    private void restore() {
        claims.stream()
                .filter(claim -> !backup.claims.contains(claim) && !latestClose.claims.contains(claim))
                .forEach(destroyed::addAll);
        claims = new LinkedHashSet<>(backup.claims);
        world.accounts = EarlierRelease.copy(backup.accounts).doubted(false, false);
    }

    private void close() {
        reconcile();
        int period = world.accounts.periods().open();
        String name = "p" + world.nowUs;
        paidBytes += world.accounts.open().stream().mapToLong(Earned::bytes).sum();
        apply(LedgerEntry.closing(new Periods.Closed(name, 0, 1), period));
        assertThat(world.accounts.periods().closedNames()).contains(name);
        latestClose = save();
    }

    private void reconcile() {
        Accounts latest = latestClose.accounts;
        List<String> names = latest.periods().names();
        GroupStanding ours = world.accounts.standing();
        boolean adopts = !ours.periods().names().containsAll(names);
        if (adopts && latest.boxes() > 0) {
            apply(LedgerEntry.adopting(latest.scan().next(), latest.periods().open(), names.size()));
            Set<List<Lease>> ourClaims = claims;
            claims = new LinkedHashSet<>(latestClose.claims);
            for (List<Lease> claim : ourClaims) {
                if (ticksPerStep > 1 && hasForgotten(latest, claim.getFirst())) {
                    expired.addAll(claim);
                } else {
                    claims.add(claim);
                }
            }
        }
        apply(LedgerEntry.settling(new Settlement(
                adopts ? names : List.of(), latest.history(), List.of(), UnreconciledRestore.Carried.UNKNOWN, false)));
    }

    /** What a restored ledger has credited of such a start, it takes back on adopting these accounts. */
    private boolean hasForgotten(Accounts closed, Lease lease) {
        LedgerEntry probe = new LedgerEntry();
        probe.claim(clones.getFirst().box.me.id(), lease.term, 0, lease.number, 1, Receipt.OF_RUN, false);
        return EarlierRelease.copy(closed).apply(ByteBuffer.wrap(probe.take()))[0] == Account.Outcome.TOO_OLD.ordinal();
    }

    private void onCommit(byte[] committed, byte[] result) {
        entry.read(ByteBuffer.wrap(committed));
        for (int run = 0, claim = 0; run < entry.runs; run++) {
            for (; claim < entry.ends[run]; claim++) {
                List<Lease> leases = leases(entry.terms[run], entry.number(claim), entry.form(claim));
                if (ticksPerStep > 1
                        && (result[claim] & ~LedgerEntry.PROVISIONAL) == Account.Outcome.TOO_OLD.ordinal()) {
                    expired.addAll(leases);
                } else {
                    claims.add(leases);
                }
            }
        }
    }

    /** A total's bytes cannot be split, so one that overlaps counts for nothing, and its box has to claim the rest. */
    private Set<Lease> credited() {
        Set<Lease> credited = new HashSet<>();
        for (List<Lease> claim : claims) {
            if (Collections.disjoint(credited, claim)) {
                credited.addAll(claim);
            }
        }
        return credited;
    }

    private static List<Lease> leases(long term, int number, int form) {
        return IntStream.rangeClosed(form == Receipt.TOTAL ? number - Run.index(number) : number, number)
                .mapToObj(each -> new Lease(term, each))
                .toList();
    }

    private static Set<Lease> leasesOn(ReceiptStore disk) {
        Set<Lease> leases = new HashSet<>();
        disk.load().forEach(receipt -> leases.addAll(leases(receipt.term(), receipt.number(), receipt.form())));
        return leases;
    }

    private Saved save() {
        return new Saved(EarlierRelease.copy(world.accounts), new LinkedHashSet<>(claims));
    }

    private void apply(byte[] order) {
        world.accounts.apply(ByteBuffer.wrap(order));
    }

    private <T> T any(List<T> choices) {
        return choices.get(world.random.nextInt(choices.size()));
    }

    private final class Clone {
        final Box box;
        long term;
        int grants;

        Clone(Box box) {
            this.box = box;
        }

        void restartOn(MemoryReceiptStore image) {
            Set<Lease> lost = leasesOn(box.store);
            lost.removeAll(leasesOn(image));
            destroyed.addAll(lost);
            box.store = image.copy();
            box.restart();
            term = 0;
        }

        /** Its start is blind if the ledger has not answered yet, or is unsure. */
        void lend() {
            Outbox outbox = box.outbox;
            if (term == 0 || outbox.terms().isOutranked()) {
                term = outbox.terms().next(world.nowUs / 1_000);
                grants = 0;
            }
            long ofTerm = term;
            int grant = grants++;
            if (!outbox.mayLease(term, grant, world.nowUs + 100 * SECOND)) {
                return;
            }
            long atUs = 0;
            for (int leases = 0; atUs < 99 * SECOND && leases < Run.MAX_LEASES; leases++) {
                int index = leases;
                world.after(atUs, () -> {
                    if (box.outbox.equals(outbox)) {
                        assertThat(proved.add(new Lease(ofTerm, Run.number(grant, index))))
                                .as("two starts never share a term")
                                .isTrue();
                        TotalsTest.prove(outbox, ofTerm, grant, index);
                    }
                });
                atUs += world.random.nextLong((world.random.nextInt(10) == 0 ? 90 : 8) * SECOND);
            }
        }
    }
}
