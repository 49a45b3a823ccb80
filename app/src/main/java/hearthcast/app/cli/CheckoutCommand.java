package hearthcast.app.cli;

import hearthcast.BadInput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands that the checkout's launcher carries out itself. They are here for the help. */
abstract class CheckoutCommand implements Runnable {
    @Override
    public void run() {
        throw new BadInput("that command needs the sources; run it with ./hearthcast in a checkout");
    }

    @Command(name = "test", description = "In a checkout, runs the formatter check, the static checks and all tests.")
    static final class Test extends CheckoutCommand {
        @Option(
                names = "--quick",
                description = "Only the short tests of the cores and the viewer library. Needs only the JDK and Maven.")
        boolean quick;

        @Option(names = "--repeat", paramLabel = "N", description = "Runs each test N times, side by side.")
        int repeat = 1;

        @Parameters(
                paramLabel = "NAME",
                description = "Only these modules, classes or Class#method, with no static checks.")
        List<String> names = new ArrayList<>();
    }

    @Command(name = "release", description = "In a checkout, makes an archive that runs without Java installed.")
    static final class Release extends CheckoutCommand {
        @Option(names = "--box", description = "Only what a box needs.")
        boolean box;

        @Option(names = "--library", description = "Only the viewer library's jars, without Java.")
        boolean library;

        @Option(names = "--android", description = "The box and the viewer library as one jar, for an Android app.")
        boolean android;

        @Option(
                names = "--arch",
                paramLabel = "NAME",
                description = "With --box, for ARM: arm64, or arm32 without Java.")
        @Nullable
        String arch;

        @Option(
                names = "--jdk",
                paramLabel = "DIR",
                description = "With --arch arm64, the JDK 25 to cut the runtime from. Default: Debian 13's.")
        @Nullable
        Path jdk;

        @Parameters(paramLabel = "DIR", arity = "0..1", description = "Where it goes. Default: target.")
        @Nullable
        Path folder;
    }
}
