package hearthcast.backport.standin;

import java.io.BufferedReader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/** For strings and regular expressions. */
@Extensions
public final class TextExtensions {
    private TextExtensions() {}

    @SuppressWarnings("AnnotateFormatMethod")
    public static String formatted(String format, Object... values) {
        return String.format(format, values);
    }

    public static Stream<String> lines(String text) {
        return new BufferedReader(new StringReader(text)).lines();
    }

    public static StringBuilder repeat(StringBuilder builder, CharSequence text, int times) {
        return builder.append(text.toString().repeat(times));
    }

    @SuppressWarnings("JdkObsolete")
    public static String replaceAll(Matcher matcher, Function<MatchResult, String> replacer) {
        StringBuffer text = new StringBuffer();
        for (matcher.reset(); matcher.find(); ) {
            matcher.appendReplacement(text, replacer.apply(matcher));
        }
        return matcher.appendTail(text).toString();
    }

    public static Stream<MatchResult> results(Matcher matcher) {
        List<MatchResult> all = new ArrayList<>();
        while (matcher.find()) {
            all.add(matcher.toMatchResult());
        }
        return all.stream();
    }
}
