package hearthcast.client.enrolment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.protocol.auth.DeviceId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceTokenTest {
    private static final DeviceToken TOKEN = new DeviceToken(1_000_000_000, "Müller, 7", "A".repeat(86));

    @Test
    void aFileMayBeSavedByAnyEditor(@TempDir Path temp) throws IOException {
        Path file = temp.resolve("token");
        assertThat(DeviceToken.read(Files.writeString(file, "\uFEFF" + TOKEN.text() + "\r\n")))
                .isEqualTo(TOKEN);
        assertThatThrownBy(() ->
                        DeviceToken.read(Files.writeString(file, TOKEN.text().substring(0, 60))))
                .hasMessageContaining("one whole token");
    }

    @Test
    void damagedTextIsNoTokenOrAWellFormedOne() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 20_000; round++) {
            int at = random.nextInt(TOKEN.text().length());
            String text = new StringBuilder(TOKEN.text())
                    .replace(
                            at,
                            at + random.nextInt(4),
                            Character.toString(random.nextInt(128)).repeat(random.nextInt(3)))
                    .toString();
            DeviceToken read = DeviceToken.parse(text);
            if (read != null) {
                assertThat(read.number()).isBetween(0, DeviceId.MOST_DEVICES - 1);
                assertThat(DeviceToken.parse(read.text())).isEqualTo(read);
            }
        }
    }
}
