package hearthcast.core.ledger;

import hearthcast.protocol.auth.Receipt;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restored group may have paid already, in periods that it has forgotten. Any such period paid all that the backup
 * held open. Credit given since was paid just if the accounts saved at that close remember its lease, so the group notes
 * each lease. Those accounts may turn up late, so it goes on until it closes a period itself, or has no more room.
 */
public final class UnreconciledRestore {
    /** About 100 MB. */
    static final int MAX_NOTES = 1 << 20;

    /** What happens once there is no room for more notes. The ordinals are stored. */
    public enum Limit {
        /** Receipts wait on their boxes. */
        WAIT,
        /** The notes go. They were a second check: the group has seen the latest close, or the operator has spoken. */
        FORGET,
        /** There are no notes, and none are taken. */
        FORGOTTEN
    }

    /** What is known of credit that was given after one restore, and came back in the backup of the next. */
    public enum Carried {
        UNKNOWN,
        PAID,
        UNPAID
    }

    /** The term is {@link #NO_TERM} for credit whose leases were not noted. */
    public record Note(Earned credit, long term, int depth, int number, int form, boolean isCarried) {
        static final long NO_TERM = -1;

        boolean hasLease() {
            return term != NO_TERM;
        }

        /** A lease that came alone after it had been credited. Its credit has no receipt, and has not been given. */
        boolean isSpare() {
            return credit.receipts() == 0;
        }

        /** A spare, as it is once credited. */
        Note used(boolean carried) {
            return new Note(credit.plus(new Earned(credit.box(), 1, 0, 0)), term, depth, number, form, carried);
        }

        /** The record that remembers its lease. */
        long key() {
            return TermIds.isBlind(term) ? BlindStarts.key(credit.box()) : credit.box();
        }
    }

    /**
     * What the notes rest on.
     *
     * @param history of the backup, or of the close that has been adopted since
     * @param unchecked periods that count as paid, but whose leases the group has not seen
     * @param isCaughtUp the restore took the latest close in place of an older backup, and so has what that lacked
     * @param adopted how many periods were known to the latest close of which it has adopted any part, or 0
     */
    public record Basis(
            Ancestry history, List<String> unchecked, boolean acceptsReplays, boolean isCaughtUp, int adopted) {
        /** Of a restore that is only beginning. */
        public Basis(Ancestry history, List<String> unchecked, boolean isCaughtUp) {
            this(history, unchecked, false, isCaughtUp, 0);
        }

        public Basis with(boolean caughtUp, int adoptedPeriods) {
            return new Basis(history, unchecked, acceptsReplays, caughtUp, adoptedPeriods);
        }

        public boolean awaitsLeases() {
            return !unchecked.isEmpty() && !acceptsReplays;
        }
    }

    private final List<Earned> open;
    private final Map<Long, List<Note>> notes = new LinkedHashMap<>();
    private @Nullable Basis basis;
    private Limit limit;
    private int size;

    public UnreconciledRestore(List<Earned> open, Limit limit, List<Note> notes) {
        this.open = List.copyOf(open);
        this.limit = limit;
        notes.forEach(this::put);
    }

    public static UnreconciledRestore none() {
        return new UnreconciledRestore(List.of(), Limit.FORGOTTEN, List.of());
    }

    /** What the next period after its basis would have paid. While there are notes, it is all open credit but theirs. */
    public List<Earned> open() {
        return open;
    }

    public Limit limit() {
        return limit;
    }

    /** Each record's are in the order in which they were credited. */
    public List<Note> notes() {
        return notes.values().stream().flatMap(List::stream).toList();
    }

    /** Null if there is no doubt. */
    public @Nullable Basis basis() {
        return basis;
    }

    /** Changes this one. */
    public UnreconciledRestore with(@Nullable Basis newBasis, Limit newLimit) {
        basis = newBasis;
        limit = newLimit;
        return this;
    }

