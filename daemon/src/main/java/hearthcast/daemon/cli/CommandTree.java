package hearthcast.daemon.cli;

import hearthcast.BadInput;
import hearthcast.common.cli.Complaints;
import hearthcast.common.process.Bundled;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The root of a program's commands. Exit status: 0 done, 1 a promise or check failed, 2 bad input. */
@Command(
        name = "hearthcast",
        mixinStandardHelpOptions = true,
        versionProvider = CommandTree.Version.class,
        scope = ScopeType.INHERIT,
        description = "Schedules video delivery from home boxes.")
public final class CommandTree {
    private CommandTree() {}

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "hearthcast " + Bundled.text("/hearthcast/version.txt").strip()
            };
        }
    }

    /** Runs the command that {@code args} name, and returns its exit status. */
    public static int run(List<Class<?>> commands, String[] args) {
        // Ids and figures are typed back in, and read by scripts.
        Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
        Map.of("HEARTHCAST_LOG", "defaultLogLevel", "HEARTHCAST_RATIS_LOG", "log.org.apache.ratis")
                .forEach(CommandTree::setLogLevel);
        // Describing every command to picocli takes longer than most of them run.
        List<Class<?>> named = commands.stream()
                .filter(command -> args.length > 0
                        && command.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        return of(named.isEmpty() ? commands : named).execute(args);
    }

    /** Reports bad input in one line. */
    public static CommandLine of(List<Class<?>> commands) {
        CommandLine line = new CommandLine(new CommandTree());
        commands.forEach(line::addSubcommand);
        line.registerConverter(Path.class, Options::path);
        line.setExecutionStrategy(parsed -> {
            Options.requireNoneBeforeSubcommand(parsed);
            int status = new CommandLine.RunLast().execute(parsed);
            // Writers swallow errors, so a full disk would pass for a short result.
            CommandLine last = parsed.asCommandLineList().getLast();
            if (status == 0 && (last.getOut().checkError() || System.out.checkError())) {
                BadInput cut = new BadInput("cannot write all of the result to standard output");
                throw new CommandLine.ExecutionException(last, cut.toString(), cut);
            }
            return status;
        });
        line.setExpandAtFiles(false);
        line.setCaseInsensitiveEnumValuesAllowed(true);
        line.setParameterExceptionHandler((problem, _) -> Complaints.aboutArguments(problem));
        line.setExecutionExceptionHandler((problem, _, _) -> Complaints.aboutRun(line, problem));
        return line;
    }

    private static void setLogLevel(String variable, String property) {
        String level = System.getenv(variable);
        if (level != null) {
            System.setProperty("org.slf4j.simpleLogger." + property, level);
        }
    }
}
