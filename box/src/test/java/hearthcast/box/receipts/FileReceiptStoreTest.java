package hearthcast.box.receipts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.protocol.auth.Receipt;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FileReceiptStoreTest {
    @TempDir
    Path dir;

    @Test
    void keepsWhatWasNotSettledAcrossRestartsInABoundedFile() throws IOException {
        Path file = dir.resolve("receipts");
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            for (int number = 0; number < 20_000; number++) {
                store.add(receipt(number));
                if (number % 10_000 != 7) {
                    store.remove(List.of(receipt(number)));
                }
            }
        }
        assertThat(Files.size(file)).isLessThan(300_000);
        assertThat(reopened(file)).containsExactly(receipt(7), receipt(10_007));
    }

    @Test
    void singleProofsOutlastRestartsForAsLongAsTheirTotalIsHeld() {
        Path file = dir.resolve("receipts");
        Receipt single = new Receipt(5, 7, 64, 9, 0, 1_000, 1, 2, Receipt.OF_RUN);
        Receipt total = single.asTotal(1_000, 3);
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            store.add(total);
            store.addSingle(single);
        }
        assertThat(reopened(file)).containsExactly(total);
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            store.remove(List.of(total));
            assertThat(store.takeSingles(total)).containsExactly(single);
        }
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            assertThat(store.takeSingles(total)).isEmpty();
        }
    }

    @Test
    void aTornTailOrDamagedRecordCostsOnlyThatReceipt() throws IOException {
        Path file = dir.resolve("receipts");
        byte[] journal = ReceiptJournal.whole(List.of(receipt(0), receipt(1), receipt(2)), List.of(), 0);
        journal[80] ^= 1;
        Files.write(file, Arrays.copyOf(journal, journal.length - 3));
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            store.add(receipt(3));
        }
        assertThat(reopened(file)).containsExactly(receipt(1), receipt(3));
    }

    @Test
    void receiptsThatCouldNotBeReadComeBackOnceTheyCan() throws IOException {
        Path file = dir.resolve("receipts");
        // A link to a folder fails every read, until a file takes the folder's place.
        List<Path> faults = List.of(dir.resolve("first"), dir.resolve("second"));
        for (Path fault : faults) {
            Files.deleteIfExists(file);
            Files.createSymbolicLink(file, Files.createDirectory(fault));
            try (FileReceiptStore store = FileReceiptStore.open(file)) {
                assertThat(store.load()).isEmpty();
                assertThat(store.mayHoldReceiptsOf(receipt(0).box())).isTrue();
                assertThat(store.mayLackReceipts()).isTrue();
            }
        }
        for (int i = 0; i < faults.size(); i++) {
            Files.delete(faults.get(i));
            Files.write(faults.get(i), ReceiptJournal.whole(List.of(receipt(i)), List.of(), 0));
        }
        assertThat(reopened(file)).containsExactlyInAnyOrder(receipt(0), receipt(1));
        assertThat(dir).isDirectoryNotContaining("glob:**.unreadable*");
        assertThat(reopened(file)).containsExactlyInAnyOrder(receipt(0), receipt(1));
    }

    @Test
    void theHighestTermOutlastsItsReceiptsAndAnyRewrite() {
        Path file = dir.resolve("receipts");
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            store.add(receipt(0));
            store.remove(List.of(receipt(0)));
        }
        assertThat(reopened(file)).isEmpty();
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            assertThat(store.highestTerm()).isEqualTo(receipt(0).term());
        }
    }

    @Test
    void catchesUpOnceTheDiskWorksAgain() throws IOException {
        Path obstacle = Files.createFile(dir.resolve("box"));
        Path file = obstacle.resolve("receipts");
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            store.add(receipt(0));
            assertThat(store.load()).containsExactly(receipt(0));
            Files.delete(obstacle);
            store.add(receipt(1));
        }
        assertThat(reopened(file)).containsExactly(receipt(0), receipt(1));
    }

    @Test
    @Timeout(60)
    void saysThatItIsFailingUntilARetryHasWrittenAllWithNoFurtherChange() throws Exception {
        Path obstacle = Files.createFile(dir.resolve("box"));
        Path file = obstacle.resolve("receipts");
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            store.add(receipt(0));
            while (!store.isFailing()) {
                Thread.sleep(1);
            }
            Files.delete(obstacle);
            store.retry();
            while (store.isFailing()) {
                Thread.sleep(1);
            }
            assertThat(ReceiptJournal.replay(Files.readAllBytes(file), file).held())
                    .containsExactly(receipt(0));
        }
    }

    @Test
    @Timeout(60)
    void aWriteThatHangsCountsAsFailingUntilItReturns() throws Exception {
        Path file = dir.resolve("receipts");
        AtomicLong nowUs = new AtomicLong();
        try (FileReceiptStore store = FileReceiptStore.open(file, nowUs::get)) {
            store.add(receipt(0));
            while (!Files.deleteIfExists(file)) {
                Thread.sleep(1);
            }
            // Whoever writes to a named pipe waits for a reader.
            assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                    .isZero();
            store.add(receipt(1));
            boolean wasFailing = false;
            for (int tries = 0; tries < 20_000 && !wasFailing; tries++) {
                nowUs.addAndGet(1_000_000);
                Thread.sleep(1);
                wasFailing = store.isFailing();
            }
            try (RandomAccessFile _ = new RandomAccessFile(file.toFile(), "rw")) {
                store.close();
            }

            assertThat(wasFailing).isTrue();
            assertThat(store.isFailing()).isFalse();
        }
    }

    @Test
    void refusesAnotherVersionRatherThanOverwriteIt() throws IOException {
        byte[] journal = Arrays.copyOf(ReceiptJournal.whole(List.of(), List.of(), 0), 200);
        Arrays.fill(journal, 7, journal.length, (byte) 3);
        Path file = Files.write(dir.resolve("receipts"), journal);
        assertThatThrownBy(() -> FileReceiptStore.open(file))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("version 3");
    }

    @Test
    void aFlippedBitInTheHeaderCostsNothing() throws IOException {
        for (int bit = 0; bit < Long.SIZE; bit++) {
            byte[] journal = ReceiptJournal.whole(List.of(receipt(0)), List.of(), 0);
            journal[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            assertThat(ReceiptJournal.replay(journal, dir).held()).containsExactly(receipt(0));
        }
    }

    private static List<Receipt> reopened(Path file) {
        try (FileReceiptStore store = FileReceiptStore.open(file)) {
            return store.load();
        }
    }

    private static Receipt receipt(int number) {
        return new Receipt(5, 1L << 60, number, 9, 200, 2_000_000, -number, 31L * number, 200);
    }
}
