package hearthcast.app.cli;

import hearthcast.app.demo.Demo;
import hearthcast.app.demo.DemoInfo;
import hearthcast.common.cli.Signals;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = "Runs a whole cluster on this machine, with a sample to watch, until Ctrl-C.",
        footer =
                "%nWhen ready, it writes its addresses and process ids to DIR/demo.json. DIR also serves as --cluster.")
final class DemoCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Keeps its titles and ledger. Default: ${DEFAULT-VALUE}.")
    Path dir = Path.of("demo-data");

    @Option(
            names = "--gateway-origin",
            paramLabel = "URL",
            description = "Lets web pages of this origin play, besides the demo's own. Repeatable.")
    List<String> gatewayOrigins = new ArrayList<>();

    @Override
    public Integer call() {
        PrintWriter err = command.commandLine().getErr();
        try (var _ = Signals.endThisCommand();
                Demo demo = new Demo(dir, err::println)) {
            DemoInfo info = demo.start(gatewayOrigins);
            command.commandLine()
                    .getOut()
                    .printf("""
                            Hearthcast is running, in %d processes. Ctrl-C stops them.
                              Watch      %s
                              Dashboard  %s
                              Any player %s
                              Publish    hearthcast publish PLAYLIST --title NAME --cluster %s --preheat
                              Credit     hearthcast ledger export --cluster %s
                            """, info.processes().size(), info.watch(), info.dashboard(), info.sample(), dir, dir)
                    .flush();
            demo.watchProcesses();
            return ExitCode.SOFTWARE;
        } catch (InterruptedException _) {
            return ExitCode.OK;
        } catch (IOException e) {
            err.println("hearthcast: " + e.getMessage());
            return ExitCode.SOFTWARE;
        }
    }
}
