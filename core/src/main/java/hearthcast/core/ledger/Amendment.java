package hearthcast.core.ledger;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An operator's entry on a closed period. It changes what the period pays, and never what was credited. The first ledger group
 * keeps them all, whichever groups their boxes are in, so that each commits whole.
 *
 * @param name unique in its period, so that giving it again changes nothing
 * @param atMs its place among the period's entries, which it keeps if a restore loses it; {@link #UNPLACED} until it has committed
 */
public record Amendment(String period, String name, long atMs, Action action, List<Row> rows) {
    public static final long UNPLACED = 0;

    /** Of a hold and a release, the later counts. Adjustments add up. The names are stored. */
    public enum Action {
        HOLD,
        RELEASE,
        ADJUST
    }

    /** Only an adjustment has bytes. */
    public record Row(long box, long bytes) {}

    public Amendment {
        rows = rows.stream().sorted(Comparator.comparingLong(Row::box)).toList();
    }

    public boolean isNamedAs(Amendment other) {
        return period.equals(other.period) && name.equals(other.name);
    }

    public boolean saysTheSameAs(Amendment other) {
        return isNamedAs(other) && action == other.action && rows.equals(other.rows);
    }

    Amendment at(long ms) {
        return new Amendment(period, name, ms, action, rows);
    }

    /** A length i32, the period, name and action in UTF-8 with spaces between, atMs i64, then each row as two i64. */
    public byte[] encode() {
        byte[] words = String.join(" ", period, name, action.name()).getBytes(StandardCharsets.UTF_8);
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + words.length + (1 + 2 * rows.size()) * Long.BYTES);
        out.putInt(words.length).put(words).putLong(atMs);
        rows.forEach(row -> out.putLong(row.box).putLong(row.bytes));
        return out.array();
    }

    /** Takes all that remains. Anything but an entry is an {@link IllegalArgumentException}. */
    public static Amendment decode(ByteBuffer in) {
        int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
        if (length < 0 || (in.remaining() - length) % (2 * Long.BYTES) != Long.BYTES) {
            throw new IllegalArgumentException("an entry of a period has the wrong length");
        }
        byte[] text = new byte[length];
        in.get(text);
        String[] words = new String(text, StandardCharsets.UTF_8).split(" ", -1);
        if (words.length != 3) {
            throw new IllegalArgumentException("an entry has a period, a name and an action");
        }
        long atMs = in.getLong();
        List<Row> rows = new ArrayList<>();
        while (in.hasRemaining()) {
            rows.add(new Row(in.getLong(), in.getLong()));
        }
        return new Amendment(words[0], words[1], atMs, Action.valueOf(words[2]), rows);
    }
}
