package hearthcast.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.transport.net.NativeCalls;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PlugInTest {
    /** Every role opens its admin port before it serves. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aLinuxServerThatLacksThePlugInRefusesToStart() throws Exception {
        List<URL> classPath = new ArrayList<>();
        for (String element : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            classPath.add(new File(element).toURI().toURL());
        }
        try (var without = new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
            @Override
            public Enumeration<URL> findResources(String name) throws IOException {
                return name.endsWith(NativeCalls.class.getName())
                        ? Collections.emptyEnumeration()
                        : super.findResources(name);
            }
        }) {
            var start = without.loadClass(AdminServer.class.getName())
                    .getMethod(
                            "start",
                            without.loadClass(ClusterDir.class.getName()),
                            without.loadClass(Server.class.getName()));

            assertThatThrownBy(() -> start.invoke(null, null, null)).cause().hasMessageContaining("lacks the plug-in");
        }
        assertThat(NativeCalls.find()).isPresent();
    }
}
