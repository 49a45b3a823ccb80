package hearthcast.client.viewing;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;

/** A home's viewing over some time. It travels as bare numbers, since a report has a kilobyte for everything. */
public final class Stint {
    /** The title's id, and then an amount for each {@link ViewTally}. */
    private final int[] numbers;

    /** Takes what any release has sent, or a liar. */
    @JsonCreator
    public Stint(int[] sent) {
        numbers = Arrays.copyOf(sent, 1 + ViewTally.COUNT);
        Arrays.setAll(numbers, at -> Math.max(0, numbers[at]));
    }

    public static Stint ofTitle(int title) {
        return new Stint(new int[] {title});
    }

    /** Of a minute in which several were watched, the last. */
    public int title() {
        return numbers[0];
    }

    public int get(ViewTally tally) {
        return numbers[1 + tally.ordinal()];
    }

    public boolean isEmpty() {
        return length() <= 1;
    }

    public Stint plus(int title, ViewTally tally, long amount) {
        Stint sum = new Stint(numbers);
        sum.numbers[0] = title;
        sum.numbers[1 + tally.ordinal()] = (int) Math.min(Integer.MAX_VALUE, get(tally) + amount);
        return sum;
    }

    /** Without the zeros at its end. */
    @JsonValue
    public int[] toNumbers() {
        return Arrays.copyOf(numbers, length());
    }

    private int length() {
        int length = numbers.length;
        while (length > 0 && numbers[length - 1] == 0) {
            length--;
        }
        return length;
    }
}
