package hearthcast.client.enrolment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class IdentityFileTest {
    private static final UUID CLUSTER = new UUID(1, 2);
    private static final Credentials ME = new Credentials(4294967296L, 1, new Key(-1234567890123L, 987654321L));

    @TempDir
    Path folder;

    @Test
    void aFlippedBitAnywhereGivesTheSameKey() throws IOException {
        IdentityFile file = new IdentityFile(folder, CLUSTER);
        file.write(ME);
        Path main = folder.resolve("identity.json");
        byte[] whole = Files.readAllBytes(main);
        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) (1 << at % Byte.SIZE);
            Files.write(main, damaged);
            assertThat(file.read().credentials()).as("byte %d", at).isEqualTo(ME);
        }
        assertThat(main).hasBinaryContent(whole);
    }

    @Test
    void theFoldersMarksOutlastAFlippedBitAndANewKeyButNotANewEnrolment() throws IOException {
        FolderMarks marks = new FolderMarks(12, 34, 56);
        IdentityFile file = new IdentityFile(folder, CLUSTER);
        file.write(ME, marks);
        Path main = folder.resolve("identity.json");
        byte[] whole = Files.readAllBytes(main);
        for (int at = 0; at < whole.length; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= (byte) (1 << at % Byte.SIZE);
            Files.write(main, damaged);
            file.write(ME);
            assertThat(file.read().marks()).as("byte %d", at).isEqualTo(marks);
        }

        Files.delete(main);
        file.write(ME);
        assertThat(file.read().marks()).isNull();
    }

    @Test
    void aCopyThatCannotBeReadDoesNotKeepANewKeyOut() throws IOException {
        Path spare = Files.createSymbolicLink(folder.resolve("identity.spare"), folder);
        new IdentityFile(folder, CLUSTER).write(ME);

        assertThat(spare).hasSameBinaryContentAs(folder.resolve("identity.json"));
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "needs Linux's limit on a path")
    void aNewKeyIsStoredThoughNoFileCanBeMade() throws IOException {
        Path first = Files.createDirectory(folder.resolve("first"));
        new IdentityFile(first, CLUSTER).write(ME);
        // There, the identity's own names fit in a path, and a draft's does not.
        int length = 4095 - "/identity.spare".length();
        Path deep = folder;
        while (length - deep.toString().length() > 250) {
            deep = Files.createDirectory(deep.resolve("d".repeat(200)));
        }
        Path cramped = Files.move(
                first, deep.resolve("d".repeat(length - deep.toString().length() - 1)));
        Credentials renewed = new Credentials(ME.id(), 2, new Key(1, 2));

        new IdentityFile(cramped, CLUSTER).write(renewed);

        assertThat(cramped.resolve("identity.json")).hasSameBinaryContentAs(cramped.resolve("identity.spare"));
        assertThat(new IdentityFile(cramped, CLUSTER).read().credentials()).isEqualTo(renewed);
    }

    @Test
    void theOnlyWholeCopyIsLeftAloneUntilTheOtherIsMended() throws IOException {
        IdentityFile file = new IdentityFile(folder, CLUSTER);
        file.write(ME);
        Files.delete(folder.resolve("identity.json"));
        Files.createDirectories(folder.resolve("identity.json/in the way"));
        byte[] spare = Files.readAllBytes(folder.resolve("identity.spare"));

        assertThatThrownBy(() -> file.write(new Credentials(ME.id(), 2, new Key(1, 2))))
                .isInstanceOf(IOException.class);
        assertThat(folder.resolve("identity.spare")).hasBinaryContent(spare);
    }

    @Test
    void enrollingAgainKeepsTheFormerKeyWhileItIsNeeded() throws IOException {
        IdentityFile file = new IdentityFile(folder, CLUSTER);
        file.keepAsFormer();
        file.write(ME);
        Files.delete(folder.resolve("identity.json"));
        file.keepAsFormer();
        file.write(new Credentials(ME.id() + 1, 2, new Key(1, 2)));
        assertThat(file.former(id -> id == ME.id())).containsExactly(ME);
        assertThat(file.former(_ -> false)).isEmpty();
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("identity.json", "identity.spare");
    }

    @Test
    void withBothCopiesDamagedItSaysSo() throws IOException {
        IdentityFile file = new IdentityFile(folder, CLUSTER);
        file.write(ME);
        Path main = folder.resolve("identity.json");
        Files.writeString(main, Files.readString(main).replace("987654321", "987654320"));
        Files.writeString(folder.resolve("identity.spare"), "");

        assertThatThrownBy(file::read).isInstanceOf(BadInput.class).hasMessageContaining("identity.json is damaged");
    }

    @Test
    void aFileWithoutAChecksumOpensAndIsLeftForControlToVouchFor() throws IOException {
        String old = """
                {"format":1,"cluster":"%s","credentials":{"id":4294967296,"epoch":1,\
                "key":{"k0":-1234567890123,"k1":987654321}}}""".formatted(CLUSTER);
        Path main = Files.writeString(folder.resolve("identity.json"), old);

        assertThat(new IdentityFile(folder, CLUSTER).read()).isEqualTo(new IdentityFile.Stored(ME, false, null));
        assertThat(main).hasContent(old);

        Files.delete(main);
        IdentityFile enrolling = new IdentityFile(folder, CLUSTER);
        enrolling.keepAsFormer();
        assertThat(enrolling.former(_ -> true)).containsExactly(ME);
    }

    @Test
    void anIdentityThatCannotBeReadIsNeitherCalledDamagedNorReplaced() throws IOException {
        Path main = Files.createSymbolicLink(folder.resolve("identity.json"), folder);
        Files.writeString(folder.resolve("identity.spare"), "damaged");
        IdentityFile file = new IdentityFile(folder, CLUSTER);

        assertThatThrownBy(file::read).hasMessageContaining("cannot read").hasMessageNotContaining("delete");
        assertThatThrownBy(() -> file.write(ME)).isInstanceOf(IOException.class);
        assertThat(main).isSymbolicLink();
    }

    @Test
    void aSpareThatCannotBeReadOutlastsANewEnrolment() throws IOException {
        IdentityFile file = new IdentityFile(folder, CLUSTER);
        file.write(ME);
        Path content = Files.move(folder.resolve("identity.spare"), folder.resolve("content"));
        Path sector = Files.createDirectory(folder.resolve("sector"));
        Files.createSymbolicLink(folder.resolve("identity.spare"), sector);
        Files.delete(folder.resolve("identity.json"));

        file.keepAsFormer();
        file.write(new Credentials(ME.id() + 1, 1, ME.key()));
        assertThat(file.former(_ -> false)).isEmpty();

        Files.delete(sector);
        Files.move(content, sector);
        assertThat(file.former(_ -> true)).containsExactly(ME);
    }
}
