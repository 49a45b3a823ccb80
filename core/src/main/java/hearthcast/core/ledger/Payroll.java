package hearthcast.core.ledger;

import hearthcast.protocol.auth.DeviceId;
import hearthcast.protocol.auth.HomeId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;

/**
 * Turns a period's {@link Statement}s, from all ledger groups, into {@link Wage}s. It reads them three times, so that it has to remember
 * only the homes that might be flagged. See journal/collusion.md for where its shares come from.
 */
public final class Payroll {
    /** Cheats who stay below one part in so many gain that part of their honest pay at most. */
    private static final int PADDED_PARTS = 20;

    /** A holder favours a box if it takes one part in so many from it. */
    private static final int FAVOURED_PARTS = 5;

    /** Less than four runs at 4 Mbps may well come from one box by chance. */
    private static final long LEAST_FAVOUR_BYTES = 128_000_000;

    private static final long UNWATCHED = -1;

    private final int groups;

    /** By serial. */
    private final Long2LongHashMap fetched = new Long2LongHashMap(UNWATCHED);

    /** The homes that fetched more than their share in some group, and have had no wage yet. */
    private final Set<Long> hungry = new LinkedHashSet<>();

    /** By device, for those that have been reset: what is left of the one ceiling that all its ids share. */
    private final Long2LongHashMap ceilingsLeft = new Long2LongHashMap(UNWATCHED);

    private PayBounds bounds = PayBounds.NONE;

    /** The period has no more groups than this. */
    public Payroll(int groups) {
        this.groups = groups;
    }

    /** Every wage, for statements that are all in memory. */
    public static List<Wage> of(List<Statement> rows, int groups) {
        List<Wage> wages = new ArrayList<>();
        Payroll payroll = new Payroll(groups);
        payroll.passes(wages::add).forEach(rows::forEach);
        wages.addAll(payroll.flaggedWithoutCredit());
        return wages;
    }

    /** Each has to be given all statements, one after the other. The last hands on the wage of each home that has credit. */
    public List<Consumer<Statement>> passes(Consumer<Wage> wages) {
        return List.of(this::watch, this::sum, row -> {
            if (row.credit().receipts() > 0) {
                hungry.remove(row.credit().box());
                wages.accept(judge(row));
            }
        });
    }

    /** After the passes: the homes that earned nothing, and are flagged. */
    public List<Wage> flaggedWithoutCredit() {
        return hungry.stream()
                .map(home -> judge(new Statement(new Earned(home, 0, 0, 0), Conduct.NONE, bounds)))
                .filter(wage -> !wage.flags().isEmpty())
                .toList();
    }

    private void watch(Statement row) {
        bounds = row.bounds();
        long home = row.credit().box();
        if (DeviceId.device(home) != DeviceId.NONE && DeviceId.use(home) > 1) {
            ceilingsLeft.put(DeviceId.device(home), bounds.ceilingBytes());
        }
        if (row.conduct().fetchedBytes() > bounds.householdBytes() / groups) {
            hungry.add(home);
            fetched.put(HomeId.serial(home), 0);
        }
        if (mostlyServed(row, partner -> partner.bytes() >= LEAST_FAVOUR_BYTES)) {
            row.conduct().partners().forEach(partner -> fetched.put(partner.serial(), 0));
        }
    }

    private void sum(Statement row) {
        long serial = HomeId.serial(row.credit().box());
        if (fetched.containsKey(serial)) {
            fetched.put(serial, fetched.get(serial) + row.conduct().fetchedBytes());
        }
    }

    private Wage judge(Statement row) {
        Earned credit = row.credit();
        Wage wage = new Wage(credit, takeCeiling(row), Set.of());
        if (credit.bytes() > wage.mostBytes()) {
            wage = wage.with(Wage.Flag.OVER_CEILING, wage.mostBytes());
        }
        if (fetched.get(HomeId.serial(credit.box())) > bounds.householdBytes()) {
            wage = wage.with(Wage.Flag.OVERFETCHED, wage.mostBytes());
        }
        if (row.conduct().excessiveBytes() > credit.bytes() / PADDED_PARTS) {
            wage = wage.with(Wage.Flag.PADDED, 0);
        }
        return mostlyServed(row, this::isSuspect) ? wage.with(Wage.Flag.FEW_PARTNERS, 0) : wage;
    }

    private long takeCeiling(Statement row) {
        long device = DeviceId.device(row.credit().box());
        long left = ceilingsLeft.get(device);
        if (left == UNWATCHED) {
            return row.bounds().ceilingBytes();
        }
        ceilingsLeft.put(device, Math.max(0, left - row.credit().bytes()));
        return left;
    }

    /** Few partners alone prove nothing: a relay has few, and so has any box where few homes watch. */
    private boolean isSuspect(Partner partner) {
        long all = fetched.get(partner.serial());
        return partner.bytes() >= LEAST_FAVOUR_BYTES
                && (all > bounds.householdBytes()
                        || (partner.isDrawnOften() && partner.bytes() > all / FAVOURED_PARTS));
    }

    private static boolean mostlyServed(Statement row, Predicate<Partner> those) {
        long bytes = 0;
        for (Partner partner : row.conduct().partners()) {
            bytes += those.test(partner) ? partner.bytes() : 0;
        }
        return bytes > row.credit().bytes() / 2;
    }
}
