package hearthcast.server.cli;

import hearthcast.BadInput;
import hearthcast.core.catalog.Embargo;
import hearthcast.server.cluster.ClusterDir;
import hearthcast.server.control.ControlClient;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "premiere", sortOptions = false, description = "Releases a title that is held, now or at a set time.")
public final class PremiereCommand extends OperatorCommand {
    static final String TIME_EXAMPLE = "2031-03-14T20:00-05:00 or 2031-03-15T01:00Z";
    static final String AFTER_LOSS =
            "No held title will be released at its time until you confirm that with `hearthcast premiere`; `status` lists them.";

    @Option(
            names = "--title",
            required = true,
            paramLabel = "NAME",
            description = "Published with --hold or --release-at.")
    String title;

    @Option(names = "--at", paramLabel = "TIME", description = "Sets or moves the time, such as " + TIME_EXAMPLE + ".")
    @Nullable
    String at;

    @Option(names = "--hold", description = "Cancels the time, and holds the title until further notice.")
    boolean hold;

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException {
        Embargo embargo = embargo("--at", at, hold);
        control.awaitPlayers(control.release(title, embargo.untilMs()));
        say(embargo.isHeld() ? title + " is " + describe(embargo) + "." : "Released " + title + ".");
        return DONE;
    }

    /** What a time, given by this option, or {@code --hold} asks for. */
    static Embargo embargo(String option, @Nullable String time, boolean hold) {
        if (time == null) {
            return hold ? Embargo.until(Embargo.UNTIL_TOLD) : Embargo.NONE;
        } else if (hold) {
            throw new BadInput("give " + option + " or --hold, not both");
        }
        long atMs;
        try {
            atMs = ZonedDateTime.parse(time.strip().replace(' ', 'T'))
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw new BadInput(
                    option + " needs a date, a time and its zone, such as " + TIME_EXAMPLE + ", not '" + time + "'", e);
        }
        // A mistyped year must not give a title away.
        if (atMs <= System.currentTimeMillis()) {
            throw new BadInput(option + " " + time + " has passed; leave it out to have the title played at once");
        }
        return Embargo.until(atMs);
    }

    static String describe(Embargo held) {
        if (held.isSuspended()) {
            return "held with no time, since control was restored or recovered and may have lost a postponement;"
                    + " confirm it with `premiere --at " + Instant.ofEpochMilli(held.suspendedMs())
                    + "`, or run `premiere` or `premiere --hold`";
        }
        return "held until "
                + (held.untilMs() == Embargo.UNTIL_TOLD
                        ? "`hearthcast premiere` releases it"
                        : Instant.ofEpochMilli(held.untilMs()));
    }
}
