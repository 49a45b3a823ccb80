package hearthcast.lab.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.lab.record.Row;
import java.util.Arrays;

/** Gives each distinct id in a record a number, exactly, and can keep one more number with it. Thread-safe. */
final class Names {
    static final long NONE = -1;

    private final Striped<Table> tables = new Striped<>(Table::new);

    /** The id's number, which is new if the id is. A new id keeps {@code note}. */
    long add(Row row, int column, long note) {
        if (row.isEmpty(column)) {
            throw row.bad(column, "empty");
        }
        return lookUp(row, column, true, note);
    }

    long add(Row row, int column) {
        return add(row, column, NONE);
    }

    /** The id's number, or {@link #NONE}. */
    long find(Row row, int column) {
        return lookUp(row, column, false, NONE);
    }

    long note(long number) {
        return table(number).note(index(number));
    }

    String text(long number) {
        return table(number).text(index(number));
    }

    private long lookUp(Row row, int column, boolean adding, long note) {
        long digest = Digest.of(row.bytes(), row.start(column), row.end(column));
        int stripe = Striped.index(digest);
        int index = tables.all()
                .get(stripe)
                .lookUp((int) (digest >>> Integer.SIZE), row.bytes(), row.start(column), row.end(column), adding, note);
        return index < 0 ? NONE : (long) stripe << Integer.SIZE | index;
    }

    private Table table(long number) {
        return tables.all().get((int) (number >>> Integer.SIZE));
    }

    private static int index(long number) {
        return (int) number;
    }

    /** Open addressing over ids that lie end to end in one array. A place holds a hash and an index plus one. */
    private static final class Table {
        private long[] places = new long[16];
        private byte[] text = new byte[64];
        private int[] starts = new int[9];
        private long[] notes = new long[8];
        private int size;

        synchronized int lookUp(int hash, byte[] bytes, int from, int until, boolean adding, long note) {
            int place = hash & (places.length - 1);
            for (; places[place] != 0; place = (place + 1) & (places.length - 1)) {
                int index = (int) places[place] - 1;
                if ((int) (places[place] >>> Integer.SIZE) == hash
                        && Arrays.equals(text, starts[index], starts[index + 1], bytes, from, until)) {
                    return index;
                }
            }
            if (!adding) {
                return -1;
            }
            int end = Math.addExact(starts[size], until - from);
            if (end > text.length) {
                text = Arrays.copyOf(text, Math.addExact(end, end / 2));
            }
            System.arraycopy(bytes, from, text, starts[size], until - from);
            notes[size++] = note;
            starts[size] = end;
            places[place] = (long) hash << Integer.SIZE | size;
            if (size == notes.length) {
                grow();
            }
            return size - 1;
        }

        synchronized long note(int index) {
            return notes[index];
        }

        synchronized String text(int index) {
            return new String(text, starts[index], starts[index + 1] - starts[index], UTF_8);
        }

        private void grow() {
            notes = Arrays.copyOf(notes, 2 * size);
            starts = Arrays.copyOf(starts, 2 * size + 1);
            long[] old = places;
            places = new long[4 * size];
            for (long entry : old) {
                if (entry != 0) {
                    int place = (int) (entry >>> Integer.SIZE) & (places.length - 1);
                    while (places[place] != 0) {
                        place = (place + 1) & (places.length - 1);
                    }
                    places[place] = entry;
                }
            }
        }
    }
}
