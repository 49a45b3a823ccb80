package hearthcast.app.cli;

import hearthcast.box.cli.BoxCommand;
import hearthcast.daemon.cli.CommandTree;
import hearthcast.lab.cli.BenchCommand;
import hearthcast.lab.cli.CheckCommands;
import hearthcast.lab.cli.DrillCommands;
import hearthcast.lab.cli.SimCommand;
import hearthcast.lab.cli.WorldsCommand;
import java.util.List;
import picocli.CommandLine;

/** The program with every command. */
public final class Main {
    /** In the order of the help: trying it, titles, watching, changing, the roles, measuring, and building. */
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            PublishCommand.class,
            CatalogCommands.Titles.class,
            CatalogCommands.Popularity.class,
            CatalogCommands.Unpublish.class,
            CatalogCommands.Purge.class,
            SourceHeadersCommand.class,
            StatusCommand.class,
            ExplainCommand.class,
            DashboardCommand.class,
            TargetsCommand.class,
            InitCommand.class,
            SettingsCommands.Apply.class,
            SettingsCommands.Set.class,
            SettingsCommands.Drain.class,
            IspCommands.class,
            SubscriberCommands.Tokens.class,
            SubscriberCommands.Suspend.class,
            KeyCommands.Revoke.class,
            KeyCommands.RotateKeys.class,
            RecoverCommand.class,
            MigrateCommand.class,
            BoxCommand.class,
            SchedulerCommand.class,
            OriginCommand.class,
            LedgerCommand.class,
            ControlCommand.class,
            SimCommand.class,
            WorldsCommand.class,
            DrillCommands.RunDrill.class,
            DrillCommands.RunFleet.class,
            DrillCommands.RunServer.class,
            DrillCommands.RunControl.class,
            CheckCommands.Check.class,
            CheckCommands.Availability.class,
            BenchCommand.class,
            CheckoutCommand.Test.class,
            CheckoutCommand.Release.class);

    private Main() {}

    public static void main(String[] args) {
        System.exit(CommandTree.run(COMMANDS, args));
    }

    /** The whole command tree, with bad input reported in one line. */
    public static CommandLine commandLine() {
        return CommandTree.of(COMMANDS);
    }
}
