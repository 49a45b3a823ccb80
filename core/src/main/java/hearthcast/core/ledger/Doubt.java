package hearthcast.core.ledger;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a restored group may have paid already, in periods that it has forgotten. Any such period paid all that the backup
 * held open. Credit given since was paid just if the accounts saved at that close remember its lease, so the group notes
 * each lease until it has seen those, or closes a period.
 */
public final class Doubt {
    /** About 100 MB. */
    static final int MAX_NOTES = 1 << 20;

    /** What happens once there is no room for more notes. The ordinals are stored. */
    public enum Limit {
        /** Receipts wait on their boxes. */
        WAIT,
        /** The notes go. They were a second check: the restore read which leases were paid, or the operator has spoken. */
        FORGET,
        /** There are no notes, and none are taken. */
        FORGOTTEN
    }

    /** What is known of credit that was given after one restore, and came back in the backup of the next. */
    public enum Carried {
        UNKNOWN,
        /** The notes have been held against the latest close. */
        CHECKED,
        PAID,
        UNPAID
    }

    /** The term is {@link #NO_TERM} for credit whose leases were not noted. */
    public record Note(Earned credit, long term, int depth, int number, boolean ofRun, boolean isCarried) {
        static final long NO_TERM = -1;

        /** The record that remembers its lease. */
        long key() {
            return TermIds.isBlind(term) ? BlindStarts.key(credit.box()) : credit.box();
        }
    }

    private final List<Earned> open;
    private final Map<Long, List<Note>> notes = new LinkedHashMap<>();
    private Limit limit;
    private int size;

    public Doubt(List<Earned> open, Limit limit, List<Note> notes) {
        this.open = List.copyOf(open);
        this.limit = limit;
        notes.forEach(this::put);
    }

    public static Doubt none() {
        return new Doubt(List.of(), Limit.FORGOTTEN, List.of());
    }

    /** The open period as the first of the unreconciled backups had it. */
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

    Doubt copy() {
        return new Doubt(open, limit, notes());
    }

    boolean takesNotes() {
        return limit != Limit.FORGOTTEN;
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

    /** Whether this much is enough to say of all carried credit if it was paid. */
    boolean isSettledBy(Carried known) {
        return switch (known) {
            case UNKNOWN -> notes().stream().noneMatch(Note::isCarried);
            case CHECKED -> notes().stream().noneMatch(note -> note.term == Note.NO_TERM);
            case PAID, UNPAID -> true;
        };
    }

    /** This doubt in a backup that has been restored in turn, given its open period. */
    Doubt carriedOver(List<Earned> openNow, Limit next) {
        Doubt carried = new Doubt(open, next, List.of());
        if (takesNotes()) {
            notes().forEach(note ->
                    carried.put(new Note(note.credit, note.term, note.depth, note.number, note.ofRun, true)));
            return carried;
        }
        Map<Long, Earned> since = new LinkedHashMap<>();
        openNow.forEach(earned -> since.put(earned.box(), earned));
        open.forEach(earlier -> since.computeIfPresent(earlier.box(), (_, earned) -> earned.less(earlier)));
        since.values().stream()
                .filter(earned -> earned.receipts() > 0)
                .forEach(earned -> carried.put(new Note(earned, Note.NO_TERM, 0, 0, false, true)));
        return carried;
    }

    /** What is left once the operator has named the forgotten periods: their accounts may yet turn up. */
    Doubt afterWord() {
        return takesNotes() && notes().stream().noneMatch(note -> note.term == Note.NO_TERM)
                ? new Doubt(List.of(), Limit.FORGET, notes())
                : none();
    }

    /** Gives up the notes of carried credit, and returns that credit. */
    List<Earned> takeCarried() {
        List<Earned> carried =
                notes().stream().filter(Note::isCarried).map(Note::credit).toList();
        for (long key : List.copyOf(notes.keySet())) {
            keepOnly(key, of(key).stream().filter(note -> !note.isCarried).toList());
        }
        return carried;
    }

    private void put(Note note) {
        notes.computeIfAbsent(note.key(), _ -> new ArrayList<>(1)).add(note);
        size++;
    }
}
