package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoxCommandTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "--slots=17, slots must be from 0 to 16",
        "--upload-mbps=0, --upload-mbps must be above 0",
        "--cache-gb=-1, --cache-gb",
        "--monthly-gb=1e99, --monthly-gb",
        "--hours=late, 'late'",
        "--listen=127.0.0.1, host:port",
        "--gateway=127.0.0.1:99999, host:port",
        "--slots=4, join.json does not exist"
    })
    void badInputIsNamedInOneLineAndNothingIsWritten(String option, String cause) {
        StringWriter errors = new StringWriter();
        int status = Main.commandLine()
                .setErr(new PrintWriter(errors, true))
                .execute("box", "--join=" + folder.resolve("join.json"), "--data=" + folder.resolve("box"), option);

        assertThat(status).isEqualTo(2);
        assertThat(errors.toString()).hasLineCount(1).contains(cause);
        assertThat(folder).isEmptyDirectory();
    }
}
