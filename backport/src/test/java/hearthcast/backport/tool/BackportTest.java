package hearthcast.backport.tool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.objectweb.asm.Type;

/** In one JVM, which reads the class path once. */
@TestMethodOrder(MethodOrderer.MethodName.class)
class BackportTest {
    private static Inputs inputs;

    @BeforeAll
    static void read() throws IOException {
        inputs = new Inputs(Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(element -> !element.matches(".*(junit|jqwik|assertj|byte-buddy)[^/]*\\.jar"))
                .map(Path::of)
                .toList());
    }

    @ParameterizedTest
    @EnumSource
    void theBoxAndTheLibraryUseNothingThatThePlatformLacks(Platform platform) throws IOException {
        assertThat(new Backport(inputs, platform, Backport.ENTRY_POINTS).gaps())
                .as("do without these, or add them to the package standin")
                .isEmpty();
    }

    @Test
    void aTypeOrMemberThatIsLackingIsNamed() throws IOException {
        String user = "hearthcast/backport/tool/TooNew uses ";
        List<String> entry = List.of(Type.getInternalName(TooNew.class));

        assertThat(new Backport(inputs, Platform.JAVA_21, entry).gaps())
                .contains(user + "java/util/stream/Gatherers", user + "java/lang/foreign/Arena")
                .noneMatch(gap -> gap.contains("Inflater#setInput") || gap.contains("#stripIndent"));
        assertThat(new Backport(inputs, Platform.ANDROID, entry).gaps())
                .contains(
                        user + "java/util/stream/Gatherers",
                        user + "java/lang/String#stripIndent()Ljava/lang/String;",
                        user + "java/util/zip/Inflater#close()V",
                        user + "hearthcast/backport/standin/HexDigits#withPrefix(Ljava/lang/String;)"
                                + "Lhearthcast/backport/standin/HexDigits;");
    }

    @Test
    void theStandInsAnswerAsTheJdkAndAgronaDo() throws Exception {
        Backport backport = new Backport(inputs, Platform.ANDROID, List.of(Type.getInternalName(Sampler.class)));
        ClassLoader backported = new ClassLoader(ClassLoader.getPlatformClassLoader()) {
            @Override
            protected Class<?> findClass(String name) throws ClassNotFoundException {
                if (!inputs.classes.containsKey(name.replace('.', '/'))) {
                    throw new ClassNotFoundException(name);
                }
                byte[] file = backport.classFile(name.replace('.', '/'));
                return defineClass(name, file, 0, file.length);
            }
        };
        Callable<?> sampler = (Callable<?>)
                backported.loadClass(Sampler.class.getName()).getConstructor().newInstance();

        assertThat(backport.gaps()).isEmpty();
        assertThat(sampler.call()).isEqualTo(new Sampler().call());
    }
}
