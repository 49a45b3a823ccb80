package hearthcast.lab.cli;

import hearthcast.client.cluster.Hosts;
import hearthcast.common.process.FolderLock;
import hearthcast.daemon.cli.Options;
import hearthcast.lab.check.Checker;
import hearthcast.lab.drill.Drill;
import hearthcast.lab.drill.DrillFailed;
import hearthcast.lab.drill.DrillRequest;
import hearthcast.lab.drill.HostedControl;
import hearthcast.lab.drill.HostedServer;
import hearthcast.lab.fleet.Fleet;
import hearthcast.lab.record.RecordContents;
import hearthcast.lab.report.Report;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.rig.Rig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

public final class DrillCommands {
    private DrillCommands() {}

    @Command(name = "drill", description = "Runs a scenario in real time on real processes, and checks the promises.")
    public static final class RunDrill implements Callable<Integer> {
        private static final int LARGEST_SHRINK = 1_024;

        @Spec
        CommandSpec spec;

        @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
        Path scenario;

        @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the report, record and logs.")
        Path out;

        @Option(
                names = "--shrink",
                paramLabel = "N",
                description = "Divides every size and rate. Default: the least that the machine can carry.")
        @Nullable
        Integer shrink;

        @Mixin
        HostOptions machines = new HostOptions();

        @Option(names = "--server-hosts", paramLabel = "N", description = "How many hosts run servers and no homes.")
        @Nullable
        Integer serverHosts;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first of about 1,100 ports. Default: 12000 with --hosts, else any that are free.")
        @Nullable
        Integer basePort;

        @Option(
                names = "--sample",
                paramLabel = "N",
                description = "Records leases and receipts for one box in N, and checks requests where they are made."
                        + " Default: 1, or with --hosts what leaves 30,000 boxes.")
        @Nullable
        Integer sample;

        @Override
        public Integer call() throws IOException, InterruptedException {
            Drill drill = new Drill(request());
            try (FolderLock _ = FolderLock.take(out)) {
                return run(drill);
            }
        }

        private int run(Drill drill) throws InterruptedException {
            PrintWriter results = spec.commandLine().getOut();
            Drill.Outcome outcome;
            try {
                outcome = drill.run();
            } catch (DrillFailed failure) {
                spec.commandLine().getErr().println("hearthcast: " + failure.getMessage());
                return 1;
            }
            outcome.problems().forEach(problem -> spec.commandLine().getErr().println("hearthcast: " + problem));
            Plan plan = drill.plan();
            if (!plan.isAlone() && plan.sampleOneIn() > 1) {
                Checker.condense(out);
            }
            int hosts = plan.hosts().size();
            RecordContents.write(out, plan.hostIndex(), hosts, plan.serverHosts() < hosts ? plan.serverHosts() : 0);
            if (!plan.isAlone()) {
                results.println(outcome.load());
                results.println("Gather every host's folder, then run: hearthcast check DIR...");
                return outcome.problems().isEmpty() ? 0 : 1;
            }
            Report report = Checker.check(List.of(out));
            report.writeTo(out);
            results.println(report.summary().stripTrailing());
            results.println(outcome.load());
            return report.kept() && outcome.problems().isEmpty() ? 0 : 1;
        }

        private DrillRequest request() {
            List<String> hosts = machines.addresses();
            Options.requireWithin("--shrink", shrink, 1, LARGEST_SHRINK);

            Options.requireWithin("--base-port", basePort, 1_024, 65_535 - 2 * Plan.SERVER_PORTS);
            Options.requireWithin("--sample", sample, 1, 1_000_000);

            return new DrillRequest(
                    scenario, out, shrink, hosts, machines.index(), machines.startAtS(), serverHosts, basePort, sample);
        }
    }

    @Command(name = "drill-fleet", hidden = true, description = "One of a drill's fleet processes.")
    public static final class RunFleet implements Runnable {
        @Parameters(index = "0")
        Path out;

        @Parameters(index = "1")
        int index;

        @Override
        public void run() {
            new Fleet(Rig.open(out), index).run();
        }
    }

    @Command(
            name = "drill-scheduler",
            aliases = "drill-origin",
            hidden = true,
            description = "One of a drill's schedulers or origins.")
    public static final class RunServer implements Runnable {
        @Parameters(index = "0")
        Path out;

        @Parameters(index = "1")
        String name;

        @Override
        public void run() {
            new HostedServer(Rig.open(out), name).run();
        }
    }

    @Command(name = "drill-control", hidden = true, description = "One of a drill's control replicas.")
    public static final class RunControl implements Callable<Integer> {
        @Parameters(index = "0")
        Path out;

        @Parameters(index = "1")
        int index;

        @Parameters(index = "2", split = ",")
        List<String> raftPeers;

        @Override
        public Integer call() throws IOException {
            HostedControl.run(
                    Rig.open(out), index, raftPeers.stream().map(Hosts::parse).toList());
            return 0;
        }
    }
}
