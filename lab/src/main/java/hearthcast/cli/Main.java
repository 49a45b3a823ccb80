package hearthcast.cli;

import hearthcast.process.Bundled;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The one program. Exit status: 0 done, 1 a promise or check failed, 2 bad input. */
@Command(
        name = "hearthcast",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        scope = ScopeType.INHERIT,
        description = "Schedules video delivery from home boxes.")
public final class Main {
    /** In the order of the help: trying it, titles, watching, changing, the roles, measuring, and building. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            PublishCommand.class,
            CatalogCommands.Titles.class,
            CatalogCommands.Announce.class,
            CatalogCommands.Popularity.class,
            CatalogCommands.Unpublish.class,
            CatalogCommands.Purge.class,
            StatusCommand.class,
            ExplainCommand.class,
            DashboardCommand.class,
            TargetsCommand.class,
            InitCommand.class,
            SettingsCommands.Apply.class,
            SettingsCommands.Set.class,
            SettingsCommands.Drain.class,
            KeyCommands.Revoke.class,
            KeyCommands.RotateKeys.class,
            RecoverCommand.class,
            BoxCommand.class,
            SchedulerCommand.class,
            OriginCommand.class,
            LedgerCommand.class,
            ControlCommand.class,
            SimCommand.class,
            DrillCommands.RunDrill.class,
            DrillCommands.RunFleet.class,
            DrillCommands.RunServer.class,
            CheckCommands.Check.class,
            CheckCommands.Availability.class,
            BenchCommand.class,
            CheckoutCommand.Test.class,
            CheckoutCommand.Release.class);

    private Main() {}

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "hearthcast " + Bundled.text("/hearthcast/version.txt").strip()
            };
        }
    }

    public static void main(String[] args) {
        Map.of("HEARTHCAST_LOG", "defaultLogLevel", "HEARTHCAST_RATIS_LOG", "log.org.apache.ratis")
                .forEach(Main::setLogLevel);
        // Describing every command to picocli takes longer than most of them run.
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> args.length > 0
                        && command.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        System.exit(commandLine(named.isEmpty() ? COMMANDS : named).execute(args));
    }

    /** The whole command tree, with bad input reported in one line. */
    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    private static void setLogLevel(String variable, String property) {
        String level = System.getenv(variable);
        if (level != null) {
            System.setProperty("org.slf4j.simpleLogger." + property, level);
        }
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine line = new CommandLine(new Main());
        commands.forEach(line::addSubcommand);
        line.registerConverter(Path.class, Options::path);
        line.setExecutionStrategy(parsed -> {
            Options.requireNoneBeforeSubcommand(parsed);
            return new CommandLine.RunLast().execute(parsed);
        });
        line.setExpandAtFiles(false);
        line.setCaseInsensitiveEnumValuesAllowed(true);
        line.setParameterExceptionHandler((problem, _) -> Complaints.aboutArguments(problem));
        line.setExecutionExceptionHandler((problem, _, _) -> Complaints.aboutRun(line, problem));
        return line;
    }
}