    UnreconciledRestore copy() {
        return new UnreconciledRestore(open, limit, notes()).with(basis, limit);
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean takesNotes() {
        return limit != Limit.FORGOTTEN;
    }

    /**
     * A close that has paid part of a noted total takes all of it back, and the rest is then credited from spares. They
     * are many, so they get only the first half of the room.
     */
    boolean takesSpares() {
        return limit == Limit.WAIT && size < MAX_NOTES / 2;
    }

    boolean isFull() {
        return limit == Limit.WAIT && size >= MAX_NOTES;
    }

    void add(Note note) {
        put(note);
        if (limit == Limit.FORGET && size >= MAX_NOTES) {
            limit = Limit.FORGOTTEN;
            notes.clear();
            size = 0;
        }
    }

    List<Note> of(long key) {
        return notes.getOrDefault(key, List.of());
    }

    void keepOnly(long key, List<Note> kept) {
        size -= of(key).size();
        notes.remove(key);
        kept.forEach(this::put);
    }

    /** All of a box's, whichever record remembers them. */
    Earned noted(long box) {
        return Stream.concat(of(box).stream(), of(BlindStarts.key(box)).stream())
                .filter(note -> !note.isSpare())
                .map(Note::credit)
                .reduce(new Earned(box, 0, 0, 0), Earned::plus);
    }

    List<Earned> withoutNoted(List<Earned> openNow) {
        return openNow.stream()
                .map(earned -> earned.less(noted(earned.box())))
                .filter(earned -> earned.receipts() > 0)
                .toList();
    }

    GroupStanding.Carry carry() {
        List<Note> carried = notes().stream()
                .filter(note -> note.isCarried() && !note.isSpare())
                .toList();
        if (carried.isEmpty()) {
            return GroupStanding.Carry.NONE;
        }
        return carried.stream().allMatch(Note::hasLease) ? GroupStanding.Carry.NOTED : GroupStanding.Carry.UNNOTED;
    }

    /** This doubt in a backup that has been restored in turn, given its open period. */
    UnreconciledRestore carriedOver(List<Earned> openNow, Limit next) {
        UnreconciledRestore carried = new UnreconciledRestore(open, next, List.of());
        if (takesNotes()) {
            notes().forEach(note ->
                    carried.put(new Note(note.credit, note.term, note.depth, note.number, note.form, true)));
            return carried;
        }
        Map<Long, Earned> since = new LinkedHashMap<>();
        openNow.forEach(earned -> since.put(earned.box(), earned));
        open.forEach(earlier -> since.computeIfPresent(earlier.box(), (_, earned) -> earned.less(earlier)));
        since.values().stream()
                .filter(earned -> earned.receipts() > 0)
                .forEach(earned -> carried.put(new Note(earned, Note.NO_TERM, 0, 0, Receipt.SINGLE, true)));
        return carried;
    }

    /** What is left once the group is reconciled. Carried credit is never dropped alone: the rest would pass for all. */
    UnreconciledRestore settled(List<Earned> stillOpen, Basis next) {
        if (!next.awaitsLeases() && carry() != GroupStanding.Carry.NONE) {
            return none();
        }
        Limit whenFull = next.awaitsLeases() ? Limit.WAIT : Limit.FORGET;
        return new UnreconciledRestore(stillOpen, limit, notes()).with(next, takesNotes() ? whenFull : Limit.FORGOTTEN);
    }

    /** Gives up some notes of carried credit, and returns that credit. */
    List<Earned> takeCarried(Predicate<Note> which) {
        Predicate<Note> isTaken = which.and(Note::isCarried);
        List<Earned> taken = notes().stream()
                .filter(isTaken.and(note -> !note.isSpare()))
                .map(Note::credit)
                .toList();
        for (long key : List.copyOf(notes.keySet())) {
            keepOnly(key, of(key).stream().filter(isTaken.negate()).toList());
        }
        return taken;
    }

    private void put(Note note) {
        notes.computeIfAbsent(note.key(), _ -> new ArrayList<>(1)).add(note);
        size++;
    }
}
