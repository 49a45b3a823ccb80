package hearthcast.suite;

import static org.junit.platform.commons.support.AnnotationSupport.isAnnotated;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Runs on a module's class path, and writes the {@link Unit}s in its folder of test classes to a file. */
final class Lister {
    private Lister() {}

    public static void main(String[] args) throws IOException {
        TestPlan plan = LauncherFactory.create()
                .discover(LauncherDiscoveryRequestBuilder.request()
                        .selectors(DiscoverySelectors.selectClasspathRoots(Set.of(Path.of(args[0]))))
                        .build());
        List<String> lines = new ArrayList<>();
        for (TestIdentifier engine : plan.getRoots()) {
            for (TestIdentifier container : plan.getChildren(engine)) {
                Class<?> type = ((ClassSource) container.getSource().orElseThrow()).getJavaClass();
                boolean isTied = isAnnotated(type, TestMethodOrder.class) || isAnnotated(type, Execution.class);
                plan.getChildren(container)
                        .forEach(test -> lines.add(Unit.of(test, type, isTied).line()));
            }
        }
        Files.write(Path.of(args[1]), lines);
    }
}
