package hearthcast.core.cap;

import java.util.ArrayList;
import java.util.List;

/** The highest of several figures, each of which holds until a time of its own. */
final class Peak {
    private record Figure(long value, long untilUs) {}

    private final List<Figure> figures = new ArrayList<>();

    void add(long value, long untilUs) {
        figures.removeIf(other -> other.value <= value && other.untilUs <= untilUs);
        figures.add(new Figure(value, untilUs));
    }

    /** 0 once none holds. */
    long at(long nowUs) {
        figures.removeIf(figure -> nowUs >= figure.untilUs);
        long highest = 0;
        for (Figure figure : figures) {
            highest = Math.max(highest, figure.value);
        }
        return highest;
    }
}
