package hearthcast.suite;

/**
 * One line from a {@link Worker}: how a test ended, or what a unit or a whole class cost.
 *
 * @param detail a failure's trace, the reason for a skip, or a {@link Cost}
 */
record Result(Kind kind, String id, String name, String detail) {
    enum Kind {
        PASSED,
        FAILED,
        SKIPPED,
        COST
    }

    private static final char NEWLINE = '\u001e';

    static Result parse(String line) {
        String[] cells = line.replace(NEWLINE, '\n').split("\u001f", 4);
        return new Result(Kind.valueOf(cells[0]), cells[1], cells[2], cells[3]);
    }

    String line() {
        return String.join("\u001f", kind.name(), id, name, detail).replaceAll("\\R", String.valueOf(NEWLINE));
    }

    /** Whether this is of {@code unit}, of a test inside it, or of a class that ended without running it. */
    boolean accountsFor(Unit unit) {
        return (id + "/").startsWith(unit.id() + "/")
                || (kind != Kind.COST && unit.id().startsWith(id + "/"));
    }
}
