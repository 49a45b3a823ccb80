package hearthcast.box;

import hearthcast.client.directory.Reckoning;
import hearthcast.common.io.SmallFile;
import hearthcast.daemon.MirroredFile;
import hearthcast.protocol.Tuning;
import hearthcast.transport.net.Budget;
import hearthcast.transport.net.Rate;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalTime;
import java.time.YearMonth;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a box to its household's rate, hours and monthly bytes. Thread-safe.
 *
 * <p>As a {@link Budget} it is a hard stop. Viewers should never meet that stop, so {@link #pause} takes the slots off
 * offer early enough for the last term and its leases to run out first.
 *
 * <p>Under a monthly limit, bytes are counted on disk before they are sent, a step at a time. So neither a crash nor a
 * disk that takes no writes lets more out than the limit; a crash forfeits at most one step. A count that is
 * lost forfeits the rest of the month, and one that cannot be read does so until it can.
 */
final class Allowance implements Budget {
    /** Why the box is lending nothing. */
    enum Pause {
        OUTSIDE_HOURS,
        MONTHLY_LIMIT,
        /** The month's count cannot be written. */
        UNCOUNTED
    }

    static final int NOTICE_S = Tuning.DEFAULT.maxLeaseUs() / 1_000_000 + 6;

    private static final Logger LOG = LoggerFactory.getLogger(Allowance.class);

    /** A small monthly limit is not all given up to the notice. */
    private static final int MOST_RESERVED_PARTS = 10;

    private static final long STUCK_AFTER_MS = 10_000;
    private static final int STEP_S = 20;
    private static final int LEAST_STEPS_A_MONTH = 100;
    private static final int LEAST_STEP_BYTES = 1 << 20;

    /** Reading a bad block can hold a disk up for seconds, so it is tried ever less often. */
    private static final int MOST_CHECKPOINTS_PER_READ = 64;

    private final Household household;
    private final Clock clock;
    private final Supplier<@Nullable Instant> serversCalendar;
    private final Path file;
    private final Executor saver;
    private final Rate rate;
    private final boolean isLimited;
    private final long stepBytes;

    private Usage usage = new Usage();
    private Reckoning ownCalendar;

    /** The total that the disk has. */
    private long savedBytes;

    /** The last second in which the calendar was found to allow uploads. */
    private long openSecond = Long.MIN_VALUE;

    private long checkpoints;
    private boolean isReadDue = true;
    private boolean isSaving;
    private long savingSinceMs;
    private @Nullable String trouble;

    /**
     * Reads the file, and blocks to write it once. Later writes run on {@code saver}, which must take them.
     *
     * @param clock gives the hours. A jump of its date counts only at a start, or once {@code serversCalendar} agrees.
     * @param hasLent whether other files show that this is not the box's first start
     */
    Allowance(
            Household household,
            Clock clock,
            Supplier<@Nullable Instant> serversCalendar,
            Path file,
            boolean hasLent,
            Executor saver) {
        this.household = household;
        this.clock = clock;
        this.ownCalendar = new Reckoning(clock.instant());
        this.serversCalendar = serversCalendar;
        this.file = file;
        this.saver = saver;
        rate = new Rate(household.uploadBytesPerS());
        isLimited = household.monthlyBytes() != Household.UNLIMITED;
        stepBytes = Math.max(
                LEAST_STEP_BYTES,
                Math.min(household.uploadBytesPerS() * STEP_S, household.monthlyBytes() / LEAST_STEPS_A_MONTH));
        int keptBefore = SmallFile.keptAside(file).size();
        try {
            usage = Usage.read(file, hasLent);
        } catch (IOException e) {
            followCalendar();
            usage.add(isLimited ? household.monthlyBytes() : 0);
            if (SmallFile.keptAside(file).size() > keptBefore) {
                usage.markAssumed();
            }
            String until = usage.isAssuming() ? "it can be read, or until next month" : "next month";
            LOG.warn(
                    "Cannot read {} ({}); {}",
                    file,
                    usage.isAssuming() ? "the disk fails" : e.getMessage(),
                    isLimited ? "uploading nothing until " + until + ", to keep the monthly limit" : "counting from 0");
        }
        save(0);
    }

    synchronized long monthBytes() {
        if (followCalendar()) {
            savedBytes = Math.min(savedBytes, usage.totalBytes()); // What was saved ahead stands in the other month.
        }
        return usage.monthBytes();
    }

    /** Why the monthly limit cannot be kept except by uploading nothing, if that is so. */
    synchronized @Nullable String trouble() {
        if (isLimited && usage.isAssuming() && monthBytes() >= household.monthlyBytes() && usage.isMonthAssumed()) {
            return "cannot read the month's count, which was in " + file;
        }
        savingSinceMs = Math.min(savingSinceMs, clock.millis());
        boolean isStuck = isSaving && clock.millis() - savingSinceMs > STUCK_AFTER_MS;
        return !isLimited ? null : isStuck ? "a write of " + file + " hangs" : trouble;
    }

    synchronized @Nullable Pause pause() {
        LocalTime now = LocalTime.now(clock);
        if (trouble() != null) {
            return Pause.UNCOUNTED;
        }
        if (!household.hours().contains(now) || !household.hours().contains(now.plusSeconds(NOTICE_S))) {
            return Pause.OUTSIDE_HOURS;
        }
        long reserve = Math.min(household.uploadBytesPerS() * NOTICE_S, household.monthlyBytes() / MOST_RESERVED_PARTS);
        return monthBytes() >= household.monthlyBytes() - reserve ? Pause.MONTHLY_LIMIT : null;
    }

    /** Whether an upload may begin. */
    synchronized boolean mayUpload() {
        return trouble() == null && leftBytes() > 0;
    }

    /** Call every few seconds: tries a failed write or read again, and saves a count that no limit needed saved ahead. */
    synchronized void checkpoint() {
        checkpoints++;
        isReadDue |=
                usage.isAssuming() && (Long.bitCount(checkpoints) == 1 || checkpoints % MOST_CHECKPOINTS_PER_READ == 0);
        if (trouble != null || isReadDue || savedBytes < usage.totalBytes()) {
            saveSoon(Math.max(0, savedBytes - usage.totalBytes()));
        }
    }

    /** Saves the exact count. Call once nothing is sent or being saved any more. */
    void close() {
        save(0);
    }

    @Override
    public synchronized long take(long wanted, long nowUs) {
        long allowed = Math.min(wanted, leftThisSecond());
        if (isLimited && allowed > 0) {
            if (trouble == null && savedBytes - usage.totalBytes() < stepBytes / 2) {
                saveSoon(stepBytes);
            }
            allowed = Math.min(allowed, Math.max(0, savedBytes - usage.totalBytes()));
        }
        long taken = rate.take(allowed, nowUs);
        usage.add(taken);
        return taken;
    }

    @Override
    public long bytesPerS() {
        return household.uploadBytesPerS();
    }

    @Override
    public synchronized void onIdle(long nowUs) {
        rate.onIdle(nowUs);
    }

    /** Returns whether a month has begun or come back. */
    private boolean followCalendar() {
        Instant told = serversCalendar.get();
        YearMonth servers = told == null ? null : monthOf(told);
        Instant now = clock.instant();
        if (monthOf(now).equals(servers)) {
            ownCalendar = new Reckoning(now);
        }
        return usage.moveTo(monthOf(ownCalendar.instant()), servers);
    }

    private YearMonth monthOf(Instant time) {
        return YearMonth.from(time.atZone(clock.getZone()));
    }

    /** Hours and months turn on whole seconds, and working them out for each burst took 3% of a busy box's processor time. */
    private long leftThisSecond() {
        long second = Math.floorDiv(clock.millis(), 1_000);
        if (second != openSecond && leftBytes() == 0) {
            return 0;
        }
        openSecond = second;
        return Math.max(0, household.monthlyBytes() - usage.monthBytes());
    }

    private long leftBytes() {
        return household.hours().contains(LocalTime.now(clock))
                ? Math.max(0, household.monthlyBytes() - monthBytes())
                : 0;
    }

    private void saveSoon(long aheadBytes) {
        if (!isSaving) {
            isSaving = true;
            savingSinceMs = clock.millis();
            saver.execute(() -> save(aheadBytes));
        }
    }

    private void save(long aheadBytes) {
        Usage found = takeReadTurn() ? Usage.readAside(file) : null;
        byte[] content;
        long totalBytes;
        synchronized (this) {
            if (found != null) {
                usage.takeBack(found);
                savedBytes = 0;
            }
            monthBytes();
            content = usage.toBytes(aheadBytes);
            totalBytes = usage.totalBytes() + aheadBytes;
        }
        try {
            MirroredFile.write(file, content);
            if (found != null) {
                SmallFile.discardAside(file);
            }
            onSaved(totalBytes);
        } catch (IOException e) {
            report("cannot write " + file + " (" + e.getMessage() + ")");
        }
    }

    private synchronized boolean takeReadTurn() {
        boolean wasDue = isReadDue;
        isReadDue = false;
        return wasDue && usage.isAssuming();
    }

    private synchronized void onSaved(long totalBytes) {
        savedBytes = totalBytes;
        isSaving = false;
        trouble = null;
    }

    private synchronized void report(String problem) {
        if (trouble == null) {
            LOG.warn(isLimited ? "Uploading nothing, to keep the monthly limit: {}" : "{}", problem);
        }
        trouble = problem;
        isSaving = false;
    }
}
