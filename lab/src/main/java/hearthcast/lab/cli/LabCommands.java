package hearthcast.lab.cli;

import java.util.List;

/** The commands that simulate, drill, check and measure. */
public final class LabCommands {
    public static final List<Class<?>> ALL = List.of(
            SimCommand.class,
            WorldsCommand.class,
            DrillCommands.RunDrill.class,
            DrillCommands.RunFleet.class,
            DrillCommands.RunServer.class,
            CheckCommands.Check.class,
            CheckCommands.Availability.class,
            BenchCommand.class);

    private LabCommands() {}
}
