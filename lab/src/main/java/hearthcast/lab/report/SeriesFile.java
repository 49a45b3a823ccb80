package hearthcast.lab.report;

import hearthcast.lab.record.Measure;
import hearthcast.lab.record.RowKind;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.dataformat.csv.CsvMapper;

/** {@code series.csv}: one row for each second and region. */
final class SeriesFile {
    private SeriesFile() {}

    static String of(Score score, List<String> regions) {
        List<List<Object>> rows = new ArrayList<>();
        List<Object> header = new ArrayList<>(List.of("second", "region", "requests", "refused", "downgraded"));
        header.add("mean_kbps");
        for (Measure measure : Measure.values()) {
            header.add(RowKind.word(measure));
        }
        header.add("origin_bytes_all_regions");
        rows.add(header);
        List<String> sorted = regions.stream().sorted().toList();
        for (int second = 0, seconds = score.askingSeconds(); second < seconds; second++) {
            for (String region : sorted) {
                rows.add(row(score, second, regions.indexOf(region), region));
            }
        }
        return CsvMapper.shared().writeValueAsString(rows);
    }

    private static List<Object> row(Score score, int second, int region, String name) {
        long requests = score.sum(region, Score.REQUESTS, second, second + 1);
        List<Object> row = new ArrayList<>(List.of(second, inert(name), requests));
        row.add(score.sum(region, Score.REFUSED, second, second + 1));
        row.add(score.sum(region, Score.DOWNGRADED, second, second + 1));
        row.add(score.sum(region, Score.KBPS, second, second + 1) / Math.max(1, requests));
        for (Measure measure : Measure.values()) {
            row.add(score.sum(region, Score.column(measure), second, second + 1));
        }
        row.add(score.sum(Score.EGRESS_BYTES, second, second + 1));
        return row;
    }

    /** Keeps a spreadsheet from running a region's name as a formula. */
    private static String inert(String name) {
        return name.matches("[=+@-].*") ? "'" + name : name;
    }
}
