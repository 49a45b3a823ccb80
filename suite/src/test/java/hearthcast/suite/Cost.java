package hearthcast.suite;

import java.util.Locale;

/** Time on the wall, and on processors, those of child processes included. */
record Cost(double wallS, double cpuS) {
    static final Cost NONE = new Cost(0, 0);

    static Cost parse(String text) {
        String[] cells = text.split("\t", -1);
        return new Cost(Double.parseDouble(cells[0]), Double.parseDouble(cells[1]));
    }

    String text() {
        return String.format(Locale.ROOT, "%.1f\t%.1f", wallS, cpuS);
    }

    Cost plus(Cost other) {
        return new Cost(wallS + other.wallS, cpuS + other.cpuS);
    }

    Cost minus(Cost other) {
        return new Cost(Math.max(0, wallS - other.wallS), Math.max(0, cpuS - other.cpuS));
    }
}
