package hearthcast.client.enrolment;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.process.FolderLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FolderMarksTest {
    /** Times are in seconds, and a birth at 0 is unknown. The folder was at inode 7, born at 9000.123456, with its lock 1 s later. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a reboot or a new container,       true,  7, 9000.123456,  9001.123456, true",
        "a remount that renumbers inodes,   true,  8, 9000.123456,  9001.123456, true",
        "that and chown,                    true,  8, 9000.123456,  9500.000001, true",
        "FAT in another time zone,          true,  8, 12600.12,     12600,       true",
        "a kernel that shows no birth,      true,  7, 0,            9001.123456, true",
        "the root of exFAT mounted again,   true,  7, 9500.01,      9001.12,     true",
        "a copy,                            true,  8, 9000.623456,  9001.623456, false",
        "a copy with the same inode number, true,  7, 9500.000001,  9500.000001, false",
        "a copy to FAT,                     true,  8, 9000.62,      9000,        false",
        "a copy to a disk without births,   true,  8, 0,            9500.000001, false",
        "no births: renumbered inodes,      false, 8, 0,            9001.123456, true",
        "no births: chown,                  false, 7, 0,            9500.000001, true",
        "no births: a copy,                 false, 8, 0,            9500.000001, false",
    })
    void onlyACopyIsTakenForAnotherFolder(
            String event, boolean hadBirth, long inode, String bornS, String lockS, boolean isSame) {
        FolderMarks before = new FolderMarks(7, hadBirth ? ns("9000.123456") : 0, ns("9001.123456"));
        assertThat(before.areOfSameFolder(new FolderMarks(inode, ns(bornS), ns(lockS))))
                .as(event)
                .isEqualTo(isSame);
    }

    @Test
    void aFolderThatIsUsedRenamedAndGivenAnotherModeStaysTheSame(@TempDir Path temp) throws IOException {
        FolderLock.take(temp.resolve("old")).close();
        FolderMarks before = FolderMarks.of(temp.resolve("old"));
        Path renamed = Files.move(temp.resolve("old"), temp.resolve("new"));
        Files.createFile(renamed.resolve("receipts"));
        Files.setPosixFilePermissions(renamed.resolve(FolderLock.FILE), PosixFilePermissions.fromString("rw-rw----"));
        FolderLock.take(renamed).close();

        assertThat(before.areOfSameFolder(FolderMarks.of(renamed))).isTrue();
    }

    @Test
    void theSealShowsFilesThatWereCopiedIntoAFolderWithTheSameMarks(@TempDir Path temp) throws IOException {
        Path folder = temp.resolve("box");
        FolderLock.take(folder).close();
        FolderSeal.renew(folder);
        Files.setOwner(folder.resolve(FolderLock.FILE), Files.getOwner(folder));
        FolderMarks before = FolderMarks.of(folder);
        // As chown does. The kernel's clock for files moves in ticks.
        while (before.haveSameLock(FolderMarks.of(folder))) {
            Files.setOwner(folder.resolve(FolderLock.FILE), Files.getOwner(folder));
        }
        assertThat(FolderSeal.isCopied(folder)).isFalse();

        Path original = Files.move(folder.resolve("seal"), temp.resolve("seal"));
        Files.copy(original, folder.resolve("seal"), StandardCopyOption.COPY_ATTRIBUTES);
        assertThat(before.areOfSameFolder(FolderMarks.of(folder))).isTrue();
        assertThat(FolderSeal.isCopied(folder)).isTrue();

        FolderSeal.renew(folder);
        assertThat(FolderSeal.isCopied(folder)).isFalse();
    }

    private static long ns(String seconds) {
        return Duration.parse("PT" + seconds + "S").toNanos();
    }
}
