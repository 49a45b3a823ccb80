package hearthcast.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallFileTest {
    @TempDir
    Path folder;

    @Test
    void anUnreadableFileIsKeptAsideAndNeverPassesForAMissingOne() throws IOException {
        Path file = folder.resolve("usage");
        assertThat(SmallFile.read(file)).isEmpty();

        Files.createDirectory(file);
        assertThat(SmallFile.read(file)).isPresent();
        assertThat(folder.resolve("usage.unreadable")).isDirectory();
        assertThat(file).isRegularFile();
    }

    @Test
    void aFileOfAnotherUserIsRefusedAndLeftAsItIs() throws IOException {
        Path file = Files.writeString(folder.resolve("receipts"), "whole");

        assertThatThrownBy(() -> SmallFile.refuseIfDenied(file, new AccessDeniedException(file.toString())))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(file.toString());
        assertThat(file).hasContent("whole");
        assertThat(SmallFile.keptAside(file)).isEmpty();
    }

    @Test
    void aBadBlockCostsOnlyItsOwnBytes() throws IOException {
        byte[] content = new byte[10_000];
        new Random(1).nextBytes(content);
        try (SeekableByteChannel disk = Files.newByteChannel(Files.write(folder.resolve("receipts"), content))) {
            var failing = (SeekableByteChannel) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {SeekableByteChannel.class}, (self, method, args) -> {
                        if (method.getName().equals("read") && disk.position() == 4_096) {
                            throw new IOException("Input/output error");
                        }
                        Object result = method.invoke(disk, args);
                        return result instanceof SeekableByteChannel ? self : result;
                    });
            Arrays.fill(content, 4_096, 8_192, (byte) 0);

            assertThat(SmallFile.salvage(failing)).isEqualTo(content);
        }
    }
}
