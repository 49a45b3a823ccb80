package hearthcast.backport.tool;

import java.lang.foreign.Arena;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.zip.Inflater;

/** Uses what has no stand-in: classes, a method by reference, one of an interface that Android's class lacks, and one of a stand-in. */
final class TooNew {
    private TooNew() {}

    static List<Object> all() {
        new Inflater().close();
        UnaryOperator<String> reference = String::stripIndent;
        return List.of(
                Gatherers.windowFixed(2),
                Arena.global(),
                reference,
                HexFormat.of().withPrefix("0x"));
    }
}
