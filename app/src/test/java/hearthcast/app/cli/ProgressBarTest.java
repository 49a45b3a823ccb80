package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final StringWriter shown = new StringWriter();
    private long nowNs;

    @Test
    void aLogGetsAPlainLineNowAndThen() {
        upload(new ProgressBar(new PrintWriter(shown), false, () -> nowNs));

        assertThat(shown.toString().lines())
                .containsExactly(
                        "[--------------------]   2%  3.0 of 120.0 MB  12.0 Mbps  1:18 left",
                        "[#-------------------]   5%  6.0 of 120.0 MB  12.0 Mbps  1:16 left",
                        "Trying again: the line is down");
    }

    @Test
    void aTerminalGetsOneLineThatMakesWayForMessages() {
        upload(new ProgressBar(new PrintWriter(shown), true, () -> nowNs));

        assertThat(shown.toString())
                .startsWith("\r\033[K[")
                .endsWith("1:16 left\r\033[KTrying again: the line is down\n")
                .containsOnlyOnce("\n");
    }

    private void upload(ProgressBar bar) {
        for (int second = 1; second <= 4; second++) {
            nowNs = second * 1_000_000_000L;
            bar.onProgress(second * 1_500_000L, 120_000_000);
        }
        bar.onTrouble("the line is down");
    }
}
