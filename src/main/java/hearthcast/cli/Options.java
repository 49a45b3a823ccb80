package hearthcast.cli;

import hearthcast.BadInput;
import hearthcast.net.Addresses;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Checks of options' values, whose complaints name the option. */
final class Options {
    private Options() {}

    static InetSocketAddress address(String option, String hostAndPort) {
        try {
            return Addresses.toSocket(Addresses.parse(hostAndPort));
        } catch (BadInput e) {
            throw new BadInput(option + ": " + e.getMessage(), e);
        }
    }

    /** An option that was not given passes. */
    static void requireWithin(String option, @Nullable Number value, long least, long most) {
        if (value == null) {
            return;
        }
        BigDecimal exact = value instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(value.longValue());
        if (exact.compareTo(BigDecimal.valueOf(least)) < 0 || exact.compareTo(BigDecimal.valueOf(most)) > 0) {
            throw new BadInput(option + " must be from " + least + " to " + most + ", not " + value);
        }
    }
}
