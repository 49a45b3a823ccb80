package hearthcast.server.accounts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.server.accounts.AccountFiles.Device;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountFilesTest {
    private static final String LIST = "box,device,account\n7,stb-1,\"Ash, \"\"B\"\"\"\n8,stb-2,19785\n";

    @TempDir
    Path folder;

    @Test
    void aListThatIsCutAnywhereOrHasAnotherDigitPaysNobody() throws IOException {
        Path list = add();
        for (int length = 0; length < LIST.length() - 1; length++) {
            assertRefused(Files.writeString(list, LIST.substring(0, length)));
        }
        assertRefused(Files.writeString(list, LIST.replace("19785", "19786")));
    }

    @Test
    void oneThatAnEditorHasOnlySavedAgainIsTheSame() throws IOException {
        Files.writeString(add(), "\uFEFF" + LIST.replace("\n", "\r\n"));

        assertWhole();
    }

    @Test
    void oneWithoutAChecksumOpensUnlessItIsCutWithinARow() throws IOException {
        Path list = Files.writeString(folder.resolve("7.csv"), LIST);
        assertWhole();

        for (int length = 0; length < LIST.length(); length++) {
            String cut = LIST.substring(0, length);
            if (!cut.endsWith("\"\n")) {
                assertRefused(Files.writeString(list, cut));
            }
        }
    }

    @Test
    void anIdThatIsGivenOutAgainOverwritesNoList() throws IOException {
        Path first = add();

        new AccountFiles(folder).add(Map.of(new Device("stb-3", "Cedar"), 7L));

        assertThat(first).hasContent(LIST);
        assertThatThrownBy(new AccountFiles(folder)::byBox).hasMessageContaining("box 7 twice");
    }

    private Path add() throws IOException {
        Map<Device, Long> boxes = new LinkedHashMap<>();
        boxes.put(new Device("stb-1", "Ash, \"B\""), 7L);
        boxes.put(new Device("stb-2", "19785"), 8L);
        new AccountFiles(folder).add(boxes);
        try (Stream<Path> files = Files.list(folder)) {
            return files.findFirst().orElseThrow();
        }
    }

    private void assertWhole() throws IOException {
        assertThat(Stream.of(7L, 8L).map(new AccountFiles(folder).byBox()::apply))
                .containsExactly("Ash, \"B\"", "19785");
    }

    private void assertRefused(Path list) {
        assertThatThrownBy(new AccountFiles(folder)::byBox)
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll(list.toString(), "copy it from a backup");
    }
}
