package hearthcast.common.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;

/** For short commands of which only the exit status matters. */
public final class Exits {
    private Exits() {}

    /** Runs it to its end, through any interrupt, and drops what it prints. */
    public static boolean succeeds(String... command) {
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.DISCARD);
        try {
            return builder.start().onExit().join().exitValue() == 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
