package hearthcast.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.BadInput;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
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

    /** Root may read any file, so this takes a process that has given up that right. */
    @Test
    void aFileOfAnotherUserIsRefusedAndLeftAsItIs() throws Exception {
        Path file = Files.writeString(folder.resolve("receipts"), "whole");
        Files.setPosixFilePermissions(file, Set.of());
        List<String> command = new ArrayList<>();
        if (Files.isReadable(file)) {
            command.addAll(List.of("setpriv", "--inh-caps=-all", "--bounding-set=-all"));
            List<String> probe = new ArrayList<>(command);
            probe.addAll(List.of("test", "!", "-r", file.toString()));
            assumeTrue(new ProcessBuilder(probe).start().waitFor() == 0, "root cannot give up its rights here");
        }
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                SmallFileTest.class.getName(),
                file.toString()));
        Process reader = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(reader.getInputStream().readAllBytes())
                .asString()
                .contains(BadInput.class.getName(), "may not read " + file);
        assertThat(reader.waitFor()).isOne();
        Files.setPosixFilePermissions(file, Set.of(PosixFilePermission.OWNER_READ));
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

    static void main(String[] args) {
        var _ = SmallFile.read(Path.of(args[0]));
    }
}
