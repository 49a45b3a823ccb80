package hearthcast.lab.availability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hearthcast.app.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AvailabilityTest {
    private static final String HEADER = "box,online_from_s,online_until_s\n";
    private static final int DAY_S = 86_400;

    @TempDir
    Path dir;

    @Test
    void predictionsDoNotChangeWithTheFuture() throws IOException {
        int cutS = 5 * DAY_S;
        List<String> whole = predictions(fleet(10 * DAY_S), cutS);
        assertThat(whole).hasSizeGreaterThan(5_000).isEqualTo(predictions(fleet(cutS + 1), cutS));
    }

    @Test
    void findsRoutinesAndIsCalibrated() throws IOException {
        Accuracy accuracy = new Replay(fleet(20 * DAY_S), 3_600, 3_600).run((_, _, _) -> {});
        assertThat(accuracy.auc()).isGreaterThan(0.85);
        assertThat(accuracy.brierSkill()).isGreaterThan(0.1);
        assertThat(accuracy.meanPrediction()).isCloseTo(accuracy.stayRate(), within(0.01));
    }

    @Test
    void scoresMatchASumByHand() {
        Accuracy accuracy = new Accuracy();
        accuracy.add(0.9, true);
        accuracy.add(0.5, true);
        accuracy.add(0.5, false);
        accuracy.add(0.2, false);
        assertThat(accuracy.auc()).isEqualTo(3.5 / 4);
        assertThat(accuracy.brier()).isCloseTo(0.55 / 4, within(1e-12));
        assertThat(accuracy.brierOfAverage()).isEqualTo(0.25);
    }

    @Test
    void theCommandPredictsForEachBoxOnlineAtEachMultiple() throws IOException {
        Path trace =
                Files.writeString(dir.resolve("trace.csv"), HEADER + "a,250,310\na,100,200\nb,0.5,50\nb,50,100.5\n");
        Path file = dir.resolve("predictions.csv");
        assertThat(command(0, trace, file)).contains("\"boxes\":2", "\"scored\":2", "\"stay_rate\":0.5");
        assertThat(Files.readAllLines(file).stream().map(line -> line.substring(0, line.lastIndexOf(','))))
                .containsExactlyInAnyOrder("box,at_s", "a,100", "b,100", "a,300");
    }

    @Test
    void aBadRowIsNamedAndNothingIsWritten() throws IOException {
        Path trace = Files.writeString(dir.resolve("trace.csv"), HEADER + "a,0,10\na,30,20\n");
        assertThat(command(2, trace, dir.resolve("out.csv"))).contains("line 3: online_until_s \"20\" is before");
        assertThat(dir.toFile().list()).containsExactly("trace.csv");
    }

    private static String command(int status, Path trace, Path predictions) {
        StringWriter said = new StringWriter();
        PrintWriter out = new PrintWriter(said);
        String[] words = {
            "availability", trace.toString(), "--horizon-s=100", "--every-s=100", "--predictions=" + predictions
        };
        assertThat(Main.commandLine().setOut(out).setErr(out).execute(words)).isEqualTo(status);
        return said.toString();
    }

    private static List<String> predictions(Trace trace, int untilS) {
        List<String> lines = new ArrayList<>();
        new Replay(trace, 3_600, 1_800).run((box, atS, pStays) -> {
            if (atS <= untilS) {
                lines.add(box + " " + atS + " " + pStays);
            }
        });
        return lines;
    }

    /** Boxes join over a week. Each is on for about ten hours from its own time of day. */
    private Trace fleet(int endS) throws IOException {
        StringBuilder rows = new StringBuilder(HEADER);
        for (int box = 0; box < 200; box++) {
            SplittableRandom random = new SplittableRandom(box);
            for (int usualS = random.nextInt(7 * DAY_S); usualS < endS; usualS += DAY_S) {
                int fromS = usualS + random.nextInt(6 * 3_600);
                int untilS = Math.min(endS, usualS + 12 * 3_600 + random.nextInt(3_600));
                if (fromS < untilS) {
                    rows.append("box" + box + "," + fromS + "," + untilS + "\n");
                }
            }
        }
        return Trace.read(Files.writeString(dir.resolve("fleet.csv"), rows));
    }
}
