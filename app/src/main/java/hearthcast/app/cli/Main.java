package hearthcast.app.cli;

import hearthcast.box.cli.BoxCommand;
import hearthcast.daemon.cli.CommandTree;
import hearthcast.lab.cli.LabCommands;
import hearthcast.server.cli.CatalogCommands;
import hearthcast.server.cli.ControlCommand;
import hearthcast.server.cli.DashboardCommand;
import hearthcast.server.cli.ExplainCommand;
import hearthcast.server.cli.InitCommand;
import hearthcast.server.cli.IspCommands;
import hearthcast.server.cli.KeyCommands;
import hearthcast.server.cli.LedgerCommand;
import hearthcast.server.cli.MigrateCommand;
import hearthcast.server.cli.OriginCommand;
import hearthcast.server.cli.PremiereCommand;
import hearthcast.server.cli.PublishCommand;
import hearthcast.server.cli.RecoverCommand;
import hearthcast.server.cli.SchedulerCommand;
import hearthcast.server.cli.SettingsCommands;
import hearthcast.server.cli.SourceHeadersCommand;
import hearthcast.server.cli.StatusCommand;
import hearthcast.server.cli.TargetsCommand;
import hearthcast.server.cli.TokensCommand;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The program with every command. */
public final class Main {
    /** In the order of the help: trying it, titles, watching, changing, the roles, measuring, and building. */
    private static final List<Class<?>> COMMANDS = Stream.<List<Class<?>>>of(
                    List.of(
                            DemoCommand.class,
                            PublishCommand.class,
                            CatalogCommands.Titles.class,
                            CatalogCommands.Popularity.class,
                            PremiereCommand.class,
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
                            TokensCommand.class,
                            KeyCommands.Revoke.class,
                            KeyCommands.RotateKeys.class,
                            RecoverCommand.class,
                            MigrateCommand.class,
                            BoxCommand.class,
                            SchedulerCommand.class,
                            OriginCommand.class,
                            LedgerCommand.class,
                            ControlCommand.class),
                    LabCommands.ALL,
                    List.of(CheckoutCommand.Test.class, CheckoutCommand.Release.class))
            .flatMap(List::stream)
            .toList();

    private Main() {}

    public static void main(String[] args) {
        System.exit(CommandTree.run(COMMANDS, args));
    }

    /** The whole command tree, with bad input reported in one line. */
    public static CommandLine commandLine() {
        return CommandTree.of(COMMANDS);
    }
}
