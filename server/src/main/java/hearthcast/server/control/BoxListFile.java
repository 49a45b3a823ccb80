package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.server.csv.CsvFile;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads boxes' ids, one on each line or in the column {@code box} of a CSV file. */
public final class BoxListFile {
    private static final Pattern ID = Pattern.compile("\\d{1,18}");
    private static final int SPREADSHEET_DIGITS = 15;
    private static final String AS_TEXT = "; a spreadsheet must keep this column as text, or it rounds ids";

    private BoxListFile() {}

    /** In the file's order, without repeats. */
    public static List<Long> read(Path file) {
        Set<Long> boxes = new LinkedHashSet<>();
        CsvFile.readColumn(file, "box", row -> {
            String id = row.values().getFirst();
            if (!ID.matcher(id).matches()) {
                throw new BadInput(row.where() + "a box's id is a whole number such as 4294967296, not '" + id + "'"
                        + (id.contains("E+") ? AS_TEXT : "; a header must name the column `box`, between commas"));
            }
            boxes.add(Long.valueOf(id));
        });
        if (boxes.isEmpty()) {
            throw new BadInput(file + " names no box");
        }
        if (boxes.size() > SettingsRules.MAX_REVOKED) {
            throw new BadInput(file + " names " + boxes.size() + " boxes, and no more than " + SettingsRules.MAX_REVOKED
                    + " can be revoked");
        }
        checkNotRounded(file, boxes);
        return List.copyOf(boxes);
    }

    /** Serials are dense, so a rounded id may well be another box's. */
    private static void checkNotRounded(Path file, Set<Long> boxes) {
        List<String> lengthy = boxes.stream()
                .map(String::valueOf)
                .filter(id -> id.length() > SPREADSHEET_DIGITS)
                .toList();
        if (!lengthy.isEmpty()
                && lengthy.stream().allMatch(id -> Long.parseLong(id.substring(SPREADSHEET_DIGITS)) == 0)) {
            throw new BadInput(file + ": every id of over " + SPREADSHEET_DIGITS + " digits ends in 0, such as "
                    + lengthy.getFirst() + AS_TEXT + ". If they are right, name them with --box");
        }
    }
}
