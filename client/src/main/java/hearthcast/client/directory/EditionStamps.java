package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.function.LongUnaryOperator;

/**
 * The {@link DirectoryStamps} of one title id. A purged id keeps only the first.
 *
 * @param begun when the id was taken, which tells two editions apart that restores have given one id
 * @param listed when it was last published
 * @param amended when its {@link Publication} or its announcement last changed
 * @param fallback when its name's fallback was last set
 * @param ranked likewise for its name's popularity
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record EditionStamps(long begun, long listed, long amended, long fallback, long ranked) {
    public static final EditionStamps NONE = begunAt(0);

    public static EditionStamps begunAt(long stamp) {
        return new EditionStamps(stamp, 0, 0, 0, 0);
    }

    public EditionStamps listedAt(long stamp) {
        return new EditionStamps(begun, stamp, amended, fallback, ranked);
    }

    public EditionStamps amendedAt(long stamp) {
        return new EditionStamps(begun, listed, stamp, fallback, ranked);
    }

    public EditionStamps fallbackAt(long stamp) {
        return new EditionStamps(begun, listed, amended, stamp, ranked);
    }

    public EditionStamps rankedAt(long stamp) {
        return new EditionStamps(begun, listed, amended, fallback, stamp);
    }

    public EditionStamps each(LongUnaryOperator change) {
        return new EditionStamps(
                change.applyAsLong(begun),
                change.applyAsLong(listed),
                change.applyAsLong(amended),
                change.applyAsLong(fallback),
                change.applyAsLong(ranked));
    }
}
