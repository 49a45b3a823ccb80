package hearthcast.lab.availability;

import hearthcast.BadInput;
import hearthcast.lab.record.CsvBlocks;
import hearthcast.lab.record.Row;
import hearthcast.protocol.Scatter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When each box was online.
 *
 * @param boxes in an order that depends only on their names, and looks random
 * @param endS when the last stay ended, which is taken as the end of observation
 */
public record Trace(List<Box> boxes, double startS, double endS) {
    private static final List<String> COLUMNS = List.of("box", "online_from_s", "online_until_s");

    /** Beyond the year 5000 as seconds since 1970, so most likely milliseconds. */
    private static final double MAX_TIME_S = 1e11;

    /** Online from {@code fromS} up to, not including, {@code untilS}. */
    public record Stay(double fromS, double untilS) {}

    /** The stays are in order, and neither touch nor overlap. */
    public record Box(String name, List<Stay> stays) {}

    /** Rows come in any order. A box's rows that touch or overlap make one stay. */
    public static Trace read(Path file) {
        Map<String, List<Stay>> rows = new HashMap<>();
        new CsvBlocks(file, COLUMNS).forEachRow(row -> {
            if (row.isEmpty(0)) {
                throw row.bad(0, "empty");
            }
            Stay stay = new Stay(time(row, 1), time(row, 2));
            if (stay.untilS() < stay.fromS()) {
                throw row.bad(2, "before online_from_s");
            }
            rows.computeIfAbsent(row.text(0), _ -> new ArrayList<>()).add(stay);
        });
        if (rows.isEmpty()) {
            throw new BadInput(file + ": has no rows");
        }
        List<Box> boxes = rows.entrySet().stream()
                .map(box -> new Box(box.getKey(), merged(box.getValue())))
                .sorted(Comparator.comparingLong(
                                (Box box) -> Scatter.mix(box.name().hashCode()))
                        .thenComparing(Box::name))
                .toList();
        return new Trace(
                boxes,
                boxes.stream()
                        .mapToDouble(box -> box.stays().getFirst().fromS())
                        .min()
                        .orElseThrow(),
                boxes.stream()
                        .mapToDouble(box -> box.stays().getLast().untilS())
                        .max()
                        .orElseThrow());
    }

    private static double time(Row row, int column) {
        double timeS = row.decimal(column);
        if (Math.abs(timeS) > MAX_TIME_S) {
            throw row.bad(column, "too large for a time in seconds");
        }
        return timeS;
    }

    private static List<Stay> merged(List<Stay> rows) {
        rows.sort(Comparator.comparingDouble(Stay::fromS));
        List<Stay> stays = new ArrayList<>();
        for (Stay row : rows) {
            if (stays.isEmpty() || stays.getLast().untilS() < row.fromS()) {
                stays.add(row);
            } else {
                Stay last = stays.removeLast();
                stays.add(new Stay(last.fromS(), Math.max(last.untilS(), row.untilS())));
            }
        }
        return stays;
    }
}
