package hearthcast.daemon.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.Hosts;
import hearthcast.common.io.Mbps;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

/** Checks of options' values, whose complaints name the option. */
public final class Options {
    private Options() {}

    public static InetSocketAddress address(String option, String hostAndPort) {
        return parse(option, hostAndPort, text -> {
            InetSocketAddress named = Hosts.parse(text);
            return Hosts.resolve(named.getHostString(), named.getPort());
        });
    }

    public static <T> T parse(String option, String value, Function<String, T> parser) {
        try {
            return parser.apply(value);
        } catch (BadInput e) {
            throw new BadInput(option + ": " + e.getMessage(), e);
        }
    }

    /** An empty one, as from an unset shell variable, would otherwise stand for the current folder. */
    static Path path(String value) {
        if (value.isEmpty()) {
            throw new TypeConversionException("the path is empty");
        }
        return Path.of(value);
    }

    /** Refuses options that would otherwise be ignored, because they stand before a subcommand. */
    static void requireNoneBeforeSubcommand(ParseResult parsed) {
        for (ParseResult outer = parsed; outer.hasSubcommand(); outer = outer.subcommand()) {
            if (!outer.matchedOptions().isEmpty() && !outer.isUsageHelpRequested() && !outer.isVersionHelpRequested()) {
                CommandSpec inner = outer.subcommand().commandSpec();
                String option = outer.matchedOptions().getFirst().longestName();
                throw new ParameterException(inner.commandLine(), option + " cannot stand before " + inner.name());
            }
        }
    }

    /** An option that was not given passes. */
    public static void requireWithin(String option, @Nullable Number value, long least, long most) {
        if (value == null) {
            return;
        }
        BigDecimal exact = value instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(value.longValue());
        if (exact.compareTo(BigDecimal.valueOf(least)) < 0 || exact.compareTo(BigDecimal.valueOf(most)) > 0) {
            throw new BadInput(option + " must be from " + least + " to " + most + ", not " + value);
        }
    }

    /** For a rate of which 0 has a meaning of its own, so that no other may be rounded to it. */
    public static void requireMbps(String option, @Nullable BigDecimal mbps) {
        requireWithin(option, mbps, 0, Mbps.MAX);
        if (mbps != null && mbps.signum() > 0 && Mbps.toBytesPerS(mbps) == 0) {
            throw new BadInput(option + " must be 0 or at least " + Mbps.format(1) + ", which is a byte a second");
        }
    }
}
